package ingest

import (
	"encoding/binary"
	"fmt"
	"math"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// The fields of remote write that have series and samples.
const (
	v1Series    = 1<<3 | asBytes
	v1Label     = 1<<3 | asBytes
	v1Histogram = 4<<3 | asBytes
	labelName   = 1<<3 | asBytes
	labelValue  = 2<<3 | asBytes

	v2Symbol    = 4<<3 | asBytes
	v2Series    = 5<<3 | asBytes
	v2Refs      = 1<<3 | asBytes
	v2Ref       = 1<<3 | asVarint
	v2Histogram = 3<<3 | asBytes

	seriesSample    = 2<<3 | asBytes
	sampleValue     = 1<<3 | asFixed64
	sampleTimestamp = 2<<3 | asVarint
)

// maxHistogramBytes holds tens of thousands of buckets.
const maxHistogramBytes = 256 << 10

// farthestBucket is about four times the index of the least float's bucket, in the finest schema.
const farthestBucket = 1 << 20

// A decoder reads a remote write message into a request. It returns an error
// only if the whole message is unusable: a bad series is refused by itself.
// Its strings point into the message.
type decoder struct {
	out     *request
	symbols []string
	series  series

	metadata  *metadata.Table
	described metadata.Entry // the last that it was given

	exemplarLabels exemplarLabels
}

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func (d *decoder) version1(message []byte) error {
	f := fields{message: message}
	for f.next() {
		switch f.tag {
		case v1Series:
			rest, err := d.labels1(f.bytes())
			if err == nil {
				err = d.samples(rest, v1Histogram)
			}
			if err != nil {
				return err
			}
			d.out.foresee(f.at, len(message)-f.at)
		case v1Metadata:
			if err := d.metadata1(f.bytes()); err != nil {
				return err
			}
		case v2Series:
			return fmt.Errorf("the body is remote write 2.0: send it with Content-Type: %s;proto=%s", mediaType, message2)
		}
	}
	return f.err()
}

// labels1 reads a series' labels, and returns what follows the leading ones.
func (d *decoder) labels1(series []byte) (rest []byte, err error) {
	d.series.reset()
	f, leading, end := fields{message: series}, true, 0
	for {
		if f.at += d.series.repeatFields(view(series[f.at:])); leading {
			end = f.at
		}
		start := f.at
		if !f.next() {
			return series[end:], f.err()
		}
		if f.tag != v1Label {
			leading = false
			continue
		}
		name, value, ok := parseLabel(f.bytes())
		if !ok {
			return nil, errProtobuf
		}
		d.series.addField(view(name), view(value), view(series[start:f.at]))
	}
}

func parseLabel(b []byte) (name, value []byte, ok bool) {
	// Nearly always a short name, and then a short value.
	if len(b) >= 4 && len(b) < 0x80 && b[0] == byte(labelName) {
		if end := 2 + int(b[1]); end+2 <= len(b) && b[end] == byte(labelValue) && end+2+int(b[end+1]) == len(b) {
			return b[2:end], b[end+2:], true
		}
	}
	f := fields{message: b}
	for f.next() {
		switch f.tag {
		case labelName:
			name = f.bytes()
		case labelValue:
			value = f.bytes()
		}
	}
	return name, value, !f.broken
}

func (d *decoder) version2(message []byte) error {
	if err := d.readSymbols(message); err != nil {
		return err
	}
	f, read := fields{message: message}, 0
	for f.next() {
		switch f.tag {
		case v2Series:
			if err := d.labels2(f.bytes()); err != nil {
				return err
			}
			if err := d.samples(f.bytes(), v2Histogram); err != nil {
				return err
			}
			read += 2 + len(f.bytes())
			d.out.foresee(read, len(message)-f.at)
		case v1Series:
			return fmt.Errorf("the body is remote write 1.0: send it with Content-Type: %s", mediaType)
		}
	}
	return f.err()
}

func (d *decoder) readSymbols(message []byte) error {
	if d.symbols != nil { // the message is being read again
		return nil
	}
	var count int
	f := fields{message: message}
	for f.next() {
		if f.tag == v2Symbol {
			count++
		}
	}
	if err := awaitMemory(d.out.account, int64(count)*int64(unsafe.Sizeof(""))); err != nil {
		return err
	}
	d.symbols = make([]string, 0, count)
	for f := (fields{message: message}); len(d.symbols) < count && f.next(); {
		if f.tag == v2Symbol {
			d.symbols = append(d.symbols, view(f.bytes()))
		}
	}
	return f.err()
}

func (d *decoder) labels2(series []byte) error {
	d.series.reset()
	var name string
	var named bool
	take := func(ref uint64) {
		switch {
		case ref >= uint64(len(d.symbols)):
			d.series.flaw = "a label refers to a symbol that the request lacks"
		case named:
			d.series.add(name, d.symbols[ref])
		default:
			name = d.symbols[ref]
		}
		named = !named
	}
	f := fields{message: series}
	for f.next() {
		switch f.tag {
		case v2Ref:
			take(f.number)
		case v2Refs:
			refs := fields{message: f.bytes()}
			for refs.more() {
				take(refs.varint())
			}
			f.broken = refs.broken
		}
	}
	if named {
		d.series.flaw = "a label has no value"
	}
	return f.err()
}

// samples adds the samples of the series whose labels have just been read.
func (d *decoder) samples(series []byte, histogramTag uint64) error {
	d.series.finish()
	if err := d.out.startSeries(&d.series); err != nil {
		return err
	}
	f := fields{message: series}
	for f.next() {
		var record write.Record
		var err error
		switch {
		case f.tag == v2Metadata && histogramTag == v2Histogram:
			if err := d.metadata2(f.bytes()); err != nil {
				return err
			}
			continue
		case f.tag != seriesSample && f.tag != histogramTag:
			if f.tag == v1Exemplar || f.tag == v2Exemplar { // Each version has its histograms where the other has its exemplars.
				d.exemplar(f.bytes(), f.tag == v2Exemplar)
			}
			continue
		case d.series.flaw != "":
			d.out.refuse(invalid, func() string { return fmt.Sprintf("series %s: %s", d.series.String(), d.series.flaw) })
			continue
		case f.tag == seriesSample:
			if record.T, record.F, err = parseSample(f.bytes()); err != nil {
				return err
			}
		default:
			if err := d.out.spell(len(f.bytes())); err != nil {
				return err
			}
			if record.T, err = checkHistogram(f.bytes()); err != nil {
				d.out.refuse(invalid, func() string { return fmt.Sprintf("histogram %s at %d: %v", d.series.String(), record.T, err) })
				continue
			}
			record.Histogram = f.bytes()
		}
		if err := d.out.add(&record); err != nil {
			return err
		}
	}
	return f.err()
}

func parseSample(sample []byte) (t int64, v float64, err error) {
	// Nearly always a value, and then a time.
	if len(sample) > 10 && sample[0] == byte(sampleValue) && sample[9] == byte(sampleTimestamp) {
		if number, n := protowire.ConsumeVarint(sample[10:]); 10+n == len(sample) {
			return int64(number), math.Float64frombits(binary.LittleEndian.Uint64(sample[1:])), nil
		}
	}
	f := fields{message: sample}
	for f.next() {
		switch f.tag {
		case sampleValue:
			v = math.Float64frombits(f.number)
		case sampleTimestamp:
			t = int64(f.number)
		}
	}
	return t, v, f.err()
}

func checkHistogram(encoded []byte) (t int64, err error) {
	if len(encoded) > maxHistogramBytes {
		return 0, fmt.Errorf("it takes %d bytes, and the limit is %d: lower its resolution", len(encoded), maxHistogramBytes)
	}
	h, t, err := write.ParseHistogram(encoded)
	if err != nil {
		return t, err
	}
	// Prometheus takes what follows, and then hangs or overflows when it evaluates it. These checks
	// are not ParseHistogram's, which stores also run on entries that have been acknowledged.
	if !(h.ZeroThreshold >= 0) {
		return t, fmt.Errorf("its zero threshold is %v, and must be 0 or more", h.ZeroThreshold)
	}
	for _, spans := range [...][]histogram.Span{h.NegativeSpans, h.PositiveSpans} {
		var end int64
		for _, span := range spans {
			first := end + int64(span.Offset)
			if end = first + int64(span.Length); first < -farthestBucket || end > farthestBucket {
				return t, fmt.Errorf("the index of a bucket is beyond ±%d, and so beyond the range of a float", farthestBucket)
			}
		}
	}
	return t, nil
}

package decode

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// The fields of remote write that have series and samples.
const (
	v1Series    = 1<<3 | AsBytes
	v1Label     = 1<<3 | AsBytes
	v1Histogram = 4<<3 | AsBytes
	labelName   = 1<<3 | AsBytes
	labelValue  = 2<<3 | AsBytes

	v2Symbol    = 4<<3 | AsBytes
	v2Series    = 5<<3 | AsBytes
	v2Refs      = 1<<3 | AsBytes
	v2Ref       = 1<<3 | asVarint
	v2Histogram = 3<<3 | AsBytes

	seriesSample    = 2<<3 | AsBytes
	sampleValue     = 1<<3 | asFixed64
	sampleTimestamp = 2<<3 | asVarint
)

// MaxHistogramBytes holds tens of thousands of buckets.
const MaxHistogramBytes = 256 << 10

// farthestBucket is about four times the index of the least float's bucket, in the finest schema.
const farthestBucket = 1 << 20

// foresightSeries is how many series of a message tell what the rest will need.
const foresightSeries = 256

func view(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// Version1 reads a message of remote write 1.0.
func (d *Decoder) Version1(message []byte) error {
	f, count := Fields{Message: message}, 0
	for f.Next() {
		switch f.Tag {
		case v1Series:
			rows := 0
			rest, err := d.labels1(f.Bytes())
			if err == nil {
				err = d.samples(rest, v1Histogram)
			}
			if err == nil {
				rows, err = d.readRows(&f)
			}
			if err != nil {
				return err
			}
			if count += 1 + rows; count >= foresightSeries {
				count = 0
				d.out.Foresee(f.at, len(message)-f.at)
			}
		case v1Metadata:
			if err := d.metadata1(f.Bytes()); err != nil {
				return err
			}
		case v2Series:
			return Malformed("the body is remote write 2.0: send it with Content-Type: %s;proto=%s", MediaType, Message2)
		}
	}
	return f.err()
}

// labels1 reads a series' labels, and returns what follows the leading ones.
func (d *Decoder) labels1(series []byte) (rest []byte, err error) {
	s := &d.series
	s.reset()
	f, leading, end := Fields{Message: series}, true, 0
	for {
		if f.at += s.addKnownFields(series[f.at:]); leading {
			end = f.at
		}
		if isOneSample(series[f.at:]) {
			return series[end:], nil
		}
		start := f.at
		if !f.Next() {
			return series[end:], f.err()
		}
		if f.Tag != v1Label {
			for leading = false; len(series)-f.at >= usualBytes && series[f.at] == byte(seriesSample) && series[f.at+1] == usualBytes-2; {
				f.at += usualBytes
			}
			continue
		}
		name, value, ok := parseLabel(f.Bytes())
		switch field := series[start:f.at]; {
		case !ok:
			return nil, errProtobuf
		case !isFindable(field, name, value):
			s.Add(view(name), view(value))
		case s.admit(view(name), view(value)):
			s.push(s.cache.addField(field, name, value, &s.Source))
		}
	}
}

// fieldOverhead is what a short label of version 1.0 takes beside its name and value, in the usual encoding.
const fieldOverhead = 6

// isFindable reports whether the field of a label is one that findFields can look up.
func isFindable(field, name, value []byte) bool {
	return len(field) >= shortestField && len(field) <= longestField && len(field) == fieldOverhead+len(name)+len(value)
}

// addKnownFields adds the labels at the start of encoded that the cache has, which spares parsing them. It returns how many bytes they take.
func (s *Series) addKnownFields(encoded []byte) int {
	count, at := findFields(s.cache, encoded[:min(len(encoded), max(MaxLabelBytes-s.size, 0))], s.cache.series[s.count:])
	s.count, s.size, s.Taken = s.count+count, s.size+at-count*fieldOverhead, s.Taken+at-count*fieldOverhead
	return at
}

func parseLabel(b []byte) (name, value []byte, ok bool) {
	// Nearly always a short name, and then a short value.
	if len(b) >= 4 && len(b) < 0x80 && b[0] == byte(labelName) {
		if end := 2 + int(b[1]); end+2 <= len(b) && b[end] == byte(labelValue) && end+2+int(b[end+1]) == len(b) {
			return b[2:end], b[end+2:], true
		}
	}
	f := Fields{Message: b}
	for f.Next() {
		switch f.Tag {
		case labelName:
			name = f.Bytes()
		case labelValue:
			value = f.Bytes()
		}
	}
	return name, value, !f.Broken
}

// Version2 reads a message of remote write 2.0.
func (d *Decoder) Version2(message []byte) error {
	if err := d.readSymbols(message); err != nil {
		return err
	}
	f, count, read := Fields{Message: message}, 0, 0
	for f.Next() {
		switch f.Tag {
		case v2Series:
			if err := d.labels2(f.Bytes()); err != nil {
				return err
			}
			if err := d.samples(f.Bytes(), v2Histogram); err != nil {
				return err
			}
			read += 2 + len(f.Bytes())
			if count++; count%foresightSeries == 0 {
				d.out.Foresee(read, len(message)-f.at)
			}
		case v1Series:
			return Malformed("the body is remote write 1.0: send it with Content-Type: %s", MediaType)
		}
	}
	return f.err()
}

func (d *Decoder) readSymbols(message []byte) error {
	if d.symbols != nil { // the message is being read again
		return nil
	}
	var count int
	f := Fields{Message: message}
	for f.Next() {
		if f.Tag == v2Symbol {
			count++
		}
	}
	if err := AwaitMemory(d.out.Account(), int64(count)*int64(unsafe.Sizeof(""))); err != nil {
		return err
	}
	d.symbols = make([]string, 0, count)
	for f := (Fields{Message: message}); len(d.symbols) < count && f.Next(); {
		if f.Tag == v2Symbol {
			d.symbols = append(d.symbols, view(f.Bytes()))
		}
	}
	return f.err()
}

func (d *Decoder) labels2(series []byte) error {
	d.series.reset()
	var name uint64
	var named bool
	take := func(ref uint64) {
		switch {
		case ref >= uint64(len(d.symbols)):
			d.series.Flaw = "a label refers to a symbol that the request lacks"
		case named:
			d.addRefs(name, ref)
		default:
			name = ref
		}
		named = !named
	}
	f := Fields{Message: series}
	for f.Next() {
		switch f.Tag {
		case v2Ref:
			take(f.Number)
		case v2Refs:
			refs := Fields{Message: f.Bytes()}
			if !named {
				refs.at = d.series.addKnownRefs(refs.Message)
			}
			for refs.more() {
				if take(refs.varint()); !named {
					refs.at += d.series.addKnownRefs(refs.Message[refs.at:])
				}
			}
			f.Broken = refs.Broken
		}
	}
	if named {
		d.series.Flaw = "a label has no value"
	}
	return f.err()
}

// addRefs adds the label that two symbols make.
func (d *Decoder) addRefs(name, value uint64) {
	s, refs := &d.series, refsOf(name, value)
	if !s.admit(d.symbols[name], d.symbols[value]) {
		return
	}
	slot := s.cache.refsSlot(refs)
	if s.cache.labels[*slot].refs != refs {
		s.cache.add(slot, d.symbols[name], d.symbols[value], &s.Source).refs = refs
	}
	s.push(*slot)
}

// addKnownRefs is addKnownFields for the packed references of version 2.0, as long as each takes one byte or two.
func (s *Series) addKnownRefs(encoded []byte) (at int) {
	c, count, size := s.cache, s.count, s.size
	if cap(encoded)-len(encoded) < 4 { // It reads four bytes at a time, and uses only those that it needs.
		return 0
	}
	for all := c.labels; at < len(encoded) && count < MaxLabels; count++ {
		word := binary.LittleEndian.Uint32(encoded[at : at+4])
		name, nameBytes := shortVarint(word)
		value, valueBytes := shortVarint(word >> (8 * nameBytes & 31))
		end, refs := at+int(nameBytes+valueBytes), refsOf(uint64(name), uint64(value))
		n := *c.refsSlot(refs)
		l := &all[n]
		grown := size + len(l.name) + len(l.value)
		if l.refs != refs || (name|value)>>14 != 0 || end > len(encoded) || grown > MaxLabelBytes {
			break
		}
		c.series[count], at, size = n, end, grown
	}
	if count > s.count {
		s.count, s.size, s.Taken = count, size, size
	}
	return at
}

// shortVarint reads the varint in the low bytes of a word, without a branch. If that has over two bytes, v has bit 14 set.
func shortVarint(word uint32) (v, size uint32) {
	long := word >> 7 & 1
	return word&0x7f | word>>1&0x7f80&-long, 1 + long
}

// samples adds the samples of the series whose labels have just been read.
func (d *Decoder) samples(series []byte, histogramTag uint64) error {
	if err := d.startSeries(); err != nil {
		return err
	}
	f := Fields{Message: series}
	for {
		for ; len(series)-f.at >= usualBytes && d.series.Flaw == ""; f.at += usualBytes {
			t, v, ok := usualSample((*[usualBytes]byte)(series[f.at:]))
			if !ok {
				break
			}
			if err := d.out.Add(t, v, nil); err != nil {
				return err
			}
		}
		if !f.more() || !f.Next() {
			return f.err()
		}
		var record write.Record
		var err error
		switch {
		case f.Tag == v2Metadata && histogramTag == v2Histogram:
			if err := d.metadata2(f.Bytes()); err != nil {
				return err
			}
			continue
		case f.Tag != seriesSample && f.Tag != histogramTag:
			if f.Tag == v1Exemplar || f.Tag == v2Exemplar { // Each version has its histograms where the other has its exemplars.
				d.exemplar(f.Bytes(), f.Tag == v2Exemplar)
			}
			continue
		case d.series.Flaw != "":
			d.refuseSample()
			continue
		case f.Tag == seriesSample:
			if record.T, record.F, err = parseSample(f.Bytes()); err != nil {
				return err
			}
		default:
			if err := d.out.Spell(len(f.Bytes())); err != nil {
				return err
			}
			if record.T, err = d.checkHistogram(f.Bytes()); err != nil {
				d.refuseHistogram(record.T, err)
				continue
			}
			record.Histogram = f.Bytes()
		}
		if err := d.out.Add(record.T, record.F, record.Histogram); err != nil {
			return err
		}
	}
}

// refuseHistogram is apart so that the variables of every sample need not live on the heap.
func (d *Decoder) refuseHistogram(t int64, err error) {
	d.out.Invalid(func() string { return fmt.Sprintf("histogram %s at %d: %v", d.series.String(), t, err) })
}

// isOneSample reports whether some fields are just a short sample, as nearly always follows the labels.
func isOneSample(fields []byte) bool {
	return len(fields) >= 2 && len(fields) < 0x80 && fields[0] == byte(seriesSample) && int(fields[1]) == len(fields)-2
}

// usualBytes is the field of a sample that has a value other than zero, and then a time between 1971 and 2109.
const usualBytes = 18

func usualSample(field *[usualBytes]byte) (t int64, v float64, ok bool) {
	const start, end = seriesSample | (usualBytes-2)<<8 | sampleValue<<16, sampleTimestamp | 0x008080808080<<8
	first, last := uint64(binary.LittleEndian.Uint32(field[:])), binary.LittleEndian.Uint64(field[10:])>>8
	return int64(wire.JoinSevens(last >> 8)), math.Float64frombits(binary.LittleEndian.Uint64(field[3:])), first&0xffffff == start && last&0x808080808080ff == end
}

func parseSample(sample []byte) (t int64, v float64, err error) {
	f := Fields{Message: sample}
	for f.Next() {
		switch f.Tag {
		case sampleValue:
			v = math.Float64frombits(f.Number)
		case sampleTimestamp:
			t = int64(f.Number)
		}
	}
	return t, v, f.err()
}

func (d *Decoder) checkHistogram(encoded []byte) (t int64, err error) {
	if len(encoded) > MaxHistogramBytes {
		return 0, fmt.Errorf("it takes %d bytes, and the limit is %d: lower its resolution", len(encoded), MaxHistogramBytes)
	}
	h, t, err := d.histograms.Parse(encoded)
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

// AppendSample appends a series with one sample to a message of remote write 1.0. If histogram is not nil, it takes the place of t and f.
func AppendSample(message []byte, ls iter.Seq2[string, string], t int64, f float64, histogram []byte) []byte {
	var series []byte
	for name, value := range ls {
		if name != tenant.StoredLabel { // A message cannot name its tenant.
			label := appendBytesField(nil, labelName, []byte(name))
			series = appendBytesField(series, v1Label, appendBytesField(label, labelValue, []byte(value)))
		}
	}
	if histogram != nil {
		series = appendBytesField(series, v1Histogram, histogram)
	} else {
		point := protowire.AppendFixed64(protowire.AppendVarint(nil, sampleValue), math.Float64bits(f))
		point = protowire.AppendVarint(protowire.AppendVarint(point, sampleTimestamp), uint64(t))
		series = appendBytesField(series, seriesSample, point)
	}
	return appendBytesField(message, v1Series, series)
}

func appendBytesField(message []byte, tag uint64, field []byte) []byte {
	return protowire.AppendBytes(protowire.AppendVarint(message, tag), field)
}

package exemplars

import (
	"bufio"
	"encoding/binary"
	"io"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// docs/formats.md describes the files.
const frameHeaderBytes, mostFrameBytes = 12, 8 << 20

// A record is an exemplar in a file.
type record struct {
	number int           // of its series among those that the file has spelled out, from 1; or 0
	series labels.Labels // if number is 0
	came   write.Date
	Exemplar
}

func (r record) encode(e *wire.Encoder) {
	if e.Int(r.number); r.number == 0 {
		e.Labels(r.series)
	}
	r.came.Encode(e)
	e.Labels(r.Labels)
	e.Varint(r.T)
	e.Uint64(r.Bits)
}

func frameOf(records []byte) []byte {
	frame := binary.LittleEndian.AppendUint32(make([]byte, 0, frameHeaderBytes+len(records)), uint32(len(records)))
	return append(binary.LittleEndian.AppendUint64(frame, xxhash.Sum64(records)), records...)
}

// readFrame returns nil at the end of a file, or of its sound part.
func readFrame(file io.Reader) []byte {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(file, header[:]); err != nil {
		return nil
	}
	records := make([]byte, min(binary.LittleEndian.Uint32(header[:]), mostFrameBytes))
	if _, err := io.ReadFull(file, records); err != nil || xxhash.Sum64(records) != binary.LittleEndian.Uint64(header[4:]) {
		return nil
	}
	return records
}

// load adds the exemplars of a file. Nothing else uses the table yet.
func (t *Table) load(file io.Reader) {
	var spelled []labels.Labels
	file = bufio.NewReader(file)
	for records := readFrame(file); records != nil; records = readFrame(file) {
		for d := wire.NewDecoder(records); len(d.B) > 0; {
			number := d.Int()
			if number == 0 {
				spelled = append(spelled, d.Labels())
				number = len(spelled)
			}
			came, e := write.DecodeDate(d), Exemplar{d.Labels(), d.Varint(), d.Uint64()}
			if d.Err() != nil || number > len(spelled) {
				return
			}
			t.add(spelled[number-1], e, came)
		}
	}
}

// dump writes what the table has, in the order of arrival. It holds no lock while it writes.
func (t *Table) dump(file io.Writer) error {
	const frameBytes = 64 << 10
	t.mu.Lock()
	shelves := slices.Collect(maps.Values(t.shelves))
	t.mu.Unlock()
	type progress struct {
		number int
		rest   []Exemplar
	}
	spelled := 0
	for _, own := range shelves {
		t.mu.Lock()
		arrivals, series := own.arrivals, map[*Series]*progress{}
		for _, some := range own.metrics {
			for _, s := range some {
				series[s] = &progress{rest: s.Exemplars}
			}
		}
		t.mu.Unlock()
		for len(arrivals) > 0 {
			var e wire.Encoder
			t.mu.Lock()
			for ; len(arrivals) > 0 && len(e.B) < frameBytes; arrivals = arrivals[1:] {
				s, p := arrivals[0], series[arrivals[0]]
				if came := own.came[s.digest(p.rest[0])]; came.Next != 0 {
					if (record{p.number, s.Labels, came, p.rest[0]}).encode(&e); p.number == 0 {
						spelled++
						p.number = spelled
					}
				}
				p.rest = p.rest[1:]
			}
			t.mu.Unlock()
			if _, err := file.Write(frameOf(e.B)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Package broadcast holds the build side (the small one) of a join, in the form in which it is
// gathered from the shards and sent back to all of them.
//
// A row keeps only what the join reads: its signature, the labels that
// group_left copies, and runs of equal values. So a row of an info metric takes
// a few dozen bytes however many steps it has. The bytes are a hash table as
// they stand: a store looks rows up without decoding or indexing anything.
package broadcast

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Signature appends bytes that are equal for just those series that m matches
// with each other.
func Signature(dst []byte, m *parser.VectorMatching, series labels.Labels) []byte {
	e := wire.Encoder{B: dst}
	if m.On {
		for _, name := range m.MatchingLabels {
			e.String(series.Get(name))
		}
		return e.B
	}
	series.Range(func(l labels.Label) {
		if !schema.IsMetadataLabel(l.Name) && !slices.Contains(m.MatchingLabels, l.Name) {
			e.String(l.Name)
			e.String(l.Value)
		}
	})
	return e.B
}

// Hash is the hash by which a Side files a signature.
func Hash(signature []byte) uint32 { return uint32(xxhash.Sum64(signature)) }

// A Row is one series of a build side. Its slices point into the build side.
type Row struct {
	Signature []byte
	Included  []byte // the values of the matching's Include; equal bytes mean equal values
	runs      []byte
}

// AppendRow appends a series to rows that New will take.
func AppendRow(rows []byte, m *parser.VectorMatching, row steps.Row) []byte {
	var scratch [256]byte
	e, part := wire.Encoder{B: rows}, wire.Encoder{B: Signature(scratch[:0], m, row.Labels)}
	e.Bytes(part.B)

	part.B = part.B[:0]
	for _, name := range m.Include {
		part.String(row.Labels.Get(name))
	}
	e.Bytes(part.B)
	e.Bytes(appendRuns(part.B[:0], row))
	return e.B
}

// The kinds of run. A run is its distance from the last run, its length and kind, and its values.
const (
	repeated = iota // one float for all steps
	distinct        // a float for each step
	native          // a histogram, at one step
	kinds
)

func appendRuns(dst []byte, row steps.Row) []byte {
	e, floats := wire.Encoder{B: dst}, row.Floats
	repeats := func(i int) bool {
		return i+1 < len(floats) && math.Float64bits(floats[i]) == math.Float64bits(floats[i+1])
	}
	for from, end := 0, 0; from < len(floats); {
		if !row.Has(from) {
			from++
			continue
		}
		e.Int(from - end)
		end = from + 1
		switch {
		case steps.IsAbsent(floats[from]):
			e.Int(kinds + native)
			e.Histogram(row.Histograms[from])
		case repeats(from) || end == len(floats) || steps.IsAbsent(floats[end]):
			for repeats(end - 1) {
				end++
			}
			e.Int((end-from)*kinds + repeated)
			e.Uvarint(bits.ReverseBytes64(math.Float64bits(floats[from]))) // short for round numbers
		default:
			for end < len(floats) && !steps.IsAbsent(floats[end]) && !repeats(end) {
				end++
			}
			e.Int((end-from)*kinds + distinct)
			e.RawFloats(floats[from:end])
		}
		from = end
	}
	return e.B
}

// A Run is steps From up to, but not including, To, all of which have a sample.
type Run struct {
	From, To  int
	Float     float64 // absent unless all the steps have this value
	Histogram *histogram.FloatHistogram
	floats    []byte // or else one for each step
}

// Fill writes the run's floats to its steps of a row.
func (r Run) Fill(row []float64) {
	if r.floats == nil {
		steps.Fill(row[r.From:r.To], r.Float)
	} else {
		wire.CopyFloats(row[r.From:r.To], r.floats)
	}
}

// Runs yields the row's samples in order, on a grid of n steps. A side is not checked
// when it arrives, since a store reads few of its rows: a malformed run ends the row.
func (r Row) Runs(n int) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		d := wire.Decoder{B: r.runs}
		for end := 0; len(d.B) > 0; {
			run, head := Run{From: end + d.Int(), Float: steps.Absent}, d.Int()
			switch head % kinds {
			case repeated:
				run.Float = math.Float64frombits(bits.ReverseBytes64(d.Uvarint()))
			case distinct:
				run.floats = d.Take(head / kinds * 8)
			case native:
				run.Histogram = d.Histogram()
			}
			end = run.From + head/kinds
			if run.To = end; d.Err() != nil || head < kinds || end > n || !yield(run) {
				return
			}
		}
	}
}

// Include gives b the labels that a join copies from this row.
func (r Row) Include(m *parser.VectorMatching, b *labels.Builder) {
	d := wire.Decoder{B: r.Included}
	for _, name := range m.Include {
		b.Set(name, d.String())
	}
}

// each yields every row in b, with its bytes.
func each(b []byte) iter.Seq2[Row, []byte] {
	return func(yield func(Row, []byte) bool) {
		for len(b) > 0 {
			signature, rest := cut(b)
			included, rest := cut(rest)
			runs, rest := cut(rest)
			if !yield(Row{signature, included, runs}, b[:len(b)-len(rest)]) {
				return
			}
			b = rest
		}
	}
}

// cut is wire.Decoder.Bytes without the cost of a Decoder.
func cut(b []byte) (field, rest []byte) {
	length, n := binary.Uvarint(b)
	if n <= 0 || length > uint64(len(b)-n) {
		return nil, nil
	}
	return b[n:][:length], b[n+int(length):]
}

// A BuildSide is immutable.
type BuildSide struct {
	ends []byte // where each bucket ends in rows: little-endian uint32s
	rows []byte
}

// New files the rows that AppendRow wrote, which must be under 4 GiB together.
// The same rows make the same bytes, in whatever order they come.
func New(pieces ...[]byte) *BuildSide {
	type filed struct {
		hash  uint32
		bytes []byte
	}
	var rows []filed
	size := 0
	for _, piece := range pieces {
		size += len(piece)
		for row, b := range each(piece) {
			rows = append(rows, filed{Hash(row.Signature), b})
		}
	}
	slices.SortFunc(rows, func(a, b filed) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return bytes.Compare(a.bytes, b.bytes)
	})
	const rowsPerBucket = 2
	buckets := len(rows)/rowsPerBucket + 1
	s := &BuildSide{ends: make([]byte, 0, 4*buckets), rows: make([]byte, 0, size)}
	for bucket := range buckets {
		for ; len(rows) > 0 && bucketOf(rows[0].hash, buckets) == bucket; rows = rows[1:] {
			s.rows = append(s.rows, rows[0].bytes...)
		}
		s.ends = binary.LittleEndian.AppendUint32(s.ends, uint32(len(s.rows)))
	}
	return s
}

func bucketOf(hash uint32, buckets int) int { return int(uint64(hash) * uint64(buckets) >> 32) }

func (s *BuildSide) buckets() int { return len(s.ends) / 4 }

func (s *BuildSide) bucket(i int) []byte {
	from, to := uint32(0), binary.LittleEndian.Uint32(s.ends[4*i:])
	if i > 0 {
		from = binary.LittleEndian.Uint32(s.ends[4*i-4:])
	}
	if from > to || int(to) > len(s.rows) {
		return nil
	}
	return s.rows[from:to]
}

// Match yields the rows that have a signature.
func (s *BuildSide) Match(signature []byte) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for row := range each(s.bucket(bucketOf(Hash(signature), s.buckets()))) {
			if bytes.Equal(row.Signature, signature) && !yield(row) {
				return
			}
		}
	}
}

// Narrow returns a build side that has at least the rows whose signatures have these
// hashes, and few others.
func (s *BuildSide) Narrow(hashes []uint32) *BuildSide {
	var pieces [][]byte
	taken := make([]bool, s.buckets())
	for _, h := range hashes {
		if i := bucketOf(h, len(taken)); !taken[i] {
			taken[i], pieces = true, append(pieces, s.bucket(i))
		}
	}
	return New(pieces...)
}

// Conflicts reports at which of n steps two rows with one signature both have a
// sample. It returns nil if there is no such step.
func (s *BuildSide) Conflicts(n int) []bool {
	var conflicts []bool
	var rows []Row
	taken := make([]bool, n)
	for i := range s.buckets() {
		rows = rows[:0]
		for row := range each(s.bucket(i)) {
			rows = append(rows, row)
		}
		slices.SortFunc(rows, func(a, b Row) int { return bytes.Compare(a.Signature, b.Signature) })
		for rest := rows; len(rest) > 1; {
			same := 1
			for same < len(rest) && bytes.Equal(rest[same].Signature, rest[0].Signature) {
				same++
			}
			if same > 1 {
				conflicts = overlap(rest[:same], taken, conflicts)
			}
			rest = rest[same:]
		}
	}
	return conflicts
}

func overlap(rows []Row, taken, conflicts []bool) []bool {
	clear(taken)
	for _, row := range rows {
		for run := range row.Runs(len(taken)) {
			for i := run.From; i < run.To; i++ {
				if taken[i] {
					if conflicts == nil {
						conflicts = make([]bool, len(taken))
					}
					conflicts[i] = true
				}
				taken[i] = true
			}
		}
	}
	return conflicts
}

// Size returns the bytes that s holds, in memory and on the wire.
func (s *BuildSide) Size() int64 { return int64(len(s.ends) + len(s.rows)) }

func (s *BuildSide) Encode(e *wire.Encoder) {
	e.Bytes(s.ends)
	e.Bytes(s.rows)
}

// Decode returns a build side that points into d's input.
func Decode(d *wire.Decoder) *BuildSide {
	s := &BuildSide{ends: d.Bytes(), rows: d.Bytes()}
	if s.buckets() == 0 {
		d.Fail(wire.ErrMalformed)
	}
	return s
}

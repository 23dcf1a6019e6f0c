// Package broadcast holds the build side (the small one) of a join, in the form in which it is
// gathered from the shards and sent back to all of them.
//
// A row keeps only what the join reads: its signature, the labels that group_left copies, and runs of
// equal values. Every store gets every row, so their bytes count a hundred times over. Nothing is
// hashed away to save them: a signature matches only itself.
//
//	broadcast.go  signatures, and a row as a shard sends it
//	side.go       all rows, sorted and front-coded, which a store searches in place
//	packed.go     those bytes compressed, as they travel
package broadcast

import (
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

// Hash stands for a signature in Narrow.
func Hash(signature []byte) uint32 { return uint32(xxhash.Sum64(signature)) }

// A Row is one series of a build side, but for its signature. Its slices point into the build side.
type Row struct {
	ID       uint32 // rows of one side that have the same are equal
	Included []byte // the values of the matching's Include
	runs     []byte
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

package steps

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/wire"
)

// A Note is one of Prometheus's annotations: a warning or an info. It holds no
// position in the query's text, so queries that spell an expression differently
// can share it.
type Note struct {
	Text    string
	Warning bool
	Site    Site
	Steps   []bool   // which steps raised it
	Repairs []Repair // nil, or one a step
}

// A Site says where in an expression a note belongs.
type Site struct {
	Operator int // the one that raised it, counted in order of evaluation
	Operand  int // what the note points at: 0 is the operator, 1 its first argument
}

// A Repair counts the histograms whose buckets histogram_quantile forced to
// rise. It is the only annotation that says how often it was raised.
type Repair struct {
	Count                         int
	Echoes                        int // what Prometheus counts on top; only the root has any
	MinT, MaxT                    int64
	MinBucket, MaxBucket, MaxDiff float64
}

const repairSize = 56

// Add counts other's histograms too.
func (r *Repair) Add(other Repair) {
	switch {
	case r.Count == 0:
		*r = other
	case other.Count > 0:
		*r = Repair{
			Count: r.Count + other.Count, Echoes: r.Echoes + other.Echoes,
			MinT: min(r.MinT, other.MinT), MaxT: max(r.MaxT, other.MaxT),
			MinBucket: min(r.MinBucket, other.MinBucket), MaxBucket: max(r.MaxBucket, other.MaxBucket),
			MaxDiff: max(r.MaxDiff, other.MaxDiff),
		}
	}
}

// Notes lie on one grid, and no two have the same text and site.
type Notes []Note

// Add takes in notes on the same grid. It keeps none of their slices.
func (ns *Notes) Add(more ...Note) {
	for _, n := range more {
		sum := ns.slot(n, len(n.Steps))
		for i, raised := range n.Steps {
			sum.Steps[i] = sum.Steps[i] || raised
		}
		for i, r := range n.Repairs {
			sum.Repairs[i].Add(r)
		}
	}
}

// Raise records that one of a grid's steps raised n, whose own Steps are
// ignored. The result is valid until ns next changes.
func (ns *Notes) Raise(n Note, step, steps int) *Note {
	sum := ns.slot(n, steps)
	sum.Steps[step] = true
	return sum
}

// Repeat spreads the annotations of one step over so many. A count of repairs
// is kept once, since there was one evaluation.
func (ns Notes) Repeat(steps int) Notes {
	repeated := slices.Clone(ns)
	for i, note := range repeated {
		repeated[i].Steps = slices.Repeat(note.Steps, steps)
		if note.Repairs != nil {
			repeated[i].Repairs = make([]Repair, steps)
			copy(repeated[i].Repairs[max(steps-1, 0):], note.Repairs)
		}
	}
	return repeated
}

// Renumber returns a copy with shift added to each operator. Fragments and cached
// values count operators from the start of their subexpression, not of the query.
func (ns Notes) Renumber(shift int) Notes {
	shifted := slices.Clone(ns)
	for i := range shifted {
		shifted[i].Site.Operator += shift
	}
	return shifted
}

// slot finds the note like n, or makes one that no step has raised.
func (ns *Notes) slot(n Note, steps int) *Note {
	i := slices.IndexFunc(*ns, func(m Note) bool { return m.Site == n.Site && m.Text == n.Text })
	if i < 0 {
		i = len(*ns)
		*ns = append(*ns, Note{Text: n.Text, Warning: n.Warning, Site: n.Site, Steps: make([]bool, steps)})
	}
	sum := &(*ns)[i]
	if n.Repairs != nil && sum.Repairs == nil {
		sum.Repairs = make([]Repair, steps)
	}
	return sum
}

func (ns Notes) Encode(e *wire.Encoder) {
	e.Count(len(ns))
	for _, n := range ns {
		e.String(n.Text)
		e.Bool(n.Warning)
		e.Int(n.Site.Operator)
		e.Int(n.Site.Operand)
		e.Bool(n.Repairs != nil)
		for i, raised := range n.Steps {
			e.Bool(raised)
			if raised && n.Repairs != nil {
				r := n.Repairs[i]
				e.Int(r.Count)
				e.Varint(r.MinT)
				e.Varint(r.MaxT)
				e.Float(r.MinBucket)
				e.Float(r.MaxBucket)
				e.Float(r.MaxDiff)
			}
		}
	}
}

// DecodeNotes reads notes that lie on a grid of the given length.
func DecodeNotes(d *wire.Decoder, steps int) Notes {
	var ns Notes
	for range d.Count() {
		n := Note{Text: d.String(), Warning: d.Bool(), Site: Site{d.Int(), d.Int()}}
		repairs := d.Bool()
		if d.Err() != nil || steps > len(d.B) {
			d.Fail(wire.ErrMalformed)
			return nil
		}
		n.Steps = make([]bool, steps)
		if repairs {
			n.Repairs = make([]Repair, steps)
		}
		for i := range n.Steps {
			if n.Steps[i] = d.Bool(); n.Steps[i] && repairs {
				n.Repairs[i] = Repair{d.Int(), 0, d.Varint(), d.Varint(), d.Float(), d.Float(), d.Float()}
			}
		}
		ns = append(ns, n)
	}
	return ns
}

package steps

import (
	"slices"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// An Annotation is one of Prometheus's annotations: a warning or an info. It holds no
// position in the query's text, so queries that spell an expression differently
// can share it.
type Annotation struct {
	Text    string
	Warning bool
	Site    Site
	Steps   []bool   // which steps raised it
	Repairs []Repair // nil, or one a step
}

// A Site says where in an expression an annotation belongs.
type Site struct {
	Operator int // the one that raised it, counted in order of evaluation
	Operand  int // what the annotation points at: 0 is the operator, 1 its first argument
}

// A Repair counts the histograms whose buckets histogram_quantile forced to
// rise. It is the only annotation that says how often it was raised.
type Repair struct {
	Count                         int
	Overcount                     int // how many more Prometheus would count than there are; set only at the root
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
			Count: r.Count + other.Count, Overcount: r.Overcount + other.Overcount,
			MinT: min(r.MinT, other.MinT), MaxT: max(r.MaxT, other.MaxT),
			MinBucket: min(r.MinBucket, other.MinBucket), MaxBucket: max(r.MaxBucket, other.MaxBucket),
			MaxDiff: max(r.MaxDiff, other.MaxDiff),
		}
	}
}

// Annotations lie on one grid, and no two have the same text and site.
type Annotations []Annotation

// Add takes in annotations on the same grid. It keeps none of their slices.
func (ns *Annotations) Add(account *budget.Account, more ...Annotation) error {
	for _, n := range more {
		sum, err := ns.place(account, n, len(n.Steps))
		if err != nil {
			return err
		}
		for i, raised := range n.Steps {
			sum.Steps[i] = sum.Steps[i] || raised
		}
		for i, r := range n.Repairs {
			sum.Repairs[i].Add(r)
		}
	}
	return nil
}

// Bytes returns the memory of annotations like these on a grid of so many steps. Their texts are shared.
func (ns Annotations) Bytes(steps int) int64 {
	perStep := len(ns)
	for _, n := range ns {
		if n.Repairs != nil {
			perStep += repairSize
		}
	}
	return budget.Bound(float64(perStep) * float64(steps))
}

// Raise records that one of a grid's steps raised n, whose own Steps are
// ignored. The caller reserves for that. The result is valid until ns next changes.
func (ns *Annotations) Raise(n Annotation, step, steps int) *Annotation {
	sum := ns.find(n, steps)
	sum.Steps[step] = true
	return sum
}

// Repeat spreads the annotations of one step over so many. A count of repairs
// is kept once, since there was one evaluation.
func (ns Annotations) Repeat(account *budget.Account, steps int) (Annotations, error) {
	if err := account.Reserve(ns.Bytes(steps)); err != nil {
		return nil, err
	}
	repeated := slices.Clone(ns)
	for i, anno := range repeated {
		repeated[i].Steps = slices.Repeat(anno.Steps, steps)
		if anno.Repairs != nil {
			repeated[i].Repairs = make([]Repair, steps)
			copy(repeated[i].Repairs[max(steps-1, 0):], anno.Repairs)
		}
	}
	return repeated, nil
}

// Renumber returns a copy with shift added to each operator. Fragments and cached
// values count operators from the start of their subexpression, not of the query.
func (ns Annotations) Renumber(shift int) Annotations {
	shifted := slices.Clone(ns)
	for i := range shifted {
		shifted[i].Site.Operator += shift
	}
	return shifted
}

// place is find, but reserves what that would make.
func (ns *Annotations) place(account *budget.Account, n Annotation, steps int) (*Annotation, error) {
	if i := ns.index(n); i >= 0 && (n.Repairs == nil || (*ns)[i].Repairs != nil) {
		return &(*ns)[i], nil
	}
	if err := account.Reserve(Annotations{n}.Bytes(steps)); err != nil {
		return nil, err
	}
	return ns.find(n, steps), nil
}

func (ns Annotations) index(n Annotation) int {
	return slices.IndexFunc(ns, func(m Annotation) bool { return m.Site == n.Site && m.Text == n.Text })
}

// find finds the annotation like n, or makes one that no step has raised.
func (ns *Annotations) find(n Annotation, steps int) *Annotation {
	i := ns.index(n)
	if i < 0 {
		i = len(*ns)
		*ns = append(*ns, Annotation{Text: n.Text, Warning: n.Warning, Site: n.Site, Steps: make([]bool, steps)})
	}
	sum := &(*ns)[i]
	if n.Repairs != nil && sum.Repairs == nil {
		sum.Repairs = make([]Repair, steps)
	}
	return sum
}

func (ns Annotations) Encode(e *wire.Encoder) {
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

// DecodeAnnotations reads annotations that lie on a grid of the given length.
func DecodeAnnotations(d *wire.Decoder, steps int) Annotations {
	var ns Annotations
	for range d.Count() {
		n := Annotation{Text: d.String(), Warning: d.Bool(), Site: Site{d.Int(), d.Int()}}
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

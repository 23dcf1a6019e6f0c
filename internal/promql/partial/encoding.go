package partial

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Encode appends p to b:
//
//	spec, shards, series, notes, records, a run of sorted items
//	count, then for each group: labels, its tier if the spec has tiers, cells as its state writes them
//	count, then for each piece of evidence: whether it is there, a partial
func (p *Partial) Encode(b []byte) []byte {
	if p.spec.Op != Count && p.spec.Op != Group { // whose runs are short
		b = slices.Grow(b, int(p.meter.used)) // growing by steps would copy it four times over
	}
	e := &wire.Encoder{B: b}
	p.spec.encode(e)
	p.Shards.Encode(e)
	e.Varint(p.Series)
	p.Annotations.Encode(e)
	e.Count(len(p.records))
	for _, record := range p.records {
		e.Bytes(record)
	}
	e.Bytes(p.oneRun())

	e.Count(len(p.groups))
	for g, l := range p.groups {
		if e.Labels(l); p.spec.Tiered {
			e.Varint(p.tiers[g])
		}
		p.state.encode(e, p.cell(Handle(g), 0), p.cell(Handle(g+1), 0))
	}

	e.Count(len(p.Evidence))
	for _, side := range p.Evidence {
		if e.Bool(side != nil); side != nil {
			e.B = side.Encode(e.B)
		}
	}
	return e.B
}

// Decode returns the partial in b, and keeps no reference to b.
func Decode(b []byte, account *budget.Account) (*Partial, error) {
	d := wire.NewDecoder(b)
	spec := decodeSpec(d)
	if err := d.Err(); err != nil {
		return nil, fmt.Errorf("decode partial: %w", err)
	}
	p := New(spec, account)
	if err := p.MergeEncoded(b); err != nil {
		p.Release()
		return nil, err
	}
	return p, nil
}

// Merge adds other to p. It goes by way of the encoding, so that there is only
// one way to merge.
func (p *Partial) Merge(other *Partial) error {
	if other.meter.err != nil {
		return other.meter.err
	}
	return p.MergeEncoded(other.Encode(nil))
}

// MergeEncoded adds the partial in b to p. If their shards overlap or their
// specs differ, p is unchanged; after any other error it is of no use.
func (p *Partial) MergeEncoded(b []byte) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	d.Decoder = wire.Decoder{B: b}
	defer d.Fail(nil) // lets go of b
	if spec := decodeSpec(&d.Decoder); d.Err() == nil && !spec.equal(p.spec) {
		return fmt.Errorf("cannot merge %v over %v with %v over %v", spec.Op, spec.Grid, p.spec.Op, p.spec.Grid)
	}
	if err := p.merge(d, 0); err != nil {
		return err
	}
	if err := d.Finish(); err != nil {
		return fmt.Errorf("decode partial: %w", err)
	}
	return nil
}

// merge reads what follows the spec. Malformed input is left for d to report.
func (p *Partial) merge(d *decoder, depth int) error {
	shards := topology.DecodeShardSet(&d.Decoder)
	if shards.Overlaps(p.Shards) {
		return fmt.Errorf("a merge would count a shard twice: shards {%v} overlap {%v}", shards, p.Shards)
	}
	shards.Union(p.Shards) // p's set may be shared
	p.Shards = shards
	p.Series += d.Varint()
	if err := p.Annotate(steps.DecodeAnnotations(&d.Decoder, p.spec.Grid.Len)); err != nil {
		return err
	}
	for range d.Count() {
		if err := p.AddRecord(d.Bytes()); err != nil {
			return err
		}
	}
	p.addRun(d, d.Bytes())
	for range d.Count() {
		l := d.borrowLabels()
		if d.Err() != nil {
			break
		}
		g, ok := p.handles[l]
		if !ok {
			g, _ = p.Group(l.Copy())
		}
		if p.meter.err != nil {
			break
		}
		if p.spec.Tiered {
			p.meetTier(g, d.Varint())
		}
		p.state.merge(d, p.cell(g, 0), p.cell(g+1, 0))
	}
	if p.meter.err != nil {
		return p.meter.err
	}
	return p.mergeEvidence(d, depth)
}

func (p *Partial) mergeEvidence(d *decoder, depth int) error {
	const deepest = 4
	for i := range d.Count() {
		if i == len(p.Evidence) {
			p.Evidence = append(p.Evidence, nil)
		}
		if !d.Bool() {
			continue
		}
		spec := decodeSpec(&d.Decoder)
		if d.Err() != nil || depth == deepest || p.Evidence[i] != nil && !spec.equal(p.Evidence[i].spec) {
			d.Fail(wire.ErrMalformed)
			return nil
		}
		if p.Evidence[i] == nil {
			p.Evidence[i] = New(spec, p.meter.account)
		}
		if err := p.Evidence[i].merge(d, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (s *Spec) encode(e *wire.Encoder) {
	e.Byte(byte(s.Op))
	s.Grid.Encode(e)
	e.Floats(s.Param)
	e.String(s.ValueLabel)
	e.Int(s.Limit)
	e.Int(s.Operator)
	e.Bool(s.Tiered)
	e.Bool(s.Replays)
}

func decodeSpec(d *wire.Decoder) Spec {
	s := Spec{Op: Op(d.Byte()), Grid: steps.DecodeGrid(d), Param: d.Floats(), ValueLabel: d.String(), Limit: d.Int(), Operator: d.Int(), Tiered: d.Bool(), Replays: d.Bool()}
	if int(s.Op) >= len(aggregators) || aggregators[s.Op].param && len(s.Param) != 1 && len(s.Param) != s.Grid.Len {
		d.Fail(wire.ErrMalformed)
		return Spec{}
	}
	return s
}

func (s *Spec) equal(t Spec) bool {
	sameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	return s.Op == t.Op && s.Grid == t.Grid && s.ValueLabel == t.ValueLabel && s.Limit == t.Limit && s.Operator == t.Operator && s.Tiered == t.Tiered && s.Replays == t.Replays &&
		slices.EqualFunc(s.Param, t.Param, sameBits)
}

// A decoder adds scratch space to wire's, so that merging into groups that
// exist allocates nothing.
type decoder struct {
	wire.Decoder
	floats  []float64
	builder labels.ScratchBuilder
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// borrowLabels is Labels, but its result is valid only until the next call.
func (d *decoder) borrowLabels() (l labels.Labels) {
	const longest = 1<<24 - 1 // labels.Labels panics on a longer string
	next := func() string {
		b := d.Bytes()
		if len(b) > longest {
			d.Fail(wire.ErrMalformed)
			return ""
		}
		return unsafe.String(unsafe.SliceData(b), len(b))
	}
	d.builder.Reset()
	for range d.Count() {
		d.builder.Add(next(), next())
	}
	d.builder.Overwrite(&l)
	return l
}

// encodeRuns writes the stretches of values whose bits are not blank: each as
// its length, its offset and its values, and at the end a length of 0.
func encodeRuns(e *wire.Encoder, values []float64, blank uint64) {
	for i := 0; i < len(values); i++ {
		start := i
		for i < len(values) && math.Float64bits(values[i]) != blank {
			i++
		}
		if i > start {
			e.Int(i - start)
			e.Int(start)
			e.RawFloats(values[start:i])
		}
	}
	e.Int(0)
}

// runs yields what encodeRuns wrote for the cells [from, to): each stretch's
// first cell, and its values, which the next stretch overwrites.
func (d *decoder) runs(from, to int) iter.Seq2[int, []float64] {
	return func(yield func(int, []float64) bool) {
		for n := d.Int(); n > 0; n = d.Int() {
			first, b := from+d.Int(), d.Take(8*n)
			if b == nil || first+n > to {
				d.Fail(wire.ErrMalformed)
				return
			}
			values := slices.Grow(d.floats[:0], n)[:n]
			wire.CopyFloats(values, b)
			if d.floats = values; !yield(first, values) {
				return
			}
		}
	}
}

// mergeRuns merges a state whose cells merge just as samples add.
func mergeRuns(s state, d *decoder, from, to int) {
	for first, values := range d.runs(from, to) {
		s.add(first, values, labels.EmptyLabels())
	}
}

// cells yields the cells of a sparse list over [from, to). Each entry is one more
// than its offset, followed by whatever the caller reads; a 0 ends the list.
func (d *decoder) cells(from, to int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for n := d.Int(); n > 0; n = d.Int() {
			if n > to-from {
				d.Fail(wire.ErrMalformed)
				return
			}
			if !yield(from + n - 1) {
				return
			}
		}
	}
}

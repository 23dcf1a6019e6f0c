package operator

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
)

// This file is the part of a matcher whose one side is a build side.

// A partner is a row of a build side, with the labels of its result for one class.
type partner struct {
	broadcast.Row
	result labels.Labels
	class  int32
	// If the partner's value is 1 wherever it has one, as an info metric's is, and that is in only a few stretches of steps, ones has those.
	ones  [4]struct{ from, to int32 }
	count int
}

func (m *matcher) partnerOf(series labels.Labels, match broadcast.Row) (*partner, error) {
	size := rowBytes + int(series.ByteSize()) + len(match.Included)
	if m.grouping == nil {
		return m.newPartner(series, match), m.hold(size)
	}
	key := wire.Encoder{B: m.key[:0]}
	key.Uvarint(uint64(match.ID))
	series.Range(func(l labels.Label) {
		if m.grouping.Has(l.Name) {
			key.String(l.Name)
			key.String(l.Value)
		}
	})
	m.key = key.B
	if p := m.shared[string(key.B)]; p != nil {
		return p, m.hold(8)
	}
	if m.shared == nil {
		m.shared = map[string]*partner{}
	}
	p := m.newPartner(series.MatchLabels(true, m.grouping.Names...), match)
	m.shared[string(key.B)] = p
	return p, m.keep(size + len(key.B))
}

func (m *matcher) newPartner(series labels.Labels, match broadcast.Row) *partner {
	base := m.resultOf(series)
	m.builder.Reset(base)
	match.Include(m.VectorMatching, m.builder)
	p := &partner{Row: match, result: steps.Built(m.builder, base), class: m.classes}
	m.classes++
	for run := range match.Runs(m.grid.Len) {
		if p.count == len(p.ones) || run.Float != 1 {
			p.count = 0
			break
		}
		p.ones[p.count].from, p.ones[p.count].to = int32(run.From), int32(run.To)
		p.count++
	}
	return p
}

// lookUp pairs rows with those of the build side. The root has made sure that no two of those with
// one signature have a sample where any row here has one.
func (m *matcher) lookUp(many []row) error {
	for i := range many {
		r := &many[i]
		l, err := m.manyLabels.of(m.program, r)
		for j := 0; err == nil && j < len(l.partners); j++ {
			p := l.partners[j]
			out := row{Row: steps.Row{Labels: p.result, Tier: r.Tier}, unit: r.unit, class: p.class}
			if r.class == noClass {
				out.class = noClass
			}
			if p.count > 0 && m.op == parser.MUL && r.Histograms == nil && len(many) == 1 {
				err = m.timesOnes(&out, r, p)
			} else if err = m.expand(&m.scratch, p.Row); err == nil {
				err = m.pair(&out, r, &m.scratch, l.signature, len(many) > 1)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// timesOnes gives out the values of a row at the steps of a partner's ones, and emits it.
func (m *matcher) timesOnes(out, r *row, p *partner) (err error) {
	ones := p.ones[:p.count]
	for len(ones) > 0 && int(ones[0].to) <= r.from {
		ones = ones[1:]
	}
	switch {
	case len(ones) == 0 || int(ones[0].from) >= r.to:
		return nil
	case int(ones[0].from) <= r.from && r.to <= int(ones[0].to):
		out.Floats, out.from, out.to = r.Floats, r.from, r.to
	default:
		if out.Floats, err = m.buffer(); err != nil {
			return err
		}
		out.from = max(int(ones[0].from), r.from)
		for out.to = out.from; len(ones) > 0 && int(ones[0].from) < r.to; ones = ones[1:] {
			from := max(int(ones[0].from), r.from)
			steps.Clear(out.Floats[out.to:from])
			out.to = min(int(ones[0].to), r.to)
			copy(out.Floats[from:out.to], r.Floats[from:])
		}
	}
	m.emit(out)
	return nil
}

// expand makes r the dense form of a build side's row. It reuses r's floats, if r has any.
func (s *base) expand(r *row, runs broadcast.Row) (err error) {
	if r.Floats == nil {
		if r.Floats, err = s.filled(steps.Absent); err != nil {
			return err
		}
	}
	r.Histograms, r.from, r.to = nil, 0, 0
	for run := range runs.Runs(s.grid.Len) {
		if r.to == 0 {
			r.from, r.to = run.From, run.From
		}
		steps.Clear(r.Floats[r.to:run.From])
		run.Fill(r.Floats)
		if r.to = run.To; run.Histogram != nil {
			if err := s.setHistogram(r, run.From, run.Histogram); err != nil {
				return err
			}
		}
	}
	return nil
}

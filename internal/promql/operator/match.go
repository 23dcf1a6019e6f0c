package operator

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
	"github.com/fanoutdb/fanout/internal/promql/evidence"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// A matcher applies an operator to the rows of two vectors whose signatures are equal. Its "many"
// side is the left, except with group_right. The "one" side is rows too, or a build side.
type matcher struct {
	*arithmetic
	*parser.VectorMatching
	many, one         operator
	side              *broadcast.BuildSide
	fillMany, fillOne []float64 // what stands in for a side that has no sample, if anything does
	builder           *labels.Builder
	rewrites          []string

	manyLabels    memo[manyLabels]
	oneSignatures memo[string]
	classes       int32 // that partners have been given

	// If an aggregation takes the results, they need only the labels in grouping. Series that agree on those, and
	// whose rows in the build side are equal, then share a partner: one for each team, say, not each instance.
	grouping *plan.Grouping
	shared   map[string]*partner
	key      []byte

	// These are of the unit at hand.
	ones       grouping[string]
	groupOf    []int // of each row of the many side
	groupOfOne []int
	sizes      []int // of each group, on the many side
	claims     map[claim][]bool
	matched    map[string][]bool // the steps at which each signature was, if fillMany needs to know
	scratch    row
}

// manyLabels is what follows from the labels of a row on the many side.
type manyLabels struct {
	signature string
	result    labels.Labels // before any are copied from the one side, unless that is a build side
	partners  []*partner    // in the build side
}

// A claim is a signature and a result that only one pair of rows may have at any step.
type claim struct {
	signature string
	result    labels.Labels // empty if the matching is one-to-one
}

func (a *arithmetic) matching(e *parser.BinaryExpr) (_ operator, err error) {
	m := &matcher{arithmetic: a, VectorMatching: e.VectorMatching, builder: labels.NewBuilder(labels.EmptyLabels()), rewrites: a.node.Rewrites()}
	many, one := a.node.Sides()
	m.many, m.one, m.side = a.inputs[many].vector, a.inputs[one].vector, a.inputs[one].side
	m.manyLabels.compute, m.oneSignatures.compute = m.labelsOfMany, signatures(m.VectorMatching)
	if a.evidence != nil && a.node.MatchesOnSome() {
		m.oneSignatures.compute = m.withEvidence(m.oneSignatures.compute)
	}
	fills := [2]*float64{m.FillValues.LHS, m.FillValues.RHS}
	if fills[many] != nil {
		m.fillMany, err = a.filled(*fills[many])
	}
	if fills[one] != nil && err == nil {
		m.fillOne, err = a.filled(*fills[one])
	}
	return m, err
}

// signatures returns a function that gives series equal strings just if m matches them.
func signatures(m *parser.VectorMatching) func(labels.Labels) (string, error) {
	var signature []byte
	return func(series labels.Labels) (string, error) {
		signature = broadcast.Signature(signature[:0], m, series)
		return string(signature), nil
	}
}

// withEvidence also reports the labels that a signature leaves out. Unless those are the same for all
// series of a signature, they may be in several units.
func (m *matcher) withEvidence(signature func(labels.Labels) (string, error)) func(labels.Labels) (string, error) {
	ignored := func(name string) bool { return !m.matchesOn(name) }
	return func(series labels.Labels) (string, error) {
		if err := m.evidence.Record(m.node.ID, series, ignored, evidence.Hash(series, m.matchesOn)); err != nil {
			return "", err
		}
		return signature(series)
	}
}

func (m *matcher) labelsOfMany(series labels.Labels) (l manyLabels, err error) {
	if l.signature, err = m.oneSignatures.compute(series); err != nil {
		return l, err
	}
	if m.side == nil {
		l.result = m.resultOf(series)
		return l, nil
	}
	for match := range m.side.Match([]byte(l.signature)) {
		p, err := m.partnerOf(series, match)
		if err != nil {
			return l, err
		}
		l.partners = append(l.partners, p)
	}
	if m.evidence == nil || len(m.rewrites) == 0 {
		return l, nil
	}
	// Signatures that differ only in le, or in the name, can still bring their series to one unit.
	return l, m.evidence.Record(m.node.ID, series, m.overwrites, evidence.Hash(series, m.matchesOn))
}

func (m *matcher) matchesOn(name string) bool  { return slices.Contains(m.MatchingLabels, name) == m.On }
func (m *matcher) overwrites(name string) bool { return slices.Contains(m.rewrites, name) }

// resultOf returns the labels of a result, before any are copied from the one side.
func (m *matcher) resultOf(many labels.Labels) labels.Labels {
	if m.dropsName {
		many = withoutName(many)
	}
	switch m.builder.Reset(many); {
	case m.Card != parser.CardOneToOne:
	case m.On:
		m.builder.Keep(m.MatchingLabels...)
	default:
		m.builder.Del(m.MatchingLabels...)
	}
	return steps.Built(m.builder, many)
}

// matchedLabels returns the labels that make a series' signature.
func (m *matcher) matchedLabels(series labels.Labels) labels.Labels {
	if !m.On {
		series = withoutName(series)
	}
	return series.MatchLabels(m.On, m.MatchingLabels...)
}

func (m *matcher) eval(b *Batch) ([]row, error) {
	many, one, err := evalBoth(b, m.many, m.one)
	if err != nil {
		return nil, err
	}
	m.begin()
	for many, one := range units(many, one) {
		if m.claims, m.matched = nil, nil; m.side != nil {
			err = m.lookUp(many)
		} else {
			err = m.match(many, one)
		}
		if err != nil {
			return nil, err
		}
	}
	return m.distinct(m.out)
}

// evalBoth evaluates two operators, of which the second may be nil.
func evalBoth(b *Batch, first, second operator) (a, other []row, err error) {
	if a, err = first.eval(b); err == nil && second != nil {
		other, err = second.eval(b)
	}
	return a, other, err
}

// match pairs the rows of one unit. Results keep the order of the many side, and fills follow them.
func (m *matcher) match(many, one []row) error {
	if err := m.group(many, one); err != nil {
		return err
	}
	if slices.ContainsFunc(m.ones.members[:len(m.ones.keys)], func(ones []*row) bool { return len(ones) > 1 }) {
		if err := m.checkOneSide(many, one); err != nil {
			return err
		}
	}
	for i, g := range m.groupOf {
		if err := m.matchRow(&many[i], g); err != nil {
			return err
		}
	}
	for i := 0; i < len(one) && m.fillMany != nil; i++ {
		if err := m.fillFor(&one[i]); err != nil {
			return err
		}
	}
	return nil
}

func (m *matcher) group(many, one []row) error {
	m.ones.reset()
	m.groupOf, m.groupOfOne = m.groupOf[:0], m.groupOfOne[:0]
	for i := range one {
		signature, err := m.oneSignatures.of(m.program, &one[i])
		if err != nil {
			return err
		}
		m.groupOfOne = append(m.groupOfOne, m.ones.add(*signature, &one[i]))
	}
	for i := range many {
		l, err := m.manyLabels.of(m.program, &many[i])
		if err != nil {
			return err
		}
		m.groupOf = append(m.groupOf, m.ones.add(l.signature, nil))
		many[i].Labels = l.result // which has all that is needed of them from here on
	}
	m.sizes = append(m.sizes[:0], make([]int, len(m.ones.keys))...)
	for _, g := range m.groupOf {
		m.sizes[g]++
	}
	return nil
}

// checkOneSide refuses a step at which two rows of one signature have a sample. Prometheus lets that
// pass if there is nothing to fill and the many side has no sample at all, which a store cannot know.
func (m *matcher) checkOneSide(many, one []row) (err error) {
	first := make([]*row, len(m.ones.keys)) // of each group, at a step
	for step := range m.grid.Len {
		if err := m.account.Err(); err != nil {
			return err
		}
		clear(first)
		matters := m.fillMany != nil || m.fillOne != nil || slices.ContainsFunc(many, func(r row) bool { return r.has(step) })
		for i, g := range m.groupOfOne {
			switch r := &one[i]; {
			case !r.has(step):
			case first[g] == nil:
				first[g] = r
			case matters:
				return m.errManyToMany(first[g].Labels, r.Labels)
			case m.evidence != nil:
				err = evidence.ErrUnsafe
			}
		}
	}
	return err
}

func (m *matcher) errManyToMany(a, b labels.Labels) error {
	side := "right"
	if m.Card == parser.CardOneToMany {
		side = "left"
	}
	return upstream.Errorf("found duplicate series for the match group %s on the %s hand-side of the operation: [%s, %s]"+
		";many-to-many matching not allowed: matching labels must be unique on one side",
		m.matchedLabels(a), side, min(a.String(), b.String()), max(a.String(), b.String()))
}

// matchRow pairs a row, which has its result's labels already, with those of its group.
func (m *matcher) matchRow(r *row, group int) error {
	ones, signature, contested := m.ones.members[group], m.ones.keys[group], m.sizes[group] > 1
	for _, one := range ones {
		out, err := m.resultRow(r, one.Labels)
		if err = cmp.Or(err, m.pair(&out, r, one, signature, contested)); err != nil {
			return err
		}
	}
	if m.fillOne == nil {
		return nil
	}
	fill, err := m.fillRow(m.fillOne, r)
	for _, one := range ones {
		for step := max(one.from, fill.from); step < min(one.to, fill.to); step++ {
			if one.Has(step) {
				fill.Floats[step] = steps.Absent
			}
		}
	}
	if err != nil || !fill.trim() {
		return err
	}
	out, err := m.resultRow(r, m.matchedLabels(r.Labels))
	return cmp.Or(err, m.pair(&out, r, fill, signature, contested))
}

// fillFor pairs a row of the one side with the fill, at the steps at which nothing has matched it.
func (m *matcher) fillFor(one *row) error {
	signature, err := m.oneSignatures.of(m.program, one)
	if err != nil {
		return err
	}
	fill, err := m.fillRow(m.fillMany, one)
	if err != nil {
		return err
	}
	for step, matched := range m.matched[*signature] {
		if matched {
			fill.Floats[step] = steps.Absent
		}
	}
	if !fill.trim() {
		return nil
	}
	fill.Labels, fill.Tier = m.resultOf(m.matchedLabels(one.Labels)), one.Tier+m.node.LaterTier
	out, err := m.resultRow(fill, one.Labels)
	return cmp.Or(err, m.pair(&out, fill, one, *signature, false))
}

// fillRow returns a row that has a fill's values throughout the span of like.
func (m *matcher) fillRow(fill []float64, like *row) (_ *row, err error) {
	r := &m.scratch
	if r.Floats == nil {
		if r.Floats, err = m.filled(0); err != nil {
			return r, err
		}
	}
	r.from, r.to, r.unit, r.class = like.from, like.to, like.unit, noClass
	copy(r.span(), fill[r.from:])
	return r, nil
}

// resultRow returns a row without values that has r's labels, and those that are copied from one.
func (m *matcher) resultRow(r *row, one labels.Labels) (row, error) {
	out := row{Row: steps.Row{Labels: r.Labels, Tier: r.Tier}, unit: r.unit, class: r.class}
	if len(m.Include) == 0 {
		return out, nil
	}
	if err := m.hold(int(r.Labels.ByteSize() + one.ByteSize())); err != nil {
		return out, err
	}
	m.builder.Reset(r.Labels)
	for _, name := range m.Include {
		m.builder.Set(name, one.Get(name))
	}
	out.Labels, out.class = steps.Built(m.builder, r.Labels), noClass
	return out, nil
}

// pair gives out its values, and emits it. It is contested if another row of the many side may have
// its signature.
func (m *matcher) pair(out, many, one *row, signature string, contested bool) (err error) {
	if out.from, out.to = max(many.from, one.from), min(many.to, one.to); out.from >= out.to {
		return nil
	}
	if out.Floats, err = m.buffer(); err != nil {
		return err
	}
	if m.Card == parser.CardOneToMany {
		err = m.apply(out, one, many)
	} else {
		err = m.apply(out, many, one)
	}
	if err == nil && contested {
		err = m.claim(out, many, one, signature)
	}
	if err == nil && m.fillMany != nil {
		_, err = mark(m, &m.matched, signature, out, many, one)
	}
	m.emit(out)
	return err
}

// claim fails if the pair has matched at a step at which another did for the same result.
func (m *matcher) claim(out, many, one *row, signature string) error {
	c, problem := claim{signature: signature}, "many-to-one matching must be explicit (group_left/group_right)"
	if m.Card != parser.CardOneToOne {
		c.result, problem = out.Labels, "grouping labels must ensure unique matches"
	}
	twice, err := mark(m, &m.claims, c, out, many, one)
	if twice {
		return upstream.Errorf("multiple matches for labels: %s", problem)
	}
	return err
}

// mark marks under a key the steps at which a pair has matched, and reports whether any was marked already.
func mark[K comparable](m *matcher, marks *map[K][]bool, key K, out, many, one *row) (twice bool, err error) {
	marked := (*marks)[key]
	if marked == nil {
		if err := m.hold(rowBytes + m.grid.Len); err != nil {
			return false, err
		}
		if *marks == nil {
			*marks = map[K][]bool{}
		}
		marked = make([]bool, m.grid.Len)
		(*marks)[key] = marked
	}
	// A comparison matches even if it does not hold, but not with samples that it does not take.
	for step, failed := out.from, m.failed; step < out.to; step++ {
		if len(failed) > 0 && failed[0] == step {
			failed = failed[1:]
		} else if many.Has(step) && one.Has(step) {
			twice, marked[step] = twice || marked[step], true
		}
	}
	return twice, nil
}

package plan

import (
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// build plans an expression that is evaluated over s, from the leaves up.
func (p *Plan) build(expr parser.Expr, s Span) *Node {
	expr, once := unwrap(expr)
	if once {
		s.End = min(s.End, s.Start)
	}
	n := p.operator(expr, s)
	n.Once = once
	if once && n.counts {
		n.Divisible = false // every piece would count the one evaluation again
	}
	return n
}

func (p *Plan) operator(expr parser.Expr, s Span) *Node {
	if quirky(expr, s) || p.followsOrder(expr) && tiersFail(expr, s) {
		return p.raw(expr, s)
	}
	b := builder{plan: p, span: s, Node: &Node{
		Kind: Apply, First: len(p.nodes), Divisible: true,
		source: expr, positions: []posrange.Pos{expr.PositionRange().Start},
	}}
	switch e := expr.(type) {
	case *parser.NumberLiteral:
		b.Expr = &parser.NumberLiteral{Val: e.Val}
	case *parser.VectorSelector:
		b.Expr = b.scan(e)
	case *parser.SubqueryExpr:
		b.Expr = b.subquery(e)
		b.Place = Root
	case *parser.UnaryExpr:
		b.Expr = &parser.UnaryExpr{Op: e.Op, Expr: b.operand(e.Expr)}
	case *parser.BinaryExpr:
		b.binary(e)
	case *parser.AggregateExpr:
		b.aggregate(e)
	case *parser.Call:
		if classes[e.Func.Name] == unknown {
			return p.raw(expr, s)
		}
		b.call(e)
	default: // a string, or a range selector whose samples are the answer
		return p.raw(expr, s)
	}
	return b.finish()
}

func (p *Plan) raw(expr parser.Expr, s Span) *Node {
	return p.add(&Node{
		Kind: Raw, Expr: expr, Span: s, First: len(p.nodes), Ordered: s.Start == s.End && contains(expr, orders),
		source: expr, reads: true, instant: s.Start == s.End,
	})
}

// orders reports whether an operator puts rows in order.
func orders(node parser.Node) bool {
	switch e := node.(type) {
	case *parser.Call:
		return classes[e.Func.Name] == sorts
	case *parser.AggregateExpr:
		return ranks(e.Op)
	}
	return false
}

func ranks(op parser.ItemType) bool { return op == parser.TOPK || op == parser.BOTTOMK }

func (p *Plan) add(n *Node) *Node {
	n.ID = len(p.nodes)
	p.nodes = append(p.nodes, n)
	return n
}

// keep offers a node to the cache, if that is safe.
func (p *Plan) keep(n *Node) {
	if n.Key != nil || !n.Divisible || !n.reads || n.Ordered || n.source.Type() == parser.ValueTypeMatrix {
		return
	}
	mint, maxt := window(n.source, Span{}, p.Lookback)
	n.Key = &Key{Text: n.source.String() + p.settings(n), Back: -mint, Ahead: maxt}
	if !slices.ContainsFunc(p.nodes[n.First:n.ID+1], func(m *Node) bool { return m.Calls("info") }) { // which selects series by itself
		n.Key.Selectors = parser.ExtractSelectors(n.source)
	}
}

// settings returns a comment with all that n's value depends on beside its text, if anything.
func (p *Plan) settings(n *Node) (settings string) {
	if p.Lookback != defaultLookback {
		settings = fmt.Sprintf(" lookback=%s", p.Lookback)
	}
	if !p.Tenants.IsZero() {
		settings += " tenants=" + p.Tenants.Key()
	}
	for _, m := range p.nodes[n.First : n.ID+1] {
		// Whether a selector drops buckets depends on what is above it.
		if m.Kind == Scan && m.Selector.SkipHistogramBuckets {
			settings += fmt.Sprintf(" no-buckets=%d", m.ID-n.First)
		}
		if m.Approximate { // So does this.
			settings += fmt.Sprintf(" approximate=%d", m.ID-n.First)
		}
		if m.Replays {
			settings += fmt.Sprintf(" replays=%d", m.ID-n.First)
		}
		// The text has fills of 0 and -0 as one.
		if v := m.Matching(); v != nil && v.FillValues.RHS != nil && math.Signbit(*v.FillValues.RHS) {
			settings += fmt.Sprintf(" negative-fill=%d", m.ID-n.First)
		}
	}
	if settings != "" {
		settings = " #" + settings
	}
	return settings
}

// A builder makes one node. Each operand that is a vector passes on its place
// and its order, until the operator says otherwise.
type builder struct {
	*Node
	plan *Plan
	span Span
}

func (b *builder) finish() *Node {
	numberOperands(b.Expr)
	if comparesResets(b.source) {
		b.Divisible = false
		for _, below := range b.plan.nodes[b.First:] {
			if (below.Divisible || below.Key != nil) && marksResets(below.source) { // its marks must be those of one pass over all steps
				below.Divisible, below.Key = false, nil
			}
		}
	}
	b.instant = b.span.Start == b.span.End
	b.Ordered = b.Ordered && b.instant
	if b.Place != Root && len(b.Rewrites()) > 0 {
		b.Place = Together
	}
	b.plan.add(b.Node)
	if b.Merges() {
		b.plan.keep(b.Node)
	}
	return b.Node
}

// operand returns what stands for an argument in the operator.
func (b *builder) operand(arg parser.Expr) parser.Expr {
	if v, ok := Number(arg); ok {
		return &parser.NumberLiteral{Val: v}
	}
	if arg.Type() == parser.ValueTypeString {
		text, _ := unwrap(arg)
		return text
	}
	return b.input(b.plan.build(arg, b.span))
}

func (b *builder) input(in *Node) parser.Expr {
	selector := placeholder(len(b.Inputs), 0)
	b.Inputs = append(b.Inputs, in)
	b.Divisible = b.Divisible && in.Divisible
	b.reads, b.counts = b.reads || in.reads, b.counts || in.counts
	if in.source.Type() == parser.ValueTypeScalar {
		return &parser.Call{Func: parser.Functions["scalar"], Args: parser.Expressions{selector}}
	}
	b.Place, b.Ordered = in.Place, b.Ordered || in.Ordered
	return selector
}

// scan makes the node read a selector, which may have a range.
func (b *builder) scan(selector parser.Expr) parser.Expr {
	b.Kind, b.Place, b.reads = Scan, Placed, true
	return upstream.Clone(selector, func(_, copied *parser.VectorSelector) {
		b.Selector = copied
		b.Divisible = b.Divisible && !pinned(copied)
		if b.plan.selectsSender(copied) { // Copies are hashed without their replica labels.
			b.Place = Together
		}
	})
}

func (b *builder) subquery(e *parser.SubqueryExpr) parser.Expr {
	q := *e
	q.Expr = b.input(b.plan.build(e.Expr, b.span.inside(e)))

	// The engine also runs the inner steps that lie between two outer windows, and those can raise
	// errors that belong to no outer step. Nor does a count of repairs belong to one outer step, if
	// several windows share the inner step. In both cases the range cannot be cut.
	gaps := b.span.Grid().Len > 1 && b.span.Step > e.Range.Milliseconds()
	b.Divisible = b.Divisible && !pinned(e) && !gaps && !b.counts
	if b.counts {
		b.Place = Root
	}
	return &q
}

func (b *builder) call(e *parser.Call) {
	class := classes[e.Func.Name]
	if class == absence {
		b.absent(e)
		return
	}
	call := &parser.Call{Func: e.Func, Args: make(parser.Expressions, len(e.Args))}
	b.Expr, b.Approximate = call, slices.Contains(b.plan.approximable, parser.Expr(e))
	if i := slices.IndexFunc(e.Args, func(arg parser.Expr) bool { return arg == subqueryOf(e) }); i >= 0 {
		call.Args[i] = b.subquery(subqueryOf(e))
		b.positions[0] = 0 // the engine forgets where a subquery was, and says 0
	}
	for i, arg := range e.Args {
		b.positions = append(b.positions, arg.PositionRange().Start)
		_, selector := arg.(*parser.VectorSelector)
		switch {
		case call.Args[i] != nil:
		case arg.Type() == parser.ValueTypeMatrix, selector && class == perSample:
			call.Args[i] = b.scan(arg)
		case class == enriches && i == 1: // matchers, which are not evaluated
			call.Args[i] = upstream.Clone(arg, func(_, _ *parser.VectorSelector) {})
		default:
			call.Args[i] = b.operand(arg)
		}
	}

	switch class {
	case single:
		b.Kind, b.Place, b.Ordered = Aggregate, Root, false
	case sorts:
		b.Place, b.Ordered = Root, true
		b.wantsTiers()
		if b.span.Start < b.span.End {
			b.plan.Annotations = append(b.plan.Annotations, steps.Annotation{
				Text: annotations.SortInRangeQueryWarning.Error(), Warning: true,
				Site: steps.Site{Operator: len(b.plan.nodes)},
			})
		}
	case enriches: // What it selects, and may then refuse, depends on all steps.
		b.Place, b.Ordered, b.Divisible, b.reads = Root, false, false, true
		b.InfoOffset = infoOffset(e.Args[0]).Milliseconds()
	}
	b.counts = b.counts || b.Counts()
	if class == perHistogram || b.Counts() {
		b.Ordered = false // the engine returns histograms in a map's order
	}
}

// absent plans absent(x) over group(x), so that one bit a step is all that moves.
func (b *builder) absent(e *parser.Call) {
	arg := e.Args[0]
	if arg.Type() == parser.ValueTypeMatrix {
		// It keeps the name, so that series cannot collide.
		arg = &parser.Call{Func: parser.Functions["last_over_time"], Args: e.Args}
	}
	present := b.operand(&parser.AggregateExpr{Op: parser.GROUP, Expr: arg}).(*parser.VectorSelector)
	b.Expr = &parser.Call{Func: parser.Functions["absent"], Args: parser.Expressions{present}}

	// The answer's labels come from the matchers. If two are for one label their
	// order counts, and a key does not keep it.
	if selector := selectorOf(e); selector != nil {
		present.LabelMatchers = selector.LabelMatchers
		for i, m := range selector.LabelMatchers {
			if slices.ContainsFunc(selector.LabelMatchers[:i], func(o *labels.Matcher) bool { return o.Name == m.Name }) {
				b.Divisible = false
			}
		}
	}
}

func (b *builder) aggregate(e *parser.AggregateExpr) {
	op := &parser.AggregateExpr{Op: e.Op, Grouping: e.Grouping, Without: e.Without}
	b.Expr, b.Replays = op, Rounds(e) && !slices.Contains(b.plan.approximable, parser.Expr(e))
	b.positions = append(b.positions, e.Expr.PositionRange().Start)
	if e.Param != nil {
		b.positions = append(b.positions, e.Param.PositionRange().Start)
		if unprepared(e.Param) {
			op.Param = b.input(b.plan.raw(e.Param, b.span))
		} else {
			op.Param = b.operand(e.Param)
		}
		// Errors and warnings look at a parameter's least and greatest value.
		b.Divisible = len(b.Inputs) == 0
	}
	op.Expr = b.operand(e.Expr)

	switch {
	case e.Op == parser.LIMIT_RATIO: // a filter on each series' hash
	case ranks(e.Op):
		b.Kind, b.Place, b.Ordered = Aggregate, Root, true
		b.wantsTiers()
	default:
		if e.Op == parser.LIMITK {
			b.wantsTiers()
		}
		b.Kind, b.Ordered = Aggregate, b.Ordered && e.Op == parser.LIMITK
		// A rule's result keeps a replica label and is hashed with it, so it is not on the shard of the copy with its labels.
		local := e.Without && !slices.ContainsFunc(e.Grouping, topology.Hashed) && !contains(e.Expr, b.plan.selectsSender)
		if !local || e.Op == parser.COUNT_VALUES || b.Tiered {
			b.Place = Root
		}
		if sums(e) && b.plan.followsOrder(e) {
			b.wantsTiers()
		}
	}
}

func (b *builder) binary(e *parser.BinaryExpr) {
	m := e.VectorMatching
	op := &parser.BinaryExpr{Op: e.Op, ReturnBool: e.ReturnBool}
	b.Expr = op
	op.LHS = guardSign(b.operand(e.LHS), e.Op)
	if e.LHS.Type() == parser.ValueTypeScalar || e.RHS.Type() == parser.ValueTypeScalar {
		op.RHS = b.operand(e.RHS)
		return
	}
	op.VectorMatching = m
	left, right := b.Inputs[0], b.plan.build(e.RHS, b.span)

	// A row without labels hashes to the first shard, which can make it.
	if e.Op == parser.LOR && left.Place == Placed && right.Calls("vector") && right.Kind == Apply && !b.MatchesOnSome() {
		right.Place = Placed
	}
	// Series that match are on one shard if the match is on all hashed labels.
	local := left.Place == Placed && right.Place == Placed && !m.On && !slices.ContainsFunc(m.MatchingLabels, topology.Hashed)
	filters := e.Op == parser.LAND || e.Op == parser.LUNLESS
	if !local && filters && (left.Place != Root || right.Place != Root) {
		right = b.signatures(right, m)
	}
	op.RHS = b.input(right)
	if local {
		return
	}
	// Series that match one to one mostly agree on their other labels too. Evidence will show.
	if m.Card == parser.CardOneToOne && left.Place == Placed && right.Place == Placed && !selectsApart(m, left.source, right.source) {
		b.Place = Together
		return
	}

	// A fill would be made on every shard that lacks a match.
	fills := m.FillValues.LHS != nil || m.FillValues.RHS != nil
	grouped := !fills && (m.Card == parser.CardManyToOne || m.Card == parser.CardOneToMany)
	b.Place = Root
	if (filters || grouped) && (left.Place != Root || right.Place != Root) {
		many, one := b.Sides()
		b.Kind, b.Place, b.Ordered = Join, b.Inputs[many].Place, b.Inputs[many].Ordered

		// Only a row that is Placed is sure to have the same hashed labels as its stored series.
		stored := b.Place == Placed && m.On && !slices.ContainsFunc(m.MatchingLabels, unhashed) && !contains(b.Inputs[many].source, makesVector)
		b.Narrows = stored && e.Op != parser.LUNLESS && filtersMore(b.Inputs[many].source, b.Inputs[one].source)
	}
}

func unhashed(name string) bool { return !topology.Hashed(name) }

func makesVector(node parser.Node) bool {
	call, ok := node.(*parser.Call)
	return ok && call.Func.Name == "vector"
}

// selectsApart reports whether the matchers of two operands suggest that their series differ in a
// hashed label that m does not look at, as with code="500" and code="200".
func selectsApart(m *parser.VectorMatching, a, b parser.Expr) bool {
	signature := Grouping{m.MatchingLabels, !m.On}
	apart := func(ours, theirs []*labels.Matcher) bool {
		return slices.ContainsFunc(ours, func(x *labels.Matcher) bool {
			named := !m.On || slices.ContainsFunc(theirs, func(y *labels.Matcher) bool { return y.Name == x.Name })
			return topology.Hashed(x.Name) && !signature.Has(x.Name) && named && !hasMatcher(theirs, x)
		})
	}
	return apart(matchersOf(a), matchersOf(b)) || apart(matchersOf(b), matchersOf(a))
}

func matchersOf(e parser.Expr) []*labels.Matcher { return slices.Concat(parser.ExtractSelectors(e)...) }

func hasMatcher(list []*labels.Matcher, m *labels.Matcher) bool {
	return slices.ContainsFunc(list, func(o *labels.Matcher) bool { return o.Name == m.Name && o.Type == m.Type && o.Value == m.Value })
}

// filtersMore reports whether a has a matcher, the name aside, that b lacks. If it
// has none, as when a dashboard's variables filter both, it is likely to match all of b.
func filtersMore(a, b parser.Expr) bool {
	others := matchersOf(b)
	return slices.ContainsFunc(matchersOf(a), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel && !hasMatcher(others, m) })
}

// signatures reduces the right side of "and" or "unless" to the signatures that
// it has, which is all that they read.
func (b *builder) signatures(in *Node, m *parser.VectorMatching) *Node {
	source := &parser.AggregateExpr{Op: parser.GROUP, Expr: in.source, Grouping: m.MatchingLabels, Without: !m.On}
	group := builder{plan: b.plan, span: b.span, Node: &Node{Kind: Aggregate, First: in.First, Divisible: true, source: source}}
	op := *source
	op.Expr = group.input(in)
	group.Expr, group.Place = &op, Root
	return group.finish()
}

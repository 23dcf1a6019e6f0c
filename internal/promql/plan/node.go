package plan

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A Kind says how an operator is evaluated. Its number is part of the wire format.
type Kind uint8

const (
	Scan      Kind = iota // a selector, with the function that reads its samples, if any
	Apply                 // a function or an operator over its inputs' rows
	Aggregate             // an aggregation that has a mergeable state, or scalar()
	Join                  // a binary operator that looks one side up by signature
	Broadcast             // in a fragment: an input that the root has computed
	Raw                   // a whole subexpression, left to Prometheus's engine over raw samples
)

// A Place says where an operator's rows are made.
type Place uint8

const (
	// Root is the query node.
	Root Place = iota
	// Together is the shards, where rows with equal hashed labels are on one shard, though not on the
	// one that they hash to. That can fail for some data, so it is checked: see Rewrites.
	Together
	// Placed is the shards, where each row is on the shard that its labels hash to.
	Placed
)

// A Node is one operator of a plan.
type Node struct {
	Kind  Kind
	Place Place

	// Expr is the operator alone. Input i stands in it as the selector _i, or
	// as scalar(_i). Its positions are operands, as steps.Site counts them.
	Expr     parser.Expr
	Inputs   []*Node                // in Prometheus's order of evaluation
	Selector *parser.VectorSelector // a Scan's, inside Expr

	// ID counts operators in order of evaluation. A subtree has First to ID.
	ID, First int

	// Once says to evaluate the first step only, and to repeat its value.
	Once bool
	// Divisible says that each step's rows, annotations and errors depend on that
	// step's time alone. Any other node must be evaluated on its whole grid.
	Divisible bool
	// Ordered says that the rows' order is part of the answer, as for sort().
	// Such a node has one step.
	Ordered bool
	// Tiered says that the node reads or sets the tiers of rows: see tiers.go. Such a node has one step.
	Tiered bool
	// LaterTier is added to the tiers of the rows that a binary operator takes from its second side alone.
	LaterTier int64
	// Approximate says that a range function need not have Prometheus's last bits, because
	// nothing above it can magnify the difference.
	Approximate bool
	// Replays is the opposite, for an aggregation that Rounds: it must have those bits where it can.
	Replays bool

	// Narrows says that a Join's build side may be cut down, before it is sent, to the
	// signatures of the series that its other input selects.
	Narrows bool

	// InfoOffset is the offset, in milliseconds, at which the function info selects its series.
	InfoOffset int64

	// Key is set if the node's value is worth caching.
	Key *Key
	// Span is a Raw node's range.
	Span Span
	// InputIndex is a Broadcast node's index in its fragment's Inputs.
	InputIndex int

	source    parser.Expr    // the whole subexpression
	positions []posrange.Pos // in the query's text, by operand
	reads     bool           // the subtree reads samples
	instant   bool           // the engine evaluates it at one time
	counts    bool           // something in the subtree Counts

	// These are a decoded Scan's.
	scanIndex int    // among its fragment's selectors
	reach     *reach // nil if an @ fixes its window
}

// A Key names a subexpression whose value at time t depends only on the samples
// in [t-Back, t+Ahead].
type Key struct {
	Text        string // PromQL; a closing comment gives any setting that is not the default
	Back, Ahead int64
	Selectors   [][]*labels.Matcher // of all series that it reads; nil if it may read any
	Passing     bool                // its value is not worth keeping through a restart
}

// A Role says what else goes into a step of the answer together with a step of some subexpression.
type Role uint8

const (
	Alone      Role = iota // no other samples
	InSubquery             // other steps of the same subexpression
	Beside                 // what another subexpression reads, inside a subquery or not
)

// RoleOf returns the role of one of p's nodes.
func (p *Plan) RoleOf(n *Node) (role Role) {
	holds := func(in *Node) bool { return in.First <= n.ID && n.ID <= in.ID }
	for above := p.Root; above.ID != n.ID; above = above.Inputs[slices.IndexFunc(above.Inputs, holds)] {
		if above.Subquery() != nil {
			role = max(role, InSubquery)
		}
		readsItself := above.Kind == Scan || above.Calls("info")
		if readsItself || slices.ContainsFunc(above.Inputs, func(in *Node) bool { return in.reads && !holds(in) }) {
			role = Beside
		}
	}
	return role
}

// Ignores reports whether the subexpression surely reads no series that has all of these labels.
func (k Key) Ignores(shared labels.Labels) bool {
	rejects := func(m *labels.Matcher) bool {
		const fewSteps = 1 << 20 // Nothing could stop a slow match here.
		value, matcher := shared.Get(m.Name), pattern.Matcher{Matcher: m}
		return shared.Has(m.Name) && matcher.Within(fewSteps, value) && !m.Matches(value)
	}
	for _, matchers := range k.Selectors {
		if !slices.ContainsFunc(matchers, rejects) {
			return false
		}
	}
	return k.Selectors != nil
}

// Narrow returns k with one more matcher in each of its selectors.
func (k Key) Narrow(m *labels.Matcher) Key {
	k.Selectors = slices.Clone(k.Selectors)
	for i, matchers := range k.Selectors {
		k.Selectors[i] = append(slices.Clip(matchers), m)
	}
	return k
}

// Reads reports whether evaluating n reads any samples.
func (n *Node) Reads() bool { return n.reads }

// Counts reports whether n can raise an annotation that says how often it was raised.
func (n *Node) Counts() bool { return n.Kind == Apply && countsRepairs(n.Expr) }

// Operand returns the input of an Aggregate that is aggregated.
func (n *Node) Operand() *Node { return n.Inputs[len(n.Inputs)-1] }

// Merges reports whether n is an aggregation whose partial states the shards make.
func (n *Node) Merges() bool {
	return n.Kind == Aggregate && n.Place == Root && n.Operand().Place != Root
}

// Ranks reports whether n is an aggregation that picks some of its series.
func (n *Node) Ranks() bool {
	e, ok := n.Expr.(*parser.AggregateExpr)
	return ok && (ranks(e.Op) || e.Op == parser.LIMITK)
}

// Widest returns the most steps at which the engine evaluates any part of n, for
// its value at so many.
func (n *Node) Widest(length int) float64 {
	if n.Kind != Raw {
		return float64(length)
	}
	return max(float64(length), widest(n.Expr, float64(n.Span.End-n.Span.Start)))
}

func widest(node parser.Node, span float64) (most float64) {
	if q, ok := node.(*parser.SubqueryExpr); ok {
		span += float64(max(q.Range.Milliseconds(), 0))
		most = span / float64(max(q.Step.Milliseconds(), 1))
	}
	for child := range parser.ChildrenIter(node) {
		most = max(most, widest(child, span))
	}
	return most
}

// Matching returns how a binary operator matches two vectors, or nil.
func (n *Node) Matching() *parser.VectorMatching {
	if e, ok := n.Expr.(*parser.BinaryExpr); ok {
		return e.VectorMatching
	}
	return nil
}

// Sides returns which input of an operator that matches two vectors may have
// many rows to a signature, and which is looked up.
func (n *Node) Sides() (many, one int) {
	if n.Matching().Card == parser.CardOneToMany {
		return 1, 0
	}
	return 0, 1
}

// IsBuildSide reports whether input i is the build side of a Join that is looked up.
func (n *Node) IsBuildSide(i int) bool {
	if n.Kind != Join {
		return false
	}
	_, one := n.Sides()
	return i == one
}

// Receives reports whether, when n runs on the shards, the root must send them
// input i.
func (n *Node) Receives(i int) bool { return n.Inputs[i].Place == Root || n.IsBuildSide(i) }

// Subquery returns the subquery that n reads, or nil. Its operand is input 0.
func (n *Node) Subquery() *parser.SubqueryExpr {
	if n.Kind != Apply {
		return nil
	}
	return subqueryOf(n.Expr)
}

func subqueryOf(expr parser.Expr) *parser.SubqueryExpr {
	args := parser.Expressions{expr}
	if call, ok := expr.(*parser.Call); ok {
		args = call.Args
	}
	for _, arg := range args {
		if q, ok := arg.(*parser.SubqueryExpr); ok {
			return q
		}
	}
	return nil
}

// Steps returns those of g's steps at which n is really evaluated.
func (n *Node) Steps(g steps.Grid) steps.Grid {
	if n.Once {
		return g.Slice(0, min(g.Len, 1))
	}
	return g
}

// InputGrid returns the steps at which input i is needed for n's value on g.
func (n *Node) InputGrid(i int, g steps.Grid) steps.Grid {
	g = n.Steps(g)
	if q := n.Subquery(); q != nil && i == 0 && g.Len > 0 {
		return SpanOf(g).inside(q).Grid()
	}
	return g
}

// rangeSteps bounds the steps of one fragment, and so the size of a group's
// state. A week at a five-minute step is one range.
const rangeSteps = 2048

// TimeRanges cuts g into the grids of n's fragments. The steps are cut, never the
// samples: each range reads back its own windows.
func (n *Node) TimeRanges(g steps.Grid) []steps.Grid {
	if !n.Divisible {
		return []steps.Grid{g}
	}
	return g.Split(rangeSteps)
}

// Window returns the times of the samples that a Scan reads for its value on g.
func (n *Node) Window(g steps.Grid, lookback time.Duration) (mint, maxt int64) {
	if r := n.reach; r != nil && r.lookback == lookback {
		return g.Start + r.first, n.Steps(g).End() + r.last
	}
	expr := parser.Expr(n.Selector)
	if call, ok := n.Expr.(*parser.Call); ok {
		expr = call.Args[slices.IndexFunc(call.Args, isSeries)]
	}
	return window(expr, SpanOf(n.Steps(g)), lookback)
}

// A reach is a Scan's window for a step at time 0.
type reach struct {
	lookback    time.Duration
	first, last int64
}

func (n *Node) rememberReach(lookback time.Duration) {
	if n.Kind == Scan && n.Selector.Timestamp == nil {
		first, last := n.Window(steps.Grid{Len: 1}, lookback)
		n.reach = &reach{lookback, first, last}
	}
}

// Walk visits n and all below it that runs on the shards with it, inputs first,
// each with its grid.
func (n *Node) Walk(g steps.Grid, visit func(*Node, steps.Grid)) {
	for i, in := range n.Inputs {
		if !n.Receives(i) {
			in.Walk(n.InputGrid(i, g), visit)
		}
	}
	visit(n, g)
}

// Rewrites returns the hashed labels that n overwrites. Series from two shards
// may then collide, so each shard must report what it overwrote.
func (n *Node) Rewrites() []string {
	var names []string
	if call, ok := n.Expr.(*parser.Call); ok && classes[call.Func.Name] == rewrites {
		names = []string{stringOf(call.Args[1])}
	} else if n.Kind == Join {
		names = slices.Clone(n.Matching().Include)
	}
	return slices.DeleteFunc(names, unhashed)
}

// MatchesOnSome reports whether n matches series that may differ in a hashed label, and is not a Join.
// On the shards, it must report which other labels each signature came with.
func (n *Node) MatchesOnSome() bool {
	m := n.Matching()
	return m != nil && n.Kind == Apply && (m.On || slices.ContainsFunc(m.MatchingLabels, topology.Hashed))
}

// Group returns the labels of the group in which an Aggregate puts a series. For
// count_values they lack the value's label.
func (n *Node) Group(series labels.Labels, b *labels.Builder) labels.Labels {
	e, ok := n.Expr.(*parser.AggregateExpr)
	if !ok || !e.Without && len(e.Grouping) == 0 {
		return labels.EmptyLabels()
	}
	b.Reset(series)
	if e.Without {
		schema.Metadata{}.SetToLabels(b.Del(e.Grouping...))
	} else {
		b.Keep(e.Grouping...)
	}
	if e.Op == parser.COUNT_VALUES {
		b.Del(stringOf(e.Param))
	}
	return steps.Built(b, series)
}

// Presence returns an aggregation that has a sample wherever n has any.
func (n *Node) Presence() *Node {
	return &Node{
		Kind: Aggregate, Expr: &parser.AggregateExpr{Op: parser.GROUP, Expr: placeholder(0, 1)},
		Inputs: []*Node{n}, ID: n.ID, First: n.First, Divisible: n.Divisible, reads: n.reads,
	}
}

// IsPresence reports whether n comes from Presence.
func (n *Node) IsPresence() bool { return n.Kind == Aggregate && n.ID == n.Operand().ID }

// InputOf returns which input a selector in n's Expr stands for, if it stands for one.
func (n *Node) InputOf(selector *parser.VectorSelector) (int, bool) {
	i, ok := inputOf(selector)
	return i, ok && n.Kind != Raw && selector != n.Selector
}

// Calls reports whether n is a call of the function with this name.
func (n *Node) Calls(name string) bool {
	call, ok := n.Expr.(*parser.Call)
	return ok && call.Func.Name == name
}

// IsQuantile reports whether n is the aggregation quantile.
func (n *Node) IsQuantile() bool {
	e, ok := n.Expr.(*parser.AggregateExpr)
	return ok && e.Op == parser.QUANTILE
}

func placeholder(input, operand int) *parser.VectorSelector {
	return &parser.VectorSelector{Name: "_" + strconv.Itoa(input), PosRange: at(operand)}
}

func inputOf(selector *parser.VectorSelector) (int, bool) {
	digits, ok := strings.CutPrefix(selector.Name, "_")
	i, err := strconv.Atoi(digits)
	return i, ok && err == nil
}

func at(operand int) posrange.PositionRange {
	return posrange.PositionRange{Start: posrange.Pos(operand)}
}

func stringOf(e parser.Expr) string { return e.(*parser.StringLiteral).Val }

func isSeries(e parser.Expr) bool {
	return e.Type() == parser.ValueTypeVector || e.Type() == parser.ValueTypeMatrix
}

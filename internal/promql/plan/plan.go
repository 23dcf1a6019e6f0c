// Package plan turns PromQL into a tree of operators, and says where each runs.
//
// An operator goes to the shards only if every series that it must see together
// is on one shard; an aggregation above it then merges partial states, and
// anything else gathers rows. What the planner does not know is never pushed
// down. docs/internals/pushdown.md gives the rules and why each is safe.
//
// A plan depends on the query alone, never on the data or the cluster, and this
// package does no I/O.
package plan

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// The Prometheus server's defaults.
const (
	defaultLookback     = 5 * time.Minute
	defaultSubqueryStep = time.Minute // of x[1h:]
)

// Options are the settings that change what a query means. The zero value has
// the Prometheus server's defaults.
type Options struct {
	Lookback time.Duration
	Features Features
	Finer    Finer
	Tenants  tenant.Scope
	// ReplicaLabels name the senders of HA groups. A matcher of one is no mere filter: see samples.View.For.
	ReplicaLabels []string
}

// Finer is what a request's times have beyond whole milliseconds. Only step() and range() see that.
type Finer struct{ Start, End, Step time.Duration }

// Features are those of Prometheus's --enable-feature switches that add syntax.
type Features uint8

const (
	ExperimentalFunctions Features = 1 << iota
	FillModifiers
	UnquotedUTF8Names

	AllFeatures = ExperimentalFunctions | FillModifiers | UnquotedUTF8Names
)

var featureNames = map[string]Features{
	"promql-experimental-functions": ExperimentalFunctions,
	"promql-binop-fill-modifiers":   FillModifiers,
	"promql-unquoted-utf8-names":    UnquotedUTF8Names,

	// Prometheus still takes these, though they are always on.
	"promql-duration-expr":            0,
	"promql-extended-range-selectors": 0,
}

// ParseFeatures takes the values of --enable-feature, each of which may be a
// list with commas.
func ParseFeatures(names []string) (Features, error) {
	var all Features
	for name := range strings.SplitSeq(strings.Join(names, ","), ",") {
		feature, ok := featureNames[name]
		if !ok && name != "" {
			return 0, fmt.Errorf("unknown feature %q: --enable-feature takes %s",
				name, strings.Join(slices.Sorted(maps.Keys(featureNames)), ", "))
		}
		all |= feature
	}
	return all, nil
}

// Parser returns Prometheus's parser with these features on, for text from clients.
func (f Features) Parser() parser.Parser { return measuredParser{f.unmeasured()} }

func (f Features) unmeasured() parser.Parser {
	return parser.NewParser(parser.Options{
		EnableExperimentalFunctions: f&ExperimentalFunctions != 0,
		EnableBinopFillModifiers:    f&FillModifiers != 0,
		EnableUnquotedUTF8Names:     f&UnquotedUTF8Names != 0,
	})
}

// A Plan is immutable, and safe for concurrent use.
type Plan struct {
	Text     string
	Grid     steps.Grid
	Instant  bool
	Lookback time.Duration
	Tenants  tenant.Scope
	Root     *Node

	// Annotations are the annotations that depend on the query's range and not on
	// the data. They have no steps.
	Annotations steps.Annotations

	nodes      []*Node // by ID
	mint, maxt int64
	span       Span
	options    Options

	goal         goal
	approximable []parser.Expr // the calls whose nodes are Approximate
}

// A goal is what a plan is made for.
type goal int

const (
	forSpeed    goal = iota
	forWarnings      // its sums meet their series in the order that the query fixes, if it does
	forEngine
)

// New plans a query. A step of 0 means an instant query at start. Errors are
// failure.BadData, and carry Prometheus's own message where it has one.
func New(text string, start, end, step int64, o Options) (*Plan, error) {
	if step == 0 {
		end = start
	}
	if o.Lookback <= 0 {
		o.Lookback = defaultLookback
	}
	whole := Span{Start: start, End: end, Step: step}
	return newPlan(text, whole, o, forSpeed)
}

// ForEngine returns a plan that leaves all of p's query to Prometheus's engine.
func (p *Plan) ForEngine() (*Plan, error) { return newPlan(p.Text, p.span, p.options, forEngine) }

// IsForEngine reports whether ForEngine has returned p.
func (p *Plan) IsForEngine() bool { return p.goal == forEngine }

// ForWarnings returns a plan of the same values as p's, whose sums warn in the query's order. It is dearer, and the cache keeps less of it.
func (p *Plan) ForWarnings() (*Plan, error) { return newPlan(p.Text, p.span, p.options, forWarnings) }

func newPlan(text string, whole Span, o Options, goal goal) (_ *Plan, err error) {
	defer upstream.Recover(&err)
	expr, err := prepare(text, whole, o)
	if err != nil {
		return nil, failure.New(failure.BadData, "%w", err)
	}

	p := &Plan{Text: text, Grid: whole.Grid(), Instant: whole.Step == 0, Lookback: o.Lookback, Tenants: o.Tenants, span: whole, options: o, goal: goal}
	p.mint, p.maxt = window(expr, whole, o.Lookback)
	if goal == forEngine || oddTimes(expr) {
		p.Root = p.raw(expr, whole)
	} else {
		p.approximable = approximableCalls(expr, allowedErrors)
		p.Root = p.build(expr, whole)
	}
	p.keep(p.Root)
	return p, nil
}

// prepare parses a query and resolves all that depends on its whole range, such
// as end() and step(), so that no part of the range can give it another meaning.
func prepare(text string, s Span, o Options) (parser.Expr, error) {
	// Prometheus's engine counts nanoseconds in 64 bits, and wraps round.
	if limit := int64(math.MaxInt64 / time.Millisecond); s.Start < -limit || s.End > limit {
		return nil, errors.New("cannot evaluate before the year 1678 or after 2261: times are in seconds since 1970")
	}
	expr, err := o.Features.Parser().ParseExpr(text)
	if err != nil {
		return nil, err
	}
	if deeper(expr, maxDepth) {
		return nil, fmt.Errorf("expression is nested more than %d deep: split it into several queries", maxDepth)
	}
	if err := checkCost(expr); err != nil {
		return nil, err
	}
	if t := expr.Type(); s.Step != 0 && t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
		return nil, fmt.Errorf("invalid expression type %q for range query, must be Scalar or instant Vector", parser.DocumentedType(t))
	}
	expr, err = upstream.Prepare(expr, time.UnixMilli(s.Start).Add(o.Finer.Start), time.UnixMilli(s.End).Add(o.Finer.End), time.Duration(s.Step)*time.Millisecond+o.Finer.Step)
	if err != nil {
		return nil, err
	}
	normalize(expr)
	orderAbsentMatchers(expr)
	return expr, nil
}

// Window returns the times of all the samples that the query can read.
func (p *Plan) Window() (mint, maxt int64) { return p.mint, p.maxt }

// Selects returns all of the query's selectors, with its window.
func (p *Plan) Selects() Lookup {
	l := Lookup{MinT: p.mint, MaxT: p.maxt}
	for _, n := range p.nodes {
		if n.Kind == Scan {
			l.Matchers = append(l.Matchers, n.Selector.LabelMatchers)
		}
	}
	return l
}

// AllSelectors returns those whose samples the query may read, whether the shards or Prometheus's engine do that.
func (p *Plan) AllSelectors() [][]*labels.Matcher {
	all := p.Selects().Matchers
	for _, n := range p.nodes {
		if n.Kind == Raw || n.Calls("info") {
			all = append(all, slices.DeleteFunc(parser.ExtractSelectors(n.Expr), func(m []*labels.Matcher) bool { return len(m) == 0 })...)
			parser.Inspect(n.Expr, func(e parser.Node, _ []parser.Node) error {
				if call, ok := e.(*parser.Call); ok && call.Func.Name == "info" {
					all = append(all, targetInfo)
				}
				return nil
			})
		}
	}
	return all
}

var targetInfo = []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "target_info")}

// HasSubquery reports whether the query has a subquery anywhere.
func (p *Plan) HasSubquery() bool { return p.Root.hasSubquery() }

func (n *Node) hasSubquery() bool {
	return n.Subquery() != nil || slices.ContainsFunc(n.Inputs, (*Node).hasSubquery)
}

// Subject names the rows that the query is likely to spend most of its time on: those of the Scan with
// the fewest matchers. Queries that have the same one can often share a pass over them.
func (p *Plan) Subject() string {
	widest := p.Root
	for _, n := range p.nodes {
		if n.Kind == Scan && (widest.Kind != Scan || len(n.Selector.LabelMatchers) < len(widest.Selector.LabelMatchers)) {
			widest = n
		}
	}
	if widest.Kind == Scan && widest.widens() { // Those that exclude different values can share the rows of all.
		widest = withMatchers(widest, slices.DeleteFunc(slices.Clone(widest.Selector.LabelMatchers), func(m *labels.Matcher) bool { return !picksValues(m) }))
	}
	return widest.name() + p.Tenants.Key()
}

// Node returns the operator with an ID, or nil.
func (p *Plan) Node(id int) *Node {
	if id < 0 || id >= len(p.nodes) {
		return nil
	}
	return p.nodes[id]
}

// Position returns the line and column of an annotation's site, as Prometheus prints it.
func (p *Plan) Position(site steps.Site) string {
	var pos posrange.Pos // A site from another node may lie outside this plan.
	switch n := p.Node(site.Operator); {
	case n == nil:
	case n.Kind == Raw:
		pos = posrange.Pos(site.Operand)
	case site.Operand < len(n.positions):
		pos = n.positions[site.Operand]
	}
	return posrange.PositionRange{Start: pos}.StartPosInput(p.Text, 0)
}

// A Span is the range over which Prometheus evaluates an expression. Unlike a
// grid's, its end need not be a step.
type Span struct{ Start, End, Step int64 }

// SpanOf returns the span of a grid that has at least one step.
func SpanOf(g steps.Grid) Span { return Span{Start: g.Start, End: g.End(), Step: g.Step} }

func (s Span) Grid() steps.Grid {
	if s.End < s.Start {
		return steps.Grid{Start: s.Start, Step: s.Step}
	}
	return steps.Range(s.Start, s.End, s.Step)
}

// inside returns the span of a subquery's operand. Its steps are multiples of
// the subquery's step, whatever the outer steps are.
func (s Span) inside(q *parser.SubqueryExpr) Span {
	step := q.Step.Milliseconds()
	if s.End < s.Start {
		return Span{Start: s.Start, End: s.End, Step: step}
	}
	first, last := s.Start, s.Grid().End()
	if q.Timestamp != nil {
		first, last = *q.Timestamp, *q.Timestamp
	}
	open := first - (q.OriginalOffset + q.Range).Milliseconds()
	start := open / step * step
	if start <= open {
		start += step
	}
	return Span{Start: start, End: last - q.OriginalOffset.Milliseconds(), Step: step}
}

func window(expr parser.Expr, s Span, lookback time.Duration) (mint, maxt int64) {
	return upstream.Query{Expr: expr, Start: s.Start, End: s.End, Lookback: lookback}.Window()
}

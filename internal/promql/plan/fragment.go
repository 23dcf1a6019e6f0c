package plan

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/promql/broadcast"
)

// An Output says what shards send back. Its number is part of the wire format.
type Output uint8

const (
	// These evaluate a program's Root.
	SendState     Output = iota // the partial state of an Aggregate
	SendRows                    // the rows
	SendBuildSide               // the rows, as the build side of a join

	// These read what a Lookup selects.
	SendSamples    // raw samples; if the fragment's grid has several steps, floats are only those that its steps see, without their values
	SendSignatures // the hashes of the series' signatures in a join
	SendTally      // the metrics, jobs and labels that have the most series
	SendSeries
	SendLabelNames
	SendLabelValues
	SendCensus // each shard's values of the label, as a cardinality.Census

	outputs
)

// A Program is the part of a fragment that is the same whenever a query is
// asked. It is read only.
type Program struct {
	Output   Output
	Root     *Node // nil for an output that reads a Lookup
	Lookback time.Duration
	Matching *parser.VectorMatching // the join's, for SendBuildSide and SendSignatures

	// These are set when it is decoded.
	inputs, scans int // how many Broadcast and Scan nodes it has
	needs         *needs
}

// Program returns what the shards run for a node that is pushed down to them.
func (n *Node) Program(lookback time.Duration) *Program {
	if n.Merges() {
		return &Program{Output: SendState, Root: n, Lookback: lookback}
	}
	return &Program{Output: SendRows, Root: n, Lookback: lookback}
}

// A Lookup selects series without evaluating anything.
type Lookup struct {
	Name       string              // the label whose values are wanted
	Matchers   [][]*labels.Matcher // a series must match one list; none means every series
	MinT, MaxT int64
	Limit      int  // 0: none
	RuleState  bool // it sees the series in which rule groups store their state, as no client may
}

// An Input is what the root has computed for a Broadcast node.
type Input struct {
	Scalar    []float64 // one a step
	BuildSide *broadcast.Packed
}

// A Cap is the most that a fragment may take on each shard. A store that finds it
// larger answers with its size instead. A zero sets no bound.
type Cap struct {
	Series int64
	CPU    float64 // seconds
	Bytes  int64   // of its partial
	// Candidates bounds the series that the index may have to go through. A store that
	// has more selects none. If this bound is set, a size has only a rough number of series, whichever bound was passed.
	Candidates int64
}

// A Fragment is the work that every shard does for one exchange.
type Fragment struct {
	*Program
	Grid   steps.Grid
	Inputs []Input // by InputIndex: in the order of the program's inputs, depth first
	Lookup Lookup  // a program has only its times

	// Tenants are those whose series it reads. Only the dispatch.Read that sends it sets them.
	Tenants tenant.Scope

	Partition Partition       // the series that a program's selectors see
	Only      *labels.Matcher // if not nil, each of those selectors has it too
	Cap       Cap
	// Brackets is an encoded partial that each store's partial starts from.
	Brackets []byte
	// SizeOnly has every store answer with its size. Such a fragment needs no Inputs.
	SizeOnly bool
	// First is the shard that gives the rows, errors and warnings which need no series: the lowest that is asked. Series without
	// hashed labels are on shard 0, so that is asked if any of them can match. Any other needs cluster version 4.
	First int
	// MergesAlike asks only stores that have this build's rule for the series of HA groups. Only the dispatch.Read that sends it sets it.
	MergesAlike bool

	// These are not sent.
	Skip     topology.ShardSet // shards that are known to have none of its series
	ForCrowd bool              // it stands for the fragments of many queries

	selectors [][]*labels.Matcher // of each Scan, if it was decoded
}

// IsBulky guesses whether each store answers with many cells, which are mostly those of the other stores. A fragment
// without a cap on its series has proved too large for one, so its groups are likely to be about as many as those.
func (f *Fragment) IsBulky() bool {
	const manyCells, usualGroups = 1000, 8
	if f.Output != SendState || f.SizeOnly || f.Cap.Series == 0 {
		return false
	}
	e, ok := f.Root.Expr.(*parser.AggregateExpr)
	if !ok || e.Without || e.Op == parser.QUANTILE || e.Op == parser.COUNT_VALUES {
		return false
	}
	return f.Grid.Len >= manyCells || len(e.Grouping) > 0 && usualGroups*f.Grid.Len >= manyCells
}

// Matchers returns those of one of f's Scans. The nodes of a decoded program do not have
// them, since many fragments share it. Those of a decoded fragment must be matched by way of a pattern.Matcher.
func (f *Fragment) Matchers(n *Node) []*labels.Matcher {
	switch {
	case f.selectors != nil:
		return f.selectors[n.scanIndex]
	case f.Only != nil:
		return append(slices.Clip(n.Selector.LabelMatchers), f.Only)
	}
	return n.Selector.LabelMatchers
}

// NewFragment returns the fragment that runs a program on g.
func NewFragment(p *Program, g steps.Grid, inputs []Input) *Fragment {
	l := p.Root.Selects(g, p.Lookback)
	return &Fragment{Program: p, Grid: g, Inputs: inputs, Lookup: Lookup{MinT: l.MinT, MaxT: l.MaxT}}
}

// NewLookup returns the fragment that reads what l selects. As in Prometheus, a list without matchers selects
// nothing, though to an index it means every series.
func NewLookup(output Output, l Lookup) *Fragment {
	l.Matchers = slices.Clone(l.Matchers)
	for i, matchers := range l.Matchers {
		if len(matchers) == 0 {
			l.Matchers[i] = []*labels.Matcher{{Type: labels.MatchEqual, Value: "no label is without a name"}}
		}
	}
	return &Fragment{Program: &Program{Output: output}, Grid: steps.Grid{Len: 1}, Lookup: l}
}

// Selects returns all that n, and what runs on the shards with it, reads for g.
func (n *Node) Selects(g steps.Grid, lookback time.Duration) Lookup {
	l := Lookup{MinT: math.MaxInt64, MaxT: math.MinInt64}
	n.Walk(g, func(n *Node, g steps.Grid) {
		if n.Kind == Scan && g.Len > 0 {
			mint, maxt := n.Window(g, lookback)
			l.Matchers = append(l.Matchers, n.Selector.LabelMatchers)
			l.MinT, l.MaxT = min(l.MinT, mint), max(l.MaxT, maxt)
		}
	})
	if l.Matchers == nil { // a subquery without a step
		l.MinT, l.MaxT = g.Start, g.Start
	}
	return l
}

// Selects returns all that f reads on the shards. It has no selector only if f reads nothing.
func (f *Fragment) Selects() Lookup {
	if f.Root != nil {
		return f.Root.Selects(f.Grid, f.Lookback)
	}
	l := f.Lookup
	if len(l.Matchers) == 0 {
		l.Matchers = [][]*labels.Matcher{nil}
	}
	return l
}

// Window returns the times of the samples that f can read.
func (f *Fragment) Window() (mint, maxt int64) { return f.Lookup.MinT, f.Lookup.MaxT }

// Rows is equal for fragments whose Scans make the same rows. It is nil for one that can share them with no other.
func (f *Fragment) Rows() any {
	if f.Root == nil || f.SizeOnly || f.Partition.Count > 0 || f.Grid.Step == 0 {
		return nil
	}
	type rows struct {
		scans   string
		grid    steps.Grid
		tenants tenant.Scope
	}
	all := rows{grid: f.Grid, tenants: f.Tenants}
	if f.Only != nil {
		all.scans = f.Only.String()
	}
	f.Root.Walk(f.Grid, func(n *Node, _ steps.Grid) {
		if n.Kind == Scan {
			all.scans += n.name() + ";"
		}
	})
	return all
}

// Shape is equal for fragments that are likely to cost about the same. It leaves out their times and
// the matchers that only exclude something, and goes by powers of four for their steps and windows.
func (f *Fragment) Shape() uint64 {
	text := []byte(f.Tenants.Key())
	magnitude := func(n int64) { text = append(text, byte(bits.Len64(uint64(n))/2)) }
	selector := func(matchers []*labels.Matcher) {
		for _, m := range matchers {
			if m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp {
				text = append(append(text, m.Name...), m.Value...)
			}
		}
	}
	text = strconv.AppendBool(append(text, byte(f.Output)), f.SizeOnly)
	magnitude(f.Lookup.MaxT - f.Lookup.MinT)
	magnitude(int64(f.Partition.Count))
	for _, matchers := range f.Lookup.Matchers {
		selector(matchers)
	}
	if f.Root != nil {
		f.Root.Walk(f.Grid, func(n *Node, g steps.Grid) {
			if call, ok := n.Expr.(*parser.Call); ok {
				text = append(text, call.Func.Name...)
			}
			if n.Kind == Scan {
				selector(f.Matchers(n))
				magnitude(int64(g.Len))
			}
		})
	}
	return xxhash.Sum64(text)
}

// String says what f asks for, in a line.
func (f *Fragment) String() string {
	var size string
	if f.SizeOnly {
		size = "size of "
	}
	if f.Root == nil {
		return fmt.Sprintf("%s%s of %v", size, [...]string{"samples", "signatures", "tally", "series", "label names", "label values", "census"}[f.Output-SendSamples], f.Lookup.Matchers)
	}
	if f.Only != nil && f.Tenants.IsZero() { // The label may be that of another tenant's sender.
		return fmt.Sprintf("%s%s where %s", size, f.Root.name(), f.Only)
	}
	return size + f.Root.name()
}

func (n *Node) name() string {
	if n.source != nil {
		return n.source.String()
	}
	return n.Expr.String()
}

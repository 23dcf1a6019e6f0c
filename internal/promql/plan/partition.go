package plan

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A Grouping is a set of label names: these, or all but these.
type Grouping struct {
	Names   []string // sorted
	Without bool
}

// everyLabel has all but the labels that most functions drop.
var everyLabel = Grouping{Names: []string{"__name__", "__type__", "__unit__", "le"}, Without: true}

func (k Grouping) Empty() bool          { return !k.Without && len(k.Names) == 0 }
func (k Grouping) Has(name string) bool { return slices.Contains(k.Names, name) != k.Without }

// and returns the names that are in both.
func (k Grouping) and(other Grouping) Grouping {
	both := Grouping{Without: k.Without && other.Without}
	ours, theirs := inOrder(k.Names), inOrder(other.Names)
	for len(ours)+len(theirs) > 0 {
		next := ours
		if len(ours) == 0 || len(theirs) > 0 && theirs[0] < ours[0] {
			next = theirs
		}
		name := next[0]
		var inOurs, inTheirs bool
		ours, inOurs = cutName(ours, name)
		theirs, inTheirs = cutName(theirs, name)
		if (inOurs != k.Without && inTheirs != other.Without) != both.Without {
			both.Names = append(both.Names, name)
		}
	}
	return both
}

func inOrder(names []string) []string {
	if slices.IsSorted(names) {
		return names
	}
	return slices.Sorted(slices.Values(names))
}

// cutName takes a name off the front of a list, however often it is there.
func cutName(names []string, name string) (rest []string, found bool) {
	for len(names) > 0 && names[0] == name {
		names, found = names[1:], true
	}
	return names, found
}

// or returns the names that are in either.
func (k Grouping) or(other Grouping) Grouping { return k.not().and(other.not()).not() }

func (k Grouping) not() Grouping { return Grouping{k.Names, !k.Without} }

func (k Grouping) but(names ...string) Grouping { return k.and(Grouping{names, true}) }

func (k Grouping) equal(other Grouping) bool {
	return k.Without == other.Without && slices.Equal(k.Names, other.Names)
}

// Hash is equal for label sets that agree on k's labels.
func (k Grouping) Hash(l labels.Labels) uint32 {
	var sum uint64
	l.Range(func(l labels.Label) {
		if k.Has(l.Name) {
			sum = (sum + xxhash.Sum64String(l.Value)) * 0x9e3779b97f4a7c15
		}
	})
	return uint32(sum >> 32)
}

// A Partition is the series whose Key labels hash to one of Count ranges. The
// zero Partition is all series.
//
// An operator keeps a key if it never changes those labels, and never brings
// together series that differ in them. Its rows in a partition then follow from
// its inputs' rows in that partition, so a tree of such operators can run on
// each partition as if that were the whole cluster.
type Partition struct {
	Key          Grouping
	Index, Count int
	// Gathers says that a join whose build side splits too runs where the partition
	// is gathered, as even a part of that build side is too much to send to every store.
	Gathers bool
}

// Sample returns one series in so many, with all that can meet it on its shard.
func Sample(oneIn int) Partition { return Partition{Key: everyLabel, Count: oneIn} }

// Holds reports whether the partition has the series whose Key.Hash this is.
func (p *Partition) Holds(hash uint32) bool { return int(uint64(hash)*uint64(p.Count)>>32) == p.Index }

func (p Partition) Encode(e *wire.Encoder) {
	if e.Int(p.Count); p.Count > 0 {
		e.Int(p.Index)
		e.Bool(p.Gathers)
		e.Bool(p.Key.Without)
		encodeStrings(e, p.Key.Names)
	}
}

// DecodePartition reads what Encode wrote.
func DecodePartition(d *wire.Decoder) (p Partition) {
	if p.Count = d.Int(); p.Count > 0 {
		p.Index, p.Gathers, p.Key = d.Int(), d.Bool(), Grouping{Without: d.Bool(), Names: decodeStrings(d)}
		if p.Index >= p.Count {
			d.Fail(wire.ErrMalformed)
		}
	}
	return p
}

// Grouping returns the labels by which an Aggregate groups.
func (n *Node) Grouping() Grouping {
	e, ok := n.Expr.(*parser.AggregateExpr)
	if !ok {
		return Grouping{}
	}
	if e.Without {
		return Grouping{e.Grouping, true}.but("__name__", "__type__", "__unit__")
	}
	return Grouping{Names: e.Grouping}
}

// kept returns as much of key as n itself keeps.
func (n *Node) kept(key Grouping) Grouping {
	if n.Kind == Raw || n.Expr.Type() != parser.ValueTypeVector {
		return Grouping{}
	}
	if n.Tiered && n.Ranks() { // its tiers are places among all series
		return Grouping{}
	}
	if n.counts && n.Subquery() != nil { // it settles a count, which needs all series
		return Grouping{}
	}
	switch e := n.Expr.(type) {
	case *parser.AggregateExpr:
		switch {
		case e.Op == parser.LIMIT_RATIO:
			return key
		case e.Op == parser.COUNT_VALUES:
			return key.and(n.Grouping()).but(stringOf(e.Param))
		case n.Kind == Aggregate:
			return key.and(n.Grouping())
		}
		return Grouping{}
	case *parser.Call:
		switch class := classes[e.Func.Name]; {
		case class == rewrites:
			return key.but(stringOf(e.Args[1]))
		case n.Kind == Scan, n.Place != Root && n.Calls("vector"), slices.ContainsFunc(e.Args, isSeries) && (class == perSeries || class == perSample || class == perHistogram):
			return key
		}
		return Grouping{}
	case *parser.BinaryExpr:
		if m := e.VectorMatching; m != nil {
			if key = key.but(m.Include...); !n.looksUp() {
				return key.and(n.signature())
			}
		}
	}
	return key
}

func (n *Node) signature() Grouping { return Grouping{n.Matching().MatchingLabels, !n.Matching().On} }

// looksUp reports whether each of a binary operator's rows comes from one row of
// its "many" side, whatever the others on that side are.
func (n *Node) looksUp() bool {
	m, op := n.Matching(), n.Expr.(*parser.BinaryExpr).Op
	if op == parser.LAND || op == parser.LUNLESS {
		return true
	}
	// With group_left, two rows of the many side can only collide if they
	// differ in nothing but the included labels.
	grouped := m.Card == parser.CardManyToOne || m.Card == parser.CardOneToMany
	return grouped && m.FillValues.LHS == nil && m.FillValues.RHS == nil
}

// Keeps reports whether n itself keeps key.
func (n *Node) Keeps(key Grouping) bool { return !key.Empty() && n.kept(key).equal(key) }

// Splits reports whether n, to work on a partition by key, needs only that
// partition of input i. It needs the others whole.
func (n *Node) Splits(i int, key Grouping) bool {
	if key.Empty() || n.Inputs[i].Expr.Type() != parser.ValueTypeVector || n.Kind == Aggregate && i < len(n.Inputs)-1 {
		return false
	}
	if n.Matching() != nil {
		many, _ := n.Sides()
		return i == many || key.and(n.signature()).equal(key)
	}
	return true
}

// Pushes reports whether the shards can run n on p, by selecting only p's series.
func (n *Node) Pushes(p Partition) bool {
	if p.Key.Empty() {
		return true
	}
	for i, in := range n.Inputs {
		if p.Gathers && n.IsBuildSide(i) && n.Splits(i, p.Key) || !n.Receives(i) && !in.Pushes(p) {
			return false
		}
	}
	return n.Keeps(p.Key)
}

// Separates reports whether n's partial is the merge of two, each from narrower selectors: that of the series
// that have some value of a label, and that of all others.
func (n *Node) Separates(label string) bool {
	key, ok := Grouping{Names: []string{label}}, n.Merges() && topology.Hashed(label)
	n.Walk(steps.Grid{}, func(m *Node, _ steps.Grid) {
		// Both parts would have the row of vector(), and the annotations in a subquery are chosen among all series.
		ok = ok && (m == n || m.Keeps(key)) && !m.Calls("vector") && m.Subquery() == nil
		for i := range m.Inputs {
			ok = ok && m.Splits(i, key) && !m.Receives(i)
		}
	})
	return ok
}

// PartitionFor returns the finest way to partition n that also partitions each
// of large. Its key is empty if there is none, and it has no Count yet.
func (n *Node) PartitionFor(large []*Node) Partition {
	p := Partition{Key: everyLabel}
	for _, target := range large {
		p.narrow(n, target)
	}
	return p
}

// narrow leaves what of p's key is kept on the way from n down to target.
func (p *Partition) narrow(n, target *Node) {
	if n == target {
		n.Walk(steps.Grid{}, func(n *Node, _ steps.Grid) { p.Key = n.kept(p.Key) })
		return
	}
	i := slices.IndexFunc(n.Inputs, func(in *Node) bool { return in.First <= target.ID && target.ID <= in.ID })
	if p.Key = n.kept(p.Key); i >= 0 && n.Matching() != nil && !n.Splits(i, p.Key) {
		p.Key = p.Key.and(n.signature())
	}
	if i >= 0 && n.Splits(i, p.Key) {
		p.Gathers = p.Gathers || n.IsBuildSide(i)
		p.narrow(n.Inputs[i], target)
	} else {
		p.Key = Grouping{}
	}
}

// An Exchange is a node that the shards run on a grid, with all that they run
// beneath it.
type Exchange struct {
	Node *Node
	Grid steps.Grid
}

// Exchanges returns those that n needs for g. If p has a key, they are only
// those that p splits.
func (n *Node) Exchanges(g steps.Grid, p Partition) []Exchange {
	var all []Exchange
	key := p.Key
	var visit func(n *Node, g steps.Grid, pushed bool)
	visit = func(n *Node, g steps.Grid, pushed bool) {
		if g.Len == 0 || !key.Empty() && !n.Keeps(key) {
			return
		}
		if !pushed && (n.Place != Root || n.Merges()) && n.Pushes(p) {
			all, pushed = append(all, Exchange{n, n.Steps(g)}), true
		}
		for i, in := range n.Inputs {
			if key.Empty() || n.Splits(i, key) {
				visit(in, n.InputGrid(i, g), pushed && !n.Receives(i))
			}
		}
	}
	visit(n, g, false)
	return all
}

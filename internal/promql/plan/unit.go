package plan

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// A store evaluates a program unit by unit. A unit is the series whose hashed labels are equal. They
// are on one shard however many shards there are, so an operator that is right on a shard is right on
// a unit. The functions in this file work out which labels of its series a store needs to read for
// that.

// Unhashed are the labels in which the series of a unit differ.
var Unhashed = Grouping{Names: everyLabel.Names}

// Source returns the node whose rows go into the program's partial.
func (p *Program) Source() *Node {
	if p.Output == SendState {
		return p.Root.Operand()
	}
	return p.Root
}

// NeededLabels returns the labels that can reach f's partial or have a say in it. Series that agree
// on those share all work on labels. It reports false if hardly any two series can be expected to.
func (f *Fragment) NeededLabels() (needed Grouping, ok bool) {
	switch {
	case f.Partition.Count > 0:
		return Unhashed, false
	case f.needs != nil:
		return f.needs.labels, f.needs.ok
	}
	return f.neededLabels()
}

// needs is what neededLabels has returned.
type needs struct {
	labels Grouping
	ok     bool
}

func (p *Program) neededLabels() (needed Grouping, ok bool) {
	switch {
	case p.Output == SendRows, p.Output == SendState && p.Root.Ranks():
		return Unhashed, false
	case p.Output == SendBuildSide:
		needed = matched(p.Matching)
	default:
		needed = p.Root.Grouping()
	}
	p.Source().Walk(steps.Grid{}, func(n *Node, _ steps.Grid) {
		switch e := n.Expr.(type) {
		case *parser.BinaryExpr:
			if n.Kind == Join { // any other matching is within a unit
				needed = needed.or(matched(e.VectorMatching))
			} else if n.MatchesOnSome() {
				needed = Grouping{Without: true}
			}
		case *parser.AggregateExpr:
			if e.Op == parser.LIMIT_RATIO {
				needed = Grouping{Without: true}
			}
		case *parser.Call:
			needed = needed.or(Grouping{Names: labelsNamed(e)})
		}
	})
	if needed = needed.or(Unhashed); needed.Without && len(needed.Names) == 0 {
		return Unhashed, false
	}
	return needed, true
}

// GroupsJoinBy returns the labels by which f aggregates the rows of a Join, if the Join may leave
// out all other hashed labels. It may if they reach nothing, and are the same in all rows of a unit, so
// that they keep no two apart. Otherwise it returns nil.
func (f *Fragment) GroupsJoinBy() *Grouping {
	join := f.Source()
	if _, projects := f.NeededLabels(); !projects || f.Output != SendState || join.Kind != Join || f.Root.Grouping().Without {
		return nil
	}
	alike := true
	join.Walk(steps.Grid{}, func(n *Node, _ steps.Grid) {
		alike = alike && (n == join || n.Kind != Aggregate && len(n.Rewrites()) == 0)
	})
	if !alike {
		return nil
	}
	return new(f.Root.Grouping().or(Unhashed))
}

func matched(m *parser.VectorMatching) Grouping {
	return Grouping{m.MatchingLabels, !m.On}.or(Grouping{Names: m.Include})
}

// labelsNamed returns the labels that a call reads or writes.
func labelsNamed(call *parser.Call) (names []string) {
	for i, arg := range call.Args {
		text, ok := arg.(*parser.StringLiteral)
		if ok && (i == 1 || i == 3 || i > 3 && call.Func.Name == "label_join") {
			names = append(names, text.Val)
		}
	}
	return names
}

// Combines reports whether n, or anything that runs on the shards beneath it, must see together
// the series of one selector that differ in an unhashed label. Unless mixed, they differ only in le.
func (n *Node) Combines(mixed bool) (combines bool) {
	if n.Kind == Scan && !n.DropsName() {
		return false
	}
	n.Walk(steps.Grid{}, func(n *Node, _ steps.Grid) {
		switch e := n.Expr.(type) {
		case *parser.AggregateExpr:
			combines = combines || n.Kind == Aggregate
		case *parser.BinaryExpr:
			if m := e.VectorMatching; m != nil {
				combines = combines || slices.ContainsFunc(m.Include, unhashed) || n.Kind == Apply && !n.signature().Has(labels.BucketLabel)
			}
		case *parser.Call:
			class := classes[e.Func.Name]
			combines = combines || class == perHistogram || n.Counts() || class == noSeries || class == rewrites && unhashed(stringOf(e.Args[1]))
		}
	})
	return combines || mixed
}

// DropsName reports whether a Scan, or a function of a subquery, drops its series' names.
func (n *Node) DropsName() bool {
	_, calls := n.Expr.(*parser.Call)
	return calls && !n.Calls("first_over_time") && !n.Calls("last_over_time")
}

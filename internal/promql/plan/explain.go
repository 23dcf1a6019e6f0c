package plan

import (
	"fmt"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// An ExplainNode is one operator or exchange of an explained plan.
type ExplainNode struct {
	Op     string         `json:"op"`
	Where  string         `json:"where"` // "root" or "shards"
	Detail string         `json:"detail"`
	Notes  []string       `json:"notes,omitempty"`
	Inputs []*ExplainNode `json:"inputs,omitempty"`

	// A node that brings data from the shards names its fragments, as a
	// query's statistics do, and has the steps that they would cover.
	Fragment string `json:"fragment,omitempty"`
	Steps    int    `json:"steps,omitempty"`
}

// Explain says what runs where, and what moves between nodes. Only the nodes
// merge, gather and broadcast move anything.
func (p *Plan) Explain() *ExplainNode { return explainAtRoot(p.Root, p.Grid) }

func explainAtRoot(n *Node, g steps.Grid) *ExplainNode {
	var s *ExplainNode
	switch {
	case n.Kind == Raw:
		s = &ExplainNode{Op: "evaluate", Where: "root", Detail: n.Expr.String(), Notes: notesOf(n)}
		if contains(n.Expr, func(node parser.Node) bool { _, ok := node.(*parser.VectorSelector); return ok }) {
			s.Inputs = []*ExplainNode{{Op: "gather", Where: "root", Detail: "raw samples"}}
		}
	case n.Merges():
		s = exchange("merge", "partial states", n, g)
	case n.Place != Root:
		s = exchange("gather", "rows", n, g)
	default:
		s = explainOperator(n, g, "root")
	}
	if n.Key != nil {
		s.Notes = append(s.Notes, "cached")
	}
	return s
}

func exchange(op, what string, n *Node, g steps.Grid) *ExplainNode {
	s := &ExplainNode{Op: op, Where: "root", Detail: what, Inputs: []*ExplainNode{explainOperator(n, g, "shards")}}
	s.Fragment, s.Steps = n.name(), n.Steps(g).Len
	if ranges := len(n.TimeRanges(n.Steps(g))); ranges > 1 {
		s.Notes = append(s.Notes, fmt.Sprintf("%d time ranges", ranges))
	}
	return s
}

func explainOperator(n *Node, g steps.Grid, where string) *ExplainNode {
	op := map[Kind]string{Scan: "scan", Apply: "evaluate", Aggregate: "aggregate", Join: "join"}[n.Kind]
	s := &ExplainNode{Op: op, Where: where, Detail: n.Expr.String(), Notes: notesOf(n)}
	if names := n.Rewrites(); where == "shards" && len(names) > 0 {
		s.Notes = append(s.Notes, "reports overwritten "+strings.Join(names, ", "))
	}
	if where == "shards" && n.MatchesOnSome() {
		s.Notes = append(s.Notes, "reports the labels that it does not match on")
	}
	for i := range n.Inputs {
		s.Inputs = append(s.Inputs, explainInput(n, i, n.InputGrid(i, g), where))
	}
	if call, ok := n.Expr.(*parser.Call); ok && classes[call.Func.Name] == enriches {
		s.Inputs = append(s.Inputs, &ExplainNode{Op: "gather", Where: "root", Detail: "the info series"})
	}
	return s
}

func explainInput(n *Node, i int, g steps.Grid, where string) *ExplainNode {
	in := n.Inputs[i]
	if where == "shards" && !n.Receives(i) {
		return explainOperator(in, g, where)
	}
	s, what := (*ExplainNode)(nil), "scalar"
	if n.IsBuildSide(i) {
		what = "runs"
	}
	if n.IsBuildSide(i) && in.Place != Root {
		s = exchange("gather", what, in, g)
		s.Notes = nil // runs are not cut
	} else {
		s = explainAtRoot(in, g)
	}
	if where == "shards" {
		s = &ExplainNode{Op: "broadcast", Where: "root", Detail: what, Inputs: []*ExplainNode{s}}
		if n.IsBuildSide(i) && n.Narrows {
			s.Notes = []string{"if large, only the rows that can match"}
		}
	}
	return s
}

func notesOf(n *Node) (notes []string) {
	if n.Kind == Raw {
		notes = append(notes, "by Prometheus's engine")
	}
	if n.Once {
		notes = append(notes, "once")
	}
	if n.Approximate {
		notes = append(notes, "last bits may differ")
	}
	return notes
}

// LeftToEngine returns the subexpressions that Prometheus's engine evaluates.
func (p *Plan) LeftToEngine() (texts []string) {
	for _, n := range p.nodes {
		if n.Kind == Raw {
			texts = append(texts, n.name())
		}
	}
	return texts
}

// String prints a node a line, with its inputs beneath it. The first of them is
// _0 in the node's own text, the second _1.
func (s *ExplainNode) String() string {
	var b strings.Builder
	s.print(&b, 0)
	return b.String()
}

func (s *ExplainNode) print(b *strings.Builder, depth int) {
	fmt.Fprintf(b, "%-6s %s%s %s", s.Where, strings.Repeat("  ", depth), s.Op, s.Detail)
	if len(s.Notes) > 0 {
		fmt.Fprintf(b, "  # %s", strings.Join(s.Notes, "; "))
	}
	b.WriteByte('\n')
	for _, in := range s.Inputs {
		in.print(b, depth+1)
	}
}

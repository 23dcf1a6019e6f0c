package plan

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// EvaluatorVersion names the answers that this program gives. Raise it with any change to a value, label or
// annotation that some query has over some samples, and with each upgrade of Prometheus.
//
// An answer comes wholly from one evaluator, that of the query node which was asked. So a
// store declines a fragment for which its own evaluator might give another result,
// and a query node drops those cached values of an earlier build.
const EvaluatorVersion = 9

// changedOnly lists, for an evaluator version, the only functions, aggregations and binary operators whose results differ from
// the version before. A version that is not listed may have changed any result.
var changedOnly = map[int][]string{8: {tieredSum}, 9: {mergedSeries}}

const (
	// tieredSum stands in changedOnly for a sum or a mean of rows that have tiers.
	tieredSum = "sum with tiers"
	// mergedSeries stands there for a new pairs.RuleVersion. That may change any answer of a cluster that has HA senders' copies, and none of another.
	mergedSeries = "series of HA groups"
)

// MergesAlike reports whether an earlier version of the evaluator has this one's rule for the series of HA groups.
func MergesAlike(evaluator int) bool { return evaluator >= mergesSince() }

func mergesSince() int {
	return unchangedSince(func(operators []string) bool { return slices.Contains(operators, mergedSeries) })
}

// unchangedSince returns the oldest evaluator version that is known to give the same results for p as this one.
func (p *Program) unchangedSince() int {
	if p.Root == nil { // nothing is evaluated
		return 0
	}
	return unchangedSince(p.uses)
}

func unchangedSince(uses func(operators []string) bool) int {
	v := EvaluatorVersion
	for changedOnly[v] != nil && !uses(changedOnly[v]) {
		v--
	}
	return v
}

// Agrees reports whether a version of the evaluator is known to give this one's values for an expression.
// An operator's name counts anywhere in the text, which can only make it say no too often.
func Agrees(evaluator int, expression string) bool {
	mentions := func(operators []string) bool {
		return slices.ContainsFunc(operators, func(name string) bool { return strings.Contains(expression, name) })
	}
	return unchangedSince(mentions) <= evaluator && evaluator <= EvaluatorVersion
}

func (p *Program) uses(operators []string) (found bool) {
	p.Root.Walk(steps.Grid{}, func(n *Node, _ steps.Grid) {
		found = found || n.Tiered && sums(n.Expr) && slices.Contains(operators, tieredSum)
		found = found || contains(n.Expr, func(node parser.Node) bool { return slices.Contains(operators, OperatorName(node)) })
	})
	return found
}

// OperatorName returns the name of a node's function, aggregation or binary operator, if it has one.
func OperatorName(node parser.Node) string {
	switch e := node.(type) {
	case *parser.Call:
		return e.Func.Name
	case *parser.AggregateExpr:
		return e.Op.String()
	case *parser.BinaryExpr:
		return e.Op.String()
	}
	return ""
}

// evaluators is a range of evaluator versions that agree on a fragment. It ends at that of the fragment's sender.
type evaluators struct{ oldest, newest int }

func (f *Fragment) encodeEvaluators(e *wire.Encoder) {
	oldest := f.unchangedSince()
	if f.MergesAlike {
		oldest = max(oldest, mergesSince())
	}
	e.Int(oldest)
	e.Int(EvaluatorVersion)
}

func decodeEvaluators(d *wire.Decoder) evaluators { return evaluators{d.Int(), d.Int()} }

// CheckEvaluator returns a failure.Declined unless this build gives the same results for an encoded fragment as its sender.
// The newer of the two knows what has changed between them. hasCopies says whether this store has any of HA senders.
func CheckEvaluator(fragment []byte, hasCopies func() bool) error {
	d := wire.NewDecoder(fragment)
	sender := decodeEvaluators(d)
	agree := EvaluatorVersion >= sender.oldest
	if EvaluatorVersion > sender.newest {
		program, err := programOf(d.Bytes())
		agree = err == nil && sender.newest >= program.unchangedSince() && (program.Root == nil || MergesAlike(sender.newest) || !hasCopies())
	}
	if !agree {
		return failure.New(failure.Declined, "it has version %d of the evaluator, which may answer this query differently from version %d", EvaluatorVersion, sender.newest)
	}
	return nil
}

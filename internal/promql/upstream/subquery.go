package upstream

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// HasOrderInARange reports whether a subquery of q passes on a fixed order, though it or its reader covers a range of time.
func (q Query) HasOrderInARange() bool {
	atOneTime := q.atOneTime()
	var has func(node parser.Node, instant bool) bool
	has = func(node parser.Node, instant bool) bool {
		switch e := node.(type) {
		case *parser.StepInvariantExpr:
			instant = true
		case *parser.SubqueryExpr:
			if atOneTime[e] && !instant && hasFixedOrder(e) || !atOneTime[e] && keepsOrder(e.Expr, atOneTime) {
				return true
			}
			instant = atOneTime[e]
		}
		return slices.ContainsFunc(parser.Children(node), func(child parser.Node) bool { return has(child, instant) })
	}
	return len(atOneTime) > 0 && has(q.Expr, q.Start == q.End)
}

// keepsOrder reports whether expr's series were put in a fixed order at one time, and have been through no map since.
// They then all have the same steps.
func keepsOrder(expr parser.Expr, atOneTime map[*parser.SubqueryExpr]bool) bool {
	switch e := expr.(type) {
	case *parser.StepInvariantExpr:
		return hasFixedOrder(e)
	case *parser.ParenExpr:
		return keepsOrder(e.Expr, atOneTime)
	case *parser.UnaryExpr:
		return keepsOrder(e.Expr, atOneTime)
	case *parser.AggregateExpr:
		picks := FixesOrder(e) || e.Op == parser.LIMITK || e.Op == parser.LIMIT_RATIO
		return !picks && e.Op != parser.COUNT_VALUES && keepsOrder(e.Expr, atOneTime)
	case *parser.Call:
		if e.Func.Name == "label_replace" || e.Func.Name == "label_join" {
			return keepsOrder(e.Args[0], atOneTime)
		}
		return slices.ContainsFunc(e.Args, func(arg parser.Expr) bool {
			q, ok := arg.(*parser.SubqueryExpr)
			return ok && (atOneTime[q] && hasFixedOrder(q) || keepsOrder(q.Expr, atOneTime))
		})
	}
	return false
}

// atOneTime says for each subquery of q whether the engine starts and ends it at one time. It then passes its series on in
// order, as in an instant query. Most operators put those of any other through a map, even if it has only one step.
//
// This follows the engine's own arithmetic, down to how it rounds and to the offsets that it leaves stale.
func (q Query) atOneTime() map[*parser.SubqueryExpr]bool {
	found, offsets := map[*parser.SubqueryExpr]bool{}, map[*parser.SubqueryExpr]time.Duration{}
	var visit func(node parser.Node, start, end, step int64)
	visit = func(node parser.Node, start, end, step int64) {
		switch e := node.(type) {
		case *parser.StepInvariantExpr:
			end = start
		case *parser.SubqueryExpr:
			if e.Timestamp != nil {
				end = start
			} else if step > 0 {
				end -= (end - start) % step
			}
			if step = e.Step.Milliseconds(); step <= 0 {
				return // the engine fails
			}
			outer, offset := start, offsets[e].Milliseconds()
			before := outer - offset - e.Range.Milliseconds()
			if start = before / step * step; start <= before {
				start += step
			}
			end -= offset
			if found[e] = start == end; start != outer {
				setOffsets(offsets, e.Expr, start, 0)
			}
		}
		for child := range parser.ChildrenIter(node) {
			visit(child, start, end, step)
		}
	}
	setOffsets(offsets, q.Expr, q.Start, 0)
	visit(q.Expr, q.Start, q.End, q.Step)
	return found
}

// setOffsets turns each subquery's @ into an offset from start. around is the offset of the subqueries around node.
func setOffsets(offsets map[*parser.SubqueryExpr]time.Duration, node parser.Node, start int64, around time.Duration) {
	if e, ok := node.(*parser.SubqueryExpr); ok {
		offsets[e] = e.OriginalOffset
		if e.Timestamp != nil {
			offsets[e] += time.Duration(start-*e.Timestamp)*time.Millisecond - around
		}
		around += offsets[e]
	}
	for child := range parser.ChildrenIter(node) {
		setOffsets(offsets, child, start, around)
	}
}

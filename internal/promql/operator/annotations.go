package operator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// operandAt is the position that stands for an operand of an operator: see steps.Site.
func operandAt(operand int) posrange.PositionRange {
	return posrange.PositionRange{Start: posrange.Pos(operand)}
}

// annotationOf returns one of Prometheus's annotations as n's, with no steps yet.
func annotationOf(n *plan.Node, annotation error) steps.Annotation {
	anno, _ := upstream.Annotation(annotation.Error(), annotation)
	anno.Site.Operator = n.ID
	return anno
}

func (s *base) raiseAll(step int, raised annotations.Annotations) error {
	if len(raised) == 0 {
		return nil
	}
	for _, annotation := range raised {
		if err := s.raise(step, annotation); err != nil {
			return err
		}
	}
	return nil
}

// noteAll records annotations that have their steps.
func (s *base) noteAll(annos steps.Annotations) error {
	for _, anno := range annos {
		recorded, err := s.note(anno, slices.Index(anno.Steps, true))
		if err != nil {
			return err
		}
		for step, raised := range anno.Steps {
			recorded.Steps[step] = recorded.Steps[step] || raised
		}
	}
	return nil
}

// noteAtFloats records an annotation at each step at which r has a float.
func (s *base) noteAtFloats(anno steps.Annotation, r *row) error {
	first := slices.IndexFunc(r.span(), func(v float64) bool { return !steps.IsAbsent(v) })
	if first < 0 {
		return nil
	}
	recorded, err := s.note(anno, r.from+first)
	raised := recorded.Steps[r.from:r.to]
	for i, v := range r.span() {
		raised[i] = raised[i] || !steps.IsAbsent(v)
	}
	return err
}

// raiseAll records that n raised the engine's annotations at one of so many steps.
func raiseAll(annos *steps.Annotations, n *plan.Node, raised annotations.Annotations, step, of int) {
	for text, annotation := range raised {
		anno, repair := upstream.Annotation(text, annotation)
		anno.Site.Operator = n.ID
		recorded := annos.Raise(anno, step, of)
		if repair.Count == 0 {
			continue
		}
		// The engine runs all steps of a Raw node at once, so its count has been doubled already.
		repair.Count, repair.Overcount = 1, repair.Count-1
		recorded.Repairs[step].Add(repair)
	}
}

// atEveryStep returns the few annotations that n's parameter has raised, at all steps of g.
func atEveryStep(n *plan.Node, g steps.Grid, raised annotations.Annotations) (annos steps.Annotations) {
	raiseAll(&annos, n, raised, 0, 1)
	annos, _ = annos.Repeat(nil, g.Len) // They are less than one row.
	return annos
}

// inheritAnnotations adds the annotations of n's inputs to annos, which lie on g.
func inheritAnnotations(account *budget.Account, annos *steps.Annotations, n *plan.Node, g steps.Grid, inputs []Input) error {
	for i, in := range inputs {
		if err := LiftAnnotations(account, annos, n, i, g, in.Annotations); err != nil {
			return err
		}
	}
	return nil
}

// LiftAnnotations adds the annotations of n's input i to those on g. Only a subquery changes the
// grid: an outer step takes the annotations of the inner steps in its window.
func LiftAnnotations(account *budget.Account, to *steps.Annotations, n *plan.Node, i int, g steps.Grid, annos steps.Annotations) error {
	if len(annos) == 0 || i > 0 || n.Subquery() == nil {
		return to.Add(account, annos...)
	}
	if err := account.Reserve(annos.Bytes(g.Len)); err != nil {
		return err
	}
	defer account.Release(annos.Bytes(g.Len))
	var lifted steps.Annotations
	inner := n.InputGrid(i, g)
	for _, anno := range oneRival(n.Inputs[i], annos) {
		if !n.Divisible { // nothing will cut it
			if last := lifted.Raise(anno, g.Len-1, g.Len); anno.Repairs != nil {
				last.Repairs[g.Len-1] = upstream.SumRepairs(anno.Repairs)
			}
			continue
		}
		for step := range g.Len {
			window := n.InputGrid(i, g.Slice(step, step+1))
			if window.Len > 0 && slices.Contains(anno.Steps[inner.Index(window.Start):][:window.Len], true) {
				lifted.Raise(anno, step, g.Len)
			}
		}
	}
	return to.Add(account, lifted...)
}

// Texts returns a query's warnings and infos, as the API gives them. As in Prometheus, a text is
// given once, at the last place that raised it; a count is given at the first.
func Texts(p *plan.Plan, annos steps.Annotations) (warnings, infos []string) {
	annos = slices.Concat(oneRival(p.Root, annos), p.Annotations)
	annos = slices.DeleteFunc(annos, func(a steps.Annotation) bool { return a.Text == partial.OrderDecides })
	slices.SortFunc(annos, func(a, b steps.Annotation) int {
		return cmp.Or(cmp.Compare(a.Text, b.Text), a.Site.Operator-b.Site.Operator, lastStep(a)-lastStep(b), a.Site.Operand-b.Site.Operand)
	})
	for len(annos) > 0 {
		var repair steps.Repair
		same := 0
		for ; same < len(annos) && annos[same].Text == annos[0].Text; same++ {
			repair.Add(upstream.SumRepairs(annos[same].Repairs))
		}
		anno := annos[same-1]
		if repair.Count > 0 {
			anno = annos[0]
			anno.Text += upstream.DescribeRepairs(repair)
		}
		text := fmt.Sprintf("%s (%s)", anno.Text, p.Position(anno.Site))
		if annos = annos[same:]; anno.Warning {
			warnings = append(warnings, text)
		} else {
			infos = append(infos, text)
		}
	}
	return firstFew(warnings, "warning"), firstFew(infos, "info")
}

func lastStep(n steps.Annotation) int {
	last := len(n.Steps) - 1
	for last > 0 && !n.Steps[last] {
		last--
	}
	return last
}

func firstFew(texts []string, kind string) []string {
	const few = 10 // as in Prometheus's API
	if len(texts) <= few {
		return texts
	}
	return append(texts[:few], fmt.Sprintf("%d more %s annotations omitted", len(texts)-few, kind))
}

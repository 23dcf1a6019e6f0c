package operator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/steps"
)

// Raise records that n raised the engine's annotations at one of so many steps.
func Raise(notes *steps.Notes, n *plan.Node, raised annotations.Annotations, step, of int) {
	for text, annotation := range raised {
		note, repair := upstream.Note(text, annotation)
		note.Site.Operator = n.ID
		recorded := notes.Raise(note, step, of)
		if repair.Count == 0 {
			continue
		}
		// The engine runs all steps of a Raw node at once, so its count has been doubled already.
		if n.Kind == plan.Raw {
			repair.Count, repair.Echoes = 1, repair.Count-1
		}
		recorded.Repairs[step].Add(repair)
	}
}

// inheritNotes returns the notes of n's inputs, on g.
func inheritNotes(n *plan.Node, g steps.Grid, inputs []Input) steps.Notes {
	var notes steps.Notes
	for i, in := range inputs {
		notes.Add(LiftNotes(n, i, g, in.Notes)...)
	}
	return notes
}

// LiftNotes moves the notes of n's input i to g. Only a subquery changes the
// grid: an outer step takes the notes of the inner steps in its window.
func LiftNotes(n *plan.Node, i int, g steps.Grid, notes steps.Notes) steps.Notes {
	if len(notes) == 0 || i > 0 || n.Subquery() == nil {
		return notes
	}
	var lifted steps.Notes
	inner := n.InputGrid(i, g)
	for _, note := range oneRival(n.Inputs[i], notes) {
		if !n.Divisible { // nothing will cut it
			if last := lifted.Raise(note, g.Len-1, g.Len); note.Repairs != nil {
				last.Repairs[g.Len-1] = upstream.SumRepairs(note.Repairs)
			}
			continue
		}
		for step := range g.Len {
			window := n.InputGrid(i, g.Slice(step, step+1))
			if window.Len > 0 && slices.Contains(note.Steps[inner.Index(window.Start):][:window.Len], true) {
				lifted.Raise(note, step, g.Len)
			}
		}
	}
	return lifted
}

// Texts returns a query's warnings and infos, as the API gives them. As in Prometheus, a text is
// given once, at the last place that raised it; a count is given at the first.
func Texts(p *plan.Plan, notes steps.Notes) (warnings, infos []string) {
	notes = slices.Concat(oneRival(p.Root, notes), p.Notes)
	slices.SortFunc(notes, func(a, b steps.Note) int {
		return cmp.Or(cmp.Compare(a.Text, b.Text), a.Site.Operator-b.Site.Operator, lastStep(a)-lastStep(b), a.Site.Operand-b.Site.Operand)
	})
	for len(notes) > 0 {
		var repair steps.Repair
		same := 0
		for ; same < len(notes) && notes[same].Text == notes[0].Text; same++ {
			repair.Add(upstream.SumRepairs(notes[same].Repairs))
		}
		note := notes[same-1]
		if repair.Count > 0 {
			note = notes[0]
			note.Text += upstream.DescribeRepairs(repair)
		}
		text := fmt.Sprintf("%s (%s)", note.Text, p.Position(note.Site))
		if notes = notes[same:]; note.Warning {
			warnings = append(warnings, text)
		} else {
			infos = append(infos, text)
		}
	}
	return firstFew(warnings, "warning"), firstFew(infos, "info")
}

func lastStep(n steps.Note) int {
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

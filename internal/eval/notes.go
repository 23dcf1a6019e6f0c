package eval

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/prometheus/prometheus/util/annotations"

	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/steps"
)

// raise records that n raised the engine's annotations at one of so many steps.
func raise(notes *steps.Notes, n *plan.Node, raised annotations.Annotations, step, of int) {
	for text, err := range raised {
		// Annotations keep their details in types that are not exported.
		fields := reflect.ValueOf(err).Elem()
		note := steps.Note{Text: text, Warning: !errors.Is(err, annotations.PromQLInfo), Site: steps.Site{Operator: n.ID}}
		if position := fields.FieldByName("PositionRange"); position.IsValid() {
			note.Site.Operand = int(position.FieldByName("Start").Int())
		}
		if !errors.Is(err, annotations.HistogramQuantileForcedMonotonicityInfo) {
			notes.Raise(note, step, of)
			continue
		}
		repair := steps.Repair{
			Count: int(fields.FieldByName("count").Int()) + 1,
			MinT:  fields.FieldByName("minTs").Int(), MaxT: fields.FieldByName("maxTs").Int(),
			MinBucket: fields.FieldByName("minBucket").Float(), MaxBucket: fields.FieldByName("maxBucket").Float(),
			MaxDiff: fields.FieldByName("maxDiff").Float(),
		}
		if n.Kind == plan.Raw { // the engine has run all steps, echoes and all
			repair.Count, repair.Echoes = 1, repair.Count-1
		}
		note.Repairs = []steps.Repair{}
		notes.Raise(note, step, of).Repairs[step].Add(repair)
	}
}

// sumRepairs adds up the repairs of all of an operator's steps, to the count that
// Prometheus gives. That is not the true one: after the step of the first repair,
// its engine merges the annotation with itself at every step, and so doubles it.
// A total that must stay as it is therefore goes on the last step.
func sumRepairs(repairs []steps.Repair) steps.Repair {
	var sum steps.Repair
	for _, r := range repairs {
		began := sum.Count > 0
		if sum.Add(r); began {
			sum.Echoes += sum.Count + sum.Echoes
		}
	}
	return sum
}

// shiftNotes returns t, which may be nil, with its notes' operators counted from
// another start.
func shiftNotes(t *steps.Table, shift int) *steps.Table {
	if t == nil || len(t.Notes) == 0 || shift == 0 {
		return t
	}
	shifted := &steps.Table{Grid: t.Grid, Rows: t.Rows, Notes: slices.Clone(t.Notes)}
	for i := range shifted.Notes {
		shifted.Notes[i].Site.Operator += shift
	}
	return shifted
}

// inheritNotes returns the notes of n's inputs, on g.
func inheritNotes(n *plan.Node, g steps.Grid, inputs []input) steps.Notes {
	var notes steps.Notes
	for i, in := range inputs {
		notes.Add(liftNotes(n, i, g, in.Notes)...)
	}
	return notes
}

// liftNotes moves the notes of n's input i to g. Only a subquery changes the
// grid: an outer step takes the notes of the inner steps in its window.
func liftNotes(n *plan.Node, i int, g steps.Grid, notes steps.Notes) steps.Notes {
	if len(notes) == 0 || i > 0 || n.Subquery() == nil {
		return notes
	}
	var lifted steps.Notes
	inner := n.InputGrid(i, g)
	for _, note := range oneRival(n.Inputs[i], notes) {
		if !n.Divisible { // nothing will cut it
			if last := lifted.Raise(note, g.Len-1, g.Len); note.Repairs != nil {
				last.Repairs[g.Len-1] = sumRepairs(note.Repairs)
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

// repeatNotes spreads the notes of one step over so many. A count is kept
// once, as there was one evaluation.
func repeatNotes(notes steps.Notes, count int) steps.Notes {
	repeated := slices.Clone(notes)
	for i, note := range repeated {
		repeated[i].Steps = slices.Repeat(note.Steps, count)
		if note.Repairs != nil {
			repeated[i].Repairs = make([]steps.Repair, count)
			copy(repeated[i].Repairs[max(count-1, 0):], note.Repairs)
		}
	}
	return repeated
}

// annotate gives a result its warnings and infos. As in Prometheus, a text is
// given once, at the last place that raised it; a count is given at the first.
func annotate(result *Result, p *plan.Plan, notes steps.Notes) *Result {
	notes = slices.Concat(oneRival(p.Root, notes), p.Notes)
	slices.SortFunc(notes, func(a, b steps.Note) int {
		return cmp.Or(cmp.Compare(a.Text, b.Text), a.Site.Operator-b.Site.Operator, lastStep(a)-lastStep(b), a.Site.Operand-b.Site.Operand)
	})
	for len(notes) > 0 {
		var repair steps.Repair
		same := 0
		for ; same < len(notes) && notes[same].Text == notes[0].Text; same++ {
			repair.Add(sumRepairs(notes[same].Repairs))
		}
		note := notes[same-1]
		if repair.Count > 0 {
			note = notes[0]
			note.Text += describe(repair)
		}
		text := fmt.Sprintf("%s (%s)", note.Text, p.Position(note.Site))
		if notes = notes[same:]; note.Warning {
			result.Warnings = append(result.Warnings, text)
		} else {
			result.Infos = append(result.Infos, text)
		}
	}
	result.Warnings, result.Infos = firstFew(result.Warnings, "warning"), firstFew(result.Infos, "info")
	return result
}

func lastStep(n steps.Note) int {
	last := len(n.Steps) - 1
	for last > 0 && !n.Steps[last] {
		last--
	}
	return last
}

func describe(r steps.Repair) string {
	date := func(t int64) string { return time.Unix(t/1000, 0).UTC().Format(time.RFC3339) }
	return fmt.Sprintf(", from buckets %g to %g, with a max diff of %.2g, over %d samples from %s to %s",
		r.MinBucket, r.MaxBucket, r.MaxDiff, r.Count+r.Echoes, date(r.MinT), date(r.MaxT))
}

func firstFew(texts []string, kind string) []string {
	const few = 10 // as in Prometheus's API
	if len(texts) <= few {
		return texts
	}
	return append(texts[:few], fmt.Sprintf("%d more %s annotations omitted", len(texts)-few, kind))
}

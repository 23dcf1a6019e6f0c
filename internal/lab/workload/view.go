package workload

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxLineTargets is the most targets for which a person draws a line for each series.
const maxLineTargets = 100

// A timeRange is what the time picker says.
type timeRange struct {
	span time.Duration
	// A range that is not fixed ends now. A fixed one ends at anchor + end.
	fixed  bool
	anchor int64 // Unix milliseconds; zero: when the run begins
	end    time.Duration
}

// moved returns the fixed range of a span that ends some time after this one does, at a time in the run.
func (r timeRange) moved(now, by, span time.Duration) timeRange {
	if !r.fixed {
		r.end = now
	}
	return timeRange{span: span.Truncate(time.Millisecond), fixed: true, anchor: r.anchor, end: r.end + by}
}

// place gives a question that is due at a time in the run the range's end.
func (r timeRange) place(q *Question, due time.Duration) {
	switch {
	case r.anchor != 0:
		q.End = r.anchor + r.end.Milliseconds()
	case r.fixed:
		q.Ago = due - r.end
	}
}

// A choice is the state of one variable.
type choice struct {
	label   string
	options []string
	values  []string // nil for "All"
}

// A view is a page as one person has it on the screen.
type view struct {
	*page
	timeRange
	choices []choice
}

// matcher returns what a variable becomes in a query. It is empty for a variable that the page leaves out.
func (p *page) matcher(c choice) string {
	switch {
	case p.single && c.values == nil:
		return ""
	case p.single:
		return equals(c.label, c.values[0])
	case c.values != nil:
		return anyOf(c.label, c.values)
	case p.allPattern != "":
		return matches(c.label, p.allPattern)
	case c.label == "instance": // The options lack the instances that have ended.
		return matches(c.label, ".+")
	}
	return anyOf(c.label, c.options)
}

func (p *page) filter(choices []choice) (filter string) {
	for _, c := range choices {
		filter = and(filter, p.matcher(c))
	}
	return filter
}

// menus returns the look-ups that fill the menus of the variables from the first given on.
func (v view) menus(first int) (all []Question) {
	for i := first; i < len(v.choices); i++ {
		selector := Panel{Template: v.menuMetric + "{$filter}"}.Text(v.filter(v.choices[:i]), 0)
		all = append(all, Question{Class: Lookup, Label: v.choices[i].label, Text: selector, Span: v.span, Step: time.Minute})
	}
	return all
}

// panels returns the queries that draw the view.
func (v view) panels(class Class, screen int) (all []Question) {
	for i, t := range v.tiles {
		if t.app.Template != "" && v.span <= appSpan && v.anchor == 0 {
			t.Panel = t.app
		}
		for _, choices := range v.rows(i) {
			q := t.question(v.filter(choices), v.span, screen)
			q.Class, q.FleetWide = class, !slices.ContainsFunc(choices, func(c choice) bool { return c.values != nil })
			if class != Cached && max(v.span, t.fixedWindow) > Week {
				q.Class = NewMonth
			}
			all = append(all, q)
		}
	}
	return all
}

// rows returns the choices with which a tile is drawn: the view's, or a set for each row if the tile is repeated.
// Only tiles with a line for each series are narrowed to the chosen instances.
func (v view) rows(tile int) (rows [][]choice) {
	choices := v.choices
	if last := len(choices) - 1; choices[last].label == "instance" && !v.tiles[tile].lines {
		choices = choices[:last]
	}
	if tile >= v.repeated {
		return [][]choice{choices}
	}
	values := choices[0].values
	if values == nil {
		values = choices[0].options
	}
	for _, value := range values {
		row := slices.Clone(choices)
		row[0].values = []string{value}
		rows = append(rows, row)
	}
	return rows
}

// choose draws the values of a view's variables, from the first given on. If
// byHand, a person has opened that one's menu. The others take their usual values.
func (c *crowd) choose(v *view, first int, byHand bool) {
	v.choices = v.choices[:first]
	for i, label := range v.variables[first:] {
		const allPercent = 25
		next := choice{label: label, options: c.options(v.choices, label)}
		needsValue := label == "job" || label == "instance" && len(next.options) > maxLineTargets
		switch opened := byHand && i == 0; {
		case label == "job" && !opened:
			next.values = []string{v.job.Name}
		case needsValue, opened && !c.chance(allPercent):
			next.values = c.some(next.options, v.single)
		}
		v.choices = append(v.choices, next)
	}
}

// options returns a label's values among the targets that some choices leave.
func (c *crowd) options(choices []choice, label string) []string {
	key := label
	for _, earlier := range choices {
		key += fmt.Sprint(earlier.label, earlier.values)
	}
	if c.menus[key] == nil {
		values := map[string]bool{}
		for _, target := range c.targets {
			excludes := func(c choice) bool { return c.values != nil && !slices.Contains(c.values, target.Get(c.label)) }
			if !slices.ContainsFunc(choices, excludes) {
				values[target.Get(label)] = true
			}
		}
		c.menus[key] = slices.Sorted(maps.Keys(values))
	}
	return c.menus[key]
}

var valueCounts = []weight[int]{{1, 60}, {2, 20}, {3, 12}, {5, 8}}

// some draws the options that a person ticks in a menu.
func (c *crowd) some(options []string, single bool) (values []string) {
	count := 1
	if !single {
		count = min(weighted(c.drawer, valueCounts), len(options))
	}
	for _, i := range c.rand.Perm(len(options))[:count] {
		values = append(values, options[i])
	}
	return values
}

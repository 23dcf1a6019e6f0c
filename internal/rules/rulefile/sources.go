package rulefile

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Which groups read which is a graph with two kinds of vertex. A group leads to its selectors, and a selector to the
// groups that write what it may match. Groups share equal selectors, so a thousand groups that all
// write and read one metric take two thousand edges, and not a million.
type vertex struct {
	group       *Group // nil for a selector
	next        []*vertex
	feedsAlerts bool

	// These are for Tarjan's algorithm. Vertices that lead to each other have the same component, which is never 0.
	order, low, component int
}

// A Source is a group whose results another may read.
type Source struct {
	*Group
	Mutual bool // it may read those of the other too, directly or not
}

// SourcesOf yields the other groups whose results a group may read. It may yield one more than once.
func (set *Set) SourcesOf(id uint64) iter.Seq[Source] {
	return func(yield func(Source) bool) {
		reader := set.vertices[id]
		if reader == nil {
			return
		}
		for _, selector := range reader.next {
			for _, v := range selector.next {
				if v != reader && !yield(Source{v.group, v.component == reader.component}) {
					return
				}
			}
		}
	}
}

// FeedsAlerts reports whether a group has alerting rules, or whether a group that has some may read it, directly or not.
func (set *Set) FeedsAlerts(id uint64) bool {
	v := set.vertices[id]
	return v != nil && v.feedsAlerts
}

// link builds the graph, once the set has all of its writers.
func (set *Set) link() {
	set.vertices = make(map[uint64]*vertex, len(set.Groups))
	for id, g := range set.Groups {
		set.vertices[id] = &vertex{group: g}
	}
	selectors := map[string]*vertex{}
	for _, v := range set.vertices {
		linked := map[*vertex]bool{}
		for _, r := range v.group.Rules {
			for _, selector := range r.Selectors {
				if s := set.vertexOf(selector, selectors); len(s.next) > 0 && !linked[s] {
					linked[s] = true
					v.next = append(v.next, s)
				}
			}
		}
	}
	var search tarjan
	for _, v := range set.vertices {
		if v.order == 0 {
			search.visit(v)
		}
		if slices.ContainsFunc(v.group.Rules, func(r *Rule) bool { return r.Alert != "" }) {
			v.markFeedsAlerts()
		}
	}
}

// vertexOf returns a selector's vertex. Selectors share one if they differ only in labels that no rule sets.
func (set *Set) vertexOf(selector []*labels.Matcher, known map[string]*vertex) *vertex {
	selector = slices.DeleteFunc(slices.Clone(selector), func(m *labels.Matcher) bool { return !set.writers.names[m.Name] })
	key := fmt.Sprint(selector)
	if known[key] == nil {
		var groups []*vertex
		for w := range set.writers.matching(selector) {
			groups = append(groups, set.vertices[w.group.ID])
		}
		slices.SortFunc(groups, func(a, b *vertex) int { return cmp.Compare(a.group.ID, b.group.ID) })
		known[key] = &vertex{next: slices.Clone(slices.Compact(groups))}
	}
	return known[key]
}

func (v *vertex) markFeedsAlerts() {
	if v.feedsAlerts {
		return
	}
	v.feedsAlerts = true
	for _, next := range v.next {
		next.markFeedsAlerts()
	}
}

// tarjan finds the strongly connected components.
type tarjan struct {
	visited int
	stack   []*vertex
}

func (t *tarjan) visit(v *vertex) {
	t.visited++
	v.order, v.low = t.visited, t.visited
	below := len(t.stack)
	t.stack = append(t.stack, v)
	for _, next := range v.next {
		if next.order == 0 {
			t.visit(next)
		}
		if next.component == 0 { // It is still on the stack.
			v.low = min(v.low, next.low)
		}
	}
	if v.low == v.order {
		for _, member := range t.stack[below:] {
			member.component = v.order
		}
		t.stack = t.stack[:below]
	}
}

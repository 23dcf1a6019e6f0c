package rulefile

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// Which groups read which is a graph with two kinds of vertex. A group leads to its selectors, and a selector to the
// groups that write what it may match. Groups share equal selectors, so a thousand groups that all
// write and read one metric take two thousand edges, and not a million.
type vertex struct {
	group       *Group // nil for a selector
	next        []*vertex
	recordsFrom map[*vertex]bool // of a group: by selector, whether a recording rule has it
	feedsAlerts bool

	// These are for Tarjan's algorithm. Vertices that lead to each other have the same component, which is never 0.
	order, low, component int
}

// A Source is a group whose results another may read.
type Source struct {
	*Group
	Mutual bool // it may read those of the other too, directly or not
	// GoesFirst says that the reader can wait for it without a deadlock. Of mutual groups that holds if the
	// reader records from it, and the way back leads through an alerting rule.
	GoesFirst bool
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
				mutual := v.component == reader.component
				goesFirst := !mutual || reader.recordsFrom[selector] && set.recording[v.group.ID].component != set.recording[id].component
				if v != reader && !yield(Source{v.group, mutual, goesFirst}) {
					return
				}
			}
		}
	}
}

// CircleOf returns the groups that record from a group's results, and it from theirs, directly or not.
// They are in the order of their ids, and it is among them.
func (set *Set) CircleOf(id uint64) []*Group {
	if v := set.recording[id]; v != nil {
		return set.circles[v.component]
	}
	return nil
}

// FeedsAlerts reports whether a group has alerting rules, or whether a group that has some may read it, directly or not.
func (set *Set) FeedsAlerts(id uint64) bool {
	v := set.vertices[id]
	return v != nil && v.feedsAlerts
}

// link builds the graphs, once the set has all of its writers.
func (set *Set) link() {
	set.vertices = set.graphOf(func(*Rule) bool { return true })
	set.recording = set.graphOf(func(r *Rule) bool { return r.Alert == "" })
	set.circles = map[int][]*Group{}
	for _, id := range set.IDs {
		v := set.recording[id]
		set.circles[v.component] = append(set.circles[v.component], v.group)
	}
	for _, v := range set.vertices {
		if slices.ContainsFunc(v.group.Rules, func(r *Rule) bool { return r.Alert != "" }) {
			v.markFeedsAlerts()
		}
	}
}

// graphOf returns each group's vertex, in the graph of what some rules read.
func (set *Set) graphOf(counts func(*Rule) bool) map[uint64]*vertex {
	groups, selectors := map[uint64]*vertex{}, map[string]*vertex{}
	for id, g := range set.Groups {
		groups[id] = &vertex{group: g, recordsFrom: map[*vertex]bool{}}
	}
	for _, v := range groups {
		for _, r := range v.group.Rules {
			if !counts(r) {
				continue
			}
			for _, selector := range r.Selectors {
				if s := set.vertexOf(r.tenant, selector, selectors, groups); len(s.next) > 0 {
					v.recordsFrom[s] = v.recordsFrom[s] || r.Alert == ""
				}
			}
		}
		v.next = slices.Collect(maps.Keys(v.recordsFrom))
	}
	var search tarjan
	for _, v := range groups {
		if v.order == 0 {
			search.visit(v)
		}
	}
	return groups
}

// vertexOf returns a selector's vertex. A tenant's selectors share one if they differ only in labels that no rule sets.
func (set *Set) vertexOf(tenant string, selector Selector, known map[string]*vertex, byGroup map[uint64]*vertex) *vertex {
	selector = selector.on(set.writers.names)
	key := fmt.Sprint(tenant, selector)
	if known[key] == nil {
		var groups []*vertex
		for w := range set.writers.matching(tenant, selector.compile()) {
			groups = append(groups, byGroup[w.group.ID])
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

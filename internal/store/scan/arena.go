package scan

import (
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/operator"
)

// An arena hands out zeroed lists from memory that one scan leaves to the next.
type arena[T any] struct{ used []T }

// take allocates a list that does not fit.
func (a *arena[T]) take(n int) []T {
	from, to := len(a.used), len(a.used)+n
	if to > cap(a.used) {
		return make([]T, n)
	}
	a.used = a.used[:to]
	return a.used[from:to:to]
}

func (a *arena[T]) reset() {
	clear(a.used)
	a.used = a.used[:0]
}

func newArena[T any](room int) arena[T] { return arena[T]{make([]T, 0, room)} }

// arenas have room for a small scan and its lists, such as a rule's. Fresh memory is in none of the
// processor's caches, and would cost such a scan as much as its samples do.
type arenas struct {
	scan Scan
	text wire.Encoder // of whatever is being identified

	parts    arena[part]
	readings arena[reading]
	leaves   arena[leaf]
	selected arena[operator.Selected]
	numbers  arena[int32]
	labels   arena[labels.Labels]
}

var spareArenas = sync.Pool{New: func() any {
	return &arenas{
		parts: newArena[part](3), readings: newArena[reading](2), leaves: newArena[leaf](2), selected: newArena[operator.Selected](6),
		numbers: newArena[int32](4096), labels: newArena[labels.Labels](2 * fewClasses),
	}
}}

// recycle ends the use of the scan and of all lists.
func (a *arenas) recycle() {
	a.scan = Scan{}
	a.parts.reset()
	a.readings.reset()
	a.leaves.reset()
	a.selected.reset()
	a.numbers.reset()
	a.labels.reset()
	spareArenas.Put(a)
}

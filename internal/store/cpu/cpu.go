// Package cpu keeps a store's heavy scans out of the way of everything else.
//
// Light work never waits. All other work takes turns, the smallest first, and
// heavy work leaves one core alone.
package cpu

import (
	"cmp"
	"context"
	"math/bits"
	"runtime"
	"slices"
	"sync"
)

// The unit of work is one point through a kernel.
const (
	// lightWork is the most that needs no turn: a millisecond or two. When a step
	// rolls over, dozens of scans a little larger than that arrive together.
	lightWork = 1 << 17
	// heavyClass is the first class that is heavy: from about ten milliseconds.
	heavyClass = 3
)

// A Scheduler hands out turns.
type Scheduler struct {
	mu        sync.Mutex
	free      int // turns
	freeHeavy int // those that heavy tasks may still take
	arrived   uint64
	queue     []*task // the next to run first
}

// NewScheduler shares so many cores.
func NewScheduler(cores int) *Scheduler {
	return &Scheduler{free: cores, freeHeavy: max(1, cores-1)}
}

// A task is one call of Run.
type task struct {
	*Scheduler
	class   int    // 0 while it is light
	arrival uint64 // among those that take turns
	running bool   // it has a turn; Scheduler.mu guards this
	turn    chan struct{}
}

// Tasks within a factor of four run in order of arrival. If they took turns,
// all would end late, and hold their memory until then.
func order(a, b *task) int {
	return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.arrival, b.arrival))
}

type taskKey struct{}

// Run calls work, which calls Yield now and then, from this goroutine.
func (s *Scheduler) Run(ctx context.Context, work func(context.Context)) {
	t := &task{Scheduler: s}
	defer t.leave()
	work(context.WithValue(ctx, taskKey{}, t))
}

// Yield lets smaller tasks go first, and returns ctx's error. size is the
// caller's guess at the whole of its work.
func Yield(ctx context.Context, size int64) error {
	t, ok := ctx.Value(taskKey{}).(*task)
	if !ok || size <= lightWork && t.class == 0 {
		return ctx.Err()
	}
	if t.class == 0 {
		t.turn = make(chan struct{}, 1)
	}
	runtime.Gosched() // there may be no other core
	t.requeue(1 + bits.Len64(uint64(size/lightWork))/2)
	select {
	case <-t.turn:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (t *task) requeue(class int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.class == 0 {
		t.arrived++
		t.arrival = t.arrived
	}
	t.withdraw()
	t.class = max(t.class, class)
	i, _ := slices.BinarySearchFunc(t.queue, t, order)
	t.queue = slices.Insert(t.queue, i, t)
	t.dispatch()
}

func (t *task) leave() {
	if t.class > 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.withdraw()
		t.dispatch()
	}
}

// withdraw gives up t's turn, or its place in the queue.
func (t *task) withdraw() {
	if t.running {
		t.running = false
		t.book(+1)
	} else {
		t.queue = slices.DeleteFunc(t.queue, func(other *task) bool { return other == t })
	}
}

func (t *task) book(turns int) {
	if t.free += turns; t.class >= heavyClass {
		t.freeHeavy += turns
	}
}

func (s *Scheduler) dispatch() {
	for s.free > 0 && len(s.queue) > 0 && (s.freeHeavy > 0 || s.queue[0].class < heavyClass) {
		t := s.queue[0]
		s.queue, t.running = slices.Delete(s.queue, 0, 1), true
		t.book(-1)
		select {
		case t.turn <- struct{}{}:
		default: // its context has ended, and it did not take its last turn
		}
	}
}

package sched

import (
	"container/heap"
	"math/bits"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// isBulk reports whether a class never takes a store's last worker.
func isBulk(c scatter.Class) bool { return c >= scatter.Heavy }

// A class is a heap of its passes that could use a worker now.
type class[S Scan] struct {
	ready       []*pass[S]
	virtualTime float64       // the time that it has run, divided by its share
	unrested    time.Duration // see pace
	resting     bool
}

func (c *class[S]) Len() int           { return len(c.ready) }
func (c *class[S]) Less(i, j int) bool { return c.ready[i].due < c.ready[j].due }

func (c *class[S]) Swap(i, j int) {
	c.ready[i], c.ready[j] = c.ready[j], c.ready[i]
	c.ready[i].place, c.ready[j].place = i, j
}

func (c *class[S]) Push(p any) {
	p.(*pass[S]).place = len(c.ready)
	c.ready = append(c.ready, p.(*pass[S]))
}

func (c *class[S]) Pop() any {
	last := len(c.ready) - 1
	c.ready[last].place, c.ready[last] = notReady, nil
	c.ready = c.ready[:last]
	return nil
}

// due orders the tasks of a class.
//
// Bulk tasks go by their tickets. Those that left their query node together have the same one, and are all
// prepared before any runs, so that they find each other's pass. In the other classes a small task may pass a
// large one that came earlier.
func (t *task[S]) due() int64 {
	switch {
	case t.prepare != nil:
		return t.ticket.Admitted
	case isBulk(t.ticket.Class):
		return t.ticket.Admitted + 1
	}
	return t.ticket.Admitted + int64(t.patience())
}

// patience returns for how long a task lets smaller ones pass. Prices count only by powers of four, on which stores mostly agree.
//
// Large tasks come by the dashboard, and on a crowded machine each takes several times its price. Once they are overdue, every small task
// waits for them all. So their patience must outlast the whole dashboard, but not by so much that a stream of small tasks starves them.
//
// A cold cache's tasks have little. Each has already queued on its query node, and the large ones have the most clients.
func (t *task[S]) patience() time.Duration {
	const own, dashboard, longestDashboard = 8, 128, time.Second // the first two are multiples of the price
	cost := time.Duration(1) << (bits.Len64(uint64(t.Cost)) &^ 1)
	switch {
	case t.ticket.Cold:
		return own * cost
	case cost < sliceTime:
		return 0
	}
	return own*cost + dashboard*min(cost, longestDashboard/dashboard)
}

// share returns the share at which a task's class pays for its slices. A new range of a few series costs no more than its
// refresh will, so it counts as one. Otherwise it would get only a fifth of a store that is at work on large refreshes.
// But a cold cache has so many of those that they would starve its heavy reads.
func (t *task[S]) share() float64 {
	if t.ticket.Class == scatter.Light && t.Cost <= 2*sliceTime && !t.ticket.Cold {
		return scatter.Refresh.Share()
	}
	return t.ticket.Class.Share()
}

// PutOff gives the bulk reads with some ticket the turn of those that nobody waits for.
func (q *Queue[S]) PutOff(ticket scatter.Ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for t := range q.tasks {
		if t.ticket.Class == ticket.Class && t.ticket.Admitted == ticket.Admitted {
			t.ticket.Admitted = ticket.PutOff().Admitted
			q.reorder(t.pass)
		}
	}
}

// reorder is called whenever a pass has changed.
func (q *Queue[S]) reorder(p *pass[S]) {
	c := &q.classes[p.class]
	if p.place != notReady {
		heap.Remove(c, p.place)
	}
	if !p.wantsWorker() {
		return
	}
	p.due = p.tasks[0].due()
	for _, t := range p.tasks[1:] {
		p.due = min(p.due, t.due())
	}
	c.virtualTime = max(c.virtualTime, q.virtualTime) // a class saves up nothing while it is idle
	heap.Push(c, p)
}

// next returns the first pass of the class that has had least for its share, or nil.
func (q *Queue[S]) next() *pass[S] {
	var least *class[S]
	for i := range q.classes {
		c := &q.classes[i]
		hasWorker := q.hasPlace(scatter.Class(i)) && (!isBulk(scatter.Class(i)) || q.bulkBusy < q.bulkWorkers)
		if c.Len() > 0 && !q.pacer(scatter.Class(i)).resting && hasWorker && (least == nil || c.virtualTime < least.virtualTime) {
			least = c
		}
	}
	if least == nil {
		return nil
	}
	return least.ready[0]
}

// charge counts a slice of a task against its class.
func (q *Queue[S]) charge(t *task[S], took time.Duration) {
	c := t.ticket.Class
	q.virtualTime = max(q.virtualTime, q.classes[c].virtualTime)
	q.classes[c].virtualTime += took.Seconds() / t.share()
}

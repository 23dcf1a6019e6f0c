package sched

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	// boost multiplies a flow's weight if it is cheap, and again if it is of rules.
	boost = 32
	// burst is the reads of a large dashboard. A client may have so many waiting however expensive they are,
	burst = 40
	// unless the store is so many times its patience behind that they would time out anyway.
	hopeless = 12

	unbounded = time.Duration(math.MaxInt64)
)

// A flow is the tasks of one client that have one weight. It lasts only as long as it has
// tasks, so a client is not made to pay for work that is over.
type flow[S Scan] struct {
	flowKey
	// tasks are in the order in which they should run.
	tasks []*task[S]
	// served is the flow's virtual time: what it has been given, divided by its weight.
	served  float64
	backlog time.Duration // the price of the units that are still to hand out
	bytes   int64
}

type flowKey struct {
	client                   string
	expensive, rule, instant bool
}

func (k flowKey) weight() float64 {
	weight := 1.0
	if !k.expensive {
		weight *= boost
	}
	if k.rule || k.instant {
		weight *= boost
	}
	return weight
}

// charge adds a slice to a flow's virtual time. A slice that took somewhat longer than its price is
// charged only the price. Otherwise a read would fall behind its equals as it ran, they would take
// turns, and all would end late. But a slice is charged at least a third of the time that it took.
func (f *flow[S]) charge(price, took time.Duration) {
	f.served += float64(min(took, max(price, took/3))) / f.weight()
}

// byCost orders the tasks of a flow. Those within a factor of four run in order of arrival,
// which is the same on every store, as their exact prices are not.
func byCost[S Scan](a, b *task[S]) int {
	return cmp.Compare((bits.Len64(uint64(a.Cost))+1)/2, (bits.Len64(uint64(b.Cost))+1)/2)
}

// place gives a task its work, and puts it where the price of that belongs.
func (q *Queue[S]) place(t *task[S], work Work[S]) {
	work.Cost = min(work.Cost, unbounded>>20) // hours, and safe to add up
	expensive := work.Cost > expensiveCost
	f := q.flowOf(flowKey{client: t.sender.Client, expensive: expensive, rule: t.sender.Rule, instant: t.sender.Instant && !expensive})
	if t.flow == f {
		f.remove(t)
	} else if t.flow != nil {
		q.leave(t)
	}
	t.Work, t.flow, t.next, t.left = work, f, 0, work.Units
	f.add(t)
	if !expensive && t.prepare == nil {
		q.lastCheap = time.Now()
	}
	q.joinPass(t)
	q.shed(f)
}

// flowOf finds a flow, or starts it level with the one that has had least.
func (q *Queue[S]) flowOf(key flowKey) *flow[S] {
	var least float64
	for i, f := range q.flows {
		if f.flowKey == key {
			return f
		}
		if i == 0 || f.served < least {
			least = f.served
		}
	}
	q.flows = append(q.flows, &flow[S]{flowKey: key, served: least})
	return q.flows[len(q.flows)-1]
}

func (f *flow[S]) add(t *task[S]) {
	i := len(f.tasks)
	for i > 0 && byCost(f.tasks[i-1], t) > 0 {
		i--
	}
	f.tasks = slices.Insert(f.tasks, i, t)
	f.backlog += t.costOf(t.left)
	f.bytes += t.Bytes
}

func (f *flow[S]) remove(t *task[S]) {
	i := slices.Index(f.tasks, t)
	f.tasks = slices.Delete(f.tasks, i, i+1)
	f.backlog -= t.costOf(t.left)
	f.bytes -= t.Bytes
}

func (q *Queue[S]) leave(t *task[S]) {
	f := t.flow
	if f.remove(t); len(f.tasks) == 0 {
		i := slices.Index(q.flows, f)
		q.flows = slices.Delete(q.flows, i, i+1)
	}
	t.flow = nil
}

// next returns the task that would end first if each flow had its share of the cores, or nil.
// Among expensive tasks, the senior flow's may go instead.
func (q *Queue[S]) next() (first *task[S]) {
	soonest := math.Inf(1)
	for _, f := range q.flows {
		if t := q.head(f); t != nil {
			if ends := f.served + float64(t.costOf(t.left))/f.weight(); ends < soonest {
				first, soonest = t, ends
			}
		}
	}
	if first != nil && first.flow.expensive && q.senior.owed > 0 {
		return cmp.Or(q.head(q.senior.flow), first)
	}
	return first
}

// head returns the first task of a flow that a worker could begin a slice of now, or nil.
func (q *Queue[S]) head(f *flow[S]) *task[S] {
	if f.expensive && q.expensiveBusy == q.expensiveWorkers {
		return nil
	}
	if i := slices.IndexFunc(f.tasks, func(t *task[S]) bool { return t.wantsWorker() && !q.awaitsFollower(t) }); i >= 0 {
		return f.tasks[i]
	}
	return nil
}

// The senior is the flow of the expensive task that has waited longest, not counting clients that flood the
// store. It gets at least half of the time for expensive work. Otherwise the most expensive read would wait
// for as long as cheaper ones kept coming, and when caches are cold, that is the read which most
// people are waiting for.
type senior[S Scan] struct {
	flow *flow[S]
	owed time.Duration // how much less it has had than the other expensive flows together
}

// repay notes that an expensive flow has had a slice.
func (q *Queue[S]) repay(served *flow[S], took time.Duration) {
	var oldest *flow[S]
	expensiveFlows := 0
	for _, f := range q.flows {
		if !f.expensive {
			continue
		}
		if expensiveFlows++; len(f.tasks) < burst && (oldest == nil || f.tasks[0].number < oldest.tasks[0].number) {
			oldest = f
		}
	}
	switch {
	case oldest != q.senior.flow || oldest == nil || expensiveFlows == 1:
		q.senior = senior[S]{flow: oldest}
	case oldest == served:
		q.senior.owed -= took
	default:
		q.senior.owed = min(q.senior.owed, overrunTime) + took // it may be unable to use all that it is owed
	}
}

// shed refuses the costliest task of a flow that has just grown, if its client has too much
// waiting. That task has not begun here, and seldom has on another store, so little work is lost.
func (q *Queue[S]) shed(f *flow[S]) {
	t := f.tasks[len(f.tasks)-1]
	if f.rule || t.started() {
		return
	}
	wait := f.backlog / time.Duration(q.expensiveWorkers) // cheap reads hardly wait for other clients', and do not rest
	if f.expensive {
		wait = q.timeFor(q.backlogUpTo(f.backlog) - t.Cost)
	}
	greedy := len(f.tasks) > burst && (wait > q.config.Patience || f.bytes > q.config.ClientBytes)
	if greedy || wait > hopeless*q.config.Patience {
		q.refused.Inc()
		q.end(t, failure.New(failure.Shed,
			"%s is too busy: client %q has %d reads like this one waiting, which would take %s: try again, ask for less at once, or raise --queue-patience",
			q.config.Name, f.client, len(f.tasks)-1, wait.Round(time.Millisecond)))
	}
}

// backlogUpTo returns the work that is done by the time that each flow has had so much.
func (q *Queue[S]) backlogUpTo(each time.Duration) (all time.Duration) {
	for _, f := range q.flows {
		all += min(f.backlog, each)
	}
	return all
}

// timeFor returns how long work of that price takes this store, as it has lately been doing.
func (q *Queue[S]) timeFor(price time.Duration) time.Duration {
	return time.Duration(min(float64(price)*q.speed.secondsForOne()/float64(q.expensiveWorkers), float64(unbounded/2)))
}

// speed compares the price of recent expensive slices with the time that they took. So the
// wait that a client is refused for allows for slow cores, shared passes and a crowded machine.
type speed struct{ priced, took float64 }

// speedMemory is the workers' time after which a slice has faded to a third.
const speedMemory = 5 * time.Second

func (s *speed) observe(priced, took time.Duration) {
	fade := math.Exp(-float64(took) / float64(speedMemory))
	s.priced, s.took = s.priced*fade+priced.Seconds(), s.took*fade+took.Seconds()
}

func (s *speed) secondsForOne() float64 {
	const prior = 0.1 // seconds that went as priced
	return (s.took + prior) / (s.priced + prior)
}

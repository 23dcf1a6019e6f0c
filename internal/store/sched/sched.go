// Package sched is the one queue of a store's reads: it decides which runs next, on
// which core, and which is refused.
//
// A read waits for about as much of another client's work as it costs itself, at most. So cheap work
// passes expensive work, and a client that asks too much delays only itself. Every store
// sees the same reads at about the same prices, so all order them alike without
// talking to each other, however many query nodes send them.
//
//	sched.go    a read's way through the queue, and the workers that run its slices
//	fair.go     which read is next (weighted fair queueing), and which is shed
//	pass.go     which other reads share that slice
//	pace.go     how expensive work gives way to other processes on a crowded machine
//	overrun.go  what happens when a slice takes far longer than its price
package sched

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	// sliceTime is how long a worker runs one read before it chooses again.
	sliceTime = time.Millisecond
	// expensiveCost is the price above which a read is expensive. Expensive reads never take the last
	// worker, and they give way on a crowded machine.
	expensiveCost = 5 * time.Millisecond
	// tinyCost is the price up to which a read runs where it arrives, unless cheap reads are waiting.
	// To hand it to a worker and back would add half again to its cost.
	tinyCost = 200 * time.Microsecond
)

// A Scan is a read that is ready to run.
type Scan interface {
	// Failed reports whether the rest of its units need not run.
	Failed() bool
	// Parallel reports whether a slice may begin while another is running.
	Parallel() bool
	// Workers returns how many workers are worth what each adds to its cost. It gets more only by
	// following another scan's pass, which saves more than they cost.
	Workers() int
}

// Work is a scan with its price.
type Work[S Scan] struct {
	Scan  S
	Cost  time.Duration // of one core
	Units int           // which may run in any order, on several cores at once
	Bytes int64         // that it holds while it waits
	// Pass, unless it is nil, is equal for scans that have the same units, and that cost
	// less if they run them together.
	Pass any
}

// A Sender is who wants a read.
type Sender struct {
	Client string
	// Rule says that a query node's own ruler does. Such a read is never shed.
	Rule bool
	// Instant says that the read has one step. If it is cheap too, it may be an outside
	// ruler's, and has a rule's weight.
	Instant bool
}

// Config is what New needs.
type Config[S Scan] struct {
	Name  string // the store's, for refusals
	Cores int
	// Run runs units [from, to) of scans that have the same Pass.
	Run func(from, to int, scans ...S)
	// Patience is how long a client's reads may be expected to wait, and ClientBytes
	// how much memory they may hold meanwhile.
	Patience    time.Duration
	ClientBytes int64
	// Delay, unless it is nil, is called by a worker to learn how long its thread has
	// waited for a core, for each second that it has run. See KernelDelay.
	Delay      func() float64
	Registerer prometheus.Registerer
}

// A Queue runs reads on a store's cores. It is safe for concurrent use.
type Queue[S Scan] struct {
	config           Config[S]
	expensiveWorkers int // the most that run expensive slices at once
	goroutines       sync.WaitGroup

	priced, spent, shared, refused prometheus.Counter

	mu                  sync.Mutex
	wake                sync.Cond // of idle workers
	arrived             uint64    // so far
	closed              bool
	flows               []*flow[S]
	passes              map[any][]*task[S] // in order of arrival
	workers             []*worker[S]
	idle, expensiveBusy int  // of those workers
	overruns            int  // workers that were replaced, and have not ended
	watching            bool // replaceOverruns is due
	senior              senior[S]
	speed               speed
	lastCheap           time.Time // when a read last turned out to be cheap
}

// A task is one call of Do. Its queue's mutex guards it.
type task[S Scan] struct {
	Work[S]
	sender Sender
	number uint64 // in order of arrival
	// Until prepare has returned, the task has one unit, which is to call it.
	prepare func() (Work[S], error)
	flow    *flow[S] // nil once it has left the queue

	// Units go round in a circle, from wherever the task joined a pass.
	next, left int // the next unit to hand out, and how many are still to hand out
	running    int // slices
	slices     int // of its scan, that have ended
	err        error
	done       chan struct{} // closed once it has left the queue and no slice of it runs
}

func (t *task[S]) started() bool { return t.left < t.Units }

// ready reports whether a worker may begin a slice of t. A task gets one more worker for each slice
// that it has ended, so that it has time to find out how much memory each takes.
func (t *task[S]) ready() bool {
	return t.left > 0 && (t.running == 0 || t.running <= t.slices && t.Scan.Parallel())
}

// wantsWorker reports whether a worker should begin a slice for t's own sake.
func (t *task[S]) wantsWorker() bool {
	return t.ready() && (t.running == 0 || t.running < t.Scan.Workers())
}

// costOf returns the price of so many of the task's units.
func (t *task[S]) costOf(units int) time.Duration {
	return time.Duration(float64(t.Cost) * float64(units) / float64(max(t.Units, 1)))
}

// New starts a queue, which the caller closes.
func New[S Scan](config Config[S]) *Queue[S] {
	q := &Queue[S]{config: config, expensiveWorkers: max(config.Cores-1, 1), passes: map[any][]*task[S]{}}
	q.wake.L = &q.mu
	metrics := promauto.With(config.Registerer)
	counter := func(name, help string) prometheus.Counter {
		return metrics.NewCounter(prometheus.CounterOpts{Name: "fanout_queue_" + name, Help: help})
	}
	q.priced = counter("priced_seconds_total", "The price of the reads that have run, in seconds of one core.")
	q.spent = counter("spent_seconds_total", "The time that workers have spent on reads.")
	q.shared = counter("shared_seconds_total", "The price of the reads that ran in another read's pass.")
	q.refused = counter("shed_total", "Reads that were refused because their client had too much waiting.")
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanout_queue_backlog_seconds", Help: "How long the reads that wait now are expected to take.",
	}, func() float64 {
		q.mu.Lock()
		defer q.mu.Unlock()
		return q.timeFor(q.backlogUpTo(unbounded)).Seconds()
	})
	for range q.expensiveWorkers + 1 {
		q.workers = append(q.workers, q.startWorker())
	}
	return q
}

// Close fails every read, now and later, and returns once no slice runs.
func (q *Queue[S]) Close() {
	q.mu.Lock()
	for q.closed = true; len(q.flows) > 0; {
		q.end(q.flows[0].tasks[0], q.errClosed())
	}
	q.mu.Unlock()
	q.wake.Broadcast()
	q.goroutines.Wait()
}

func (q *Queue[S]) errClosed() error {
	return failure.New(failure.Unavailable, "%s is stopping", q.config.Name)
}

// Do calls prepare, which should cost about setup, and then runs each unit of
// that work once. It fails if prepare does, if ctx ends, or with failure.Shed. When it
// returns, no worker uses the scan any more.
func (q *Queue[S]) Do(ctx context.Context, sender Sender, setup time.Duration, prepare func() (Work[S], error)) error {
	work := Work[S]{Cost: setup, Units: 1}
	if setup <= tinyCost && q.admitsTiny() {
		var err error
		if work, err = q.tryInline(prepare); err != nil || work.Cost <= tinyCost {
			return err
		}
		prepare = nil
	}
	if work.Units == 0 {
		return nil
	}
	t := &task[S]{sender: sender, prepare: prepare, done: make(chan struct{})}
	q.mu.Lock()
	if q.closed {
		q.mu.Unlock()
		return q.errClosed()
	}
	q.arrived++
	t.number = q.arrived
	q.place(t, work)
	q.findWorker()
	q.mu.Unlock()
	select {
	case <-t.done:
	case <-ctx.Done():
		q.mu.Lock()
		q.end(t, ctx.Err())
		q.mu.Unlock()
		<-t.done
	}
	return t.err
}

// admitsTiny reports whether a tiny read would be next in any case.
func (q *Queue[S]) admitsTiny() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !q.closed && !slices.ContainsFunc(q.flows, func(f *flow[S]) bool { return !f.expensive })
}

// tryInline prepares a read on the calling goroutine, and runs it there too if it turns out tiny.
func (q *Queue[S]) tryInline(prepare func() (Work[S], error)) (Work[S], error) {
	began := time.Now()
	work, err := q.run(prepare, 0, 0)
	if err == nil && work.Cost <= tinyCost {
		if work.Units > 0 {
			_, err = q.run(nil, 0, work.Units, work.Scan)
		}
		q.priced.Add(work.Cost.Seconds())
		q.mu.Lock()
		q.lastCheap = began
		q.mu.Unlock()
	}
	q.spent.Add(time.Since(began).Seconds())
	return work, err
}

// end takes a task out of the queue, if it is still there.
func (q *Queue[S]) end(t *task[S], err error) {
	if t.flow == nil {
		return
	}
	q.leavePass(t)
	q.leave(t)
	if t.err = err; t.running == 0 {
		close(t.done)
	}
}

// release notes that a slice of a task has ended, and ends the task if that was its last.
func (q *Queue[S]) release(t *task[S], err error) {
	t.running--
	switch {
	case t.flow == nil && t.running == 0:
		close(t.done)
	case err != nil, t.left == 0 && t.running == 0, t.prepare == nil && t.started() && t.Scan.Failed():
		q.end(t, err)
	}
}

// A worker is one goroutine of a queue. It holds the mutex unless it runs a slice or rests.
type worker[S Scan] struct {
	*Queue[S]
	pass  []*task[S]
	scans []S
	// unyielded and unrested are the time that it has run since it last gave way
	// to other goroutines, and to other processes.
	unyielded, unrested time.Duration
	cheapSince          time.Time // when its slice began, if that is a cheap one
	replaced            bool
}

func (q *Queue[S]) startWorker() *worker[S] {
	w := &worker[S]{Queue: q}
	q.goroutines.Go(w.work)
	return w
}

func (w *worker[S]) work() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.closed {
		if t := w.next(); t != nil {
			w.runSlice(t)
		} else {
			w.idle++
			w.wake.Wait()
			w.idle--
		}
		if w.replaced {
			w.overruns--
			w.findWorker() // for the task's next slice
			return
		}
		if w.unyielded >= sliceTime {
			// On one core, nothing else could so much as join the queue.
			w.unyielded = 0
			w.unlocked(runtime.Gosched)
		}
	}
}

// unlocked calls f without the mutex, and returns how long it took.
func (w *worker[S]) unlocked(f func()) time.Duration {
	w.mu.Unlock()
	defer w.mu.Lock()
	began := time.Now()
	f()
	return time.Since(began)
}

// runSlice runs some units of the task whose turn it is, and of those that follow it.
func (w *worker[S]) runSlice(leader *task[S]) {
	served := leader.flow
	expensive := served.expensive
	if expensive {
		w.expensiveBusy++
	} else {
		w.cheapSince = time.Now()
	}
	w.pass = w.gatherPass(w.pass, leader)
	from, units := leader.next, sliceUnits(w.pass)
	for _, t := range w.pass {
		t.flow.backlog -= t.costOf(t.left) - t.costOf(t.left-units)
		t.next, t.left = (from+units)%t.Units, t.left-units
		t.running++
		w.scans = append(w.scans, t.Scan)
	}
	if w.next() != nil {
		w.findWorker()
	}
	var prepared Work[S]
	var err error
	took := w.unlocked(func() { prepared, err = w.run(leader.prepare, from, from+units, w.scans...) })
	w.cheapSince = time.Time{}

	priced := w.account(units, took)
	if leader.prepare != nil && leader.flow != nil && err == nil {
		leader.prepare, leader.slices = nil, 0
		w.place(leader, prepared)
	}
	for _, t := range w.pass {
		w.release(t, err)
	}
	clear(w.pass)
	clear(w.scans)
	w.pass, w.scans = w.pass[:0], w.scans[:0]
	if w.unyielded += took; expensive {
		w.repay(served, took)
		w.speed.observe(priced, took+w.rest(took))
		w.expensiveBusy--
	}
}

// run is the part of a slice that needs no mutex.
func (q *Queue[S]) run(prepare func() (Work[S], error), from, to int, scans ...S) (_ Work[S], err error) {
	// Recover from a panic. A failed read is retried on the next store, so one bad query could
	// otherwise crash them all.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s panicked in a read: %v\n%s", q.config.Name, cause, debug.Stack())
		}
	}()
	if prepare != nil {
		return prepare()
	}
	q.config.Run(from, to, scans...)
	return Work[S]{}, nil
}

// account charges the clients of a pass for a slice, and returns its price.
func (w *worker[S]) account(units int, took time.Duration) (priced time.Duration) {
	for _, t := range w.pass {
		t.slices++
		price := t.costOf(units)
		if priced += price; t.flow != nil {
			t.flow.charge(price, took/time.Duration(len(w.pass)))
		}
	}
	w.priced.Add(priced.Seconds())
	w.shared.Add((priced - w.pass[0].costOf(units)).Seconds())
	w.spent.Add(took.Seconds())
	return priced
}

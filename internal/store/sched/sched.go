// Package sched is the one queue of a store's reads: it decides which runs next, and on which core.
//
// It refuses nothing for being busy, since query nodes let in only as much as keeps it short. Each class
// of read has a fixed share of the cores, and within a class reads run in the order of their tickets. So all
// stores keep one order without talking to each other, and no choice walks the queue.
//
//	sched.go    a read's way through the queue, and the workers that run its slices
//	order.go    which pass is next
//	pass.go     how reads of the same rows share one pass over them
//	crowd.go    how reads leave room for writes and rules on a crowded machine
//	pace.go     how new work rests there, on a store with one core
//	overrun.go  what happens when a slice takes far longer than its price
package sched

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

const (
	// sliceTime is how long a worker runs one pass before it chooses again.
	sliceTime = time.Millisecond
	// tinyCost is the price up to which a read runs where it arrives. To hand it to a worker and
	// back would add half again to its cost.
	tinyCost = 200 * time.Microsecond
)

// ErrTooHeavy says that a read's class does not take one of its size. None of its units has run.
var ErrTooHeavy = errors.New("the read is too heavy for its class")

// A Scan is a read that is ready to run.
type Scan interface {
	// Failed reports whether the rest of its units need not run.
	Failed() bool
	// Parallel reports whether a slice may begin while another is running.
	Parallel() bool
	// Workers returns how many workers are worth what each adds to its cost. It gets more only by
	// sharing another scan's pass, which saves more than they cost.
	Workers() int
}

// Work is a scan with its price.
type Work[S Scan] struct {
	Scan  S
	Cost  time.Duration // of one core
	Units int           // which may run in any order, on several cores at once
	// Pass, unless it is nil, is equal for scans that have the same units, and that cost
	// less if they run them together.
	Pass any
}

// An Outcome is what a store tells the query node of a read.
type Outcome struct {
	Size   scatter.Class
	Worked time.Duration // to prepare it, and from its first slice to its last
	CPU    time.Duration // of all its slices, also if it has failed. Reads that share a slice share its time
}

// Config is what New needs.
type Config[S Scan] struct {
	Name  string // the store's
	Cores int
	// Run runs units [from, to) of scans that have the same Pass.
	Run func(from, to int, scans ...S)
	// Delay, unless it is nil, is called after a read to learn how long its thread has
	// waited for a core, for each second that it has run. See KernelDelay.
	Delay func() float64
	// ProcessorTime, unless it is nil, returns what the process has used so far.
	ProcessorTime func() time.Duration
	Registerer    prometheus.Registerer
}

// A Queue runs reads on a store's cores. It is safe for concurrent use.
type Queue[S Scan] struct {
	config      Config[S]
	bulkWorkers int // the most that run bulk slices at once
	goroutines  sync.WaitGroup
	yield       func() // runtime.Gosched, but for tests
	closed      chan struct{}
	inline      chan struct{} // has a token for each read that is being prepared where it arrived

	lastUrgent atomic.Int64  // when a read last came that others should give way to, in Unix nanoseconds
	lastNarrow atomic.Int64  // likewise for a light one that asks few stores: see pace.go
	places     atomic.Int32  // see crowd.go; 0 unless the machine is crowded
	unsampled  atomic.Int64  // nanoseconds; see noteInline
	lastDelay  atomic.Uint64 // the bits of a float; see OnCore

	priced, spent, shared prometheus.Counter

	mu             sync.Mutex
	wake           sync.Cond // of idle workers
	classes        [scatter.Classes]class[S]
	virtualTime    float64               // of the class that ran last
	open           map[passKey]*pass[S]  // those that other reads may join
	tasks          map[*task[S]]struct{} // the bulk ones that are in a pass
	workers        []*worker[S]
	idle, bulkBusy int // of those workers
	load           load
	placesTaken    int // by those workers
	crowding       crowding
	stretch        float64      // the time that a slice takes for each second on a core
	overruns       []*worker[S] // those that were replaced, in that order, and have not ended
	watching       bool         // replaceOverruns is due
}

// A task is one call of Do. Its queue's mutex guards it.
type task[S Scan] struct {
	Work[S]
	Outcome
	ticket scatter.Ticket
	stop   context.CancelCauseFunc
	// Until prepare has returned, the task has one unit, which is to call it.
	prepare func() (Work[S], error)
	pass    *pass[S] // nil once it has left the queue

	left    int       // units that are still to hand out
	running int       // slices
	slices  int       // of its scan, that have ended
	began   time.Time // its scan
	err     error
	done    chan struct{} // closed once it has left the queue and no slice of it runs
}

// New starts a queue, which the caller closes.
func New[S Scan](config Config[S]) *Queue[S] {
	q := &Queue[S]{
		config: config, bulkWorkers: max(config.Cores-1, 1), open: map[passKey]*pass[S]{}, tasks: map[*task[S]]struct{}{},
		stretch: 1, yield: runtime.Gosched, closed: make(chan struct{}), inline: make(chan struct{}, config.Cores),
	}
	q.wake.L = &q.mu
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: "fanout_queue_" + name, Help: help})
	}
	q.priced = counter("priced_seconds_total", "The price of the reads that have run, in seconds of one core.")
	q.spent = counter("spent_seconds_total", "The time that workers have spent on reads.")
	q.shared = counter("shared_seconds_total", "The price of the reads that ran in another read's pass.")
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fanout_queue_crowding_ratio", Help: "How long reads have lately waited for a core, for each second that they have run.",
	}, q.Crowding)
	for range q.bulkWorkers + 1 {
		q.workers = append(q.workers, q.startWorker())
	}
	return q
}

// Close fails every read, now and later, and returns once no slice runs.
func (q *Queue[S]) Close() {
	q.mu.Lock()
	close(q.closed)
	q.mu.Unlock()
	q.wake.Broadcast()
	q.goroutines.Wait()
	for range cap(q.inline) {
		q.inline <- struct{}{}
	}
}

func (q *Queue[S]) isClosed() bool {
	select {
	case <-q.closed:
		return true
	default:
		return false
	}
}

// Do calls prepare, and then runs each unit of that work once. It fails if prepare does, if ctx
// ends, or with ErrTooHeavy. When it returns, no worker uses the scan any more.
func (q *Queue[S]) Do(ctx context.Context, ticket scatter.Ticket, prepare func() (Work[S], error)) (Outcome, error) {
	return q.DoOrStop(ctx, func(error) {}, ticket, prepare)
}

// DoOrStop is Do for a read whose slices end early once stop is called. The queue calls it if it must have a worker back.
func (q *Queue[S]) DoOrStop(ctx context.Context, stop context.CancelCauseFunc, ticket scatter.Ticket, prepare func() (Work[S], error)) (Outcome, error) {
	t := &task[S]{Work: Work[S]{Cost: tinyCost, Units: 1}, ticket: ticket, stop: stop, prepare: prepare}
	q.load.priced.Add(int64(visitCost))
	if ticket.Class <= scatter.Light {
		q.lastUrgent.Store(time.Now().UnixNano())
	}
	if ticket.Class == scatter.Light && ticket.Narrow {
		q.lastNarrow.Store(time.Now().UnixNano())
	}
	if !isBulk(ticket.Class) && !q.needsPlace(ticket.Class) && q.tryInline(t) {
		return t.Outcome, t.err
	}
	t.done = make(chan struct{})
	q.mu.Lock()
	q.enter(t)
	q.findWorker()
	q.mu.Unlock()

	var err error
	select {
	case <-t.done:
		return t.Outcome, t.err
	case <-ctx.Done():
		err = ctx.Err()
	case <-q.closed:
		err = failure.New(failure.Unavailable, "%s is stopping", q.config.Name)
	}
	q.mu.Lock()
	q.end(t, err)
	q.findWorker() // the rest of its pass may have been waiting for it
	q.mu.Unlock()
	<-t.done
	return t.Outcome, t.err
}

// tryInline prepares a read on the calling goroutine, if there is a core for that, and runs
// it there too if it turns out tiny. It reports whether that was all.
func (q *Queue[S]) tryInline(t *task[S]) (ended bool) {
	select {
	case q.inline <- struct{}{}:
		defer func() { <-q.inline }()
	default:
		return false
	}
	began := time.Now()
	t.Work, t.Size, t.err = q.price(t)
	t.prepare = nil
	ended = t.err != nil || t.Units == 0
	if !ended && t.Cost <= tinyCost {
		ended, t.err = true, q.safely(func() error { q.config.Run(0, t.Units, t.Scan); return nil })
		q.addPrice(t.Cost.Seconds())
	}
	t.Worked = time.Since(began)
	t.CPU = q.OnCore(t.Worked)
	q.spent.Add(t.Worked.Seconds())
	q.noteInline(t.Worked)
	return ended
}

// price prepares a task, and holds it to its class. It needs no mutex.
func (q *Queue[S]) price(t *task[S]) (work Work[S], size scatter.Class, err error) {
	err = q.safely(func() (err error) {
		work, err = t.prepare()
		return err
	})
	size = scatter.SizeOf(work.Cost / time.Duration(q.bulkWorkers))
	if err == nil && !t.ticket.Class.Takes(size) {
		err = ErrTooHeavy
	}
	return work, size, err
}

// safely recovers from a panic in f. A failed read is retried on the next store, so one bad query could
// otherwise crash them all.
func (q *Queue[S]) safely(f func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s panicked in a read: %v\n%s", q.config.Name, cause, debug.Stack())
		}
	}()
	return f()
}

// end takes a task out of the queue, if it is still there.
func (q *Queue[S]) end(t *task[S], err error) {
	if t.pass == nil {
		return
	}
	q.leave(t)
	t.err = err
	if !t.began.IsZero() {
		t.Worked += time.Since(t.began)
	}
	if t.running == 0 {
		close(t.done)
	}
}

// release notes that a slice of a task has ended, and ends the task if that was its last.
func (q *Queue[S]) release(t *task[S], err error) {
	t.running--
	switch {
	case t.pass == nil && t.running == 0:
		close(t.done)
	case err != nil, t.left == 0 && t.running == 0, t.slices > 0 && t.Scan.Failed():
		q.end(t, err)
	case t.pass != nil:
		q.reorder(t.pass)
	}
}

// A worker is one goroutine of a queue. It holds the mutex unless it runs a slice.
type worker[S Scan] struct {
	*Queue[S]
	unyielded time.Duration // since it last gave way to other goroutines
	since     time.Time     // when its slice began
	bulk      bool          // it counts in bulkBusy
	placed    bool          // and in placesTaken
	tasks     []*task[S]    // of that slice, while it runs
	replaced  bool
	evicted   bool
}

func (q *Queue[S]) startWorker() *worker[S] {
	w := &worker[S]{Queue: q}
	q.goroutines.Go(w.work)
	return w
}

func (w *worker[S]) work() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for !w.isClosed() {
		if p := w.next(); p != nil {
			w.runSlice(p)
		} else {
			w.idle++
			w.wake.Wait()
			w.idle--
		}
		if w.replaced {
			w.overruns = slices.DeleteFunc(w.overruns, func(other *worker[S]) bool { return other == w })
			w.findWorker() // for the pass's next slice
			return
		}
		if w.unyielded >= sliceTime && !w.hurries() {
			// On one core, nothing else could so much as join the queue.
			w.unyielded = 0
			w.unlocked(w.yield)
		}
	}
}

// unlocked calls f without the mutex.
func (w *worker[S]) unlocked(f func()) {
	w.mu.Unlock()
	defer w.mu.Lock()
	f()
}

// runFor calls f without the mutex, divides its time on a core among some tasks, and returns how long it took.
func (w *worker[S]) runFor(tasks []*task[S], f func()) (took time.Duration) {
	var cpu time.Duration
	var known bool
	w.unlocked(func() {
		watch := monotonic.StartStopwatch()
		f()
		took, cpu, known = watch.Read()
	})
	if !known {
		cpu = w.OnCore(took)
	}
	for _, t := range tasks {
		t.CPU += cpu / time.Duration(len(tasks))
	}
	return took
}

// runSlice runs the next units of a pass.
func (w *worker[S]) runSlice(p *pass[S]) {
	w.since, w.bulk = time.Now(), isBulk(p.class)
	if w.bulk {
		w.bulkBusy++
	}
	w.takePlace(p.class)
	s := w.cut(p)
	w.tasks = s.tasks
	if w.next() != nil {
		w.findWorker()
	} else if w.bulkWaits() || w.placeIsWanted() {
		w.watch()
	}
	var took time.Duration
	var err error
	if t := s.tasks[0]; t.prepare != nil {
		took, err = w.prepare(t)
	} else {
		took, err = w.scan(s)
	}
	w.tasks = nil
	w.spent.Add(took.Seconds())
	w.unyielded += took
	w.charge(s.tasks[0], took)
	for _, t := range s.tasks {
		w.release(t, err)
	}
	w.leaveBulk()
	w.leavePlace()
	w.pace(p.class, took)
}

// prepare has a task select its series, and queues it again with its work.
func (w *worker[S]) prepare(t *task[S]) (took time.Duration, err error) {
	var work Work[S]
	took = w.runFor(w.tasks, func() { work, t.Size, err = w.price(t) })
	t.Worked = took
	if t.pass != nil && err == nil && work.Units > 0 {
		w.leave(t)
		t.Work, t.prepare = work, nil
		w.enter(t)
	}
	return took, err
}

func (w *worker[S]) scan(s slice[S]) (took time.Duration, err error) {
	scans := make([]S, len(s.tasks))
	for i, t := range s.tasks {
		scans[i] = t.Scan
		if t.began.IsZero() {
			t.began = time.Now()
		}
	}
	took = w.runFor(s.tasks, func() { err = w.safely(func() error { w.config.Run(s.from, s.to, scans...); return nil }) })
	for i, t := range s.tasks {
		t.slices++
		price := t.Cost.Seconds() * float64(s.to-s.from) / float64(t.Units)
		w.addPrice(price)
		if i > 0 {
			w.shared.Add(price)
		}
	}
	return took, err
}

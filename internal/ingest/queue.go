package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

const (
	maxBatchBytes = 1 << 20
	// maxBatchSeries bounds the new series in a batch, since each costs a replica as much as a hundred samples. The next batch waits for that.
	maxBatchSeries = 1000
)

// A shardQueue carries the parts of many requests to one shard, in the order of their tags (see flows), with one
// batch in flight. Its queue is bounded by the memory that those requests hold.
type shardQueue struct {
	router   *Router
	shard    int
	backfill bool

	mu      sync.Mutex
	queue   []*part // put in order only when one batch cannot take all
	bytes   int     // in queue and batch
	running bool
	hurried chan struct{} // while the queue holds only patient requests, any other closes it

	// Only the running goroutine uses these.
	leader   string          // empty if unknown
	last     clockReading    // of the last receipt
	batch    []*part         // taken from the queue
	again    bool            // the last receipt asked for the batch again
	inRound  bool            // the batch leaves at its leader's turn
	seat     *transport.Seat // with the other batches for that leader
	failures int             // of batches, in a row
	problem  error           // why the last batch failed, if it did
}

// submit takes over p, and finishes it soon after its request's deadline at the latest.
func (l *shardQueue) submit(p *part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, p)
	l.bytes += p.bytes
	if l.hurried != nil && !p.request.patient {
		close(l.hurried)
		l.hurried = nil
	}
	if !l.running {
		l.running = true
		select {
		case l.router.idle <- l:
		default:
			go l.router.runQueues(l)
		}
	}
}

// runQueues runs one queue after another, since a new goroutine would grow its stack for each run. There are about as many as queues.
func (r *Router) runQueues(l *shardQueue) {
	for {
		l.run()
		select {
		case l = <-r.idle:
		case <-r.ctx.Done():
			return
		}
	}
}

func (l *shardQueue) run() {
	for took := time.Duration(0); l.awaitTurn(took); {
		l.failOvertaken()
		deadline := l.fillBatch()
		if l.failGivenUp(); len(l.batch) == 0 {
			l.seat.GiveUp()
			continue
		}
		began, tried := time.Now(), l.leader
		receipt, err := l.send(deadline)
		took = time.Since(began)
		l.noteTime(cmp.Or(tried, l.leader), took, err)
		if l.noteProblem(err); err != nil {
			l.router.metrics.retries.Inc()
			l.failures++
			l.shortenBatch(0)
			if l.failures > 1 || l.leader == "" { // or else the leader has just been replaced
				sleep.For(l.router.ctx, leader.RetryPause)
			}
			continue
		}
		if receipt.Moved || len(l.batch) == 0 {
			continue // fillBatch hands the parts back, unless send has
		}
		l.router.metrics.batches.Inc()
		l.last, l.again, l.failures = clockReading{receipt.Stamp, monotonic.Now()}, receipt.Again, 0
		if !l.again {
			l.acknowledge(receipt)
		}
	}
}

// failSenders fails all parts but the results of rules. Prometheus would take a longer wait for slowness. It would then
// add connections, for which it must empty its queue within a minute, or drop it.
func (l *shardQueue) failSenders(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fail := func(p *part) bool {
		if p.request.ruler {
			return false
		}
		l.finish(p, write.Receipt{}, err)
		return true
	}
	l.batch, l.queue = slices.DeleteFunc(l.batch, fail), slices.DeleteFunc(l.queue, fail)
}

// noteProblem follows each attempt. If a backfill's was only cut short, the one before may have said why it takes so long, such as for a bucket.
func (l *shardQueue) noteProblem(err error) {
	if cutShort := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded); !cutShort || !l.backfill || l.problem == nil {
		l.problem = err
	}
}

// noteTime names some of the leaders that hold up writes. Each of them holds up nearly every request.
func (l *shardQueue) noteTime(store string, took time.Duration, err error) {
	l.router.metrics.batchSeconds.Observe(took.Seconds())
	if took < leader.Patience || l.backfill {
		return
	}
	l.router.complainOfDelay.Do(func() {
		records, unknown := 0, 0
		for _, p := range l.batch {
			records, unknown = records+p.records, unknown+p.unknown
		}
		l.router.logger.Info("a batch was slow", "shard", l.shard, "leader", store, "took", took.Round(time.Millisecond), "samples", records, "newSeries", unknown, "failed", err != nil)
	})
}

// awaitTurn returns false, and ends the run, if the queue is empty. A queue that fills a batch has nothing to gain
// by waiting. One whose last batch has failed, or took a whole round, has waited already.
func (l *shardQueue) awaitTurn(lastTook time.Duration) bool {
	l.mu.Lock()
	l.running, l.inRound, l.hurried = len(l.queue)+len(l.batch) > 0, false, nil
	full := l.bytes >= maxBatchBytes/2 || len(l.queue) > 0 && l.queue[0].unknown > 0
	if !l.again && !slices.ContainsFunc(l.queue, func(p *part) bool { return !p.request.patient }) {
		l.hurried = make(chan struct{})
	}
	running, hurried := l.running, l.hurried
	l.mu.Unlock()
	if !running || full || l.router.crowded() || l.failures == 1 || lastTook >= round {
		return running
	}
	now := time.Now()
	turn, booked := now.Add(untilTurn(l.leader, now)), l.router.pacer.book(l.leader, now)
	if hurried != nil && l.awaitConvoy(turn, hurried) {
		l.inRound = true
	} else {
		l.inRound = l.awaitConvoy(booked, nil) && booked.UnixNano() == turn.UnixNano()
	}
	return true
}

// awaitConvoy takes a seat in the convoy that leaves at some time, and waits for that. It reports false if the time has passed, or hurried is closed first.
func (l *shardQueue) awaitConvoy(leaves time.Time, hurried <-chan struct{}) bool {
	wait := time.Until(leaves)
	if wait <= 0 {
		return false
	}
	l.seat = l.router.pacer.seat(l.leader, leaves)
	select {
	case <-time.After(wait):
		return true
	case <-hurried:
	case <-l.router.ctx.Done():
	}
	l.seat.GiveUp()
	return false
}

// fillBatch fails the parts whose time is up, and hands back those that were cut for another range than the shard now has. It
// takes the next batch's worth from the queue, unless the last is to be sent again. It returns when the next part's time is up.
func (l *shardQueue) fillBatch() (deadline time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, closed, layout := time.Now(), l.router.ctx.Err(), l.router.leaders.Splits.Layout()
	expire := func(p *part) bool {
		if ended := cmp.Or(closed, p.request.takenBack()); ended != nil || !now.Before(p.request.deadline) {
			l.finish(p, write.Receipt{}, cmp.Or(ended, l.problem, errBehind))
			return true
		}
		if !p.IsIn(layout) {
			l.finish(p, write.Receipt{Moved: true}, nil)
			return true
		}
		if deadline.IsZero() || p.request.deadline.Before(deadline) {
			deadline = p.request.deadline
		}
		return false
	}
	l.batch, l.queue = slices.DeleteFunc(l.batch, expire), slices.DeleteFunc(l.queue, expire)
	if len(l.batch) == 0 {
		n := batchLength(l.queue)
		if n < len(l.queue) {
			sortByTag(l.queue)
			n = batchLength(l.queue)
		}
		l.batch, l.again = append(l.batch, l.queue[:n]...), false
		l.queue = slices.Delete(l.queue, 0, n)
	}
	return deadline
}

func sortByTag(parts []*part) {
	slices.SortStableFunc(parts, func(a, b *part) int { return cmp.Compare(a.request.tag, b.request.tag) })
}

// batchLength returns how many of the parts make one batch.
func batchLength(parts []*part) (n int) {
	for size, unknown := 0, 0; n < len(parts) && size < maxBatchBytes && unknown < maxBatchSeries; n++ {
		size, unknown = size+parts[n].bytes, unknown+parts[n].unknown
	}
	return n
}

// shortenBatch returns all but n of the batch's parts to the queue. A batch that was asked for again stays whole.
func (l *shardQueue) shortenBatch(n int) {
	if l.again || n == len(l.batch) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = slices.Insert(l.queue, 0, l.batch[n:]...)
	sortByTag(l.queue)
	l.batch = slices.Delete(l.batch, n, len(l.batch))
}

var errBehind = errors.New("samples arrive faster than the shard stores them")

// finish hands a part back. The caller holds mu.
func (l *shardQueue) finish(p *part, receipt write.Receipt, err error) {
	l.bytes -= p.bytes
	p.finish(receipt, err)
}

// acknowledge gives each of the batch's parts its share of the receipt.
func (l *shardQueue) acknowledge(receipt write.Receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, rest := 0, receipt.Refusals
	for _, p := range l.batch {
		own := 0
		for ; own < len(rest) && rest[own].Record < first+p.records; own++ {
			rest[own].Record -= first
		}
		receipt.Refusals, rest = rest[:own], rest[own:]
		first += p.records
		l.finish(p, receipt, nil)
	}
	l.batch = slices.Delete(l.batch, 0, len(l.batch))
}

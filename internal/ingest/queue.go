package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/write"
)

const (
	maxBatchBytes = 1 << 20
	retryPause    = 25 * time.Millisecond
)

// A shardQueue carries the parts of many requests to one shard, in order, with one
// batch in flight. Its queue is bounded by the memory that those requests hold.
type shardQueue struct {
	router   *Router
	shard    int
	backfill bool

	mu      sync.Mutex
	queue   []*part
	bytes   int // in queue
	running bool

	// Only the running goroutine uses these.
	leader  string // empty if unknown
	stamp   int64  // of the last receipt
	again   int    // parts, at the head of the queue, that it asked for again
	problem error  // why the last batch failed, if it did
}

// submit takes over p, and finishes it soon after its request's deadline at the latest.
func (l *shardQueue) submit(p *part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, p)
	l.bytes += p.bytes
	if !l.running {
		l.running = true
		go l.run()
	}
}

func (l *shardQueue) run() {
	for l.awaitTurn() {
		parts, size := l.peek()
		if len(parts) == 0 {
			continue
		}
		receipt, err := l.send(parts, size)
		if l.problem = err; err != nil {
			l.router.metrics.retries.Inc()
			sleep(l.router.ctx, retryPause)
			continue
		}
		l.router.metrics.batches.Inc()
		l.stamp, l.again = receipt.Stamp, 0
		if receipt.Again {
			l.again = len(parts)
		} else {
			l.acknowledge(len(parts), receipt)
		}
	}
}

// awaitTurn returns false, and ends the run, if the queue is empty. A queue that
// fills a batch has nothing to gain by waiting.
func (l *shardQueue) awaitTurn() bool {
	l.mu.Lock()
	running, full := len(l.queue) > 0, l.bytes >= maxBatchBytes/2
	l.running = running
	l.mu.Unlock()
	if running && !full && !l.router.crowded() {
		sleep(l.router.ctx, l.router.pacer.wait(l.leader))
	}
	return running
}

// peek fails the parts whose time is up, and returns the next batch's worth.
// They stay in the queue until they are acknowledged.
func (l *shardQueue) peek() (parts []*part, size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, closed := time.Now(), l.router.ctx.Err()
	expired := 0
	for expired < len(l.queue) && (closed != nil || !now.Before(l.queue[expired].request.deadline)) {
		expired++
	}
	l.remove(expired, func(p *part) {
		p.finish(write.Receipt{}, cmp.Or(closed, l.problem, errBehind))
	})
	l.again = max(0, l.again-expired)
	count := 0
	for ; count < cmp.Or(l.again, len(l.queue)) && size < maxBatchBytes; count++ {
		size += l.queue[count].bytes
	}
	return l.queue[:count], size
}

var errBehind = errors.New("samples arrive faster than the shard stores them")

// remove takes the first n parts from the queue. The caller holds mu.
func (l *shardQueue) remove(n int, finish func(*part)) {
	for _, p := range l.queue[:n] {
		l.bytes -= p.bytes
		finish(p)
	}
	l.queue = slices.Delete(l.queue, 0, n)
}

// acknowledge gives each of the first n parts its share of their batch's receipt.
func (l *shardQueue) acknowledge(n int, receipt write.Receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, rest := 0, receipt.Refusals
	l.remove(n, func(p *part) {
		own := 0
		for ; own < len(rest) && rest[own].Record < first+p.records; own++ {
			rest[own].Record -= first
		}
		receipt.Refusals, rest = rest[:own], rest[own:]
		first += p.records
		p.finish(receipt, nil)
	})
}

func sleep(ctx context.Context, d time.Duration) {
	if d <= 0 {
		return
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

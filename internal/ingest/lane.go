package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/shard"
	"github.com/fanoutdb/fanout/internal/store"
)

const (
	maxBatchBytes = 1 << 20
	// patience is how long a leader may take before the other replicas are asked
	// whether it still leads. A paused one never says that it does not.
	patience      = 300 * time.Millisecond
	probeInterval = 100 * time.Millisecond
	retryPause    = 25 * time.Millisecond
	// detourAfter is the silence of a leader from which batches go by way of a
	// follower. By then the followers of a dead one have given up on it.
	detourAfter = 1500 * time.Millisecond
	// shortestAttempt keeps an overloaded lane, whose oldest part is always
	// about to expire, from giving up on every batch.
	shortestAttempt = time.Second
)

// A lane carries the parts of many requests to one shard, in order, with one
// batch in flight. Its queue is bounded by the memory that those requests hold.
type lane struct {
	router   *Router
	shard    int
	backfill bool

	mu      sync.Mutex
	queue   []*part
	bytes   int // in queue
	running bool

	// Only the running goroutine uses these.
	route
	problem error // why the last batch failed, if it did
}

// A route is the way to a shard's leader.
type route struct {
	leader string // empty if unknown
	via    string // a follower, while the leader is silent to this node alone
}

// submit takes over p, and finishes it soon after its request's deadline at the latest.
func (l *lane) submit(p *part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, p)
	l.bytes += p.bytes
	if !l.running {
		l.running = true
		go l.run()
	}
}

func (l *lane) run() {
	for l.awaitTurn() {
		parts, size := l.peek()
		if len(parts) == 0 {
			continue
		}
		receipt, err := l.send(parts, size)
		if l.problem = err; err != nil {
			l.route = route{}
			l.router.metrics.retries.Inc()
			sleep(l.router.ctx, retryPause)
			continue
		}
		l.router.metrics.batches.Inc()
		l.acknowledge(len(parts), receipt)
	}
}

// awaitTurn returns false, and ends the run, if the queue is empty. A queue that
// fills a batch has nothing to gain by waiting.
func (l *lane) awaitTurn() bool {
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
func (l *lane) peek() (parts []*part, size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, closed := time.Now(), l.router.ctx.Err()
	expired := 0
	for expired < len(l.queue) && (closed != nil || !now.Before(l.queue[expired].request.deadline)) {
		expired++
	}
	l.remove(expired, func(p *part) {
		p.finish(shard.Receipt{}, cmp.Or(closed, l.problem, errBehind))
	})
	count := 0
	for ; count < len(l.queue) && size < maxBatchBytes; count++ {
		size += l.queue[count].bytes
	}
	return l.queue[:count], size
}

var errBehind = errors.New("samples arrive faster than the shard stores them")

// remove takes the first n parts from the queue. The caller holds mu.
func (l *lane) remove(n int, finish func(*part)) {
	for _, p := range l.queue[:n] {
		l.bytes -= p.bytes
		finish(p)
	}
	l.queue = slices.Delete(l.queue, 0, n)
}

// acknowledge gives each of the first n parts its share of their batch's receipt.
func (l *lane) acknowledge(n int, receipt shard.Receipt) {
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

// send makes one attempt to commit parts. It gives up on a leader as soon as there is another.
func (l *lane) send(parts []*part, size int) (shard.Receipt, error) {
	ctx, cancel := context.WithTimeout(l.router.ctx, max(time.Until(parts[0].request.deadline), shortestAttempt))
	defer cancel()
	if l.leader == "" {
		var err error
		if l.route, err = l.seekLeader(ctx, route{}); err != nil {
			return shard.Receipt{}, err
		}
	}
	if l.via != "" && !l.silent(l.leader) {
		l.via = ""
	}
	batch := store.NewBatch(l.shard, l.backfill, size)
	for _, p := range parts {
		batch = p.appendTo(batch)
	}
	taken := l.route
	doubt := time.AfterFunc(patience, func() {
		_, _ = l.seekLeader(ctx, taken) // an error means that the attempt is over
		cancel()
	})
	defer doubt.Stop()
	receipt, err := store.Write(ctx, l.router.peers.Get(cmp.Or(taken.via, taken.leader)), taken.leader, batch)
	if err != nil {
		return receipt, fmt.Errorf("%s, the leader of shard %d: %w", taken.leader, l.shard, err)
	}
	return receipt, nil
}

func (l *lane) silent(name string) bool { return l.router.peers.Get(name).Silence() >= detourAfter }

// seekLeader asks the shard's replicas until they know of a better route than except.
func (l *lane) seekLeader(ctx context.Context, except route) (route, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	holders := l.router.holders(l.shard)
	found := make(chan route, len(holders))
	var excuse atomic.Value
	excuse.Store("no answer")
	ask := func(holder string) {
		for ctx.Err() == nil {
			// Hearsay may be stale, so it counts only for a store that is not asked
			// itself: one that is handing the shard over to its successor.
			switch name, err := store.Leader(ctx, l.router.peers.Get(holder), l.shard); {
			case err != nil && ctx.Err() == nil:
				excuse.Store(err.Error())
			case name != "" && name != except.leader && (name == holder || !slices.Contains(holders, name)):
				found <- route{leader: name}
				return
			case name != "" && (name != except.leader || except.via == "") && l.silent(name):
				found <- route{leader: name, via: holder}
				return
			}
			sleep(ctx, probeInterval)
		}
	}
	for _, holder := range holders {
		if holder != except.leader {
			go ask(holder)
		}
	}
	select {
	case r := <-found:
		return r, nil
	case <-ctx.Done():
		return route{}, fmt.Errorf("shard %d needs two of %v, and has no leader in reach (%s)", l.shard, holders, excuse.Load())
	}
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

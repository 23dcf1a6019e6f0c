package cache

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// A need is some steps of an expression that a reader wants, and what the cache has of them.
type need struct {
	reader  Reader
	key     plan.Key
	grid    steps.Grid
	old     *entry // may be nil
	seen    *entry // what the key had when old was found
	popular bool   // another reader has just used old
}

func (n need) entryKey() entryKey { return entryKeyOf(n.key.Text, n.grid) }

func (n need) isPanel() bool { return n.grid.Aligned() && n.grid.Len > spareSteps }

// A flight computes the steps of one need, for all who want them (as in singleflight). It runs on a
// goroutine of its own. If its steps are likely to be asked for again, it goes on when its readers leave.
// Otherwise a cache could not fill while computations take longer than clients wait.
type flight struct {
	need
	gaps      []steps.Grid
	missing   int // steps in those
	began     time.Time
	cancel    context.CancelCauseFunc
	followers atomic.Int64 // see follow
	waiters   int          // Cache.mu guards it

	done  chan struct{} // closed once the rest is set
	value Value
	entry *entry // which has the value, though the cache may have found it too large; nil after an error
	err   error
}

// serves reports whether f computes most of another's gaps, and not so much more that it would hold that one up.
func (f *flight) serves(other *flight) bool {
	const mostTimes = 16
	shared := 0
	for _, gap := range f.gaps {
		for _, wanted := range other.gaps {
			shared += other.reader.usable(other.key, gap.Within(wanted), f.reader.Pin)
		}
	}
	return 2*shared > other.missing && f.missing <= mostTimes*other.missing
}

// failsToo reports whether f has failed as n's own computation would. Unless the cluster was too busy,
// the error may be due to other steps, or to the rest of another query. A timeout is not that of a reader
// who came much later: f may have spent most of its time waiting, with nobody to wait for it.
func (f *flight) failsToo(n need) bool {
	kind := failure.KindOf(f.err)
	if kind == failure.Canceled || kind == failure.Timeout && n.reader.Arrived.Sub(f.began) > time.Second {
		return false
	}
	strict := n.reader
	strict.Role = plan.Beside // One that is alone would take a read at any pin.
	if kind == failure.Execution && (f.reader.View.DeletedAt < n.reader.View.DeletedAt || strict.usable(n.key, n.grid, f.reader.Pin) < n.grid.Len) {
		return false // It comes from samples that have since changed.
	}
	return kind == failure.Shed || kind == failure.Busy || kind != failure.Internal && f.reader.Query == n.reader.Query && f.grid == n.grid
}

// noteJoin tells a reader that has waited for f what it computed, and returns how many of those steps the reader lacked.
func (f *flight) noteJoin(n need) (joined int) {
	if f.err != nil {
		return 0
	}
	for _, wanted := range n.gaps() {
		for _, gap := range f.gaps {
			joined += gap.Within(wanted).Len
		}
	}
	if n.reader.Trace != nil {
		n.reader.Trace.Joined(f.reader.Trace, joined)
	}
	return joined
}

// Crowd returns for how many panels that the cache lacks altogether several readers are
// waiting, until the cache has once been warm. Unlike a surge of new queries, such a backlog ends by itself.
func (c *Cache) Crowd() int {
	if c.warmth.Load() >= warm {
		return 0
	}
	return int(c.crowd.Load())
}

// Each panel that the cache has adds one to its warmth, and each that it lacks altogether takes off missCost. So
// it gets warm once it has over nine in ten, and no crowd is waiting. It never cools again.
const warm, missCost = 100, 9

func (c *Cache) noteWarmth(n need) {
	switch warmth := c.warmth.Load(); {
	case warmth >= warm || !n.isPanel() || n.reader.Refreshing:
	case n.old != nil && warmth == warm-1 && c.crowd.Load() > 1: // Panels come by the dashboard, so a run of hits can be chance.
	case n.old != nil:
		c.warmth.Add(1)
	default:
		c.warmth.Store(max(warmth-missCost, 0))
	}
}

// follow waits for another reader's flight. Those who wait for a panel's first computation may be many and
// wait long, so they get only a part of the node's memory.
func (c *Cache) follow(ctx context.Context, f *flight) error {
	const bytesEach, leastRoom = 64 << 10, 256
	if f.old == nil && f.isPanel() {
		if f.followers.Add(1) == 1 && !f.key.Passing { // Shared rows draw a crowd in a surge too.
			c.crowd.Add(1)
		}
		defer func() {
			c.followers.Add(-1)
			if f.followers.Add(-1) == 0 && !f.key.Passing {
				c.crowd.Add(-1)
			}
		}()
		if c.followers.Add(1) > max(c.limit/bytesEach, leastRoom) && !f.reader.Rule {
			c.leave(f, nil)
			return failure.New(failure.Busy, "too many requests are waiting for results that are not cached yet: try again")
		}
	}
	if f.reader.Follow != nil {
		defer f.reader.Follow()()
	}
	return c.await(ctx, f)
}

// board returns a flight for n, which the caller must await, and whether it is n's own.
// It returns nil if a flight has landed since n was found, or if n lacks nothing.
func (c *Cache) board(ctx context.Context, n need, compute Compute, mayJoin bool) (_ *flight, leads bool) {
	n.reader.Refreshing = true
	f, key := &flight{need: n, gaps: n.gaps(), began: monotonic.Now(), waiters: 1, done: make(chan struct{})}, n.entryKey()
	f.missing = stepsIn(f.gaps)
	c.mu.Lock()
	defer c.mu.Unlock()
	if f.missing == 0 || key.aligned && c.entries[key] != n.seen {
		return nil, false
	}
	for _, other := range c.flights[key] {
		if mayJoin && other.reader.View.Generation == n.reader.View.Generation && other.serves(f) && (other.reader.Rule || !n.reader.Rule) {
			other.waiters++
			return other, false
		}
	}
	ctx, f.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	c.flights[key] = append(c.flights[key], f)
	n.reader.Account.Retain()
	go c.fly(ctx, f, compute, c.holdPayer(f))
	return f, true
}

// holdPayer keeps the query that has begun f listed, for as long as f may go on without any reader.
func (c *Cache) holdPayer(f *flight) (release func()) {
	if !f.grid.Aligned() {
		return f.reader.Payer.Owe()
	}
	return f.reader.Payer.Hold(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if f.waiters == 0 {
			c.land(f, ErrUnwanted)
		}
	})
}

func (c *Cache) fly(ctx context.Context, f *flight, compute Compute, releasePayer func()) {
	defer close(f.done)
	defer releasePayer()
	defer f.reader.Account.Close()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.land(f, nil)
	}()
	defer upstream.Recover(&f.err)
	ctx, stop := context.WithTimeout(ctx, c.timeout)
	defer stop()
	made := f.reader.Account.Scope()
	defer made.Close()
	fresh, err := f.refresh(ctx, made, f.gaps, compute)
	if err == nil {
		err = c.deliver(f, made, fresh)
	}
	f.err = err
}

// ErrTooLarge says that all steps of a value would not fit in memory as one table.
var ErrTooLarge = failure.New(failure.Execution, "the result is too large for the cache")

// deliver sets a flight's value and entry, and keeps that if it can.
func (c *Cache) deliver(f *flight, account *budget.Account, fresh refreshed) error {
	c.steps.WithLabelValues("reused").Add(float64(f.grid.Len - f.missing))
	c.steps.WithLabelValues("computed").Add(float64(f.missing))
	t := c.update(f.entryKey(), func(old *entry) *entry { return c.toKeep(old, f.need, account, fresh) })
	if t == nil {
		var err error
		if t, err = t.with(f.need, account, fresh); failure.KindOf(err) == failure.Execution {
			return ErrTooLarge
		} else if err != nil {
			return err
		}
	}
	f.entry, f.value = t, Value{t.table.Pick(f.grid), fresh.Version}
	return nil
}

// toKeep returns old with the refreshed steps, or nil if that is too large to keep or memory is short.
func (c *Cache) toKeep(old *entry, n need, account *budget.Account, fresh refreshed) *entry {
	quota := account.WithQuota(c.Largest())
	defer quota.Close()
	t, err := old.with(n, quota, fresh)
	if err == nil && t.table == fresh.parts[0] { // whose rows may be slices of any longer table
		t.table, err = t.table.Clone(quota)
	}
	if err != nil {
		return nil
	}
	return t
}

// land ends a flight, if it has not ended, so that nobody joins it any more.
func (c *Cache) land(f *flight, cause error) {
	key := f.entryKey()
	c.flights[key] = slices.DeleteFunc(c.flights[key], func(other *flight) bool { return other == f })
	if len(c.flights[key]) == 0 {
		delete(c.flights, key)
	}
	f.cancel(cause)
}

// ErrUnwanted is a cause for cancelling a reader's context. It ends the computations that no other reader waits for.
var ErrUnwanted = running.ErrCancelled

func (c *Cache) await(ctx context.Context, f *flight) error {
	select {
	case <-f.done:
		return nil
	case <-ctx.Done():
		c.leave(f, context.Cause(ctx))
		return ctx.Err()
	}
}

func (c *Cache) leave(f *flight, cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f.waiters--
	if f.waiters == 0 && (!f.grid.Aligned() || cause == ErrUnwanted || f.reader.Payer.Cancelled()) {
		c.land(f, cause)
	}
}

// refreshAhead computes the steps that will soon be too stale, and the next one if it is about to be asked for, so
// that their many readers never wait for them. The reader has just had n's steps, with the version served.
func (c *Cache) refreshAhead(ctx context.Context, n need, served Version, compute Compute) {
	g := n.grid
	if due := time.UnixMilli(g.At(g.Len)).Sub(n.reader.Arrived); g.Step >= longStep.Milliseconds() && due > 0 && due <= stepAhead {
		n.grid = g.Slice(1, g.Len+1)
	} else if !served.since.Before(n.reader.Arrived) { // no change touches them
		return
	}
	n.reader.Refreshing = true
	if _, ok := n.old.answers(n.reader, n.key, n.grid); ok {
		return
	}
	c.launch(ctx, n, compute)
}

// launch sees to it that some flight computes n, and does not wait for it.
func (c *Cache) launch(ctx context.Context, n need, compute Compute) {
	if f, _ := c.board(ctx, n, compute, true); f != nil {
		c.leave(f, nil)
	}
}

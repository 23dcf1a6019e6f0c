package budget

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
)

const (
	// Beyond maxQueue the dearest stage is shed, as is any that waits for maxWait
	// alone. To shed one that others wait for would only pass it on to them.
	maxQueue = 256
	maxWait  = 20 * time.Second
	// maxEstimates is how many stages are estimated at once. Each keeps every store
	// busy for a moment, and a burst of them would hold up light queries.
	maxEstimates = 4

	// largeScan is the points from which a scan keeps every store busy: a few
	// seconds of one core. maxScans of them overlap.
	largeScan = 256 << 20
	maxScans  = 4
)

// A gate lets heavy stages run only while their expected memory fits in a part
// of the pool, and their scans in what the stores can take. Light stages never
// come to it. The stage that costs least for each request that waits for it goes
// first, and among those of like cost the oldest, so that it ends and frees its
// memory.
type gate struct {
	size     Need
	patience time.Duration

	mu      sync.Mutex
	used    Need
	queue   []*waiter // the next to run first, as of the last admit
	tickets uint64
	shed    int64
}

// A Need is what a heavy stage holds while it runs.
type Need struct {
	Memory int64 // bytes
	Points int64 // that the stores scan for it
}

type waiter struct {
	cost    int64
	awaited func() int
	class   int
	ticket  uint64
	need    Need
	account *Account
	turn    chan bool // true to run, false if shed
}

type awaitedKey struct{}

// WithAwaited tells the gate how many more requests wait for the work under ctx.
func WithAwaited(ctx context.Context, more func() int) context.Context {
	outer := awaited(ctx)
	return context.WithValue(ctx, awaitedKey{}, func() int { return outer() + more() })
}

func awaited(ctx context.Context) func() int {
	if count, ok := ctx.Value(awaitedKey{}).(func() int); ok {
		return count
	}
	return func() int { return 1 }
}

// ScanOneAtATime is for stores that are short of cores: one large scan runs at
// once, and smaller ones beside it. Call it before opening any account.
func (p *Pool) ScanOneAtATime() { p.gate.size.Points = 2*largeScan - 1 }

// EnterEstimate waits until a stage may be estimated. The caller must call leave.
func (a *Account) EnterEstimate(ctx context.Context) (leave func(), err error) {
	if a == nil {
		return func() {}, nil
	}
	select {
	case a.pool.estimating <- struct{}{}:
		return func() { <-a.pool.estimating }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Enter waits until a heavy stage may run. work is that of all the stages that
// it belongs with. The caller must call leave.
func (a *Account) Enter(ctx context.Context, work Work, need Need) (leave func(), err error) {
	if a == nil {
		return func() {}, nil
	}
	g := &a.pool.gate
	need = Need{min(need.Memory, g.size.Memory), min(need.Points, largeScan)}
	w := &waiter{cost: work.Points + work.Transfer, awaited: awaited(ctx), need: need, account: a, turn: make(chan bool, 1)}
	g.join(w)
	timer := time.NewTimer(g.patience)
	defer timer.Stop()
	for {
		select {
		case admitted := <-w.turn:
			if admitted {
				return func() { g.leave(w) }, nil
			}
			return nil, failure.New(failure.Busy,
				"%s is busy with other heavy queries: try again, add query nodes, or raise --memory-limit", a.pool.node)
		case <-timer.C:
			if timer.Reset(g.patience); w.awaited() == 1 {
				g.dismiss(w, true)
			}
		case <-ctx.Done():
			if g.dismiss(w, false); <-w.turn {
				g.leave(w)
			}
			return nil, ctx.Err()
		}
	}
}

func (g *gate) join(w *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tickets++
	w.account.ticket.CompareAndSwap(0, g.tickets)
	w.ticket = w.account.ticket.Load()
	g.queue = append(g.queue, w)
	g.admit()
	if len(g.queue) > maxQueue {
		g.shed++
		g.remove(maxQueue, false)
	}
}

// dismiss takes w out of the queue, if it is still there.
func (g *gate) dismiss(w *waiter, shed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(g.queue, w)
	if i < 0 {
		return
	}
	if shed {
		g.shed++
	}
	g.remove(i, false)
	g.admit()
}

func (g *gate) leave(w *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.used = Need{g.used.Memory - w.need.Memory, g.used.Points - w.need.Points}
	g.admit()
}

func (g *gate) admit() {
	for _, w := range g.queue {
		w.class = bits.Len64(uint64(w.cost/int64(w.awaited()))) / 2
	}
	slices.SortStableFunc(g.queue, func(a, b *waiter) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.ticket, b.ticket))
	})
	for len(g.queue) > 0 {
		with := Need{g.used.Memory + g.queue[0].need.Memory, g.used.Points + g.queue[0].need.Points}
		if with.Memory > g.size.Memory || with.Points > g.size.Points {
			return
		}
		g.used = with
		g.remove(0, true)
	}
}

func (g *gate) remove(i int, admitted bool) {
	g.queue[i].turn <- admitted
	g.queue = slices.Delete(g.queue, i, i+1)
}

// Queue returns how many heavy stages wait now, and how many were ever shed.
func (p *Pool) Queue() (waiting int, shed int64) {
	p.gate.mu.Lock()
	defer p.gate.mu.Unlock()
	return len(p.gate.queue), p.gate.shed
}

package budget

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/failure"
)

const (
	// Beyond maxQueue the dearest stage is shed, as is any that waits for maxWait.
	maxQueue = 256
	maxWait  = 20 * time.Second
	// maxSizing is how many stages are sized up at once. Each keeps every store
	// busy for a moment, and a burst of them would hold up light queries.
	maxSizing = 4
)

// A gate lets heavy stages run only while their expected memory fits in a part
// of the pool. Light stages never come to it. The cheapest query goes first, and
// among those of like cost the oldest, so that it ends and frees its memory.
type gate struct {
	size     int64
	patience time.Duration

	mu      sync.Mutex
	used    int64
	queue   []*waiter // the next to run first
	tickets uint64
	shed    int64
}

type waiter struct {
	class   int
	ticket  uint64
	weight  int64
	account *Account
	turn    chan bool // true to run, false if shed
}

// EnterSizing waits until a stage may be sized up. The caller must call leave.
func (a *Account) EnterSizing(ctx context.Context) (leave func(), err error) {
	if a == nil {
		return func() {}, nil
	}
	select {
	case a.pool.sizing <- struct{}{}:
		return func() { <-a.pool.sizing }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Enter waits until a heavy stage that needs so much memory may run. work is
// that of all the stages that it belongs with. The caller must call leave.
func (a *Account) Enter(ctx context.Context, work Work, memory int64) (leave func(), err error) {
	if a == nil {
		return func() {}, nil
	}
	g := &a.pool.gate
	w := &waiter{class: bits.Len64(uint64(work.Points+work.Transfer)) / 2, weight: min(memory, g.size), account: a, turn: make(chan bool, 1)}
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
			g.dismiss(w, true)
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
	i, _ := slices.BinarySearchFunc(g.queue, w, func(a, b *waiter) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.ticket, b.ticket), -1)
	})
	g.queue = slices.Insert(g.queue, i, w)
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
	g.used -= w.weight
	g.admit()
}

func (g *gate) admit() {
	for len(g.queue) > 0 && g.used+g.queue[0].weight <= g.size {
		g.used += g.queue[0].weight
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

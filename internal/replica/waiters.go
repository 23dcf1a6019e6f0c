package replica

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const readIndexTicks = 30 // long enough for an election

// ReadIndex returns once this replica has applied every write that was
// acknowledged before the call. None of those is beyond index. It needs a leader with a quorum.
func (g *Group) ReadIndex(ctx context.Context) (index uint64, err error) {
	w := &waiter{ctx: ctx}
	if err := g.core.host.post(ctx, func(done func(error)) { w.done = done; g.readIndex(w) }); err != nil {
		return 0, err
	}
	return w.index, nil
}

func (g *Group) readIndex(w *waiter) {
	if s := g.Status(); !s.Serving {
		w.done(g.unavailable(s.Problem))
		return
	}
	g.nextID++
	w.id, w.deadline = g.nextID, g.core.ticks+readIndexTicks
	g.waiters = append(g.waiters, w)
	w.ask(g.raft)
}

// WaitApplied returns once the entry at index is on this node's disk and applied.
func (g *Group) WaitApplied(ctx context.Context, index uint64) error {
	return g.core.host.post(ctx, func(done func(error)) {
		g.waiters = append(g.waiters, &waiter{ctx: ctx, index: index, done: done})
	})
}

// A waiter waits for an index to be applied. A strong read must first learn its
// index from the leader, and has an id until then.
type waiter struct {
	ctx      context.Context
	id       uint64
	index    uint64
	deadline int // ticks; 0 if it is no strong read
	done     func(error)
}

// ask asks the leader for the index of a strong read, if Raft is running.
func (w *waiter) ask(node *raft.RawNode) {
	if w.id != 0 && node != nil {
		node.ReadIndex(binary.LittleEndian.AppendUint64(nil, w.id))
	}
}

type waiters []*waiter

// askAgain repeats the questions that Raft or the network may have dropped.
func (ws waiters) askAgain(node *raft.RawNode) {
	for _, w := range ws {
		w.ask(node)
	}
}

// confirm takes the leader's answer.
func (ws waiters) confirm(read raft.ReadState) {
	for _, w := range ws {
		if w.id == binary.LittleEndian.Uint64(read.RequestCtx) {
			w.id, w.index = 0, read.Index
		}
	}
}

// wake answers those who know their index, once it has been reached.
func (ws *waiters) wake(isReached func(index uint64) bool) {
	*ws = slices.DeleteFunc(*ws, func(w *waiter) bool {
		reached := w.id == 0 && isReached(w.index)
		if reached {
			w.done(nil)
		}
		return reached
	})
}

// expire fails the strong reads that are late at a tick, and forgets whoever has left.
func (ws *waiters) expire(now int, why func() error) {
	*ws = slices.DeleteFunc(*ws, func(w *waiter) bool {
		late := w.deadline != 0 && now > w.deadline
		if late {
			w.done(why())
		}
		return late || w.ctx.Err() != nil
	})
}

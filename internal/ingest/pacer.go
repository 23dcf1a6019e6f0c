package ingest

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const (
	// batchSpacing is the node's budget of batches, for all shards together: 500 a second.
	batchSpacing = 2 * time.Millisecond
	// However many shards share that budget, each leader has a turn in every round. A round and the
	// replacement of a leader together leave a write well within 250 ms (journal 851).
	round = 150 * time.Millisecond
)

// A pacer spaces out batches. A batch of any size costs a log entry, three syncs and half a dozen
// messages. So under load each shard's queue waits its turn, and its batch grows meanwhile. A request
// to an idle node waits for nothing.
type pacer struct {
	shards func() int // an idle node has the budget for a batch to each in hand

	mu         sync.Mutex
	spentUntil time.Time            // the budget
	turns      map[string]time.Time // by leader
	convoys    map[string]*convoy   // the latest to each leader
}

// A convoy is the batches that leave for one leader at the same time, in one message. Their receipts come back in one too.
type convoy struct {
	transport.Convoy
	leaves time.Time
}

func newPacer(shards func() int) *pacer {
	return &pacer{shards: shards, turns: map[string]time.Time{}, convoys: map[string]*convoy{}}
}

// book returns when the budget lets a shardQueue send its batch. Queues with the same leader
// go together, so that they share messages and syncs.
func (p *pacer) book(leader string, now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	burst := time.Duration(p.shards()) * batchSpacing
	delay := min(max(p.spentUntil.Sub(now), -burst)+batchSpacing, 2*round)
	p.spentUntil = now.Add(delay)
	if turn := p.turns[leader]; turn.After(now) {
		return turn
	}
	if delay > round {
		delay = untilTurn(leader, now)
	}
	p.turns[leader] = now.Add(delay)
	return now.Add(max(delay, 0))
}

// seat returns one in the convoy that leaves for a leader at some time.
func (p *pacer) seat(leader string, leaves time.Time) *transport.Seat {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.convoys[leader]
	if c == nil || c.leaves.UnixNano() != leaves.UnixNano() {
		c = &convoy{leaves: leaves}
		p.convoys[leader] = c
	}
	return c.Reserve()
}

// untilTurn spreads the leaders' turns over a round. It goes by the wall clock, so that the batches of all query nodes reach a leader together.
func untilTurn(leader string, now time.Time) time.Duration {
	return round - time.Duration((uint64(now.UnixNano())+xxhash.Sum64String(leader)>>1)%uint64(round))
}

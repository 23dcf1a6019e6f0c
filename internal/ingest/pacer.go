package ingest

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// batchSpacing is the node's budget of batches, for all shards together: 500 a second.
	batchSpacing = 2 * time.Millisecond
	// However many shards share that budget, each leader has a turn in every shortRound. That keeps up senders with few requests
	// in flight. Once manyRequests are waiting, it has one in every longRound, which halves the stores' fixed costs (journal 195).
	shortRound, longRound = 100 * time.Millisecond, 200 * time.Millisecond
	manyRequests          = 12
)

// A pacer spaces out batches. A batch of any size costs a log entry, three syncs and half a dozen
// messages. So under load each shard's queue waits its turn, and its batch grows meanwhile. A request
// to an idle node waits for nothing.
type pacer struct {
	shards func() int // an idle node has the budget for a batch to each in hand

	mu         sync.Mutex
	spentUntil time.Time            // the budget
	turns      map[string]time.Time // by leader
}

func newPacer(shards func() int) *pacer {
	return &pacer{shards: shards, turns: map[string]time.Time{}}
}

// wait returns how long a shardQueue must hold its batch, while so many requests wait on the node. Queues with the same leader
// go together, so that they share those messages and syncs.
func (p *pacer) wait(leader string, requests int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, round := time.Now(), shortRound
	if requests >= manyRequests {
		round = longRound
	}
	burst := time.Duration(p.shards()) * batchSpacing
	delay := min(max(p.spentUntil.Sub(now), -burst)+batchSpacing, 2*longRound)
	p.spentUntil = now.Add(delay)
	if turn := p.turns[leader]; turn.After(now) {
		return turn.Sub(now)
	}
	if delay > round {
		delay = untilTurn(leader, now, round)
	}
	p.turns[leader] = now.Add(delay)
	return max(delay, 0)
}

// untilTurn spreads the leaders' turns over a round. It goes by the wall clock, so that the batches of all query nodes reach a leader together.
func untilTurn(leader string, now time.Time, round time.Duration) time.Duration {
	return round - time.Duration((uint64(now.UnixNano())+xxhash.Sum64String(leader)>>1)%uint64(round))
}

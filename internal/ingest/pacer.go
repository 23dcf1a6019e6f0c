package ingest

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// batchesPerSecond is for all shards together.
const batchesPerSecond = 500

// A pacer spaces out batches. A batch of any size costs a log entry, three syncs and half a dozen
// messages. So under load each shard's queue waits its turn, and its batch grows meanwhile. A request
// to an idle node waits for nothing.
type pacer struct {
	mu      sync.Mutex
	limiter *rate.Limiter
	turns   map[string]time.Time // by leader
}

func newPacer(shards int) *pacer {
	return &pacer{limiter: rate.NewLimiter(batchesPerSecond, shards), turns: map[string]time.Time{}}
}

// wait returns how long a shardQueue must hold its batch. Queues with the same leader
// go together, so that they share those messages and syncs.
func (p *pacer) wait(leader string) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	delay := p.limiter.ReserveN(now, 1).DelayFrom(now)
	if turn := p.turns[leader]; turn.After(now) {
		return turn.Sub(now)
	}
	p.turns[leader] = now.Add(delay)
	return delay
}

package query

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A question is a range query, whose range may slide by about its own length.
type question struct {
	tenants   tenant.Scope
	text      uint64
	step, era int64
}

func questionOf(r Request) question {
	return question{r.Tenants, xxhash.Sum64String(r.Text), r.Step, r.End / max(r.End-r.Start, r.Step)}
}

// questionsKept bounds the questions whose askers are counted. Each takes about 150 bytes.
const questionsKept = 20_000

// countAsk counts one more request for an aligned range, and returns the counter.
func (n *Node) countAsk(r Request) *atomic.Int64 {
	key := questionOf(r)
	asks, ok := n.asks.Get(key)
	if !ok {
		asks = new(atomic.Int64)
		n.asks.Put(key, asks, 1)
	}
	asks.Add(1)
	return asks
}

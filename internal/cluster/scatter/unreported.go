package scatter

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/scatter/scatterpb"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// A reply says how much CPU time its call took. But the dearest calls often have none: they are cancelled after
// minutes, or fail. So a store remembers what its latest calls have cost, and whoever has given one up asks for that.
// Both ends name a call by the hash of its request.
const (
	methodCost = "cost"
	// A call that cost less than leastRemembered is not remembered, and one that lasted less than leastAsked is not asked about.
	leastRemembered, leastAsked = time.Millisecond, 5 * time.Millisecond
	callsRemembered             = 4096
	// costPatience is how long a call that was cancelled may take to stop, and to tell its cost.
	costPatience = 5 * time.Second
)

// Unreported are calls whose cost no reply has brought.
type Unreported []unreportedCall

type unreportedCall struct {
	store *transport.Peer
	hash  uint64
}

// reportsCPU reports whether all stores tell the CPU time of their calls. Until then, a price stands for it.
func (s *Scatterer) reportsCPU() bool { return s.peers.Version().Get() >= version.V4 }

// failedCost returns the cost of a job that has failed.
func (g *gather) failedCost() Cost {
	cost := g.result.Cost
	for _, a := range g.attempts {
		if g.reportsCPU() && a.request != nil && time.Since(a.started) >= leastAsked {
			cost.Unreported = append(cost.Unreported, unreportedCall{a.store, xxhash.Sum64(a.request)})
		}
	}
	return cost
}

// CPU asks the stores what the calls have cost. One that does not answer adds nothing.
func (u Unreported) CPU() time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), costPatience)
	defer cancel()
	var total atomic.Int64
	var calls sync.WaitGroup
	for _, call := range u {
		if call.store.Health() >= transport.Lost {
			continue
		}
		calls.Go(func() {
			var cost scatterpb.CallCost
			reply, err := call.store.Call(ctx, methodCost, wire.Marshal(&scatterpb.Call{Hash: call.hash}))
			if err == nil && wire.Unmarshal(reply, &cost) == nil {
				total.Add(max(cost.CpuNanoseconds, 0))
			}
		})
	}
	calls.Wait()
	return time.Duration(total.Load())
}

// servedCalls are those that a store is running, and the latest that have ended. It is safe for concurrent use.
type servedCalls struct {
	ended *lru.Cache[uint64, Cost]

	mu      sync.Mutex
	running map[uint64]int
}

func newServedCalls() *servedCalls {
	return &servedCalls{ended: lru.New[uint64, Cost](callsRemembered), running: map[uint64]int{}}
}

func (c *servedCalls) begin(request []byte) (hash uint64) {
	hash = xxhash.Sum64(request)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[hash]++
	return hash
}

func (c *servedCalls) end(hash uint64, cost Cost) {
	if cost.CPU >= leastRemembered || cost.Unreported != nil {
		c.ended.Put(hash, cost, 1)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[hash]--; c.running[hash] == 0 {
		delete(c.running, hash)
	}
}

func (c *servedCalls) isRunning(hash uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running[hash] > 0
}

// serveCost is the other end of Unreported.CPU. A merging store asks in turn about the calls that it has given up.
func (c *servedCalls) serveCost(ctx context.Context, request []byte) ([]byte, error) {
	const lookEvery = 5 * time.Millisecond
	var call scatterpb.Call
	if err := wire.Unmarshal(request, &call); err != nil {
		return nil, err
	}
	for c.isRunning(call.Hash) {
		if !sleep.For(ctx, lookEvery) {
			return nil, ctx.Err()
		}
	}
	cost, _ := c.ended.Get(call.Hash)
	return wire.Marshal(&scatterpb.CallCost{CpuNanoseconds: int64(cost.CPU + cost.Unreported.CPU())}), nil
}

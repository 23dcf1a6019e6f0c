package feed

import (
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed/feedpb"
)

const (
	// GossipMethod is the message by which a store passes Writes.TurnedAway to the other holders of its shards.
	GossipMethod = "gossip-refusals"
	// gossipTime is how long a store repeats that, since a message may be lost, and how long the others report it.
	gossipTime = 5 * time.Second
)

// Gossip carries refusals between stores, for a query node that reaches no other, and only stores that no other reaches.
// A store tells its peers only what a poll has brought, and nothing while no sender is turned away.
type Gossip struct {
	// Send passes a message to the store's peers, without waiting. Set it before the first poll.
	Send func(message []byte)

	mu                      sync.Mutex
	polled, heard           int64 // the last refusal that the store's pollers know of, and that its peers have told it
	newsAt, sentAt, heardAt time.Time
}

// exchange takes the last refusal that the store's pollers know of, and returns the last that they or its peers do.
func (g *Gossip) exchange(polled int64) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if polled > g.polled {
		g.newsAt = time.Now()
	}
	g.polled = polled
	if g.Send != nil && time.Since(g.newsAt) < gossipTime && time.Since(g.sentAt) >= pollTime/2 {
		g.sentAt = time.Now()
		g.Send(wire.Marshal(&feedpb.Relay{TurnedAway: polled}))
	}
	return max(polled, g.lastHeard())
}

// lastHeard is for a caller that holds mu.
func (g *Gossip) lastHeard() int64 {
	if time.Since(g.heardAt) >= gossipTime {
		return 0
	}
	return g.heard
}

// Receive takes a peer's message, and returns its refusal, or 0 if it cannot be read.
func (g *Gossip) Receive(message []byte) (turnedAway int64) {
	var m feedpb.Relay
	if wire.Unmarshal(message, &m) != nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.heard, g.heardAt = max(g.lastHeard(), m.TurnedAway), time.Now()
	return m.TurnedAway
}

// Package leader is a query node's way to the shards: to the leader of each, or to all of its replicas.
//
// Who leads a shard, who holds it and which hashes it owns are guesses here. An answer counts only once it proves to come from the
// log that this node follows, for the hashes that the call was cut for. Calls are repeated until then, so each must be harmless to repeat.
package leader

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Config is what a node knows of the shards.
type Config struct {
	Peers *transport.Peers
	// Holders names the stores that were heard to have a shard, or should have it. That is a guess: see topology.Committed.
	Holders   func(shard int) []string
	Splits    Splits
	Histories Histories // may be nil
}

// A Client makes calls to shards. It is safe for concurrent use.
type Client struct {
	Config
	ctx   context.Context
	known sync.Map // by shard, the name of the leader that Ask last reached

	usualTime atomic.Int64 // of a call to a leader
}

// New returns a client. Its calls to all replicas fail once ctx has ended.
func New(ctx context.Context, config Config) *Client {
	config.Histories = cmp.Or[Histories](config.Histories, OneHistory{})
	return &Client{Config: config, ctx: ctx}
}

// Histories tells which stores have another history of a shard than the one that takes its writes.
type Histories interface {
	// Outvoted names such a store, which Holders leaves out, or returns "".
	Outvoted(shard int) string
	// Doubts reports whether a store is one, or it is too early to tell.
	Doubts(shard int, store string) bool
	// Contradicted reports whether a history is such another one.
	Contradicted(shard int, history uint64) bool
	// Follows reports whether so many entries of an era are of the log that this node goes by. It may wait to hear of a new one.
	Follows(ctx context.Context, shard int, era, entries uint64) bool
	// LastDeletion returns the stamp of a shard's last deletion, or 0, and when this node heard of it. It waits to hear the log up to a stamp.
	LastDeletion(ctx context.Context, shard int, through int64) (stamp int64, heard time.Time, err error)
	// Generation rises whenever a shard's log is replaced by one that does not continue it.
	Generation() uint64
}

// OneHistory is the Histories of a node that hears of no other history, and of no deletion.
type OneHistory struct{}

func (OneHistory) Outvoted(int) string                               { return "" }
func (OneHistory) Generation() uint64                                { return 0 }
func (OneHistory) Doubts(int, string) bool                           { return false }
func (OneHistory) Contradicted(int, uint64) bool                     { return false }
func (OneHistory) Follows(context.Context, int, uint64, uint64) bool { return true }
func (OneHistory) LastDeletion(context.Context, int, int64) (int64, time.Time, error) {
	return 0, time.Time{}, nil
}

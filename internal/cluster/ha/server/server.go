// Package server is a store's half of package ha: it answers the calls of package client, from a replica's book and samples.
//
// Like package ha, it serves only a cluster that is at version 3, or has just left it, and is not to be changed.
package server

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// State is what one replica keeps for HA groups. Its Book and its Ungrouped must be loaded before use.
type State struct {
	Book      ha.Book
	Ungrouped Ungrouped
	docket    docket
}

// Replica is all that the package needs of a shard.
type Replica interface {
	Samples() *samples.DB
	// ReadIndex returns once the replica has every write that was acknowledged before the call.
	ReadIndex(context.Context) (uint64, error)
	// CommitRulings logs a request, and returns what the book has made of it. Unless groups is nil, the reply says Moved if the shard lacks any of those.
	CommitRulings(_ context.Context, groups *topology.Range, _ *ha.Request) (*ha.Reply, error)
	// WriteMarkers commits a batch that is as new as the call.
	WriteMarkers(_ context.Context, hashes topology.Range, batch []byte) (write.Receipt, error)
	// FullScopes returns what the limits on series are known to refuse. Each Bar is nil if they refuse none.
	FullScopes() (forNew, forIdle Bar, idleAfter time.Duration)
}

// A Bar reports whether a limit refuses the series with some key.
type Bar func(key []byte) bool

// A Server answers for one replica.
type Server struct {
	*State
	Replica
	Shard int
}

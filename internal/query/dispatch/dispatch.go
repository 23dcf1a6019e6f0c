// Package dispatch sends the fragments of one request to the stores.
//
// A Read fixes what a replica must have to answer the request, and every fragment
// is held to that, so the seal that the client is told of holds for all of the answer.
//
// This is the last step on a query node: package scatter then chooses the replicas.
// Fragments do not queue here for the stores, which order their own work. Only a stage that is known
// to be large waits, for this node's memory (memory.go).
package dispatch

import (
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// Config is what New needs.
type Config struct {
	Scatterer *scatter.Scatterer
	View      func() *feed.View // the newest
	Pool      *budget.Pool
}

// A Dispatcher is what all of a query node's reads share.
type Dispatcher struct {
	config      Config
	memoryQueue *memoryQueue // nil if memory has no limit
}

// New returns a Dispatcher.
func New(config Config) *Dispatcher {
	d := &Dispatcher{config: config}
	if config.Pool != nil {
		d.memoryQueue = newMemoryQueue(config.Pool.Size() / 2)
	}
	return d
}

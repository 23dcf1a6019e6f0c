// Package dispatch sends the fragments of one request to the stores.
//
// A Read fixes what a replica must have to answer the request, and every fragment
// is held to that, so the seal that the client is told of holds for all of the answer.
//
// This is the last step on a query node: a fragment waits for a place in its lane,
// and then goes to package scatter, which chooses the replicas.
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
	ScanWidth int // the most stores that run a heavy fragment at once; 0 for all
}

// A Dispatcher is what all of a query node's reads share.
type Dispatcher struct {
	config Config
	lanes  lanes
}

// New returns a Dispatcher. No account of the pool may be open yet.
func New(config Config) *Dispatcher {
	if config.ScanWidth > 0 {
		config.Pool.ScanOneAtATime()
	}
	return &Dispatcher{config: config, lanes: newLanes()}
}

package feed

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/failure"
	"github.com/fanoutdb/fanout/internal/topology"
)

// A View is what a query node knew of the cluster at one moment. It is never
// modified.
type View struct {
	// Heard is the least safe time of any shard: Changes has every change
	// with an earlier stamp.
	Heard   int64
	Changes Changes
	// Seal is the least seal of any shard. It never moves back.
	Seal int64
	// Shards lists the holders of each shard, the best to ask first.
	Shards [][]Holder

	built time.Time
	skew  time.Duration // how far this node's clock is ahead of the stores'
}

// A Holder is a store that has a replica, or should have.
type Holder struct {
	Store string
	// Fit means alive and as fresh as any. Fit holders are equally good.
	Fit bool
	Progress

	leased  time.Time // Progress counts until then
	problem error     // why the last poll failed
	excuse  string    // the replica's own Problem
}

// Demand returns what a replica must have to answer a query that reads the
// samples in [mint, maxt]. end is the query's end or its arrival, if earlier.
func (v *View) Demand(mint, maxt, end int64) Demand {
	sealed := min(v.Seal, maxt)
	return Demand{
		SafeTime:    min(end-maxLag.Milliseconds(), end), // end may be the least int64
		MaxT:        maxt,
		Seal:        sealed,
		SealedStamp: v.Changes.newest(mint, sealed),
	}
}

// uncovered returns the shards for which no replica, under lease, vouches.
func (v *View) uncovered(d Demand, now time.Time) topology.ShardSet {
	var missing topology.ShardSet
shards:
	for shard, holders := range v.Shards {
		for _, h := range holders {
			if d.MetBy(h.Progress) && now.Before(h.leased) {
				continue shards
			}
		}
		missing.Add(shard)
	}
	return missing
}

// Lost returns the error for shards that no replica vouches for. reasons are
// those of the first shard's replicas.
func Lost(shards topology.ShardSet, reasons []string) error {
	noun := "shards"
	if shards.Len() == 1 {
		noun = "shard"
	}
	return failure.New(failure.Unavailable, "no reachable replica can vouch for %s %s (%s)", noun, shards, strings.Join(reasons, "; "))
}

func (h Holder) reason(now time.Time) string {
	switch {
	case h.problem != nil:
		return h.problem.Error()
	case now.After(h.leased):
		return fmt.Sprintf("%s is silent", h.Store)
	}
	return fmt.Sprintf("%s: %s", h.Store, cmp.Or(h.excuse, h.Shortfall()))
}

package feed

import (
	"time"
)

// A View is what a query node knew of the cluster at one moment. It is never
// modified.
type View struct {
	// Heard is the least safe time of any shard: Changes has every change
	// with an earlier stamp.
	Heard   int64
	Changes Changes
	// Seal is the least seal of any shard's fit replicas. It never moves back.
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

	rank    uint64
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

// ClockIsOff reports whether this node's clock is too far from the stores' to answer any read.
func (v *View) ClockIsOff() bool { return v.skew.Abs() > maxSkew }

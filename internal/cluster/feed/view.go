package feed

import "time"

// A View is what a query node knew of the cluster at one moment. It is never
// modified.
type View struct {
	// Heard is the least safe time of any shard: Changes has every change
	// with an earlier stamp.
	Heard   int64
	Changes Changes
	// Latest is the greatest safe time of any shard. No pin that has come from a view has a later write.
	Latest int64
	// Seal is one that every shard's fit replicas have reached: they refuse remote writes at or before it.
	// SealedThrough is what clients are told. It is Seal, but stops short of any write that is younger
	// than SettleTime. Neither moves back.
	Seal, SealedThrough int64
	// Present is the earliest of the shards' clocks, as last reported.
	Present int64
	// HiddenBefore is the latest time before which any shard has expired samples.
	HiddenBefore int64
	Uptime       Uptime
	// Timelines says which log of each shard all of this is about, and how far that was heard. Generation rises when
	// one of them is replaced by a log that does not continue it. Nothing from an earlier generation may be used.
	Timelines  []Timeline
	Generation uint64
	// Frontier is that of the generation. Unlike the rest, it moves on.
	Frontier *Frontier
	// Histories is the same on query nodes that go by the same history of every shard.
	Histories uint64
	// Roots has each shard's Replica.Root.
	Roots []uint64
	// Shards lists the holders of each shard, the best to ask first.
	Shards [][]Holder

	historyOf   []uint64 // by shard
	oldSeals    []int    // the shards of which sealIsOld
	pin         *Pin
	pinnedBy    []*Holder // by shard: a replica that is no further than pin, or nil if none serves
	built       time.Time
	clock       time.Time     // the median of the shards' clocks when it was built, or zero if none is known
	skew        time.Duration // how far this node's clock is ahead of the stores'
	compared    bool          // with some store's
	skewUnknown bool          // that clock has jumped since some store was heard
	wall        time.Time     // its reading when the view was built
}

// A Holder is a store that has a replica, or should have.
type Holder struct {
	Store string
	// Fit means alive and as fresh as any. Fit holders are equally good.
	Fit bool
	// Foreign means that it was last heard to have another log than the one that this node goes by. It must not be read.
	Foreign bool
	Progress

	leads          bool
	outvoted       bool
	doubted        bool // see Watcher.Doubts
	rank           uint64
	leased         time.Time // Progress counts until then
	problem        error     // why the last poll failed
	replicaProblem string    // the replica's own Problem
}

// Demand returns what a replica must have to answer a query that ends at end,
// and reads no sample after maxt.
func (v *View) Demand(maxt, end int64) Demand {
	due := min(end, v.Present)
	return Demand{
		SafeTime:     min(due-maxLag.Milliseconds(), due), // due may be the least int64
		MaxT:         maxt,
		End:          end,
		HiddenBefore: v.HiddenBefore,
	}
}

// History returns the history of a shard that this node goes by, or 0 if it knows of none.
func (v *View) History(shard int) uint64 {
	if v.historyOf == nil {
		return 0
	}
	return v.historyOf[shard]
}

// ClockIsOff reports whether this node's clock is too far from the stores' to answer any read.
func (v *View) ClockIsOff() bool { return v.skew.Abs() > maxSkew }

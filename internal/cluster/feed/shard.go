package feed

import (
	"math"
	"time"
)

// A shardRecord is all that a Watcher knows of one shard. Watcher.mu guards it.
type shardRecord struct {
	placed []*store // the stores that the topology gives it to

	best   Progress // the furthest that any replica has been heard to get
	seal   int64    // the highest seal that its replicas have had in common
	final  int64    // likewise, for Progress.Final
	clock  clockCopy
	pinned position // the furthest that a view has pinned

	summaries heldSummaries

	deletionHeardAt time.Time // when best.DeletedAt last rose

	splitAt   int64 // the stamp of the last split in which it had a part
	splitting bool  // that was within splitTime, and it has had no quorum of fit replicas since

	rejoinsSince time.Time // when a view first had a holder that rejoins; zero if the last had none

	// These name the log that the node goes by, and that best and seal are about.
	timeline      Timeline
	history, root uint64 // as in a Replica
	ancestors     string // see memory.ancestors
	confirmed     Era    // the furthest that a receipt or a read has shown that log to be committed

	// recalled is what the node had heard before its start, or what another query node has
	// heard. It is the zero memory once the node has heard as much from the stores.
	recalled   memory
	rivals     []memory  // what it or they have heard besides; see heedRivals
	witnessed  memory    // as much of all that as two stores have told it
	secondedAt time.Time // when the word of two stores last added to that
	parted     bool      // the shard has been seen to commit without what was heard; see wentBack
}

// makeRecords sees to it that there are at least so many.
func (w *Watcher) makeRecords(n int) {
	for len(w.shards) < n {
		var r shardRecord
		r.forgetProgress()
		w.shards = append(w.shards, r)
	}
}

func (r *shardRecord) forgetProgress() {
	r.pinned = position{}
	r.best = Progress{SafeTime: math.MinInt64, Seal: math.MinInt64, Settled: math.MinInt64, LacksBefore: math.MinInt64}
	r.seal, r.final = math.MinInt64, math.MinInt64
}

// ofEachShard returns one field of every record, by shard.
func ofEachShard[T any](records []shardRecord, field func(*shardRecord) T) []T {
	all := make([]T, len(records))
	for i := range records {
		all[i] = field(&records[i])
	}
	return all
}

func (w *Watcher) timelines() []Timeline {
	return ofEachShard(w.shards, func(r *shardRecord) Timeline { return r.timeline })
}

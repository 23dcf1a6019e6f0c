// Package feed keeps query nodes informed about the shards.
//
// Every query node polls every store a few times a second. That one exchange
// says which replicas are alive and how far they have got, which sample times
// have changed, and where the seal stands. It also spreads the cluster's settings.
//
// Each report is a lease. While it lasts, the query node may answer from its cache without asking the
// store again. In return, the store acknowledges a backfill only once the query node has heard of it,
// or the lease has run out.
//
// Each read is pinned at an index of each shard that the reports name (pin.go). It may first
// have all stores polled at once, so as to miss no write (catchup.go).
//
// The reports also say which shards have split, and so which own the hashes (splits.go).
//
// They name the summaries by which reads skip shards (summaries.go).
//
// An idle query node gets most reports from another, and not from the stores (idle.go).
//
// The seal that clients are told covers only writes that every replica which answers must have (seal.go).
package feed

import (
	"math/bits"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

const (
	// Method is the call by which a query node polls a store.
	Method = "feed"

	// pollTime spaces the polls of one store. They fall on its multiples by the wall
	// clock, so that a store wakes once for all query nodes, and a query node once for all stores.
	pollTime = 400 * time.Millisecond
	// Lease is how long a report counts, from the moment its poll was sent.
	Lease = 1600 * time.Millisecond
	// Timely is the age up to which a sample is on time when it is written.
	Timely = time.Minute
)

// Progress is how far one replica has got. Times are Unix milliseconds.
type Progress struct {
	Serving  bool  // it has caught up and has its shard's time; if not, the rest means nothing
	SafeTime int64 // it has every write acknowledged before this, by the shard's clock
	Seal     int64 // it has every remote write at or before this sample time, for good
	Lag      int64 // how far the shard's clock is past SafeTime
	Ahead    int64 // how far the shard's clock is past the store's wall clock, if at all

	// Hindsight is how long before the seal a remote write can still change what a read sees. It is 0 unless the shard has HA senders' copies.
	Hindsight int64
	// Settled is Final, or less: every remote write that can change a read at or before this sample time is older than SettleTime.
	Settled int64

	HiddenBefore int64 // earlier samples had expired by SafeTime
	LacksBefore  int64 // the shard has deleted earlier samples at some time, whatever retention is now
	Past         Past

	// Applied is the index of the last entry that it has applied. No entry after Written has added or deleted a sample that could be seen.
	Applied, Written uint64

	DeletedAt int64 // the stamp of the last entry that has deleted series, or 0
}

// A Change says that samples in [MinT, MaxT] were written or deleted, last by a log entry
// with this stamp. It may claim more than happened, never less.
type Change struct {
	MinT, MaxT int64
	Stamp      int64
	Backfill   bool
	Lateness   uint8 // LatenessOf a remote write
	// Shared has labels that all the series have, such as a sender's external labels. A deletion has none.
	// Neither it nor Kinds says anything of a write that is on time.
	Shared labels.Labels
	Kinds  Kinds
	// First and Last, unless they are 0, bound the samples themselves, where MinT and MaxT are widened by all
	// that those can change in the merged series of HA groups. Nothing else has then changed.
	First, Last int64
}

// LatenessOf is 0 for a sample that is on time at a stamp, and one more for each doubling of its age. Changes
// that differ in it are kept apart, so a late sender's labels are not lost among the earlier writes to the same times.
func LatenessOf(t, stamp int64) uint8 {
	return uint8(bits.Len64(uint64(max(stamp-t, 0) / Timely.Milliseconds())))
}

// A Replica is one shard on one store, as the store reports it.
type Replica struct {
	Shard  int
	Leader bool
	// History differs between replicas that have different histories of the shard. It is 0 on an empty one.
	History uint64
	// Root is the History that `fanout init` began, and from which this one descends.
	Root uint64
	// Ancestors has each History from which this one descends, in 8 bytes, little-endian.
	Ancestors string
	// Children counts the shards that it has split off. Births are those that led to
	// its shard, and then its children's. They are left out for a query node that knows them.
	Children int
	Births   []topology.Birth
	// Problem says why it does not serve, cannot take writes or lags. It is empty if all is well.
	Problem string
	// Risk says why the shard could not spare a store, although this replica is well.
	Risk string
	// SyncTime is how long its store's log has lately taken to sync. Stalls says that it leads on a
	// slow disk, and has yet to give way.
	SyncTime time.Duration
	Stalls   bool
	// Stuck says that a read on its store hangs on the disk.
	Stuck bool
	Progress
	ClockTrusted    bool   // see Writes.TrustedClocks
	HAPending       bool   // it has sweeps or parcels for a query node to carry out
	SettingsVersion uint64 // of the settings that it goes by
	// HasRows is that of those settings. GoneBack says that the shard has been restored or recovered, and has not compared its
	// series with the others' since. It does that, and stops serving meanwhile, only once it knows of rows.
	HasRows, GoneBack bool
	// Unconfirmed says that it would serve, but all of the shard's replicas have restarted, and it has yet to ask whether it has gone back.
	Unconfirmed bool
	// Gap is the downtime, in ms, that the shard leaves out of its samples' age until an operator
	// confirms it. GapEnd is the stamp at which the downtime ended.
	Gap, GapEnd int64
	Uptime      Uptime
	// Timeline is that of its log, up to SafeTime or a little further.
	Timeline Timeline
	// Changes has all that was written from the stamp asked for until SafeTime.
	Changes []Change
	// Summary is the version of its summary, or 0 if it has none.
	Summary uint64
	// ReplicaLabels are the names by which the shard's HA senders have ever named themselves. A store of cluster version 4 reports none.
	ReplicaLabels []string

	outvoted bool // set by the query node, which then uses nothing of it; see Watcher.vet
	unproven bool // likewise; see Watcher.tooEarlyFor
	strays   bool // likewise; see Watcher.trace
}

// Clocks are a query node's, in Unix ms. Shards is its running copy of the shards' clock, or 0 if it has none.
type Clocks struct{ Wall, Shards int64 }

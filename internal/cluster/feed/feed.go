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
// A read may have all stores polled at once, so as to miss no write (catchup.go).
//
// Query nodes also poll each other, so that none answers without the writes
// behind a seal that another has reported (seal.go).
package feed

import (
	"math/bits"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/wire"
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

	HiddenBefore int64 // earlier samples had expired by SafeTime

	// Applied is the index of the last entry that it has applied. No entry after Written has added a sample that could be seen.
	Applied, Written uint64
}

// A Change says that samples in [MinT, MaxT] were written, last by a log entry
// with this stamp. It may claim more than happened, never less.
type Change struct {
	MinT, MaxT int64
	Stamp      int64
	Backfill   bool
	// Lateness is LatenessOf a remote write. Unless it is 0, Shared has labels that all the
	// series have, such as a sender's external labels.
	Lateness uint8
	Shared   labels.Labels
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
	// Ceiling is the present minus the late window, where the present is the later of the shard's
	// clock and the store's wall clock. The replica's peers cannot have moved the seal past it, even
	// if the replica is cut off from them.
	Ceiling         int64
	SettingsVersion uint64 // of the settings that it goes by
	// Gap is the downtime, in ms, that the shard leaves out of its samples' age until an operator
	// confirms it. GapEnd is the stamp at which the downtime ended.
	Gap, GapEnd int64
	Uptime      Uptime
	// Timeline is that of its log, up to SafeTime or a little further.
	Timeline Timeline
	// Changes has all that was written from the stamp asked for until SafeTime.
	Changes []Change

	outvoted bool // set by the query node, which then uses nothing of it; see Watcher.vet
	unproven bool // likewise; see Watcher.tooEarlyFor
	strays   bool // likewise; see Watcher.trace
}

// Clocks are a query node's, in Unix ms. Shards is its running copy of the shards' clock, or 0 if it has none.
type Clocks struct{ Wall, Shards int64 }

type poll struct {
	epoch    uint64 // of the last report that the query node has taken in
	writable int64  // every shard was taking writes at this time
	clocks   Clocks
	settings settings.Settings // the newest that the query node knows of
	since    map[int]int64     // for each shard, the stamp from which changes are wanted

	knows   []string // the other query nodes that it reckons with
	learned int64    // the seal that it has learned
	unmet   bool     // see Watcher.unmet
}

func (p poll) encode() []byte {
	var e wire.Encoder
	e.Uint64(p.epoch)
	e.Varint(p.writable)
	e.Varint(p.clocks.Wall)
	e.Varint(p.clocks.Shards)
	p.settings.Encode(&e)
	e.Count(len(p.since))
	for shard, stamp := range p.since {
		e.Int(shard)
		e.Varint(stamp)
	}
	e.Count(len(p.knows))
	for _, name := range p.knows {
		e.String(name)
	}
	e.Varint(p.learned)
	e.Bool(p.unmet)
	return e.B
}

func decodePoll(b []byte) (poll, error) {
	d := wire.NewDecoder(b)
	p := poll{epoch: d.Uint64(), writable: d.Varint(), clocks: Clocks{d.Varint(), d.Varint()}, settings: settings.Decode(d), since: map[int]int64{}}
	for range d.Count() {
		shard := d.Int()
		p.since[shard] = d.Varint()
	}
	for range d.Count() {
		p.knows = append(p.knows, d.String())
	}
	p.learned, p.unmet = d.Varint(), d.Bool()
	return p, d.Finish()
}

type report struct {
	epoch    uint64
	clock    int64
	replicas []Replica
	pollers  map[string]int64 // the query nodes that hold a lease, each with its poll's writable
	mostSeal int64            // the least seal that was learned by one that does not know the asker; see Publisher.Serve

	settings     settings.Settings // the newest that the store knows of
	ignoredFlags []string
	setAside     []string
}

func (r report) encode() []byte {
	var e wire.Encoder
	e.Uint64(r.epoch)
	e.Varint(r.clock)
	e.Varint(r.mostSeal)
	e.Count(len(r.pollers))
	for name, writable := range r.pollers {
		e.String(name)
		e.Varint(writable)
	}
	e.Count(len(r.replicas))
	for _, replica := range r.replicas {
		e.Int(replica.Shard)
		e.Bool(replica.Leader)
		e.String(replica.Problem)
		e.String(replica.Risk)
		e.Varint(replica.SyncTime.Milliseconds())
		e.Bool(replica.Stalls)
		e.Bool(replica.Stuck)
		e.Bool(replica.Serving)
		e.Varint(replica.SafeTime)
		e.Varint(replica.Seal)
		e.Varint(replica.Lag)
		e.Varint(replica.Ahead)
		e.Varint(replica.HiddenBefore)
		e.Varint(replica.Ceiling)
		e.Uvarint(replica.SettingsVersion)
		e.Varint(replica.Gap)
		e.Varint(replica.GapEnd)
		e.Uvarint(replica.Root)
		e.String(replica.Ancestors)
		e.Uvarint(replica.History)
		replica.Uptime.encode(&e)
		replica.Timeline.Encode(&e)
		e.Uvarint(replica.Applied)
		e.Uvarint(replica.Written)
		e.Count(len(replica.Changes))
		for _, c := range replica.Changes {
			e.Varint(c.MinT)
			e.Varint(c.MaxT)
			e.Varint(c.Stamp)
			e.Bool(c.Backfill)
			e.Byte(c.Lateness)
			e.Labels(c.Shared)
		}
	}
	r.settings.Encode(&e)
	for _, texts := range [][]string{r.ignoredFlags, r.setAside} {
		e.Count(len(texts))
		for _, text := range texts {
			e.String(text)
		}
	}
	return e.B
}

func decodeReport(b []byte) (report, error) {
	d := wire.NewDecoder(b)
	r := report{epoch: d.Uint64(), clock: d.Varint(), mostSeal: d.Varint(), pollers: map[string]int64{}}
	for range d.Count() {
		name := d.String()
		r.pollers[name] = d.Varint()
	}
	for range d.Count() {
		replica := Replica{Shard: d.Int(), Leader: d.Bool(), Problem: d.String(), Risk: d.String(), SyncTime: time.Duration(d.Varint()) * time.Millisecond, Stalls: d.Bool(), Stuck: d.Bool()}
		replica.Progress = Progress{Serving: d.Bool(), SafeTime: d.Varint(), Seal: d.Varint(), Lag: d.Varint(), Ahead: d.Varint(), HiddenBefore: d.Varint()}
		if replica.Ceiling = d.Varint(); replica.Lag < 0 || replica.Ahead < 0 {
			d.Fail(wire.ErrMalformed) // a negative lag would lengthen the lease on a seal bound
		}
		replica.SettingsVersion, replica.Gap, replica.GapEnd = d.Uvarint(), d.Varint(), d.Varint()
		replica.Root, replica.Ancestors = d.Uvarint(), d.String()
		replica.History, replica.Uptime, replica.Timeline = d.Uvarint(), decodeUptime(d), DecodeTimeline(d)
		replica.Applied, replica.Written = d.Uvarint(), d.Uvarint()
		for range d.Count() {
			replica.Changes = append(replica.Changes, Change{MinT: d.Varint(), MaxT: d.Varint(), Stamp: d.Varint(), Backfill: d.Bool(), Lateness: d.Byte(), Shared: d.Labels()})
		}
		r.replicas = append(r.replicas, replica)
	}
	r.settings = settings.Decode(d)
	for _, texts := range []*[]string{&r.ignoredFlags, &r.setAside} {
		for range d.Count() {
			*texts = append(*texts, d.String())
		}
	}
	return r, d.Finish()
}

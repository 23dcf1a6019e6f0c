// Package elections chooses between the senders of an HA group as cluster version 1 did: for each series,
// on that series' own shard.
//
// It exists to replay version 1's log entries, so it must decide exactly as that release did. Do not improve it.
package elections

import (
	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Shard stores the records of one log entry, in turn.
type Shard interface {
	// Resolve returns the id of the current record's series, if it has one.
	Resolve() (id samples.ID, known bool)
	// Key returns the labels of that series, or nil if retention has removed it.
	Key(*write.Record) ([]byte, error)
	Store(*write.Record) (write.Reason, error)
	// RefuseUnlessStored returns the reason, or Accepted if the shard already has the record.
	RefuseUnlessStored(*write.Record, write.Reason) (write.Reason, error)
	// MetLimit notes that a limit on series has refused a record.
	MetLimit()
	// End stores a stale marker.
	End(id samples.ID, t int64) error
}

// An Entry applies the elections to one log entry.
type Entry struct {
	State       *State
	Shard       Shard
	Index       uint64
	Stamp, Seal int64
	Backfill    bool
	Cramped     bool // queries held the leader's memory for elections

	Takeovers int // how many series have changed hands

	// The last sender that a record had, and whether its takeovers must wait.
	sender write.Sender
	waits  bool
}

// Advance moves from the last entry's stamp to the next one's. Every shard took writes through writable, unless that is 0.
func (es *State) Advance(last, stamp, writable int64) { es.comeback.advance(last, stamp, writable) }

// Store stores a sample from an HA group, if its sender is elected. Only a sample that is stored gives its sender a tenure.
//
// What it does to the elections depends only on them, and never on which samples or series there are:
// a second try finds the elections as the first did, but also finds what the first has stored.
func (a *Entry) Store(r *write.Record) (write.Reason, error) {
	es := a.State
	if r.Sender != a.sender {
		a.sender = r.Sender
		a.waits = !a.Backfill && es.comeback.hear(r.Sender, r.T, a.Stamp)
	}
	o := offer{sender: r.Sender, t: r.T, marker: isMarker(r), zero: r.Histogram == nil && r.F == 0, backfill: a.Backfill}
	id, known := a.Shard.Resolve()
	if !known || es.of(id) == nil {
		return a.startElection(r, o)
	}
	e := es.open(id, a.Index, a.Stamp)
	g := es.openGround(e.home, a.Index, a.Stamp)
	es.seat(e, o.sender)
	e.hear(g, o)
	if e.drops(g.target, o) || e.defers(g, o) {
		if o.marker && !a.Backfill {
			if err := a.hold(id, e, g.target, r.T); err != nil {
				return write.Accepted, err
			}
		}
		return a.standBy(r, o.marker || e.borders(o))
	}
	holder := e.deposes(o)
	if holder != 0 && a.waits && holder.Outranks(o.sender) && r.T > a.Seal+comebackWait { // A sample does not wait until it is sealed.
		return write.TakeoverWaits, nil
	}
	if reason, err := a.Shard.Store(r); reason != write.Accepted || err != nil {
		return reason, err
	}
	es.keep(e, g, o)
	if holder != 0 && !o.marker {
		a.Takeovers++
	}
	return write.Accepted, nil
}

// startElection is Store for a series that has no election. It gets one with its first stored sample.
func (a *Entry) startElection(r *write.Record, o offer) (write.Reason, error) {
	es := a.State
	key, err := a.Shard.Key(r)
	if err != nil {
		return write.Accepted, err
	}
	if key == nil {
		return a.Shard.Store(r)
	}
	home, hash := homeOf(r.Group, key), xxhash.Sum64(key)
	if es.defers(home, hash, o, a.Stamp) {
		return a.standBy(r, true)
	}
	switch fits := es.fits(home); {
	case !fits && es.lean:
		a.Shard.MetLimit()
		return a.Shard.RefuseUnlessStored(r, write.HALimit)
	case !fits || a.Cramped:
		return write.NoMemory, nil
	}
	if reason, err := a.Shard.Store(r); reason != write.Accepted || err != nil {
		return reason, err
	}
	id, _ := a.Shard.Resolve()
	e, g := es.start(id, home, hash, a.Index, a.Stamp), es.openGround(home, a.Index, a.Stamp)
	e.hear(g, o)
	es.keep(e, g, o)
	return write.Accepted, nil
}

// standBy drops a sample. The rule may have changed its mind about one that comes again, so it looks if it may be stored.
func (a *Entry) standBy(r *write.Record, mayBeStored bool) (reason write.Reason, err error) {
	reason = write.Standby
	if mayBeStored {
		reason, err = a.Shard.RefuseUnlessStored(r, reason)
	}
	return reason, err
}

// isMarker reports whether a record is a stale marker.
func isMarker(r *write.Record) bool {
	if r.Histogram == nil {
		return value.IsStaleNaN(r.F)
	}
	h, _, err := write.ParseHistogram(r.Histogram)
	return err == nil && value.IsStaleNaN(h.Sum)
}

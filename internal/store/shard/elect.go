package shard

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/elections"
)

// A room is the memory that a replica has for its shard's elections. The leader's is in each entry, so that all decide alike.
//
// An election that a series needs comes before what only refines one, and an active series before an idle one.
// A series is refused only when neither is left to give up, and only if its job or its metric has more than its share.
type room struct {
	bytes   int64 // what they may take in all, beside the node's other shards
	cramped bool  // queries hold some of that for now
}

// reserveElections accounts for the memory that elections take. While it cannot, the entries that this replica
// proposes start no more of them.
func (m *Machine) reserveElections() {
	share := m.config.Elections
	decided, besides := m.elections.Memory()
	more := decided + besides - m.reserved
	if more < 0 {
		share.Release(-more)
	}
	cramped := more > 0 && !share.Reserve(more)
	if !cramped {
		m.reserved += more
	}
	m.room.Store(&room{m.reserved + share.Left() - besides, cramped})
}

// openElections prepares the elections for the entry's records, and stores the stale markers that are due.
func (a *entryWriter) openElections() error {
	a.electing = elections.Entry{State: &a.elections, Shard: electorate{a}, Index: a.index, Stamp: a.stamp, Seal: a.seal.through, Backfill: a.Backfill, Cramped: a.header.cramped}
	return a.electing.SettleEndings()
}

// An electorate is an entryWriter as an elections.Shard.
type electorate struct{ *entryWriter }

func (a electorate) Resolve() (samples.ID, bool) {
	known := a.resolve()
	return a.id, known
}

func (a electorate) Key(r *write.Record) ([]byte, error) {
	if a.key != nil {
		return a.key, nil
	}
	if result, err := a.check(r); err != nil || result == samples.Unknown || result == samples.Expired {
		return nil, err
	}
	return a.seriesKey(), nil
}

func (a electorate) Store(r *write.Record) (write.Reason, error) { return a.store(r) }

func (a electorate) RefuseUnlessStored(r *write.Record, reason write.Reason) (write.Reason, error) {
	return a.refuseUnlessStored(r, reason)
}

func (a electorate) MetLimit() { a.limitedAt = a.stamp }

func (a electorate) End(id samples.ID, t int64) error {
	result, err := a.db.Append(id, t, math.Float64frombits(value.StaleNaN))
	if err == nil && result == samples.Stored {
		a.changes.note(t, false)
	}
	return err
}

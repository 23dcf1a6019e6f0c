package shard

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/elections"
)

// inheritElections starts the rulings of cluster version 2 from the elections of version 1, which ends with the last entry.
func (m *Machine) inheritElections() { m.ruling.Book.Inherit(m.stamp, m.elections.Veterans()) }

// openElections prepares the elections for the entry's records, and stores the stale markers that are due.
func (a *entryWriter) openElections() error {
	switch {
	case a.version == version.V1:
		if a.elections.Resize(a.header.room.bytes) {
			a.lapsed = a.limitedAt
		}
	case !a.elections.Empty() && a.seal.Through > a.ruling.Book.Upgraded()+2*write.MaxAhead.Milliseconds():
		a.elections = elections.New() // All that version 1 stored is sealed.
	}
	a.electing = elections.Entry{State: &a.elections, Shard: electorate{a}, Index: a.index, Stamp: a.stamp, Seal: a.seal.Through, Backfill: a.Backfill, Cramped: a.header.cramped}
	return a.electing.SettleEndings()
}

// storeFromGroup is store for a sample from an HA group. After version 1, a query node sends it only if a ruling has kept it.
func (a *entryWriter) storeFromGroup(r *write.Record) (write.Reason, error) {
	if a.version == version.V1 {
		return a.electing.Store(r)
	}
	return a.electing.StoreUnlessCovered(r)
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
		a.changes.Note(t)
	}
	return err
}

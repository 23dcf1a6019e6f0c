package shard

import (
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A row is consecutive records that are floats of one time, name their series by id, and have no sender. The samples of a
// scrape come so. All that depends only on their time is decided once, and those of a row that are the newest samples of active
// series are stored together. Every other record goes through admit, which would do the same with these.

// rows has the ids and the values of the records that a reader has returned together, by their places.
type rows struct {
	ids    [write.RecordsAtOnce]samples.ID
	values [write.RecordsAtOnce]float64
	ends   [write.RecordsAtOnce]uint16 // the place after the last record of the same row; a record's own if it is in none
}

func (r *rows) find(records []write.Record) {
	end := len(records)
	for i := len(records) - 1; i >= 0; i-- {
		record := &records[i]
		if record.ID == 0 || record.Sender != 0 || record.Histogram != nil {
			end = i
		} else if end > i+1 && record.T != records[i+1].T {
			end = i + 1
		}
		r.ids[i], r.values[i], r.ends[i] = samples.ID(record.ID-1), record.F, uint16(end)
	}
}

// storeRow stores the records from some place on, for as long as they are a row and nothing is unusual. It returns how many.
func (a *entryWriter) storeRow(r *rows, records []write.Record, from int) int {
	t, end := records[from].T, int(r.ends[from])
	if end == from || !a.admitsAny(t) {
		return 0
	}
	n := a.db.AppendRow(t, r.ids[from:end], r.values[from:end])
	if n == 0 {
		return 0
	}
	a.key, a.id = nil, r.ids[from+n-1]
	a.noteStored(r.ids[from:from+n], t, false)
	a.hashSamples(records[from : from+n])
	return n
}

// admitsAny reports whether admit would hand a sample of any series at this time to store. A backfill makes few series active, so it has no rows.
func (a *entryWriter) admitsAny(t int64) bool {
	return t <= min(a.stamp, a.After)+a.maxAhead && t >= a.expiry.oldest(a.settings) && t > max(a.seal.through, a.tombstones.all.last) &&
		a.After > a.lapsed && len(a.barred) == 0 && !a.Backfill
}

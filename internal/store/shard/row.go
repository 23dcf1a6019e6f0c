package shard

import "github.com/fanoutdb/fanout/internal/cluster/write"

// applyRow decides once all that depends only on a row's time, and stores together those of its samples that are
// the newest of active series. Any other goes through admit, which would do the same with these.
func (a *entryWriter) applyRow(row *write.Row) error {
	if row.Record != nil {
		return a.applyRecord(row.Record)
	}
	t, ids, values, admitted := row.T, row.IDs, row.Values, a.admitsAny(row.T)
	for len(ids) > 0 {
		n := 0
		if plain := a.unheld(ids); admitted && len(plain) > 0 {
			n = a.db.AppendRow(t, plain, values[:len(plain)])
		}
		if n > 0 {
			a.key, a.id, a.records = nil, ids[n-1], a.records+n
			a.noteStored(ids[:n], t, false)
			a.hashRow(ids[:n], t, values)
		}
		if n == len(ids) {
			break
		}
		a.single = write.Record{ID: uint64(ids[n]) + 1, T: t, F: values[n]}
		if err := a.applyRecord(&a.single); err != nil {
			return err
		}
		ids, values = ids[n+1:], values[n+1:]
	}
	return nil
}

// admitsAny reports whether admit would hand a sample of any series at this time to store. A backfill makes few series active, so it is left out.
func (a *entryWriter) admitsAny(t int64) bool {
	return t <= min(a.stamp, a.After)+a.maxAhead && t >= max(a.expiry.oldest(a.settings), a.shorter.refused.Latest()) && t > max(a.seal.Through, a.tombstones.all.last) &&
		a.After > a.lapsed && len(a.barred) == 0 && !a.Backfill
}

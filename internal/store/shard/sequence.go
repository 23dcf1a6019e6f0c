package shard

import (
	"math"

	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// applySequence takes more floats of the current series, in time order. If they are a backfill of history that the
// series lacks, it stores them together. Otherwise each goes through admit, which would do the same with those.
func (a *entryWriter) applySequence(s *write.Sequence) (err error) {
	times, values, stored := s.Times, s.Values, false
	if first, last := times[0], times[len(times)-1]; a.Backfill && a.key == nil && a.admitsHistory(first, last) {
		a.summarizeBackfill(first)
		a.summarizeBackfill(last)
		if stored, err = a.db.AppendSequence(a.id, s.Chunk, len(times)); err != nil {
			return err
		}
	}
	if !stored {
		for i := 0; i < len(times) && err == nil; i++ {
			a.single = write.Record{T: times[i], F: values[i]}
			err = a.applyRecord(&a.single)
		}
		return err
	}
	sum := a.sampleSum
	for i, t := range times {
		sum = sumWith(sum, 0, t, math.Float64bits(values[i]))
	}
	a.sampleSum, a.records, a.stored = sum, a.records+len(times), a.stored+len(times)
	a.changes.NoteBackfilled(a.id, times)
	return nil
}

// admitsHistory reports whether admit would hand a backfill's samples between two times to store, and
// that would do nothing for them but append them and note the change.
func (a *entryWriter) admitsHistory(first, last int64) bool {
	return last <= min(a.stamp, a.After)+a.maxAhead && first >= a.expiry.oldest(a.settings) && !a.hasExpired(first) && a.After > a.lapsed && len(a.barred) == 0 &&
		!a.activates(last) && (a.stamp > a.sweepsUntil || last+ha.Lookback < a.seal.Through)
}

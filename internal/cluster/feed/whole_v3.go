package feed

import (
	"math"

	"github.com/fanoutdb/fanout/internal/base/version"
)

// Up to release 0.3.0, a shard did not record how far it had ever deleted. Each replica has inferred that from a checkpoint,
// and has come out too low if a backfill had reopened those hours. So in a cluster of that age, shards that differ may all be whole.
// The rise to version 5 settles this for good, by Settings.PartialBefore.

// Past has what a replica knows of how its shard came to lack some hours. Release 0.4.0-pre reports none of it.
type Past uint8

const (
	PastReported Past = 1 << iota
	Restored          // or recovered
	Reopened          // a backfill has gone into hours that it had deleted
)

// GuessedBefore returns the time before which replicas differ in what they lack only as far as can be told from such guesses, or else 0.
func (w *Watcher) GuessedBefore() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.guessedBefore(), 0)
}

// guessedBefore believes a difference only if some shards have been restored and others have not. At version 3 a backfill
// excuses that too, since 0.3.0 has shown those hours. At version 4 the restore may have come later, and they have been hidden.
func (w *Watcher) guessedBefore() int64 {
	if w.settings.FoundedAt >= version.V4 || w.settings.ClusterVersion >= version.V5 {
		return math.MinInt64
	}
	some, all := Past(0), ^Past(0)
	least, most := int64(math.MaxInt64), int64(math.MinInt64)
	hidden := int64(math.MinInt64)
	for _, s := range w.stores {
		for i := range s.replicas {
			if r := &s.replicas[i]; r.Serving && w.fits(r) {
				some, all = some|r.Past, all&r.Past
				least, most = min(least, r.LacksBefore), max(most, w.shards[r.Shard].best.LacksBefore)
				hidden = max(hidden, r.HiddenBefore)
			}
		}
	}
	partlyRestored := some&Restored != all&Restored
	refilled := some&Reopened != 0 && w.settings.ClusterVersion < version.V4
	if least >= most || most <= hidden || all&PastReported == 0 || partlyRestored && !refilled {
		return math.MinInt64
	}
	return most
}

package shard

import (
	"time"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A series stays in the index until its last sample is deleted. So the limit on stored series, active
// or idle, grows with retention. It never passes what the stores have memory for.
const (
	// replacementsPerDay is how often each active series may be replaced by a new one.
	replacementsPerDay = 3
	// leastStoredPerActive was the whole rule in cluster version 1.
	leastStoredPerActive = 5
	// storedCopies is how many times a series may be stored in a shard that has HA senders' copies, memory allowing.
	storedCopies = 2
)

// storedPerActive returns how many series a shard may store for each that may be active.
func storedPerActive(retention time.Duration) int64 {
	const day = 24 * time.Hour
	days := int64((retention-1)/day) + 2 // Expired samples are kept for one more day.
	return max(1+replacementsPerDay*days, leastStoredPerActive)
}

// storedLimit returns a shard's limit on stored series. room is how many its leader has memory for, or 0 if that is not known.
func storedLimit(v version.Cluster, s settings.Settings, room int64) write.StoredLimit {
	if v < version.V2 {
		return write.StoredLimit{Series: s.MaxSeries * leastStoredPerActive}
	}
	allowed := s.MaxSeries * storedPerActive(s.LongestRetention())
	if room > 0 && (allowed == 0 || room < allowed) {
		return write.StoredLimit{Series: room, ByMemory: true}
	}
	return write.StoredLimit{Series: allowed}
}

// storedRoom returns how many stored series this replica has memory for.
func (m *Machine) storedRoom() int64 {
	if m.config.HeadBytes == nil {
		return 0
	}
	return m.config.HeadBytes() / samples.StoredSeriesBytes
}

// limitStored sets the limit on stored series for an entry, and returns it.
func (m *Machine) limitStored(h header) write.StoredLimit {
	allowed := m.settings
	if m.limiter.hasCopies {
		allowed.MaxSeries *= storedCopies
	}
	limit := storedLimit(h.version, allowed, h.storedRoom)
	if m.limiter.setStored(limit.Series) && h.version >= version.V2 {
		m.lapsed = m.limitedAt // as in makeRoom
	}
	return limit
}

// loadStoredLimit takes the limit from a checkpoint. One of cluster version 1 has none.
func (m *Machine) loadStoredLimit(saved int64) {
	if m.reached < version.V2 {
		saved = storedLimit(m.reached, m.settings, 0).Series
	}
	m.limiter.setStored(saved)
}

// setStored sets the limit on stored series, and reports whether it has changed.
func (l *limiter) setStored(series int64) bool {
	if l.limits[samples.StoredSeries].Shard == series {
		return false
	}
	l.limits[samples.StoredSeries].Shard, l.changed = series, true
	l.full[samples.StoredSeries].forget()
	return true
}

// beforeExpiry takes the series that are about to be forgotten out of the tally of stored ones.
// Counting the rest again would hold up the shard's writes for seconds, every hour.
func (l *limiter) beforeExpiry(deleteBefore int64) {
	t := l.tallies[samples.StoredSeries]
	if t == nil || deleteBefore <= l.db.Deleted() {
		return
	}
	l.full[samples.StoredSeries].forget()
	l.tallies[samples.StoredSeries] = nil // A damaged file may end the count half way.
	l.count(t, l.db.Expiring(deleteBefore), -1)
	l.tallies[samples.StoredSeries] = t
}

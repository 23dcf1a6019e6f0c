package shard

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
)

// expire hides, shows again and deletes samples, as of an entry. That is no change for the
// feed to report, since reads and caches go by a bound of their own (feed.Demand).
func (m *Machine) expire(e replica.Entry) error {
	switch deleted := m.expiry.deleted; {
	case m.reached < version.V3:
		m.expiry.advance(e.Stamp, e.Wall, m.settings)
	case e.Recovery != m.recovery: // A raise of retention may be among the entries that were lost.
		m.expiry.age(e.Stamp, e.Wall, m.settings)
		m.expiry.restartDay()
	case m.config.Shard == settings.DecidingShard:
		m.expiry.advance(e.Stamp, e.Wall, m.settings)
		if m.expiry.deleted > deleted && m.settings.Version > 0 {
			m.settings.Floors = m.settings.Floors.With(settings.Floor{Version: m.settings.Version, Before: m.expiry.deleted})
		}
	default:
		m.expiry.age(e.Stamp, e.Wall, m.settings)
	}
	m.expireSamples()
	return m.ageShorter(e.Recovery != m.recovery)
}

func (m *Machine) noteRestore(e replica.Entry) {
	if e.Recovery != m.recovery && m.reached >= version.V3 && m.config.Shard != settings.DecidingShard {
		m.expiry.restored = true
	}
}

// followFloors deletes what the floors of an entry's settings say, before those settings can raise retention.
// It returns the floors that the shard then has.
func (m *Machine) followFloors(offered settings.Settings) settings.Floors {
	own := m.settings
	isNews := offered.Version > own.Version || offered.Version == own.Version && offered.Floors[0].Follows(own.Floors[0])
	if !isNews || m.config.Shard == settings.DecidingShard {
		return own.Floors
	}
	// A restore may be meant to undo the floors of a retention that has since been raised. Cluster version 2 does not note one.
	restored := m.expiry.restored || own.Version > 0 && own.ClusterVersion < version.V3
	m.expiry.restored = false
	floors := offered.Floors
	for _, f := range offered.Floors {
		// The shard's settings came with every floor of an earlier version. Any other is that of a restored deciding
		// shard, which may have gone by a retention that had long been raised.
		if f.Follows(own.Floors[0]) && f.Version >= own.Version {
			if restored && f.Version < offered.Version {
				f.Before = min(f.Before, m.expiry.expiredBefore(offered))
			}
			// A restored shard has its own day, in which the deciding one may be restored too, and so take the floor back.
			// It leaves that floor unheard of, and so still obeys it before any later settings that have it.
			if due := m.expiry.dueBefore(); m.recovery != 0 && f.Version == offered.Version && due < f.Before {
				f.Before, floors = due, own.Floors
			}
			m.expiry.deleteBefore(f.Before)
			m.expireSamples()
		}
	}
	m.settings.Floors = floors
	return floors
}

// HasGoneBack reports whether the shard has ever been restored or recovered.
func (r *Replica) HasGoneBack() bool { return r.machine.shown.Load().recovery != 0 }

// AwaitsFloor reports whether the shard has samples that only lack the deciding shard's word to be deleted.
// A restored one may have, and must hear of that before retention is raised.
func (r *Replica) AwaitsFloor() bool { return r.machine.shownPolicy.Load().awaitsFloor }

func (m *Machine) expireSamples() {
	m.expiry.lacksBefore = max(m.expiry.lacksBefore, m.deletedBefore())
	m.limiter.beforeExpiry(m.deletedBefore())
	if m.mayEndSeries(func() { m.db.Expire(m.expiry.hidden(), m.deletedBefore()) }) {
		m.makeRoom()
	}
	m.expireCold()
}

// inferLacksBefore stands in for expiry.lacksBefore in a checkpoint of release 0.3.0 or earlier. The DB's own bound is the
// same, unless a backfill has moved it back. The floors then still tell, but a restored shard may have known some without obeying them.
func (m *Machine) inferLacksBefore() int64 {
	before := max(m.expiry.deleted, m.db.Deleted())
	for _, f := range m.settings.Floors {
		if f.Version > 0 && (m.recovery == 0 || m.config.Shard == settings.DecidingShard) {
			before = max(before, f.Before)
		}
	}
	return before
}

// past lets query nodes tell how far to trust that.
func (m *Machine) past() feed.Past {
	past := feed.PastReported
	if m.recovery != 0 {
		past |= feed.Restored
	}
	if m.db.Deleted() < m.expiry.lacksBefore {
		past |= feed.Reopened
	}
	return past
}

// reopen has the DB take samples of times that it had deleted, now that retention reaches back to them again. It holds
// up the shard's writes, so it is left until a backfill needs it.
func (m *Machine) reopen() error {
	if err := m.flushAll(); err != nil {
		return err
	}
	reopen := m.db.Reopen
	if m.cold.Load() != nil {
		reopen = m.db.ReopenCold
	}
	if err := reopen(m.expiry.deleted); err != nil {
		return err
	}
	m.db.Expire(m.expiry.hidden(), m.expiry.deleted)
	return m.ageShorter(false)
}

// refills reports whether a backfill's records may have a sample that is inside retention, of a time that the DB has deleted.
func (m *Machine) refills(records []byte) bool {
	deleted := int64(retention.None)
	if m.db.Deleted() > m.expiry.deleted {
		deleted = m.db.Deleted()
	}
	if m.shorter.raised && m.cold.Load() == nil {
		deleted = max(deleted, m.db.Retired().Latest())
	}
	return deleted > m.expiry.hidden() && hasSampleIn(records, m.expiry.hidden(), deleted)
}

// hasSampleIn reports whether any of some records is from one time up to another.
func hasSampleIn(encoded []byte, from, to int64) bool {
	reader := write.NewRecordReader(encoded)
	defer reader.Release()
	for records := reader.Next(); len(records) > 0; records = reader.Next() {
		if slices.ContainsFunc(records, func(r write.Record) bool { return from <= r.T && r.T < to }) {
			return true
		}
	}
	return false
}

// A Policy is what a replica goes by in keeping samples.
type Policy struct {
	SettingsVersion uint64
	HiddenBefore    int64 // earlier samples have expired
	DeletedBefore   int64 // and these cannot be brought back
	LacksBefore     int64 // see expiry
	Past            feed.Past
	Gap             Gap
	Cuts, DueCut    retention.EncodedHorizons // those that it has obeyed, and in the deciding shard the next
	confirmed       int64                     // see expiry
	awaitsFloor     bool
}

func (m *Machine) showPolicy() {
	if old := m.shownSettings.Load(); old == nil || *old != m.settings {
		m.shownSettings.Store(new(m.settings))
	}
	now := Policy{m.settings.Version, m.expiry.hidden(), m.expiry.deleted, m.expiry.lacksBefore, m.past(), m.expiry.gap, m.settings.Retentions.Cuts, m.shorter.due, m.expiry.confirmed, m.expiry.isDue() || m.expiry.restored}
	old := m.shownPolicy.Load()
	if old != nil && *old == now {
		return
	}
	m.shownPolicy.Store(new(now))
	if now.Gap.Millis > 0 && (old == nil || old.Gap != now.Gap) {
		m.config.Logger.Warn("the shard seems to have been down for over a day, which expires nothing until you check the clocks and run `fanout settings --confirm-gap`",
			"gap", time.Duration(now.Gap.Millis)*time.Millisecond)
	}
}

package shard

import (
	"fmt"
	"runtime/debug"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/seal"
)

func (m *Machine) header(origin write.Origin) header {
	return header{
		version:  m.Version(),
		Origin:   origin,
		offered:  m.config.Settings(),
		sealNews: m.news.Get(),
		proposer: m.proposer.Load(),
		room:     *m.room.Load(),
		ids:      *m.shownIDs.Load(),
		hash:     *m.shownHash.Load(),

		storedRoom:      m.storedRoom(),
		leaderConfirmed: m.confirmed.Load(),
	}
}

// Tick returns an entry with no records, which keeps the seal moving.
func (m *Machine) Tick() []byte { return m.tickOffering(m.config.Settings()) }

func (m *Machine) tickOffering(s settings.Settings) []byte {
	h := m.header(write.Origin{})
	h.offered, h.ids = s, numbering{}
	var e wire.Encoder
	h.encode(&e)
	return e.B
}

// Apply stores an entry's samples. After an error it may be called again with the same entry.
func (m *Machine) Apply(e replica.Entry) (result any, err error) {
	err = m.guard(func() (err error) {
		result, err = m.apply(e)
		return err
	})
	return result, err
}

// guard runs work that uses the DB's writer. It fails if any damage has been found by the end of that.
func (m *Machine) guard(work func() error) (err error) {
	defer func() { err = markCorrupt(err) }()
	defer m.db.Catch(debug.SetPanicOnFault(true), &err)
	return work()
}

func (m *Machine) apply(e replica.Entry) (any, error) {
	if e.Previous != 0 && e.Previous != m.stamp {
		return nil, replica.ErrDiverged
	}
	d := wire.NewDecoder(e.Data)
	a := entryWriter{Machine: m, header: decodeHeader(d), index: e.Index, stamp: e.Stamp, inRecovery: e.Recovery}
	if err := d.Err(); err != nil {
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	if err := m.lineage.check(a.ids); err != nil {
		m.config.Metrics.samples.CountCorruption()
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	if err := m.prepareFor(m.versionAfter(a.header)); err != nil {
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	m.db.BeginEntry(e.Index)
	m.timeline.begin(a.header.proposer, e.Recovery != m.recovery)
	m.reach(m.versionAfter(a.header), e.Stamp)
	m.noteRestore(e)
	if err := m.adopt(a.offered); err != nil {
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	a.receipt.Stored = m.limitStored(a.header)
	m.elections.Advance(m.expiry.lastStamp, e.Stamp, a.header.sealNews.Writable)
	err := m.expire(e)
	if err == nil && a.Backfill && m.refills(d.B) {
		err = m.reopen()
	}
	if err != nil {
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	earliest, latest := m.present(e)
	clockTrusted := a.sealNews.ClockTrusted || m.seal.IsNew()
	stood := m.seal.Clock
	m.advanceSeal(e, a.header, earliest)
	a.advanceCold()
	m.tombstones.follow(m.seal.Through)
	m.endGraves()
	a.maxAhead = latest + write.MaxAhead.Milliseconds() - e.Stamp
	// The seal's clock stands still while senders cannot write, so an outage makes no series idle.
	began := m.period.began
	newPeriod := m.period.advance(m.seal.Clock, m.settings.SeriesIdleAfter.Milliseconds())
	if a.followBacklog(stood, earliest, newPeriod); newPeriod {
		m.db.EndPeriod()
		m.counts.endPeriod()
		m.forgetHolds()
		m.summarizer.endPeriod(began, m.period.began)
		if a.version == version.V1 {
			m.elections.EndPeriod(began, m.seal.Through)
		}
		m.makeRoom()
	}
	m.tidyGroups()
	written := m.written.Swap(e.Index) // before any of its samples can be seen
	err = a.advanceHA()
	a.receipt.Moved = (len(d.B)+len(a.Pulses) > 0 || a.Exemplars != nil) && !m.owned.Takes(a.Range)
	if err == nil && !a.receipt.Moved {
		err = commands[a.kind](&a, d.B)
	}
	a.nameChanges()
	a.noteColdChanges()
	a.noteUntoldChanges()
	if len(m.changes.Pending()) == 0 {
		m.written.Store(written)
	}
	m.settling.Note(m.changes.Pending())
	m.changes.Commit(e.Stamp) // even after an error: a second try will not store those samples again
	if err != nil {
		m.elections.RollBack()
		return nil, fmt.Errorf("log entry %d: %w", e.Index, err)
	}
	m.elections.Commit()
	if !m.shown.Load().usesRows && m.shownIDs.Load().next > 0 { // If rows begin here, this stands for all earlier endings.
		m.noteEnding()
	}
	m.lineage.commit()
	m.showIDs()
	a.checkAgreement()
	m.reserveHA()
	m.fitExtras()
	// A query node may have read what a recovery has lost, without having heard of it yet.
	m.timeline.advance(a.header.proposer, e.Recovery != m.recovery)
	m.leads.advance(e.Lead, e.Index)
	m.applied, m.stamp, m.recovery = e.Index, e.Stamp, e.Recovery
	m.wallOffset.Store(e.Wall - e.Stamp)
	m.showSummary()
	m.heardConfirmed = a.leaderConfirmed
	m.showEntry(clockTrusted)
	if m.config.OnMustCatchUp != nil && m.mustCatchUp() {
		m.config.OnMustCatchUp()
	}
	m.showPolicy()
	m.limiter.publish()
	m.counts.publish()
	m.recentRefusals.lapse(m.lapsed)
	m.config.Metrics.count(a.outcome)
	if m.db.Due() || m.unflushed.Load() || m.upgradeUnsaved() || m.Durable() < m.saveThrough {
		m.startCheckpoint()
	}
	era := m.timeline.reached()
	a.receipt.Era, a.receipt.InEra, a.receipt.Index, a.receipt.Stamp, a.receipt.Seal = era.ID, era.Entries, e.Index, e.Stamp, m.seal.Through
	a.receipt.Limits, a.inForce = write.SeriesLimits(activeLimits(m.settings)), m.settings
	if a.version >= version.V3 {
		a.receipt.NextSerial = serialOf(m.lineage.last().next)
	}
	return a.outcome, nil
}

// present returns the earliest and the latest time that it may be at an entry.
//
// Where the shard's clock and the wall clocks disagree, either may be right. A refusal cannot be
// undone, so a sample is refused as too old only by the earlier clock, and as too new only by the
// later one. An unconfirmed gap that is longer than retention is more likely a wrong clock than an
// outage. It is left out, since moving the seal over it would refuse all writes for that long.
func (m *Machine) present(e replica.Entry) (earliest, latest int64) {
	stamp := e.Stamp
	if gap := m.expiry.gap.Millis; gap > m.settings.LongestRetention().Milliseconds() {
		stamp -= gap
	}
	return min(stamp, e.Wall), max(stamp, e.Wall)
}

func (m *Machine) wouldAdopt(offered settings.Settings) bool {
	return offered.Version > m.settings.Version || m.settings == (settings.Settings{})
}

// adopt puts the settings of an entry in force, if they are newer.
func (m *Machine) adopt(offered settings.Settings) error {
	offered.Floors = m.followFloors(offered)
	if m.wouldAdopt(offered) {
		if m.config.Shard == settings.DecidingShard && m.settings.Version == 0 {
			offered = m.founded(offered)
		}
		if err := m.obeyCuts(offered); err != nil {
			return err
		}
		m.settings = offered
		m.makeRoom()
		m.config.OnSettings(offered)
	}
	return nil
}

// makeRoom has the limiter count active series afresh. It is called after anything that may have shrunk a population
// of series, or raised its limits.
func (m *Machine) makeRoom() {
	m.lapsed = m.limitedAt
	m.limiter.reset(samples.ActiveSeries, m.settings)
	m.counts.restart(m.db, m.lineage.now.next)
}

func (m *Machine) showIDs() {
	if old := m.shownIDs.Load(); old == nil || *old != m.lineage.last() {
		m.shownIDs.Store(new(m.lineage.last()))
	}
}

// advanceSeal moves the seal, and all that follows its clock, to an entry.
func (m *Machine) advanceSeal(e replica.Entry, h header, earliest int64) {
	if m.seal.IsNew() && h.proposer == m.proposer.Load() { // this process has begun the shard, and is not replaying that
		m.news.Add(seal.News{ClockTrusted: true})
	}
	stood := m.seal.Clock
	m.seal.Advance(h.version, e, earliest, h.sealNews, m.settings.LateWindow.Milliseconds())
	m.settling.Advance(e.Stamp)
	m.uptime.Store(new(m.uptime.Load().Advance(stood, m.seal.Clock)))
}

package shard

import (
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/store/shard/elections"
	"github.com/fanoutdb/fanout/internal/store/shard/seal"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// A part is some of the state that a checkpoint has beside the samples. Only parts are saved,
// so whatever is saved has had to say what a split, a deletion and a restore do to it.
type part interface {
	reset(m *Machine) // as in a shard that has applied nothing
	save(m *Machine, s *shardpb.State)
	load(m *Machine, s *shardpb.State) error

	// bequeath turns what save has written into the state of a child. It may be called again, or never.
	bequeath(m *Machine, s *shardpb.State, b topology.Birth)
	// shed drops what has gone to a child.
	shed(m *Machine, b topology.Birth)
	// erase drops the labels of some series, and whatever could bring them back. The DB has them until the last part.
	erase(a *entryWriter, ids *index.Set)
	// restored drops what no longer holds once the state has come out of a backup.
	restored(m *Machine)
}

// parts are always taken in this order, and each may rely on those before it.
var parts = []part{
	pastPart{}, timePart{}, hashesPart{}, settingsPart{}, shorterPart{}, lapsePart{}, backlogPart{}, lineagePart{},
	changesPart{}, turnsPart{}, rulingsPart{}, ungroupedPart{}, electionsPart{}, ruleGroupsPart{}, tablePart{},
	tombstonesPart{}, fencePart{}, exemplarsPart{}, holdsPart{}, coldPart{}, deletionPart{},
}

// A part embeds these to say that an operation leaves it as it is.
type (
	sameInBothHalves struct{}
	hasNoLabels      struct{}
	outlivesBackups  struct{}
)

func (sameInBothHalves) bequeath(*Machine, *shardpb.State, topology.Birth) {}
func (sameInBothHalves) shed(*Machine, topology.Birth)                     {}
func (hasNoLabels) erase(*entryWriter, *index.Set)                         {}
func (outlivesBackups) restored(*Machine)                                  {}

// pastPart says which log has led to the state.
type pastPart struct {
	sameInBothHalves
	hasNoLabels
}

func (pastPart) reset(m *Machine) {
	m.reached, m.recovery = 0, 0
	m.timeline.reset(0, nil)
	m.leads.reset(nil)
	m.setHash(applyHash{})
}

func (pastPart) save(m *Machine, s *shardpb.State) {
	s.Version, s.Recovery, s.Hash = uint32(m.reached), m.recovery, m.shownHash.Load().proto()
	s.Proposer, s.Eras, s.Leads = m.timeline.proposer, m.timeline.proto(), m.leads.proto()
}

func (pastPart) load(m *Machine, s *shardpb.State) error {
	m.setPast(s)
	m.setHash(applyHashOf(s.Hash))
	m.reached, m.limiter.identifier = version.Cluster(s.Version), identifier(s.Version)
	return nil
}

// Caches may hold what came after the backup.
func (pastPart) restored(m *Machine) { m.timeline.reset(0, nil) }

// timePart has all that moves with the shard's clock.
type timePart struct {
	sameInBothHalves
	hasNoLabels
	outlivesBackups
}

func (timePart) reset(m *Machine) {
	m.stamp, m.seal, m.settling, m.expiry, m.period = 0, seal.New(), seal.Settling{}, newExpiry(), period{}
}

func (timePart) save(m *Machine, s *shardpb.State) {
	s.Stamp, s.Seal, s.Settling, s.Expiry = m.stamp, m.seal.Proto(), m.settling.Proto(), m.expiry.proto()
	s.Period = &shardpb.Period{Began: m.period.began, Last: m.period.last, Elapsed: m.period.elapsed}
}

func (timePart) load(m *Machine, s *shardpb.State) error {
	m.stamp, m.seal, m.settling, m.expiry = s.Stamp, seal.Of(s.Seal), seal.SettlingOf(s.Settling), expiryOf(s.Expiry)
	m.period = period{began: s.Period.GetBegan(), last: s.Period.GetLast(), elapsed: s.Period.GetElapsed()}
	return nil
}

// hashesPart says which shard this is.
type hashesPart struct {
	hasNoLabels
	outlivesBackups
}

func (hashesPart) reset(m *Machine) { m.owned = Hashes{Range: m.config.FirstRange} }

func (hashesPart) save(m *Machine, s *shardpb.State) {
	s.Cluster, s.Shard, s.Births = m.config.Cluster, uint32(m.config.Shard), m.owned.proto()
}

func (hashesPart) load(m *Machine, s *shardpb.State) error {
	m.owned = hashesAfter(m.config.Shard, m.config.FirstRange, birthsOf(s.Births))
	return nil
}

func (hashesPart) bequeath(m *Machine, s *shardpb.State, b topology.Birth) {
	_, owned := m.owned.Divide(b)
	s.Shard, s.Births = uint32(b.Child), owned.proto()
}

func (hashesPart) shed(*Machine, topology.Birth) {} // Shed shows the new range together with the DB's series.

type settingsPart struct {
	sameInBothHalves
	hasNoLabels
	outlivesBackups
}

func (settingsPart) reset(m *Machine) {
	m.settings = settings.Settings{}
	m.loadStoredLimit(0)
}

func (settingsPart) save(m *Machine, s *shardpb.State) {
	s.Settings, s.StoredLimit = m.settings.Proto(), m.limiter.limits[samples.StoredSeries].Shard
}

func (settingsPart) load(m *Machine, s *shardpb.State) (err error) {
	m.settings, err = settings.FromProto(s.Settings)
	m.loadStoredLimit(s.StoredLimit)
	return err
}

// lapsePart turns back the batches that may be late copies: see entryWriter. A split makes room, as in makeRoom.
type lapsePart struct{ outlivesBackups }

func (lapsePart) reset(m *Machine) {
	m.limitedAt, m.lapsed = 0, 0
	m.recentRefusals.forget(0)
}

func (lapsePart) save(m *Machine, s *shardpb.State) { s.LimitedAt, s.Lapsed = m.limitedAt, m.lapsed }

func (lapsePart) load(m *Machine, s *shardpb.State) error {
	m.limitedAt, m.lapsed = s.LimitedAt, s.Lapsed
	m.recentRefusals.forget(s.LimitedAt)
	return nil
}

func (lapsePart) bequeath(_ *Machine, s *shardpb.State, _ topology.Birth) { s.Lapsed = s.LimitedAt }
func (lapsePart) shed(m *Machine, _ topology.Birth)                       { m.lapsed = m.limitedAt }

// A delayed copy of a batch that was acknowledged before now must not bring its samples back.
func (lapsePart) erase(a *entryWriter, _ *index.Set) { a.limitedAt, a.lapsed = a.stamp, a.stamp }

type lineagePart struct {
	sameInBothHalves
	hasNoLabels
	outlivesBackups
}

func (lineagePart) reset(m *Machine) {
	view := m.db.View()
	defer view.Close()
	m.lineage = newLineage(view.Generation().Next)
}

func (lineagePart) save(m *Machine, s *shardpb.State) { s.Lineage = m.lineage.proto() }

func (lineagePart) load(m *Machine, s *shardpb.State) (err error) {
	m.lineage, err = lineageOf(s.Lineage)
	return err
}

// changesPart has labels of late and backfilled series. They only spare caches some work, so all of them go together.
type changesPart struct{ outlivesBackups }

func (changesPart) reset(m *Machine)                  { m.changes.Reset(nil, 0) }
func (changesPart) save(m *Machine, s *shardpb.State) { s.Changes = m.changes.Proto() }

func (changesPart) load(m *Machine, s *shardpb.State) error {
	m.changes.Set(s.Changes)
	return nil
}

func (changesPart) bequeath(_ *Machine, s *shardpb.State, _ topology.Birth) {
	for _, c := range s.Changes.Kept {
		c.Shared = nil
	}
}

func (changesPart) shed(m *Machine, _ topology.Birth)  { m.changes.ForgetLabels() }
func (changesPart) erase(a *entryWriter, _ *index.Set) { a.changes.ForgetLabels() }

type electionsPart struct {
	sameInBothHalves
	hasNoLabels
	outlivesBackups
}

func (electionsPart) reset(m *Machine) { m.elections = elections.New() }

func (electionsPart) save(m *Machine, s *shardpb.State) {
	var e wire.Encoder
	m.elections.Encode(&e)
	s.ElectionsV1 = e.B
}

func (electionsPart) load(m *Machine, s *shardpb.State) error {
	d := wire.NewDecoder(s.ElectionsV1)
	m.elections = elections.Decode(d)
	return d.Finish()
}

// ruleGroupsPart stays with the deciding shard.
type ruleGroupsPart struct{ outlivesBackups }

func (ruleGroupsPart) reset(m *Machine)                  { m.ruleGroups.Store(nil) }
func (ruleGroupsPart) save(m *Machine, s *shardpb.State) { s.RuleGroups = m.ruleGroups.Load() }

func (ruleGroupsPart) load(m *Machine, s *shardpb.State) error {
	m.ruleGroups.Store(s.RuleGroups)
	return nil
}

func (ruleGroupsPart) bequeath(_ *Machine, s *shardpb.State, _ topology.Birth) { s.RuleGroups = nil }
func (ruleGroupsPart) shed(*Machine, topology.Birth)                           {}
func (ruleGroupsPart) erase(*entryWriter, *index.Set)                          {} // A rule's text is its author's to change.

// deletionPart drives the purge. For that alone, a split counts as a deletion of the other half's
// series: a later deletion of one of them goes only to that half, so this one must not keep their labels.
type deletionPart struct{ outlivesBackups }

func (deletionPart) reset(m *Machine) {
	m.lastDeletion.Store(&lastDeletion{})
	m.recentDeletions.forget(0)
}

func (deletionPart) save(m *Machine, s *shardpb.State) {
	if last := m.lastDeletion.Load(); last.index != 0 {
		s.LastDeletion = &shardpb.LastDeletion{Index: last.index, Stamp: last.stamp, Purging: m.db.Purging()}
	}
}

func (p deletionPart) load(m *Machine, s *shardpb.State) error {
	m.recentDeletions.forget(s.LastDeletion.GetStamp())
	m.lastDeletion.Store(&lastDeletion{s.LastDeletion.GetIndex(), s.LastDeletion.GetStamp()})
	purging := s.LastDeletion.GetPurging()
	if n := len(m.owned.Births); n > 0 && m.owned.Births[n-1].Index > m.ErasedAt() { // Cluster version 2 did not count it so.
		changesPart{}.shed(m, m.owned.Births[n-1])
		p.shed(m, m.owned.Births[n-1])
		m.saveThrough, purging = m.applied+1, true
	}
	if purging {
		m.db.ResumePurge()
	}
	return nil
}

func (deletionPart) bequeath(_ *Machine, s *shardpb.State, b topology.Birth) {
	s.LastDeletion = &shardpb.LastDeletion{Index: b.Index, Stamp: s.LastDeletion.GetStamp(), Purging: true}
}

func (deletionPart) shed(m *Machine, b topology.Birth) {
	m.lastDeletion.Store(&lastDeletion{b.Index, m.lastDeletion.Load().stamp})
}

func (deletionPart) erase(a *entryWriter, ids *index.Set) {
	a.recentDeletions.add(a.stamp, a.db, ids)
	a.db.Erase(ids) // before the next: see Purged
	a.lastDeletion.Store(&lastDeletion{a.index, a.stamp})
}

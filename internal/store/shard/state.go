package shard

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime/debug"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/elections"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// encodeState returns the part of a checkpoint that is not samples.
func (m *Machine) encodeState() []byte { return m.encode(m.state()) }

func (m *Machine) encode(s *shardpb.State) []byte {
	var e wire.Encoder
	encodeVersion(&e, m.Version())
	e.Message(s)
	return e.B
}

func (m *Machine) state() *shardpb.State {
	var elected wire.Encoder
	m.elections.Encode(&elected)
	return &shardpb.State{
		Version:     uint32(m.reached),
		Cluster:     m.config.Cluster,
		Shard:       uint32(m.config.Shard),
		Recovery:    m.recovery,
		Stamp:       m.stamp,
		Proposer:    m.timeline.proposer,
		Eras:        m.timeline.proto(),
		Leads:       m.leads.proto(),
		Seal:        m.seal.proto(),
		Settling:    m.settling.proto(),
		LimitedAt:   m.limitedAt,
		Lapsed:      m.lapsed,
		StoredLimit: m.limiter.limits[samples.StoredSeries].Shard,
		Period:      &shardpb.Period{Began: m.period.began, Last: m.period.last, Elapsed: m.period.elapsed},
		Settings:    m.settings.Proto(),
		Expiry:      m.expiry.proto(),
		Changes:     m.changes.proto(),
		Rulings:     m.book.State(),
		Ungrouped:   m.saveUngrouped(),
		RuleGroups:  m.ruleGroups.Load(),
		ElectionsV1: elected.B,
		Lineage:     m.lineage.proto(),
		Births:      m.owned.proto(),
		Hash:        m.shownHash.Load().proto(),

		LastDeletion: m.lastDeletionProto(),
	}
}

// decodeState reads what encodeState wrote, in any cluster version.
func decodeState(meta []byte) (*shardpb.State, error) {
	d, s := wire.NewDecoder(meta), &shardpb.State{}
	if decodeVersion(d) == version.V1 {
		s = decodeStateV1(d)
	} else {
		d.Message(s)
	}
	return s, d.Finish()
}

// load takes the state from the durable checkpoint. A founding one has none.
func (m *Machine) load() (err error) {
	defer m.db.Catch(debug.SetPanicOnFault(true), &err)
	m.proposer.Store(rand.Uint64())
	checkpoint := m.db.Checkpoint()
	m.applied, m.saveThrough = checkpoint.Applied, 0
	m.upgradedAt.Store(0)
	clear(m.hashes[:])
	if len(checkpoint.Meta) == 0 {
		m.resetState()
	} else if err := m.setState(checkpoint.Meta); err != nil {
		return fmt.Errorf("checkpoint in %s: %w", m.config.Dir, err)
	}
	m.db.Expire(m.expiry.hidden(), m.expiry.deleted)
	m.uptime.Store(&feed.Uptime{Through: m.seal.clock})
	m.written.Store(m.applied)
	m.showEntry(false)
	m.showVersion()
	m.showPolicy()
	m.showIDs()
	m.recount()
	m.config.OnSettings(m.settings)
	return nil
}

// recount drops all that is derived from which series and HA groups the shard has.
func (m *Machine) recount() {
	for p := range samples.Populations {
		m.limiter.reset(p, m.settings)
	}
	m.reserveHA()
}

// resetState gives the machine the state of a shard that has applied nothing.
func (m *Machine) resetState() {
	m.reached, m.recovery, m.stamp, m.limitedAt, m.lapsed = 0, 0, 0, 0, 0
	m.seal, m.settings, m.expiry, m.period = newSeal(), settings.Settings{}, newExpiry(), period{}
	m.settling = settling{}
	m.owned = Hashes{Range: m.config.FirstRange}
	m.loadStoredLimit(0)
	m.timeline.reset(0, nil)
	m.leads.reset(nil)
	m.setHash(applyHash{})
	m.changes.reset(nil, 0)
	m.book.Load(nil)
	m.ungrouped.set(nil)
	m.ruleGroups.Store(nil)
	m.setLastDeletion(nil)
	m.elections = elections.New()
	view := m.db.View()
	defer view.Close()
	m.lineage = newLineage(view.Generation().Next)
}

// setState is the inverse of encodeState.
func (m *Machine) setState(meta []byte) error {
	s, err := decodeState(meta)
	if err != nil {
		return err
	}
	if err := m.prepareFor(version.Cluster(s.Version)); err != nil {
		return err
	}
	m.setPast(s)
	m.owned = hashesAfter(m.config.Shard, m.config.FirstRange, birthsOf(s.Births))
	m.setHash(applyHashOf(s.Hash))
	m.reached, m.stamp, m.limitedAt, m.lapsed = version.Cluster(s.Version), s.Stamp, s.LimitedAt, s.Lapsed
	m.seal, m.settling = sealOf(s.Seal), settlingOf(s.Settling)
	m.period = period{began: s.Period.GetBegan(), last: s.Period.GetLast(), elapsed: s.Period.GetElapsed()}
	m.expiry = expiryOf(s.Expiry)
	m.changes.set(s.Changes)
	m.book.Load(s.Rulings)
	m.ungrouped.set(s.Ungrouped)
	m.ruleGroups.Store(s.RuleGroups)
	m.setLastDeletion(s.LastDeletion)
	m.purgeOldSplit()
	d := wire.NewDecoder(s.ElectionsV1)
	m.elections = elections.Decode(d)
	var settingsErr, lineageErr error
	m.settings, settingsErr = settings.FromProto(s.Settings)
	m.loadStoredLimit(s.StoredLimit)
	m.lineage, lineageErr = lineageOf(s.Lineage)
	return cmp.Or(d.Finish(), settingsErr, lineageErr)
}

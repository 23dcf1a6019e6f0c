package shard

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime/debug"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/storage/samples"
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
	s := &shardpb.State{}
	for _, p := range parts {
		p.save(m, s)
	}
	return s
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
	m.summarizer.forget()
	m.proposer.Store(rand.Uint64())
	checkpoint := m.db.Checkpoint()
	m.applied, m.saveThrough = checkpoint.Applied, 0
	m.upgradedAt.Store(0)
	clear(m.hashes[:])
	if len(checkpoint.Meta) == 0 {
		for _, p := range parts {
			p.reset(m)
		}
	} else if err := m.setState(checkpoint.Meta); err != nil {
		return fmt.Errorf("checkpoint in %s: %w", m.config.Dir, err)
	}
	m.db.Expire(m.expiry.hidden(), m.deletedBefore())
	m.uptime.Store(&feed.Uptime{Through: m.seal.Clock})
	m.written.Store(m.applied)
	m.heardConfirmed = false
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
	m.limiter.atMost = 0
	for p := range samples.Populations {
		m.limiter.reset(p, m.settings)
	}
	m.counts.restart(m.db, m.lineage.now.next)
	m.summarizer.seriesGone()
	m.reserveHA()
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
	for _, p := range parts {
		err = cmp.Or(err, p.load(m, s))
	}
	if s.Expiry == nil || s.Expiry.LacksBefore == nil {
		m.expiry.lacksBefore = m.inferLacksBefore()
	}
	return err
}

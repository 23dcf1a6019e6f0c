package shard

import (
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Version returns the cluster version in which the shard's next entries and checkpoints are written.
func (m *Machine) Version() version.Cluster {
	return max(version.Cluster(m.shownVersion.Load()), version.Oldest)
}

// prepareFor lets the store record a version before the machine does anything under it. It fails for one that this build does not know.
func (m *Machine) prepareFor(v version.Cluster) error {
	if v <= m.Version() || m.config.OnVersion == nil {
		return v.Check()
	}
	return m.config.OnVersion(v)
}

// versionAfter returns the shard's version after an entry, and after the settings that it brings. The version never falls.
func (m *Machine) versionAfter(h header) version.Cluster {
	if m.wouldAdopt(h.offered) {
		return max(m.reached, h.version, h.offered.ClusterVersion)
	}
	return max(m.reached, h.version)
}

// reach gives the shard the version of the entry that is being applied. A rise is followed by a checkpoint.
func (m *Machine) reach(next version.Cluster, stamp int64) {
	if m.reached != 0 && next > m.reached {
		m.upgradedAt.Store(m.applied + 1)
	}
	if m.reached == version.V1 && next > version.V1 {
		m.inheritElections()
	}
	before := m.reached
	m.reached, m.limiter.identifier = next, identifier(next)
	if before < version.V5 && next >= version.V5 && m.limiter.hasCopies {
		m.limiter.atMost = 0
		m.makeRoom()
	}
	if before < version.V5 {
		m.noteUntold(stamp + write.MaxAhead.Milliseconds())
	}
	m.showVersion()
}

func (m *Machine) showVersion() { m.shownVersion.Store(uint32(m.reached)) }

// upgradeUnsaved reports whether the shard's version has risen since its last checkpoint.
func (m *Machine) upgradeUnsaved() bool {
	at := m.upgradedAt.Load()
	return at != 0 && m.Durable() < at
}

// StoredVersion returns the shard's version once a checkpoint has it, and until then the version before.
func (r *Replica) StoredVersion() version.Cluster {
	v := version.Cluster(r.machine.shownVersion.Load())
	switch {
	case v == 0: // it has applied nothing
		return version.Oldest
	case r.machine.upgradeUnsaved():
		return v - 1
	}
	return v
}

// VersionIn returns the version that a shard had reached at the checkpoint in a folder.
func VersionIn(dir string) (version.Cluster, error) {
	checkpoint, err := samples.CheckpointIn(dir)
	if err != nil {
		return 0, err
	}
	state, err := decodeState(checkpoint.Meta)
	return version.Cluster(state.Version), err
}

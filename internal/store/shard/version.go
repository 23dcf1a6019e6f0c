package shard

import "github.com/fanoutdb/fanout/internal/base/version"

// Version returns the cluster version in which the shard's next entries and checkpoints are written.
func (m *Machine) Version() version.Cluster {
	return max(version.Cluster(m.shownVersion.Load()), version.Oldest)
}

// reach raises the shard's version to that of an entry, and of the settings that it has brought. The version never falls.
func (m *Machine) reach(entry version.Cluster) {
	m.reached = max(m.reached, entry, m.settings.ClusterVersion)
	m.showVersion()
}

func (m *Machine) showVersion() { m.shownVersion.Store(uint32(m.reached)) }

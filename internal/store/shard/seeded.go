package shard

import (
	"cmp"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/changes"
)

// SeedPlacement tells the files that a samples.Builder has finished at Founding by which settings and table their series were placed.
func SeedPlacement(dir string, owner Owner, owned topology.Range, s settings.Settings, t *placement.Table) error {
	rows := map[placement.ID]*placement.Row{}
	for row := range t.All() {
		for _, w := range row.Windows {
			if w.PartIn(owned) > 0 {
				rows[row.ID] = row
			}
		}
	}
	return editState(dir, Config{Owner: owner, FirstRange: owned}, func(m *Machine) {
		m.reach(s.ClusterVersion, m.stamp)
		m.fence.adopt(0, rows)
		if owner.Shard == settings.DecidingShard {
			m.settings = s
			m.table.Store(t)
		}
	})
}

// founded returns the cluster's first settings, given those that the deciding shard's first leader has made of its flags.
// That store does not know whether the shards were seeded, and how.
func (m *Machine) founded(offered settings.Settings) settings.Settings {
	seeded := m.settings
	offered.Placement, offered.HasRows = cmp.Or(offered.Placement, seeded.Placement), offered.HasRows || seeded.HasRows
	switch {
	case seeded.Placement == placement.Hash && offered.Placement == placement.Hash:
		offered.HasRows, offered.BornWithRows = false, false
	case seeded.HasRows:
		offered.BornWithRows = true
	case m.db.Count(samples.StoredSeries) > 0:
		offered.BornWithRows = false
	}
	return offered
}

// SeedGroups gives a seeded shard, whose series are copies, the turns of their groups. Those are of no tenant.
func SeedGroups(dir string, owner Owner, owned topology.Range, ledgers map[pairs.Group]*pairs.Ledger, turns *samples.Turns) error {
	return editState(dir, Config{Owner: owner, FirstRange: owned}, func(m *Machine) {
		m.reachBack.Store(&changes.Reach{Floor: math.MinInt64 + pairs.Hindsight})
		m.groups.turns = turns
		for id, ledger := range ledgers {
			m.groups.add(id, &haGroup{Ledger: *ledger, tenant: xxhash.Sum64String("")})
		}
	})
}

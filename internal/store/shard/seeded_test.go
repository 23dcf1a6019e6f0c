package shard

import (
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A row that lacked the whole ring would have a series that was seeded by its plain hash begin again elsewhere.
func TestTheFirstSettingsSayHowTheClusterWasSeeded(t *testing.T) {
	type placing struct {
		mode                  placement.Mode
		hasRows, bornWithRows bool
	}
	withRows := func(mode placement.Mode) placing { return placing{mode, true, true} }
	for name, c := range map[string]struct{ seeded, offered, want placing }{
		"by the plain hash, unsaid":    {placing{}, withRows(placement.Windows), placing{placement.Windows, true, false}},
		"by hash, with another flag":   {placing{mode: placement.Hash}, withRows(placement.Windows), placing{placement.Windows, true, false}},
		"by hash, without a flag":      {placing{mode: placement.Hash}, withRows(0), placing{mode: placement.Hash}},
		"in windows, without a flag":   {withRows(placement.Windows), placing{}, withRows(placement.Windows)},
		"in windows, with a hash flag": {withRows(placement.Windows), placing{mode: placement.Hash}, withRows(placement.Hash)},
	} {
		t.Run(name, func(t *testing.T) {
			settingsOf := func(p placing, number uint64) settings.Settings {
				s := settings.Defaults()
				s.Version, s.ClusterVersion, s.Placement, s.HasRows, s.BornWithRows = number, version.V4, p.mode, p.hasRows, p.bornWithRows
				return s
			}
			dir := filepath.Join(t.TempDir(), "shard")
			builder, err := samples.NewBuilder(dir)
			require.NoError(t, err)
			require.NoError(t, builder.Add(labels.FromStrings("__name__", "up", "job", "a"), []int64{epoch - second}, []float64{1}))
			require.NoError(t, builder.Finish(Founding))
			if c.seeded.mode != 0 {
				require.NoError(t, SeedPlacement(dir, Owner{}, topology.FirstRange(0, 1), settingsOf(c.seeded, 0), new(placement.Table)))
			}
			l := &leader{Machine: open(t, dir, settingsOf(c.offered, 1)), t: t, now: epoch}
			defer l.Close()
			l.commit(l.Tick())
			require.Equal(t, settingsOf(c.want, 1), l.commit(l.Tick()).inForce)
		})
	}
}

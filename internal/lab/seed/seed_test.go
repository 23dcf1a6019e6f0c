package seed

import (
	"context"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store"
)

const end = 1_800_000_000_000

func newSeeder(t *testing.T) Seeder {
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 2, End: end, History: 3_600_000, ShortHistory: 60_000})
	require.NoError(t, err)
	return Seeder{Dir: t.TempDir(), Fleet: fleet, Through: ledger.At(end).Delayed(), Progress: io.Discard}
}

// contents returns a replica's series in the order of their ids.
func contents(t *testing.T, data string, shard int) (series []string) {
	db, err := samples.Open(store.SamplesDir(data, shard), samples.Options{})
	require.NoError(t, err)
	defer db.Close()
	view := db.View()
	defer view.Close()
	ids, err := view.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "job", "")}, 0, nil)
	require.NoError(t, err)
	for _, id := range ids {
		series = append(series, view.Labels(id).String())
	}
	return series
}

// Raft's entries name series by id, so replicas that disagreed would put live samples into the wrong series.
func TestReplicasSeededApartAgreeOnIDs(t *testing.T) {
	together := newSeeder(t)
	l, err := together.Cluster(t.Context(), 6)
	require.NoError(t, err)
	cluster, err := topology.Load(filepath.Join(together.Dir, launch.TopologyFile))
	require.NoError(t, err)

	const shard = 4
	var want []string
	var samples int64
	for s := range together.Fleet.Select(math.MinInt64, end) {
		ts, _ := s.Append(nil, nil, math.MinInt64, together.Through.Of(s))
		if samples += int64(len(ts)); len(ts) > 0 && topology.ShardOf(s.Labels(), 6) == shard {
			want = append(want, s.Labels().String())
		}
	}
	require.Equal(t, samples, l.Samples)

	holders := cluster.Shards[shard]
	apart := newSeeder(t)
	_, err = apart.Stores(t.Context(), cluster, holders[1:2])
	require.NoError(t, err)
	got := contents(t, filepath.Join(together.Dir, holders[0]), shard)
	require.True(t, slices.Equal(got, contents(t, filepath.Join(apart.Dir, holders[1]), shard)))
	require.True(t, slices.Equal(slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(got))))

	_, err = apart.Stores(t.Context(), cluster, holders[1:2])
	require.ErrorContains(t, err, "already exists")
	_, err = together.Cluster(t.Context(), 6)
	require.ErrorContains(t, err, "already holds a cluster")
}

// A live shard numbers series as they come, and a target sends all of its series
// at once. Package samples holds the files' bytes to those of the write path.
func TestSeriesAreNumberedAsTheyArrive(t *testing.T) {
	const hour = 3_600_000
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 2, End: end, History: 14 * hour, ShortHistory: 60_000, Aged: true})
	require.NoError(t, err)
	s := Seeder{Dir: t.TempDir(), Fleet: fleet, Through: ledger.At(end), Progress: io.Discard}
	_, err = s.Cluster(t.Context(), 3)
	require.NoError(t, err)

	targets, arrived := map[string]*dataset.Target{}, map[*dataset.Target]int64{}
	for one := range fleet.Select(math.MinInt64, end) {
		targets[one.Labels().String()] = one.Target
		if one.Family == dataset.Up {
			if ts, _ := one.Append(nil, nil, math.MinInt64, end); len(ts) > 0 {
				arrived[one.Target] = ts[0]
			}
		}
	}
	var order []*dataset.Target
	for _, series := range contents(t, filepath.Join(s.Dir, "store-0"), 0) {
		order = append(order, targets[series])
	}
	order = slices.Compact(order)
	require.Greater(t, len(arrived), fleet.Slots()+10, "some targets should be replaced")
	require.Len(t, order, len(arrived), "each target's series should be together")
	require.True(t, slices.IsSortedFunc(order, func(a, b *dataset.Target) int { return int(arrived[a] - arrived[b]) }))

	// The history spans two days. Compaction has left one block of the first, and a few of the second.
	for suffix, least := range map[string]int{"*.block": 3, "*.index": 2} {
		files, err := filepath.Glob(filepath.Join(store.SamplesDir(filepath.Join(s.Dir, "store-0"), 0), suffix))
		require.NoError(t, err)
		require.True(t, least <= len(files) && len(files) < 10, "%d files are %s", len(files), suffix)
	}
}

func TestAnInterruptedSeedLeavesNothing(t *testing.T) {
	s := newSeeder(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := s.Cluster(ctx, 3)
	require.ErrorIs(t, err, context.Canceled)
	left, err := os.ReadDir(s.Dir)
	require.NoError(t, err)
	require.Empty(t, slices.DeleteFunc(left, func(e os.DirEntry) bool { return !e.IsDir() && e.Name() != launch.TopologyFile }))
}

package seed

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/neighbours"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A spread says how a fleet's series lie on the triples of a cluster.
type spread struct {
	fullest     float64 // over the mean, in the series of the targets that are alive at the end
	job         int     // the triples that have any series of a median job
	generations int     // the most of any key
}

func spreadOf(t testing.TB, spec dataset.Spec, tenants, stores int) spread {
	spec.End = end
	fleet, err := dataset.New(spec)
	require.NoError(t, err)
	s := Seeder{Fleet: fleet, Through: ledger.At(end)}
	if tenants > 0 {
		s.Owner = neighbours.Divide(fleet, tenants).Owner
	}
	cluster, err := topology.New(stores, 1)
	require.NoError(t, err)
	p := newPlacer(cluster, placement.Auto)
	live, jobs, all := make([]float64, stores/topology.Replicas), map[string]topology.ShardSet{}, 0.0
	for shard, series := range s.deal(p, topology.AllShards(stores)) {
		for i, one := range series {
			if one.Target.AliveAt(end) {
				live[shard/topology.Replicas]++
				all++
			}
			if i == 0 || one.Target != series[i-1].Target {
				job := s.stored(one).MatchLabels(true, "job", tenant.StoredLabel).String()
				triples := jobs[job]
				triples.Add(shard / topology.Replicas)
				jobs[job] = triples
			}
		}
	}
	widths := slices.SortedFunc(maps.Values(jobs), func(a, b topology.ShardSet) int { return a.Len() - b.Len() })
	got := spread{fullest: slices.Max(live) / all * float64(len(live)), job: widths[len(widths)/2].Len()}
	for row := range p.table.All() {
		got.generations = max(got.generations, row.Generations())
	}
	return got
}

var shapes = []struct {
	name       string
	kubernetes bool
	tenants    int
}{{"jobs", false, 0}, {"kubernetes", true, 0}, {"tenants", false, 1000}}

// Real series come in lumps: a target's series of one kind share their hash.
func TestEachShapeOfFleetIsEven(t *testing.T) {
	for _, shape := range shapes {
		got := spreadOf(t, dataset.Spec{Size: "small", Seed: 3, History: 3 * 24 * 3_600_000, Aged: true, Kubernetes: shape.kubernetes}, shape.tenants, 24)
		require.LessOrEqual(t, got.fullest, 1.3, shape.name)
	}
}

// A shard that has one such lump seems far fuller than the job's others.
func TestLumpsDoNotMakeASmallJobSeemLarge(t *testing.T) {
	got := spreadOf(t, dataset.Spec{Size: "medium", Seed: 7, History: 3_600_000}, 0, 96)
	require.LessOrEqual(t, got.fullest, 1.3)
	require.LessOrEqual(t, got.job, 6)
}

func BenchmarkSpread(b *testing.B) {
	for _, size := range []struct {
		name   string
		stores int
	}{{"medium", 96}, {"standin", 300}, {"full", 402}} {
		for _, shape := range shapes {
			b.Run(fmt.Sprint(size.name, "/", shape.name), func(b *testing.B) {
				var got spread
				for b.Loop() {
					got = spreadOf(b, dataset.Spec{Size: size.name, Seed: 3, History: 2 * 24 * 3_600_000, Aged: true, Kubernetes: shape.kubernetes}, shape.tenants, size.stores)
				}
				b.ReportMetric(got.fullest, "fullest/mean")
				b.ReportMetric(float64(got.job), "triples/job")
				b.ReportMetric(float64(got.generations), "generations")
			})
		}
	}
}

func TestReplicasSeededApartAgreeOnWindows(t *testing.T) {
	together, apart := newSeeder(t), newSeeder(t)
	together.Placement, apart.Placement = placement.Windows, placement.Windows
	_, err := together.Cluster(t.Context(), 12)
	require.NoError(t, err)
	cluster, err := topology.Load(filepath.Join(together.Dir, launch.TopologyFile))
	require.NoError(t, err)
	const shard = 7
	holders := cluster.Shards[shard]
	_, err = apart.Stores(t.Context(), cluster, holders[1:2])
	require.NoError(t, err)
	got := contents(t, filepath.Join(together.Dir, holders[0]), shard)
	require.True(t, slices.Equal(got, contents(t, filepath.Join(apart.Dir, holders[1]), shard)))
	require.NotEqual(t, len(together.deal(plainPlacer(12), topology.SetOf(shard))[shard]), len(got))
}

func TestSeededKinShareACandidateOfTheirRow(t *testing.T) {
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 4, End: end, Kubernetes: true})
	require.NoError(t, err)
	cluster, err := topology.New(48, 1)
	require.NoError(t, err)
	s, p := Seeder{Fleet: fleet, Through: ledger.At(end), Owner: neighbours.Divide(fleet, 5).Owner}, newPlacer(cluster, placement.Auto)
	shardOfKin := map[samples.Placed]int{}
	for shard, series := range s.deal(p, topology.AllShards(48)) {
		for _, one := range series {
			kin := samples.PlacedOf(index.AppendKey(nil, s.stored(one)))
			if other, seen := shardOfKin[kin]; seen && other != shard {
				t.Fatalf("%s is on shard %d, and its kin on %d", one.Labels(), shard, other)
			}
			shardOfKin[kin] = shard
			windows := []placement.Window{nil}
			if row, _ := p.table.Row(kin.Key.ID()); kin.Key.Job != "" {
				windows = row.Windows
			}
			if !slices.ContainsFunc(windows, func(w placement.Window) bool { return p.layout.Owner(w.Place(kin.Hash)) == shard }) {
				t.Fatalf("%s is on shard %d, where no window places it", one.Labels(), shard)
			}
		}
	}
	require.Greater(t, len(shardOfKin), 10_000)
}

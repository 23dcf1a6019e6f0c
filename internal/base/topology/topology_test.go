package topology

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestAnyNumberOfStoresMakesAValidCluster(t *testing.T) {
	for _, stores := range []int{3, 4, 6, 7, 100} {
		made, err := New(stores, 2)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "topology.yml")
		require.NoError(t, made.Save(path))
		loaded, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, made, loaded)
		for _, store := range made.WithRole(Store) {
			require.NotEmpty(t, made.ShardsOn(store.Name))
		}
	}
}

func TestTwoReplicasInOneZoneAreRefused(t *testing.T) {
	made, err := New(6, 1)
	require.NoError(t, err)
	made.Shards[1][1] = "store-3"
	require.ErrorContains(t, made.Validate(), "shard 1")
}

func TestATopologyThatWasAppendedToAnotherIsNotIgnored(t *testing.T) {
	made, err := New(3, 1)
	require.NoError(t, err)
	_, err = Parse(fmt.Appendf(nil, "%s---\n%s", made.Text(), made.WithNodes(made.Nodes).Text()))
	require.ErrorContains(t, err, "more than one YAML document")
}

func TestSeriesThatPromQLMatchesShareAShard(t *testing.T) {
	bucket := labels.FromStrings("__name__", "a_bucket", "__unit__", "seconds", "job", "api", "le", "1")
	count := labels.FromStrings("__name__", "a_count", "job", "api")
	require.Equal(t, ShardOf(bucket, 1<<20), ShardOf(count, 1<<20))
}

func TestShardsAreEven(t *testing.T) {
	counts := make([]int, 30)
	for i := range 300_000 {
		counts[ShardOf(labels.FromStrings("instance", fmt.Sprint(i/80), "route", fmt.Sprint(i%80)), len(counts))]++
	}
	for _, n := range counts {
		require.InEpsilon(t, 10_000, n, 0.05)
	}
}

func TestShardSet(t *testing.T) {
	require.Equal(t, "0, 1, 2", AllShards(3).String())
	require.Equal(t, 70, AllShards(70).Len())
	s := SetOf(68, 69)
	require.Equal(t, "68, 69", s.String())
	require.True(t, s.Equal(SetOf(69, 68)))
	require.False(t, s.Equal(SetOf(69)))
	require.True(t, s.Overlaps(SetOf(1, 69)))
	require.False(t, s.Overlaps(SetOf(1, 300)))
}

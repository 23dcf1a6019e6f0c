package store

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

func layOut(t *testing.T, stores int) *topology.Topology {
	layout, err := topology.New(stores, 1)
	require.NoError(t, err)
	return layout
}

const testHeadBytes = 6 << 16

// openAlone opens a store that can reach no peer.
func openAlone(t *testing.T, dir string, layout *topology.Topology, name string) (*Node, error) {
	id := transport.Identity{Cluster: layout.Cluster, Node: name}
	peers := transport.NewPeers(id, layout)
	t.Cleanup(peers.Close)
	n, err := Open(Config{
		Dir: dir, Name: name, Topology: layout, Server: transport.NewServer(id), Peers: peers,
		HeadBytes: testHeadBytes,
		Now:       time.Now, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewPedanticRegistry(),
	})
	if err == nil {
		t.Cleanup(func() { require.NoError(t, n.Close()) })
	}
	return n, err
}

// Three new stores would found a second group, whose empty shard can displace the one that is moving to them.
func TestInitRefusesATopologyThatHasChanged(t *testing.T) {
	layout := layOut(t, 3)
	layout.Version++
	require.ErrorContains(t, Init(t.TempDir(), layout, "store-0"), "without init")
}

// Each replica of a shard must begin with the same contents, or they give series different ids.
func TestInitRefusesWhatARestoreHasLeft(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, shard.Found(SamplesDir(dir, 1)))
	require.ErrorContains(t, Init(dir, layOut(t, 3), "store-0"), "holds shard-1")
	require.NoFileExists(t, filepath.Join(dir, identityFile))
	require.ErrorContains(t, shard.Found(SamplesDir(dir, 1)), "already holds a shard")
}

func TestRestoreReplacesOnlyWhatARestoreHasLeft(t *testing.T) {
	dir, killed, layout := t.TempDir(), t.TempDir(), layOut(t, 3)
	restore := func(dir string) error {
		return Restore(dir, layout, "store-0", make([][]byte, 3), func(int, string) error {
			_ = os.CopyFS(killed, os.DirFS(dir))
			return os.ErrDeadlineExceeded
		})
	}
	require.ErrorIs(t, restore(dir), os.ErrDeadlineExceeded)
	require.DirExists(t, SamplesDir(killed, 0))
	require.ErrorIs(t, restore(killed), os.ErrDeadlineExceeded, "it may be run again")

	require.NoError(t, shard.Found(SamplesDir(dir, 0)))
	require.ErrorContains(t, restore(dir), "holds shard-0")
	require.False(t, samples.LacksCheckpoint(SamplesDir(dir, 0)))
}

func TestAStoreThatStartsEndsARestoreThatWasKilled(t *testing.T) {
	dir, layout := t.TempDir(), layOut(t, 3)
	require.NoError(t, beginRestore(dir))
	_, err := openAlone(t, dir, layout, "store-0")
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(SamplesDir(dir, 0), 0o755))
	require.ErrorContains(t, beginRestore(dir), "holds shard-0")
}

func TestFolderOfAnotherStoreIsRefused(t *testing.T) {
	dir, layout := t.TempDir(), layOut(t, 3)
	require.NoError(t, Init(dir, layout, "store-0"))
	require.ErrorContains(t, Init(dir, layout, "store-0"), "already")

	_, err := openAlone(t, dir, layOut(t, 3), "store-0")
	require.ErrorContains(t, err, "another cluster")
	_, err = openAlone(t, dir, layout, "store-1")
	require.ErrorContains(t, err, "belongs to store-0")
	_, err = openAlone(t, dir, layout, "query-0")
	require.ErrorContains(t, err, "no store named")
	grown := layOut(t, 6)
	grown.Cluster = layout.Cluster
	_, err = openAlone(t, dir, grown, "store-0")
	require.ErrorContains(t, err, "made with 3 shards")

	n, err := openAlone(t, dir, layout, "store-0")
	require.NoError(t, err, "the refusals changed nothing")
	require.Len(t, n.Shards(), 3)
	require.Error(t, n.Ready(), "it has not heard from its peers")
	require.Error(t, n.SetTopology(grown))
	_, err = n.config.Registerer.(prometheus.Gatherer).Gather()
	require.NoError(t, err)
}

func TestUnknownFolderVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, identity{Mark: version.Mark{Version: 99}}.save(dir))
	_, err := openAlone(t, dir, layOut(t, 3), "store-0")
	require.ErrorContains(t, err, "format version 99")
}

func TestDamagedIdentityIsWrittenAgain(t *testing.T) {
	dir, layout := t.TempDir(), layOut(t, 3)
	require.NoError(t, Init(dir, layout, "store-0"))
	path := filepath.Join(dir, identityFile)
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(sound, []byte("store-0"), []byte("store-1"), 1), 0o644))
	_, err = openAlone(t, dir, layout, "store-0")
	require.NoError(t, err)
	healed, err := os.ReadFile(path)
	require.NoError(t, err)

	// The version is lost with the file. Only the log may raise it again, or damage could finish an upgrade.
	want, err := identify(layout, "store-0")
	require.NoError(t, err)
	require.Equal(t, version.Oldest.Mark(), want.Mark)
	elsewhere := t.TempDir()
	require.NoError(t, want.save(elsewhere))
	text, err := os.ReadFile(filepath.Join(elsewhere, identityFile))
	require.NoError(t, err)
	require.Equal(t, string(text), string(healed))
}

func TestEmptyFolderFoundsNothing(t *testing.T) {
	n, err := openAlone(t, filepath.Join(t.TempDir(), "missing"), layOut(t, 3), "store-0")
	require.NoError(t, err)
	require.NotEmpty(t, n.Shards())
	for _, r := range n.Shards() {
		require.Zero(t, r.Samples().Checkpoint().Applied)
	}
}

func TestSeededShardHasItsHistory(t *testing.T) {
	dir, built, layout := t.TempDir(), t.TempDir(), layOut(t, 3)
	builder, err := samples.NewBuilder(built)
	require.NoError(t, err)
	require.NoError(t, builder.Add(labels.FromStrings("__name__", "up"), []int64{1}, []float64{1}))
	require.NoError(t, builder.Finish(shard.Founding))
	require.NoError(t, Init(dir, layout, "store-0"))
	require.NoError(t, Seed(dir, 1, built))

	n, err := openAlone(t, dir, layout, "store-0")
	require.NoError(t, err)
	require.Equal(t, 0, n.Shard(0).Samples().Stats().Series)
	require.Equal(t, 1, n.Shard(1).Samples().Stats().Series)
}

func TestAFolderWithoutItsIdentityIsSetAside(t *testing.T) {
	dir, layout := t.TempDir(), layOut(t, 3)
	require.NoError(t, Init(dir, layout, "store-0"))
	require.NoError(t, os.Remove(filepath.Join(dir, identityFile)))
	n, err := openAlone(t, dir, layout, "store-0")
	require.NoError(t, err)
	require.Zero(t, n.Shard(0).Samples().Checkpoint().Applied, "it may have been another cluster's")

	copies := copiesSetAside(dir)
	require.Len(t, copies, 1)
	kept, err := openAlone(t, copies[0], layout, "store-0")
	require.NoError(t, err)
	require.Equal(t, shard.Founding.Applied, kept.Shard(0).Samples().Checkpoint().Applied)
	require.Empty(t, copiesSetAside(copies[0]))
}

func TestAFolderThatCannotBeMovedLeavesNoEmptyCopy(t *testing.T) {
	dir := t.TempDir()
	movable, stuck := filepath.Join(dir, "movable"), filepath.Join(dir, "stuck")
	_, err := identity{}.moveAside(dir, "a", time.Now(), stuck)
	require.Error(t, err)
	require.Empty(t, copiesSetAside(dir))

	require.NoError(t, os.Mkdir(movable, 0o755))
	_, err = identity{}.moveAside(dir, "a", time.Now(), movable, stuck)
	require.Error(t, err)
	require.DirExists(t, filepath.Join(copiesSetAside(dir)[0], "movable"), "what has moved is kept")
}

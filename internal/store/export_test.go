package store

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/store/bucket"
)

// The tests that need a whole cluster are outside the package, since storetest imports it.

func (n *Node) Dir() string { return n.config.Dir }

func (n *Node) Scan(ctx context.Context, job scatter.Job, shards ...scatter.Shard) (scatter.Scan, error) {
	return n.scan(ctx, job, shards, n.config.Pool.Open())
}

func (n *Node) Report(since map[int]int64) []feed.Replica { return feedSource{n}.Report(since) }

// BackUp returns the arguments of Restore for all that the store has applied.
func (n *Node) BackUp(t *testing.T) (bases [][]byte, fill func(shard int, dir string) error) {
	kept := t.TempDir()
	for _, r := range n.Shards() {
		reply, err := n.openSnapshot(t.Context(), snapshot.Encode(snapshot.Open{Shard: r.ID, Index: r.Status().Applied}))
		require.NoError(t, err)
		var s snapshot.Snapshot
		require.NoError(t, json.Unmarshal(reply, &s))
		require.NoError(t, os.CopyFS(SamplesDir(kept, r.ID), os.DirFS(filepath.Join(RaftDir(n.config.Dir), "transit", s.ID))))
		n.raft.Offers().Withdraw(backupReader, snapshot.Read{Shard: r.ID, ID: s.ID})
		bases = append(append(bases, make([][]byte, r.ID-len(bases))...), s.Base)
	}
	return bases, func(shard int, dir string) error { return os.CopyFS(dir, os.DirFS(SamplesDir(kept, shard))) }
}

// HearOfSettings is a poll that has them.
func (n *Node) HearOfSettings(s settings.Settings) { feedSource{n}.LearnSettings(s) }

func (n *Node) AskDecided(ctx context.Context) (settings.Settings, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return n.askDecided(ctx, settings.Defaults())
}

func (n *Node) LinkedTo(store string) bool { return n.config.Peers.Get(store).Linked() }

// AfterNextStatus calls f once, just after a scan or a report has next taken a replica's status.
func (n *Node) AfterNextStatus(f func()) {
	now := n.config.Now
	n.config.Now = func() time.Time {
		n.config.Now = now
		f()
		return now()
	}
}

func (n *Node) OpenSnapshot(ctx context.Context, open snapshot.Open) ([]byte, error) {
	return n.openSnapshot(ctx, snapshot.Encode(open))
}

func (n *Node) ReadSnapshot(ctx context.Context, read snapshot.Read) ([]byte, error) {
	return n.readSnapshot(ctx, snapshot.Encode(read))
}

func (n *Node) RelativeWidth(shard int) float64 { return n.relativeWidth(shard) }

var Partners = partners

// AbandonBackup opens a snapshot of each shard, and closes none.
func (n *Node) AbandonBackup(t *testing.T) {
	for _, r := range n.Shards() {
		_, err := n.OpenSnapshot(t.Context(), snapshot.Open{Shard: r.ID, Index: r.Status().Applied})
		require.NoError(t, err)
	}
}

// InitOldest is Init for a cluster of the oldest version that this build runs.
func InitOldest(t *testing.T, layout *topology.Topology, name string) (dir string) {
	id, err := identify(layout, name)
	require.NoError(t, err)
	dir = t.TempDir()
	require.NoError(t, id.found(dir, layout))
	return dir
}

func (n *Node) Decide(ctx context.Context, change func(settings.Settings) settings.Settings) (settings.Settings, error) {
	return n.decide(ctx, change)
}

func (n *Node) Name() string { return n.config.Name }

// ObjectsInBackup takes what BackUp has returned.
func (n *Node) ObjectsInBackup(t *testing.T, shard int, fill func(shard int, dir string) error) []snapshot.Object {
	dir := t.TempDir()
	require.NoError(t, fill(shard, dir))
	objects, err := bucket.ObjectsIn(dir)
	require.NoError(t, err)
	return objects
}

// ReadThroughCache calls read until it lacks nothing of the bucket.
func (n *Node) ReadThroughCache(ctx context.Context, read func() error) error {
	return n.cache.Read(ctx, read)
}

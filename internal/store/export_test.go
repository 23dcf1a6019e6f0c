package store

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
)

// The tests that need a whole cluster are outside the package, since storetest imports it.

func (n *Node) Dir() string { return n.config.Dir }

func (n *Node) Scan(ctx context.Context, job scatter.Job, shards ...int) (scatter.Scan, error) {
	return n.scan(ctx, job, shards, n.config.Pool.Open())
}

func (n *Node) Report(since map[int]int64) []feed.Replica { return feedSource{n}.Report(since) }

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

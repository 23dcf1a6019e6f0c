package store

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/replica"
)

// Recover has the running store whose folder is dir carry on with a shard that has stopped. It returns
// once no query node can answer by a report of the old history, whose seal and samples may be lost.
func Recover(ctx context.Context, dir string, shard int) error {
	err := replica.Recover(ctx, RaftDir(dir), shard)
	if err == nil {
		time.Sleep(feed.Lease)
	}
	return err
}

package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/store"
)

// RestoreStore makes the data folder of one store of a topology.
func (c *Catalogue) RestoreStore(ctx context.Context, from place.Place, dir string, t *topology.Topology, name string) error {
	if err := c.recoverSplits(); err != nil {
		return err
	}
	if err := c.checkFits(t); err != nil {
		return err
	}
	if err := c.checkPresent(ctx, from); err != nil {
		return err
	}
	return store.Restore(dir, t, name, c.bases(), func(shard int, dir string) error { return c.Shards[shard].fetch(ctx, from, dir) })
}

// scratchFolder has the shards that RestoreCluster has fetched.
const scratchFolder = "restoring"

// IsHalfRestored reports whether RestoreCluster was killed before it had made a cluster of a folder.
func IsHalfRestored(dir string) bool {
	entries, _ := os.ReadDir(dir)
	_, err := os.Stat(filepath.Join(dir, launch.TopologyFile))
	return errors.Is(err, os.ErrNotExist) && slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		return e.Name() == scratchFolder || store.IsHalfRestored(filepath.Join(dir, e.Name()))
	})
}

// RestoreCluster makes a new cluster in dir, for `fanout up`. A shard is fetched once, and its replicas are hard links.
func (c *Catalogue) RestoreCluster(ctx context.Context, from place.Place, dir string) error {
	if err := c.checkPresent(ctx, from); err != nil {
		return err
	}
	if err := c.recoverSplits(); err != nil {
		return err
	}
	t, err := topology.New(max(len(c.Shards), topology.Replicas), launch.DefaultQueries)
	if err != nil {
		return err
	}
	t.Shards, t.Splits = t.Shards[:len(c.Shards)], c.Splits
	t.Record(nil)
	scratch := filepath.Join(dir, scratchFolder)
	fetchedTo := func(shard int) string { return store.SamplesDir(scratch, shard) }
	fetch := make([]func() error, len(c.Shards))
	for shard, s := range c.Shards {
		fetch[shard] = sync.OnceValue(func() error { return s.fetch(ctx, from, fetchedTo(shard)) })
	}
	folder, err := launch.CreateAs(dir, t, func(data string, t *topology.Topology, name string) error {
		return store.Restore(data, t, name, c.bases(), func(shard int, dir string) error {
			if err := fetch[shard](); err != nil {
				return err
			}
			return store.LinkSamples(fetchedTo(shard), dir)
		})
	})
	if err == nil {
		err = folder.Close()
	}
	return errors.Join(err, os.RemoveAll(scratch))
}

func (c *Catalogue) bases() (bases [][]byte) {
	for _, s := range c.Shards {
		bases = append(bases, s.Base)
	}
	return bases
}

func (s Shard) fetch(ctx context.Context, from place.Place, dir string) error {
	if err := fsync.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, f := range s.Files {
		out, err := os.Create(filepath.Join(dir, f.Name))
		if err != nil {
			return err
		}
		if err := errors.Join(f.copyTo(ctx, out, from), out.Sync(), out.Close()); err != nil {
			return err
		}
	}
	return fsync.Path(dir)
}

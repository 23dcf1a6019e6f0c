// Package blocks finds the TSDB blocks of Prometheus, Thanos, Cortex and Mimir, in a folder or a bucket.
//
// It gives the raw samples that their own readers would serve, by all that is recorded
// in and beside each block. It never changes what it reads.
package blocks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/storage/place"
)

// Meta is a block's meta.json. Cortex and Mimir write Thanos's section too.
type Meta struct {
	tsdb.BlockMeta
	Thanos struct {
		Version    int
		Source     string
		Labels     map[string]string
		Downsample struct{ Resolution int64 }
		Rewrites   []struct{ Sources []ulid.ULID }
		Files      []struct {
			Path string `json:"rel_path"`
			Size int64  `json:"size_bytes"`
		}
		Extensions struct {
			Partitions struct {
				Count int `json:"partition_count"`
			} `json:"partition_info"`
		}
	}
}

// A Block has been found, but not opened.
type Block struct {
	Meta
	// ID stays the same from run to run, for as long as the block's samples do.
	ID string
	// Folder is where the block was found. Tenant is the tenant that the block names, or else that folder's last name.
	Folder, Tenant string

	in      place.Place
	prefix  string
	files   map[string]int64 // sizes, by their paths in the block
	deleted bool             // it has a deletion mark
}

func (b *Block) String() string { return fmt.Sprintf("block %s of %s", b.ULID, b.Folder) }

// Overlaps reports whether the block may have samples from start until before end.
func (b *Block) Overlaps(start, end int64) bool { return b.MinTime < end && start < b.MaxTime }

// An Open block can be read until Close.
type Open struct {
	*tsdb.Block
	download string
}

// Open opens the block. One in a bucket is first downloaded into scratch.
func (b *Block) Open(ctx context.Context, scratch string) (o Open, err error) {
	var dir string
	if folder, local := b.in.(place.Folder); local {
		dir = folder.Path(b.prefix)
	} else if dir, err = os.MkdirTemp(scratch, "block"); err == nil {
		o.download = dir
		err = b.download(ctx, dir)
	}
	if err == nil {
		o.Block, err = tsdb.OpenBlock(nil, dir, nil, nil)
	}
	if err != nil {
		return o, fmt.Errorf("open %s: %w; if a compactor has replaced it, run the same command again", b, err)
	}
	return o, nil
}

// OpenIn opens the block that has some id in a folder of blocks.
func OpenIn(ctx context.Context, folder place.Place, id, scratch string) (Open, error) {
	b := &Block{in: folder, prefix: id + "/"}
	if err := b.read(ctx, folder); err != nil {
		return Open{}, err
	}
	return b.Open(ctx, scratch)
}

func (b *Block) download(ctx context.Context, dir string) error {
	files, ctx := errgroup.WithContext(ctx)
	files.SetLimit(parallel)
	for name := range b.files {
		files.Go(func() error { return fetch(ctx, b.in, b.prefix, name, dir) })
	}
	return files.Wait()
}

// fetch copies the file prefix+name of a place to name in dir.
func fetch(ctx context.Context, from place.Place, prefix, name, dir string) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("the file %q would lie outside its block", name)
	}
	path := filepath.Join(dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	out, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(from.Get(ctx, prefix+name, out), out.Close())
}

// Close also deletes what was downloaded.
func (o Open) Close() error { return errors.Join(o.Block.Close(), os.RemoveAll(o.download)) }

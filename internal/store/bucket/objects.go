package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

// docs/internals/formats.md draws the bucket.

const labelsSuffix = ".labels.gz"

var (
	objectKey = regexp.MustCompile(`^[^/.][^/]*/shard-\d+/[-\d]+/[0-9a-f]{16}\.[a-z.]+$`)
	// leftoverKey matches what an upload to a folder leaves if it is killed.
	leftoverKey = regexp.MustCompile(`/shard-\d+/[-\d]+/\.[0-9a-f]{16}\.[a-z.]+\d+$`)
)

// IsKey reports whether a key has the form of an object's.
func IsKey(key string) bool { return objectKey.MatchString(key) }

// clusterName is the first part of the cluster's keys.
func (k *Worker) clusterName() string {
	return strings.ReplaceAll(url.PathEscape(k.Topology().Cluster), ".", "%2E")
}

func dateOf(day int64) string { return time.UnixMilli(day).UTC().Format(time.DateOnly) }

func (k *Worker) keyOf(shard int, day int64, file string) string {
	return fmt.Sprintf("%s/shard-%d/%s/%s", k.clusterName(), shard, dateOf(day), filepath.Base(file))
}

func objectOf(o *shardpb.Object) samples.Object {
	return samples.Object{Key: o.GetKey(), Size: o.GetSize(), Sum: o.GetSum()}
}

// ObjectsIn returns those that the snapshot in a folder lists, or has stubs of.
func ObjectsIn(dir string) ([]snapshot.Object, error) {
	checkpoint, err := samples.CheckpointIn(dir)
	if err != nil {
		return nil, err
	}
	cold, coldErr := shard.ColdIn(checkpoint)
	stubs, err := samples.StubsIn(dir)
	all := map[string]snapshot.Object{}
	for _, o := range shard.ObjectsOf(cold.GetPeriods()...) {
		stubs = append(stubs, objectOf(o))
	}
	for _, o := range stubs {
		all[o.Key] = snapshot.Object(o)
	}
	return slices.SortedFunc(maps.Values(all), func(a, b snapshot.Object) int { return cmp.Compare(a.Key, b.Key) }), cmp.Or(coldErr, err)
}

// request makes one for about so many bytes, and tries it a few times. It leaves behind one that takes too long, since a folder's cannot be cancelled.
func request(ctx context.Context, size int64, send func(context.Context) error) error {
	const tries, leastTime, slowestBytesPerSecond = 3, time.Minute, 256 << 10
	_, err := backoff.Retry(ctx, func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, leastTime+time.Duration(size/slowestBytesPerSecond)*time.Second)
		defer cancel()
		ended := make(chan error, 1)
		go func() { ended <- send(ctx) }()
		select {
		case err := <-ended:
			if errors.Is(err, fs.ErrNotExist) {
				err = backoff.Permanent(err)
			}
			return nil, err
		case <-ctx.Done():
			return nil, backoff.Permanent(ctx.Err())
		}
	}, backoff.WithMaxTries(tries), backoff.WithMaxElapsedTime(0))
	return err
}

// put uploads some files, by their paths.
func (k *Worker) put(ctx context.Context, files map[string]*shardpb.Object) error {
	var all errgroup.Group
	for path, o := range files {
		all.Go(func() error {
			return request(ctx, o.Size, func(ctx context.Context) error {
				in, err := os.Open(path)
				if err != nil {
					return err
				}
				defer in.Close()
				return k.Place.Put(ctx, o.Key, in, o.Size)
			})
		})
	}
	return all.Wait()
}

// pathOf returns where get puts an object.
func (w *workspace) pathOf(key string) string { return filepath.Join(w.dir, path.Base(key)) }

// get downloads and verifies some objects, but for the blocks that are open.
func (w *workspace) get(ctx context.Context, objects ...samples.Object) error {
	var all errgroup.Group
	asked := map[string]bool{}
	for _, o := range objects {
		if _, isOpen := w.blocks[o.Key]; isOpen || asked[o.Key] {
			continue
		}
		asked[o.Key] = true
		all.Go(func() error {
			return request(ctx, o.Size, func(ctx context.Context) error {
				out, err := os.Create(w.pathOf(o.Key))
				if err != nil {
					return err
				}
				if err := cmp.Or(w.Place.Get(ctx, o.Key, out), out.Close()); err != nil {
					return err
				}
				if found, err := mapped.Describe(out.Name(), o.Key); err != nil || found == o {
					return err
				}
				return fmt.Errorf("its object %s is damaged: it fails its checksum", o.Key)
			})
		})
	}
	return all.Wait()
}

// getBlocks is get for blocks, which it then opens.
func (w *workspace) getBlocks(ctx context.Context, objects ...samples.Object) error {
	if err := w.get(ctx, objects...); err != nil {
		return err
	}
	for _, o := range objects {
		if _, isOpen := w.blocks[o.Key]; !isOpen {
			b, err := w.Open(w.pathOf(o.Key), o)
			if err != nil {
				return err
			}
			w.blocks[o.Key] = b
		}
	}
	return nil
}

package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/store/bucket"
)

// A shard's files have only stubs of its cold days. A backup must outlast the loss of the cluster's bucket, and that bucket's pruner. So
// it has a copy of each object, which is made once, and is shared by all shards and all later backups that need it.

// objectsAtOnce is for each shard. Each request waits for the bucket.
const objectsAtOnce = 4

// Objects returns each of the backup's once.
func (c *Catalogue) Objects() (all []File) {
	seen := map[string]bool{}
	for _, s := range c.Shards {
		for _, f := range s.Objects {
			if !seen[f.Key] {
				all, seen[f.Key] = append(all, f), true
			}
		}
	}
	return all
}

// objectCopies are those that a job knows of, by their keys in the cluster's bucket.
type objectCopies struct {
	earlier map[string]File // of the last backup
	sound   sync.Map        // that this run has made or checked
	making  singleflight.Group
}

// begin takes the last backup, or nil.
func (o *objectCopies) begin(last *Catalogue) {
	if o.earlier = map[string]File{}; last != nil {
		for _, f := range last.Objects() {
			o.earlier[f.Name] = f
		}
	}
}

// copyObjects returns the copies of a snapshot's objects.
func (j *Job) copyObjects(ctx context.Context, from source, of snapshot.Read, objects []snapshot.Object) ([]File, error) {
	files := make([]File, len(objects))
	var copies errgroup.Group
	var failed atomic.Bool
	copies.SetLimit(objectsAtOnce)
	for i := 0; i < len(objects) && !failed.Load(); i++ {
		read := of
		read.Object = objects[i]
		copies.Go(func() error {
			f, err, _ := j.objects.making.Do(read.Object.Key, func() (any, error) { return j.copyObject(ctx, from, read) })
			if files[i] = f.(File); err != nil {
				failed.Store(true)
			}
			return err
		})
	}
	return files, copies.Wait()
}

func (j *Job) copyObject(ctx context.Context, from source, read snapshot.Read) (File, error) {
	o := read.Object
	if !bucket.IsKey(o.Key) || o.Size <= 0 {
		return File{}, fmt.Errorf("it offers an object that no bucket has: %q, of %d bytes", o.Key, o.Size)
	}
	if f, known := j.objects.sound.Load(o.Key); known {
		return f.(File), nil
	}
	f, isOld := j.objects.earlier[o.Key] // If it is damaged, the earlier backups are mended too.
	if !isOld {
		f = File{Name: o.Key, Size: o.Size, Key: fmt.Sprintf("%s%d/%s-%s", shardsPrefix, read.Shard, rand.Text(), path.Base(o.Key))}
	}
	if !isOld || !j.isSound(ctx, f) {
		hash := sha256.New()
		pieces := &remoteFile{ctx: ctx, from: from, read: read, size: o.Size}
		if err := j.To.Put(ctx, f.Key, io.TeeReader(pieces, io.MultiWriter(&objectChecker{Object: o, hash: xxhash.New()}, hash)), o.Size); err != nil {
			return File{}, err
		}
		f.SHA256 = hex.EncodeToString(hash.Sum(nil))
		j.copied.Add(o.Size)
	}
	j.objects.sound.Store(o.Key, f)
	return f, nil
}

// An objectChecker refuses the last bytes of an object that is damaged.
type objectChecker struct {
	snapshot.Object
	hash    *xxhash.Digest
	written int64
}

func (c *objectChecker) Write(b []byte) (int, error) {
	n, _ := c.hash.Write(b)
	if c.written += int64(n); c.written >= c.Size && c.hash.Sum64() != c.Sum {
		return 0, fmt.Errorf("the object %s of the cluster's bucket is damaged", c.Key)
	}
	return n, nil
}

// RestoreObjects reads each of the backup's objects in a bucket, and copies those that are missing or damaged. It returns how many.
func (c *Catalogue) RestoreObjects(ctx context.Context, from, to place.Place) (int64, error) {
	const atOnce = 16
	var copied atomic.Int64
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(atOnce)
	for _, f := range c.Objects() {
		copies.Go(func() error {
			inBucket := f
			inBucket.Key = f.Name
			if err := inBucket.copyTo(copying, io.Discard, to); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamaged) {
				return err
			}
			copied.Add(1)
			return f.putInto(copying, from, to)
		})
	}
	if err := copies.Wait(); err != nil || len(c.Objects()) == 0 {
		return copied.Load(), err
	}
	return copied.Load(), bucket.Mark(ctx, to)
}

// putInto checks the copy of an object first, since a bucket takes a file once it has all the bytes.
func (f File) putInto(ctx context.Context, from, to place.Place) error {
	if err := f.copyTo(ctx, io.Discard, from); err != nil {
		return err
	}
	r, w := io.Pipe()
	defer r.Close()
	read := make(chan error, 1)
	go func() {
		err := f.copyTo(ctx, w, from)
		w.CloseWithError(err)
		read <- err
	}()
	if err := to.Put(ctx, f.Name, r, f.Size); err != nil {
		return err
	}
	return <-read
}

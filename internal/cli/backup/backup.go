// Package backup copies a running cluster's files to a folder or a bucket, and makes data folders from them.
//
// A backup exists once its catalogue does. That is written last, and names each file with its
// checksum. Files are shared between backups and never change, so an attempt that fails harms no earlier one.
//
//	backups/TIME.json       a catalogue
//	shards/N/NAME           a file of shard N
package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
)

// A Job is one run of `fanout backup`.
type Job struct {
	Client   *client.Client
	To       Place
	Parallel int  // shards at once
	Verify   bool // read back the files that earlier backups left, and copy again any that is damaged
	Logger   *slog.Logger

	last    *Catalogue       // nil if there is no earlier backup
	present map[string]int64 // the sizes of the place's files, by key
	copied  atomic.Int64
}

// Run makes a backup. It returns its catalogue, and how many bytes it had to copy.
func (j *Job) Run(ctx context.Context) (*Catalogue, int64, error) {
	var point api.BackupPoint
	if err := j.Client.Post(ctx, "backup", &point); err != nil {
		return nil, 0, err
	}
	if err := j.survey(ctx, point.Cluster); err != nil {
		return nil, 0, err
	}
	c := &Catalogue{Format: format, Cluster: point.Cluster, Complete: point.Time, Shards: make([]Shard, len(point.Shards))}
	shards, inner := errgroup.WithContext(ctx)
	shards.SetLimit(j.Parallel)
	for id, p := range point.Shards {
		shards.Go(func() (err error) {
			c.Shards[id], err = j.copyShard(inner, id, p)
			return err
		})
	}
	err := shards.Wait()
	if err == nil {
		err = c.checkPresent(ctx, j.To) // Another run may have pruned meanwhile.
	}
	if err == nil {
		err = c.save(ctx, j.To)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("no backup was made, and earlier ones are unharmed: %w", err)
	}
	return c, j.copied.Load(), nil
}

// survey finds what earlier backups have left.
func (j *Job) survey(ctx context.Context, cluster string) error {
	names, err := List(ctx, j.To)
	if err != nil {
		return err
	}
	for i := len(names) - 1; i >= 0 && j.last == nil; i-- {
		if j.last, err = Load(ctx, j.To, names[i]); errors.Is(err, errDamaged) {
			j.Logger.Warn("passing over an earlier backup", "err", err)
		} else if err != nil {
			return err
		}
	}
	if j.last != nil && j.last.Cluster != cluster {
		return fmt.Errorf("%s has the backups of another cluster (%s, not %s): choose another place", j.To, j.last.Cluster, cluster)
	}
	j.present, err = j.To.list(ctx, shardsPrefix)
	return err
}

// copyShard tries each of a shard's stores. Each replica lays out its files differently, so it begins
// with the store that the last backup used, whose files are mostly copied already.
func (j *Job) copyShard(ctx context.Context, id int, p api.ShardPoint) (Shard, error) {
	var last Shard
	if j.last != nil && id < len(j.last.Shards) {
		last = j.last.Shards[id]
	}
	failures := []error{fmt.Errorf("shard %d cannot be copied", id)}
	first := id // which spreads the work over the stores
	if i := slices.Index(p.Stores, last.Store); i >= 0 {
		first = i
	}
	for i := range p.Stores {
		from := source{j.Client, p.Stores[(first+i)%len(p.Stores)]}
		s, err := j.copyReplica(ctx, from, snapshot.Open{Shard: id, Index: p.Index}, last)
		if err == nil || ctx.Err() != nil {
			return s, err
		}
		j.Logger.Warn("cannot copy a replica", "shard", id, "store", from.store, "err", err)
		failures = append(failures, fmt.Errorf("%s: %w", from.store, err))
	}
	return Shard{}, errors.Join(failures...)
}

func (j *Job) copyReplica(ctx context.Context, from source, open snapshot.Open, last Shard) (Shard, error) {
	var snap snapshot.Snapshot
	reply, err := from.call(ctx, snapshot.MethodOpen, open)
	if err := cmp.Or(err, json.Unmarshal(reply, &snap)); err != nil {
		return Shard{}, err
	}
	s := Shard{Store: from.store, Base: snap.Base}
	for _, f := range snap.Files {
		file := File{Name: f.Name, Size: f.Size, Key: fmt.Sprintf("%s%d/%s", shardsPrefix, open.Shard, f.Name)}
		if f.Name == snapshot.ManifestFile {
			file.Key += "-" + rand.Text()
		}
		if i := slices.IndexFunc(last.Files, func(old File) bool { return old.Key == file.Key }); i >= 0 && j.isSound(ctx, last.Files[i]) {
			file = last.Files[i]
		} else {
			hash := sha256.New()
			pieces := &remoteFile{ctx: ctx, from: from, read: snapshot.Read{Shard: open.Shard, ID: snap.ID, Name: f.Name}, size: f.Size}
			if err := j.To.put(ctx, file.Key, io.TeeReader(pieces, hash), f.Size); err != nil {
				return Shard{}, err
			}
			file.SHA256 = hex.EncodeToString(hash.Sum(nil))
			j.copied.Add(f.Size)
		}
		s.Files = append(s.Files, file)
	}
	_, _ = from.call(ctx, snapshot.MethodClose, snapshot.Read{Shard: open.Shard, ID: snap.ID}) // or else it lapses
	return s, nil
}

func (j *Job) isSound(ctx context.Context, f File) bool {
	if size, ok := j.present[f.Key]; !ok || size != f.Size {
		return false
	}
	return !j.Verify || f.copyTo(ctx, io.Discard, j.To) == nil
}

// A source is a store, reached through a query node.
type source struct {
	client *client.Client
	store  string
}

func (s source) call(ctx context.Context, method string, request any) ([]byte, error) {
	text, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	for pause := 100 * time.Millisecond; ; pause *= 2 {
		reply, err := s.client.Fetch(ctx, "backup/"+method, url.Values{"store": {s.store}, "request": {string(text)}})
		if status, ok := errors.AsType[*client.StatusError](err); !ok || status.Code != http.StatusTooManyRequests || pause > time.Minute {
			return reply, err
		}
		select { // A backup gives way to queries.
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// A remoteFile reads a snapshot's file piece by piece.
type remoteFile struct {
	ctx   context.Context
	from  source
	read  snapshot.Read // of the next piece
	size  int64
	piece []byte // what is left of the last
}

func (f *remoteFile) Read(b []byte) (n int, err error) {
	if len(f.piece) == 0 {
		if f.read.Offset >= f.size {
			return 0, io.EOF
		}
		if f.piece, err = f.from.call(f.ctx, snapshot.MethodRead, f.read); err != nil || len(f.piece) == 0 {
			return 0, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		f.read.Offset += int64(len(f.piece))
	}
	n = copy(b, f.piece)
	f.piece = f.piece[n:]
	return n, nil
}

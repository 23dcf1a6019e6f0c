// Package backup copies a running cluster's files to a folder or a bucket, and makes data folders from them.
//
// A backup exists once its catalogue does. That is written last, and names each file with its
// checksum. Files are shared between backups and never change, so an attempt that fails harms no earlier one.
//
//	backups/TIME.json       a catalogue
//	shards/N/RANDOM-NAME    a file of shard N, or the copy of an object of the cluster's bucket (objects.go)
//	running/TIME-RANDOM     a run that is under way (prune.go)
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

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Job is one run of `fanout backup`.
type Job struct {
	Client   *client.Client
	To       place.Place
	Parallel int  // shards at once
	Verify   bool // read back the files that earlier backups left, and copy again any that is damaged
	Keep     int  // then delete all but this many backups; 0 keeps all
	Logger   *slog.Logger

	marker  string           // the key that announces this run
	last    *Catalogue       // nil if there is no earlier backup
	present map[string]int64 // the sizes of the place's files, by key
	copied  atomic.Int64
	objects objectCopies
}

// An Outcome is what a Job has done.
type Outcome struct {
	Made    *Catalogue // nil if no backup was made
	Copied  int64      // bytes
	Deleted int        // older backups
}

// Run makes a backup, and then deletes older ones. After an error the backup is good if the outcome has it.
func (j *Job) Run(ctx context.Context) (o Outcome, err error) {
	point, err := j.takePoint(ctx)
	if err != nil {
		return o, err
	}
	if err := j.announce(ctx); err != nil {
		return o, err
	}
	defer j.withdraw(ctx)
	if o.Made, err = j.copyCluster(ctx, point); err != nil {
		return o, fmt.Errorf("no backup was made, and earlier ones are unharmed: %w", err)
	}
	o.Copied = j.copied.Load()
	if j.Keep > 0 {
		if o.Deleted, err = j.prune(ctx); errors.Is(err, errOtherRun) {
			j.Logger.Warn("older backups are left for a later run to delete", "reason", err)
		} else if err != nil {
			return o, fmt.Errorf("the backup is good, but older ones were not all deleted: %w", err)
		}
	}
	return o, nil
}

func (j *Job) copyCluster(ctx context.Context, point api.BackupPoint) (*Catalogue, error) {
	names, err := List(ctx, j.To)
	if err == nil {
		err = j.survey(ctx, point, names)
	}
	if err != nil {
		return nil, err
	}
	c, err := j.copyWithParcels(ctx, point)
	if err != nil {
		return nil, err
	}
	c.Cluster, c.Complete, c.name = point.Cluster, point.Time, nameAfter(names, point.Time)
	c.takeMark()
	err = c.checkPresent(ctx, j.To)
	if err == nil {
		_, err = j.otherRuns(ctx)
	}
	if err == nil {
		err = c.save(ctx, j.To)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// survey finds what earlier backups have left.
func (j *Job) survey(ctx context.Context, point api.BackupPoint, names []string) (err error) {
	for i := len(names) - 1; i >= 0 && j.last == nil; i-- {
		if j.last, err = Load(ctx, j.To, names[i]); errors.Is(err, errDamaged) {
			j.Logger.Warn("passing over an earlier backup", "err", err)
		} else if err != nil {
			return err
		}
	}
	if j.last != nil {
		if err := j.last.checkContinuedBy(point); err != nil {
			return fmt.Errorf("%s has the backups of %w: choose another place", j.To, err)
		}
	}
	j.objects.begin(j.last)
	j.present, err = j.To.List(ctx, shardsPrefix)
	return err
}

// copyShard tries each of a shard's stores. Each replica lays out its files differently, so it begins
// with the store that the last backup used, whose files are mostly copied already.
func (j *Job) copyShard(ctx context.Context, id int, point api.BackupPoint) (Shard, error) {
	p, last := point.Shards[id], j.last.nearestTo(id, point)
	failures := []error{fmt.Errorf("shard %d cannot be copied", id)}
	first := id // which spreads the work over the stores
	if i := slices.Index(p.Stores, last.Store); i >= 0 {
		first = i
	}
	for i := range p.Stores {
		from := source{j.Client, p.Stores[(first+i)%len(p.Stores)]}
		s, err := j.copyReplica(ctx, from, snapshot.Open{Shard: id, Index: p.Index}, last)
		if err == nil || ctx.Err() != nil {
			s.Root = p.Root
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
	s := Shard{Store: from.store, Base: snap.Base, mark: snap.Mark, children: snap.Children}
	for _, f := range snap.Files {
		if !plainName.MatchString(f.Name) || f.Size <= 0 {
			return Shard{}, fmt.Errorf("it offers a file that no store has: %q, of %d bytes", f.Name, f.Size)
		}
		// No key is used twice, so nothing that another run has set out to delete can become part of this backup.
		file := File{Name: f.Name, Size: f.Size, Key: fmt.Sprintf("%s%d/%s-%s", shardsPrefix, open.Shard, rand.Text(), f.Name)}
		i := slices.IndexFunc(last.Files, func(old File) bool {
			return old.Name == f.Name && old.Size == f.Size && f.Name != snapshot.ManifestFile
		})
		if i >= 0 {
			file.Key = last.Files[i].Key // If it is damaged, the earlier backups are mended too.
		}
		if i >= 0 && j.isSound(ctx, last.Files[i]) {
			file = last.Files[i]
		} else {
			hash := sha256.New()
			pieces := &remoteFile{ctx: ctx, from: from, read: snapshot.Read{Shard: open.Shard, ID: snap.ID, Name: f.Name}, size: f.Size}
			// The store's own checks are of other reads of its disk. A bad copy would be shared by all later backups.
			checked := io.TeeReader(pieces, io.MultiWriter(mapped.NewChecker(f.Name, f.Size), hash))
			if err := j.To.Put(ctx, file.Key, checked, f.Size); err != nil {
				return Shard{}, err
			}
			file.SHA256 = hex.EncodeToString(hash.Sum(nil))
			j.copied.Add(f.Size)
		}
		s.Files = append(s.Files, file)
	}
	if s.Objects, err = j.copyObjects(ctx, from, snapshot.Read{Shard: open.Shard, ID: snap.ID}, snap.Objects); err != nil {
		return Shard{}, err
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
		sleep.For(ctx, pause) // A backup gives way to queries.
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

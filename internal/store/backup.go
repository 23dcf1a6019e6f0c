package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// serveBackups answers the calls of package snapshot.
func (n *Node) serveBackups() {
	n.config.Server.Handle(snapshot.MethodOpen, n.openSnapshot)
	n.config.Server.Handle(snapshot.MethodRead, n.readSnapshot)
	n.config.Server.Handle(snapshot.MethodClose, n.closeSnapshot)
	n.config.Server.Share(snapshot.MethodOpen, snapshot.MethodRead, snapshot.MethodClose)
}

func decodeJSON(request []byte, into any) error {
	if len(request) > 1024 || json.Unmarshal(request, into) != nil {
		return failure.New(failure.BadData, "a request for a snapshot is malformed")
	}
	return nil
}

func (n *Node) openSnapshot(ctx context.Context, request []byte) ([]byte, error) {
	var open snapshot.Open
	if err := decodeJSON(request, &open); err != nil {
		return nil, err
	}
	for {
		_, err := n.serving(open.Shard)
		group := n.raft.Group(open.Shard)
		if err != nil || group == nil {
			return nil, cmp.Or(err, failure.New(failure.Unavailable, "shard %d has left %s", open.Shard, n.config.Name))
		}
		dir, base, err := n.raft.Export(group, open.Index)
		if err == nil {
			return listSnapshot(dir, base)
		}
		if failure.KindOf(err) != failure.Unavailable {
			return nil, err
		}
		select { // The replica has yet to apply the index, or to save it.
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return nil, err
		}
	}
}

func listSnapshot(dir string, base []byte) ([]byte, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	s := snapshot.Snapshot{ID: filepath.Base(dir), Base: base}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		s.Files = append(s.Files, snapshot.File{Name: entry.Name(), Size: info.Size()})
	}
	return json.Marshal(s)
}

// snapshotDir decodes a request, and returns the folder of its snapshot.
func (n *Node) snapshotDir(request []byte) (dir string, read snapshot.Read, err error) {
	if err := decodeJSON(request, &read); err != nil {
		return "", read, err
	}
	if dir = n.raft.Exported(read.Shard); dir == "" || filepath.Base(dir) != read.ID {
		err = failure.New(failure.Unavailable, "%s no longer has that snapshot of shard %d: it has restarted, or another backup has begun", n.config.Name, read.Shard)
	}
	return dir, read, err
}

func (n *Node) readSnapshot(ctx context.Context, request []byte) ([]byte, error) {
	dir, read, err := n.snapshotDir(request)
	if err != nil {
		return nil, err
	}
	f, err := os.OpenInRoot(dir, read.Name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if read.Offset == 0 { // A backup must not keep what this disk has damaged.
		if err := samples.VerifyFile(f.Name()); err != nil {
			if _, corrupt := errors.AsType[*samples.CorruptError](err); corrupt {
				n.reportCorrupt(read.Shard, err)
			}
			return nil, err
		}
	}
	if err := n.config.Pool.Hold(ctx, snapshot.PieceBytes); err != nil {
		return nil, err
	}
	piece := make([]byte, snapshot.PieceBytes)
	size, err := f.ReadAt(piece, read.Offset)
	if errors.Is(err, io.EOF) && size > 0 {
		err = nil
	}
	return piece[:size], err
}

func (n *Node) closeSnapshot(_ context.Context, request []byte) ([]byte, error) {
	_, read, err := n.snapshotDir(request)
	if err == nil {
		n.raft.Unexport(read.Shard)
	}
	return nil, err
}

// Restore makes the data folder of one store from snapshots. fill puts the files of a shard's
// snapshot into a new folder. bases are those of all shards.
// If it fails, the folder is as it was.
func Restore(dir string, t *topology.Topology, name string, bases [][]byte, fill func(shard int, dir string) error) (err error) {
	id, err := identify(t, name)
	if err != nil {
		return err
	}
	if len(bases) != len(t.Shards) {
		return errShardCount(len(bases), len(t.Shards))
	}
	if err := checkNotFounded(dir); err != nil {
		return err
	}
	made := []string{RaftDir(dir)}
	defer func() {
		if err != nil {
			for _, path := range made {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
	}()
	for _, held := range t.ShardsOn(name) {
		target := SamplesDir(dir, held)
		made = append(made, target)
		if err := cmp.Or(os.RemoveAll(target), os.MkdirAll(target, 0o755)); err != nil {
			return err
		}
		if err := fill(held, target); err != nil {
			return err
		}
		if err := shard.NoteRestored(target, time.Now()); err != nil {
			return err
		}
	}
	if err := replica.Restore(RaftDir(dir), name, t.Shards, bases, time.Now()); err != nil {
		return err
	}
	return id.save(dir)
}

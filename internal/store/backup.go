package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/sleep"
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

// backupReader is the reader of a backup's snapshots. No store has an empty name.
const backupReader = ""

func (n *Node) openSnapshot(ctx context.Context, request []byte) ([]byte, error) {
	open, err := snapshot.Decode[snapshot.Open](request)
	if err != nil {
		return nil, err
	}
	for {
		if _, err := n.serving(open.Shard); err != nil {
			return nil, err
		}
		offered, err := n.raft.Offer(backupReader, open)
		if err == nil {
			offered.Objects, err = n.objectsOf(open.Shard, offered)
		}
		if err == nil || failure.KindOf(err) != failure.Unavailable {
			offered.Mark = n.identity().Mark // after the offer, so that no file is newer
			return snapshot.Encode(offered), err
		}
		if !sleep.For(ctx, 200*time.Millisecond) { // The replica has yet to apply the index, or to save it.
			return nil, err
		}
	}
}

func (n *Node) readSnapshot(ctx context.Context, request []byte) ([]byte, error) {
	read, err := snapshot.Decode[snapshot.Read](request)
	if err != nil {
		return nil, err
	}
	if read.Object.Key != "" {
		return n.readObject(ctx, read)
	}
	return n.raft.Offers().Read(backupReader, read, func(path string) error {
		// A backup must not keep what this disk has damaged, before the file's first piece or since.
		if info, err := os.Stat(path); err != nil || read.Offset == 0 || read.Offset+snapshot.PieceBytes >= info.Size() {
			if err := samples.VerifyFile(path); err != nil {
				if _, corrupt := errors.AsType[*samples.CorruptError](err); corrupt {
					n.metrics.CountCorruption()
					n.reportCorrupt(read.Shard, err)
					n.raft.Offers().Withdraw(backupReader, read) // it would keep the file after the replica has healed
				}
				return err
			}
		}
		return n.config.Pool.Hold(ctx, snapshot.PieceBytes)
	})
}

func (n *Node) closeSnapshot(_ context.Context, request []byte) ([]byte, error) {
	read, err := snapshot.Decode[snapshot.Read](request)
	if err == nil {
		n.raft.Offers().Withdraw(backupReader, read)
	}
	return nil, err
}

// restoringFile marks a folder whose samples are those of a restore that has not finished.
const restoringFile = "restore.unfinished"

// IsHalfRestored reports whether a restore into a folder was killed before it had made a store of it.
func IsHalfRestored(dir string) bool {
	_, markErr := os.Stat(filepath.Join(dir, restoringFile))
	_, identityErr := os.Stat(filepath.Join(dir, identityFile))
	return markErr == nil && errors.Is(identityErr, os.ErrNotExist)
}

// beginRestore refuses a folder that has any other samples. They may be all that is left of a store.
func beginRestore(dir string) error {
	mark := filepath.Join(dir, restoringFile)
	if _, err := os.Stat(mark); err == nil {
		return nil
	}
	if paths, err := samplesDirs(dir); err != nil {
		return err
	} else if len(paths) > 0 {
		return fmt.Errorf("%s holds %s, which may have samples that the backup lacks: move it away, or choose an empty folder", dir, filepath.Base(paths[0]))
	}
	return cmp.Or(fsync.MkdirAll(dir, 0o755), os.WriteFile(mark, nil, 0o644), fsync.Path(dir))
}

// endRestore removes the mark, if there is one. A store does so before it writes samples of its own.
func endRestore(dir string) error {
	if err := os.Remove(filepath.Join(dir, restoringFile)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fsync.Path(dir)
}

// Restore makes the data folder of one store from snapshots. fill puts the files of a shard's
// snapshot into a new folder. bases are by shard, and lack those that had yet to split off.
// If it fails, the folder is as it was.
func Restore(dir string, t *topology.Topology, name string, bases [][]byte, fill func(shard int, dir string) error) (err error) {
	id, err := identify(t, name)
	if err != nil {
		return err
	}
	if len(bases) < t.FirstShards() || len(bases) > len(t.Shards) {
		return topology.ErrFirstShards(len(bases), t.FirstShards())
	}
	if IsHalfRestored(dir) {
		err = os.RemoveAll(RaftDir(dir))
	}
	if err := cmp.Or(err, checkNotFounded(dir)); err != nil {
		return err
	}
	if err := beginRestore(dir); err != nil {
		return err
	}
	made := []string{RaftDir(dir)}
	defer func() {
		if err != nil {
			for _, path := range made {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
		err = errors.Join(err, endRestore(dir))
	}()
	seeds := make([][]byte, len(t.Shards))
	for _, held := range t.ShardsOn(name) {
		target := SamplesDir(dir, held)
		made = append(made, target)
		if err := cmp.Or(os.RemoveAll(target), fsync.MkdirAll(target, 0o755)); err != nil {
			return err
		}
		line := replica.LineTo(t, held, bases)
		if err := fill(line[0], target); err != nil {
			return err
		}
		descent, err := replica.DescentOf(t, line, bases)
		if err != nil {
			return err
		}
		seeds[held] = descent.Base
		if err := shard.Descend(target, t, descent); err != nil {
			return err
		}
		restored, err := shard.VersionIn(target)
		if err != nil {
			return err
		}
		id.Mark = max(id.Version, restored).Mark()
	}
	if err := replica.Restore(RaftDir(dir), name, t.Shards, seeds); err != nil {
		return err
	}
	return id.save(dir)
}

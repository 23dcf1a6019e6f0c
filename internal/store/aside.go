package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/store/dropped"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// A store that gives up data which its peers may lack keeps it in a folder under set-aside, laid out as a data folder
// is. It never reads or deletes such a copy: `fanout status` names it until an operator has.
const (
	asideFolder = "set-aside"
	// unfinishedFolder holds a copy while it is being made. The data is then still in its place as well.
	unfinishedFolder = "set-aside.unfinished"
)

// setAside has fill link or write a copy into an empty folder, makes that durable, and returns its path, which ends in
// label. If it fails there is no copy, so the caller removes the original only afterwards.
func setAside(dir, label string, now time.Time, fill func(folder string) error) (string, error) {
	unfinished, all := filepath.Join(dir, unfinishedFolder), filepath.Join(dir, asideFolder)
	defer os.RemoveAll(unfinished)
	if err := cmp.Or(os.RemoveAll(unfinished), os.Mkdir(unfinished, 0o755), os.MkdirAll(all, 0o755)); err != nil {
		return "", err
	}
	if err := fill(unfinished); err != nil {
		return "", err
	}
	if err := filepath.WalkDir(unfinished, func(path string, _ fs.DirEntry, err error) error { return cmp.Or(err, fsync.Path(path)) }); err != nil {
		return "", err
	}
	for ; ; now = now.Add(time.Second) {
		path := filepath.Join(all, now.UTC().Format("20060102T150405Z")+"-"+label)
		if err := os.Rename(unfinished, path); !errors.Is(err, fs.ErrExist) {
			return path, cmp.Or(err, fsync.Path(all), fsync.Path(dir))
		}
	}
}

// setShardAside is replica.Config.SetAside.
func (n *Node) setShardAside(id int, fill func(raftDir, samplesDir string) error) (string, error) {
	defer n.outdateDiskLook()
	samples := SamplesDir(n.config.Dir, id)
	return setAside(n.config.Dir, filepath.Base(samples), n.config.Now(), func(folder string) error {
		return cmp.Or(n.identity().save(folder), fill(RaftDir(folder), SamplesDir(folder, id)), shard.LinkDamaged(samples, SamplesDir(folder, id)))
	})
}

// moveAside is shard.Config.SetAside.
func (n *Node) moveAside(folder string) (string, error) {
	defer n.outdateDiskLook()
	return n.identity().moveAside(n.config.Dir, filepath.Base(folder), n.config.Now(), folder)
}

// copiesSetAside returns their paths, oldest first.
func copiesSetAside(dir string) (paths []string) {
	files, _ := os.ReadDir(filepath.Join(dir, asideFolder)) // it is missing until the first
	for _, file := range files {
		paths = append(paths, filepath.Join(dir, asideFolder, file.Name()))
	}
	return paths
}

// moveAside makes a copy of some of the store's own folders by moving them, in that order. It reads none of their files.
func (id identity) moveAside(dir, label string, now time.Time, folders ...string) (string, error) {
	path, err := setAside(dir, label, now, id.save)
	if err != nil {
		return "", err
	}
	for i, from := range folders {
		name, err := filepath.Rel(dir, from)
		if err != nil {
			return "", err
		}
		to := filepath.Join(path, name)
		if err := cmp.Or(fsync.MkdirAll(filepath.Dir(to), 0o755), os.Rename(from, to), fsync.Path(filepath.Dir(to)), fsync.Path(path), fsync.Path(filepath.Dir(from))); err != nil {
			if _, absent := os.Lstat(to); i == 0 && errors.Is(absent, fs.ErrNotExist) {
				err = errors.Join(err, os.RemoveAll(path)) // Nothing has moved, and the caller may try again each second.
			}
			return "", err
		}
	}
	return path, nil
}

// droppedDir is the folder of package dropped.
func (n *Node) droppedDir() string { return filepath.Join(n.config.Dir, "dropped") }

// leftovers answers deletion.Leftovers, which only a purge asks.
func (n *Node) leftovers(ctx context.Context, of tenant.Scope, _ int64) (string, error) {
	if err := dropped.Purge(n.droppedDir(), of); err != nil {
		return "", err
	}
	return n.raft.Leftovers(ctx)
}

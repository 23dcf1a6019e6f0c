package cache

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

const (
	fileFormat = 1
	// saveBytes is about the most that is written each saveEvery.
	saveEvery, saveBytes = time.Second, 16 << 20
	// A file is written again once a quarter of its entry's steps, or after resaveAfter
	// any of them, have been computed anew.
	resaveShare, resaveAfter = 4, 10 * time.Minute
)

// A folder mirrors the cache's aligned entries on disk, one in each file, so that they outlive
// the process. No query waits for it, and nothing in it is synced.
//
// A file needs no check but its checksum. Its extents keep their commit timestamps, and a node
// that starts asks the shards for all the changes that they remember. So whatever happened
// meanwhile spoils the same steps as if the node had been running.
type folder struct {
	*Cache
	dir, origin string
	files       map[entryKey]file
}

type file struct {
	name    string
	written time.Time
}

// Persist loads the entries in dir, and then keeps dir up to date until ctx ends. origin must name all
// that gives a key its meaning: the cluster and the program. Files of another origin are deleted.
func (c *Cache) Persist(ctx context.Context, dir, origin string, log *slog.Logger) {
	f, started := &folder{c, dir, origin, map[entryKey]file{}}, time.Now()
	dropped := f.load()
	log.Info("loaded the cache", "entries", len(f.files), "dropped", dropped, "seconds", time.Since(started).Seconds())
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(saveEvery):
		}
		err := f.save()
		if err != nil && !failing {
			log.Warn("cannot write the cache to disk, so a restart will compute it again", "err", err)
		}
		failing = err != nil
	}
}

// load reads the files by name, which puts the costliest first. It deletes, and counts, those that it cannot use.
func (f *folder) load() (dropped int) {
	found, _ := os.ReadDir(f.dir) // a folder that cannot be listed is as good as empty
	for _, item := range found {
		key, t, err := f.read(item)
		if err == nil && f.adopt(key, t) {
			f.files[key] = file{item.Name(), time.Now()}
			continue
		}
		_ = os.RemoveAll(filepath.Join(f.dir, item.Name()))
		dropped++
	}
	return dropped
}

// adopt keeps an entry from disk, if there is room and no query has made one since the start.
func (f *folder) adopt(key entryKey, t *entry) bool {
	return f.bytes()+sizeOf(key, t) <= f.limit && f.swap(key, nil, t)
}

// save deletes the files of evicted entries, and writes the costliest of those that are due.
func (f *folder) save() error {
	due, evicted := f.survey()
	for _, key := range evicted {
		f.forget(key)
	}
	for budget := int64(saveBytes); budget > 0 && len(due) > 0; due = due[1:] {
		f.mu.Lock()
		t := f.entries[due[0]]
		if t != nil {
			t.unsaved = 0
		}
		f.mu.Unlock()
		if t == nil {
			continue
		}
		if err := f.write(due[0], t); err != nil {
			f.forget(due[0]) // which makes it due again, and gives a full disk its room back
			return err
		}
		budget -= t.size
	}
	return nil
}

func (f *folder) survey() (due, evicted []entryKey) {
	now, costs := time.Now(), map[entryKey]time.Duration{}
	f.mu.Lock()
	for key, t := range f.entries {
		old, saved := f.files[key]
		if key.aligned && (!saved || t.unsaved*resaveShare >= t.table.Grid.Len || t.unsaved > 0 && now.Sub(old.written) > resaveAfter) {
			due, costs[key] = append(due, key), t.cost
		}
	}
	for key := range f.files {
		if f.entries[key] == nil {
			evicted = append(evicted, key)
		}
	}
	f.mu.Unlock()
	slices.SortFunc(due, func(a, b entryKey) int { return cmp.Compare(costs[b], costs[a]) })
	return due, evicted
}

func (f *folder) forget(key entryKey) {
	if old, ok := f.files[key]; ok {
		_ = os.Remove(filepath.Join(f.dir, old.name)) // if it stays, it is still true to its timestamps
		delete(f.files, key)
	}
}

func (f *folder) write(key entryKey, t *entry) error {
	e := wire.Encoder{B: make([]byte, 0, t.size)}
	e.Byte(fileFormat)
	e.String(f.origin)
	e.String(key.text)
	e.Varint(int64(t.cost))
	t.table.Encode(&e)
	e.Count(len(t.extents))
	for _, s := range t.extents {
		s.grid.Encode(&e)
		e.Varint(s.asOf)
	}
	content := binary.LittleEndian.AppendUint64(e.B, xxhash.Sum64(e.B))

	name := fmt.Sprintf("%016x-%016x-%d", math.MaxInt64-t.cost.Nanoseconds(), xxhash.Sum64String(key.text), key.step)
	draft := filepath.Join(f.dir, "draft")
	if err := cmp.Or(os.MkdirAll(f.dir, 0o750), os.WriteFile(draft, content, 0o640)); err != nil {
		return errors.Join(err, os.RemoveAll(draft))
	}
	f.forget(key) // first, since some file systems flush a file that is renamed over another
	if err := os.Rename(draft, filepath.Join(f.dir, name)); err != nil {
		return err
	}
	f.files[key] = file{name, time.Now()}
	return nil
}

func (f *folder) read(item os.DirEntry) (entryKey, *entry, error) {
	if info, err := item.Info(); err != nil || !info.Mode().IsRegular() || info.Size() > f.limit/largestShare {
		return entryKey{}, nil, cmp.Or(err, wire.ErrMalformed)
	}
	content, err := os.ReadFile(filepath.Join(f.dir, item.Name()))
	end := len(content) - 8
	if err != nil || end < 0 || xxhash.Sum64(content[:end]) != binary.LittleEndian.Uint64(content[end:]) {
		return entryKey{}, nil, cmp.Or(err, wire.ErrMalformed)
	}
	d := wire.NewDecoder(content[:end])
	if d.Byte() != fileFormat || d.String() != f.origin {
		return entryKey{}, nil, wire.ErrMalformed
	}
	text, t := d.String(), &entry{cost: time.Duration(d.Varint()), table: steps.DecodeTable(d)}
	// A timestamp from a clock that ran ahead would outrank the changes that a restored cluster reports.
	latest := time.Now().Add(time.Second).UnixMilli()
	for range d.Count() {
		s := extent{steps.DecodeGrid(d), Version{asOf: d.Varint()}}
		if t.extents = append(t.extents, s); s.asOf > latest {
			d.Fail(wire.ErrMalformed)
		}
	}
	return entryKeyOf(text, t.table.Grid), t, d.Finish()
}

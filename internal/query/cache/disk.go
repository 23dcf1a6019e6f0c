package cache

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

const (
	fileFormat = 3
	// saveBytes is about the most that is written each saveEvery.
	saveEvery, saveBytes = time.Second, 16 << 20
	// A file is written again once a quarter of its entry's steps, or after resaveAfter
	// any of them, have been computed anew.
	resaveShare, resaveAfter = 4, 10 * time.Minute
	// For so long after all shards have been heard, a panel that is missing waits for its files, which are far cheaper than the stores.
	loadPatience = 4 * time.Second
	// For so long, a file that is ahead of what has been heard of a shard waits for a replica that does not lag.
	laggardPatience = 2 * time.Second
)

// A folder mirrors the cache's aligned entries on disk, one in each file, so that they outlive
// the process. No query waits for a write, and nothing is synced.
//
// A file says how far each shard's log had got, and is used only if the logs continue from there. Its extents
// keep their commit timestamps, and a node that starts asks the shards for all the changes that they
// remember. So whatever happened meanwhile spoils the same steps as if the node had been running.
//
// No file is kept that has steps from before a deletion of series that it could have read, since it may have their labels.
type folder struct {
	*Cache
	dir    string
	origin Origin
	view   func() *feed.View // the newest
	files  map[entryKey]file
}

type file struct {
	name    string
	written time.Time
	asOf    int64 // of its oldest extent
	spared  int64 // no deletion with an earlier stamp has taken series whose labels it may have
}

func fileOf(name string, t *entry) file {
	f := file{name, time.Now(), math.MaxInt64, math.MinInt64}
	for _, s := range t.extents {
		f.asOf = min(f.asOf, s.asOf)
	}
	return f
}

func (f file) predates(deletedAt int64) bool { return deletedAt != 0 && f.asOf <= deletedAt }

// Persist loads the entries in dir, and then keeps dir up to date until ctx ends. It deletes the files that origin cannot inherit.
func (c *Cache) Persist(ctx context.Context, dir string, origin Origin, view func() *feed.View, log *slog.Logger) {
	f := &folder{c, dir, origin, view, map[entryKey]file{}}
	heard, loaded := c.beginLoading()
	defer loaded()
	for view().Heard == math.MinInt64 {
		if !sleep.For(ctx, 10*time.Millisecond) {
			return
		}
	}
	heard()
	started, dropped := time.Now(), f.load(ctx)
	loaded()
	log.Info("loaded the cache", "entries", len(f.files), "dropped", dropped, "seconds", time.Since(started).Seconds())
	for failing := false; ; {
		if !sleep.For(ctx, saveEvery) {
			return
		}
		err := f.save(ctx)
		if err != nil && !failing {
			log.Warn("cannot write the cache to disk, so a restart will compute it again", "err", err)
		}
		failing = err != nil
	}
}

// beginLoading has panels wait until loaded is called, or until loadPatience after heard is.
func (c *Cache) beginLoading() (heard, loaded func()) {
	loading, loaded := context.WithCancel(context.Background())
	c.loading.Store(&loading)
	return func() { time.AfterFunc(loadPatience, loaded) }, loaded
}

// A wish asks for the files of one expression to be loaded next.
type wish struct {
	digest  string
	granted chan struct{}
}

// digestOf returns the part of a file's name that stands for its expression.
func digestOf(text string) string { return fmt.Sprintf("%016x", xxhash.Sum64String(text)) }

// awaitFiles reports whether it had to wait for an expression's entries on disk.
func (c *Cache) awaitFiles(ctx context.Context, text string) bool {
	loading := c.loading.Load()
	if loading == nil || (*loading).Err() != nil {
		return false
	}
	w := wish{digestOf(text), make(chan struct{})}
	for wishes := c.wishes; ; wishes = nil {
		select {
		case wishes <- w:
		case <-w.granted:
			return true
		case <-(*loading).Done():
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// ownName matches the names that write gives. The folder may also have other people's files.
var ownName = regexp.MustCompile(`^[0-9a-f]{16}-([0-9a-f]{16})-\d+--?\d+$`)

// load reads the files that queries are waiting for, and the others by name, which puts the costliest first.
// It deletes, and counts, those that it cannot use.
func (f *folder) load(ctx context.Context) (dropped int) {
	found, _ := os.ReadDir(f.dir) // a folder that cannot be listed is as good as empty
	var own []os.DirEntry
	places := map[string][]int{} // in own, by digest
	for _, item := range found {
		if parts := ownName.FindStringSubmatch(item.Name()); parts != nil && item.Type().IsRegular() {
			places[parts[1]], own = append(places[parts[1]], len(own)), append(own, item)
		}
	}
	deadline := time.Now().Add(laggardPatience)
	take := func(i int) {
		if own[i] != nil && !f.loadFile(ctx, own[i], deadline) {
			dropped++
		}
		own[i] = nil
	}
	for next := 0; next < len(own) && ctx.Err() == nil; {
		select {
		case w := <-f.wishes:
			for _, i := range places[w.digest] {
				take(i)
			}
			close(w.granted)
		default:
			take(next)
			next++
		}
	}
	return dropped
}

// loadFile reports whether the file stays.
func (f *folder) loadFile(ctx context.Context, item os.DirEntry, deadline time.Time) bool {
	key, t, ends, mergesAlike, err := f.read(item)
	confirmed := err == nil && f.confirm(ctx, t, ends, deadline) && (mergesAlike || !f.view().HasCopies())
	if ctx.Err() != nil {
		return true // The node is stopping, and hears no more of the shards.
	}
	if confirmed && f.adopt(key, t) {
		f.files[key] = fileOf(item.Name(), t)
		return true
	}
	_ = os.Remove(filepath.Join(f.dir, item.Name()))
	return false
}

// confirm reports whether the shards' logs reach the ends that a file has, and if so puts its entry into their generation.
func (f *folder) confirm(ctx context.Context, t *entry, ends feed.Ends, deadline time.Time) bool {
	for {
		v := f.view()
		if v.Reaches(ends) {
			t.basis.generation = v.Generation
			return true
		}
		if !time.Now().Before(deadline) || ctx.Err() != nil {
			return false
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// adopt keeps an entry from disk, if there is room and no query has made one since the start.
func (f *folder) adopt(key entryKey, t *entry) bool {
	return f.bytes()+sizeOf(key, t) <= f.limit && f.swap(key, nil, t)
}

// save deletes the files of evicted entries, and writes the costliest of those that are due.
func (f *folder) save(ctx context.Context) (err error) {
	due, evicted := f.survey(f.view().Generation)
	for _, key := range evicted {
		f.forget(key)
	}
	f.purge(f.view())
	budget := int64(saveBytes)
	for _, key := range due {
		if t := f.take(key, budget > 0 && err == nil && ctx.Err() == nil); t != nil {
			budget, err = budget-t.size, f.write(key, t)
		}
	}
	return err
}

// purge deletes the files that may have the labels of deleted series, and those that Purge has asked for.
func (f *folder) purge(v *feed.View) {
	asked := f.askedPurge(v)
	for key, old := range f.files {
		if old.predates(asked) || old.mayHaveDeleted(key, v) {
			f.forget(key)
		} else if old.spared <= v.DeletedAt {
			old.spared = v.Heard
			f.files[key] = old
		}
	}
	f.purged.Store(asked)
}

// Purge has all files from before a stamp deleted, and reports whether they are gone.
func (c *Cache) Purge(stamp int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.toPurge.Store(max(c.toPurge.Load(), stamp))
	return c.purged.Load() >= stamp
}

// askedPurge returns the stamp that no file may predate.
func (c *Cache) askedPurge(v *feed.View) int64 {
	asked := c.toPurge.Load()
	if asked > v.Latest { // The clocks may have gone back with a restore. If this node only lags, it is asked again.
		c.toPurge.CompareAndSwap(asked, v.Latest)
	}
	return min(asked, max(v.Latest, v.DeletedAt))
}

// survey sorts out the entries that have changed since it last ran.
func (f *folder) survey(generation uint64) (due, evicted []entryKey) {
	type priced struct {
		key  entryKey
		cost time.Duration
	}
	var unsaved []priced
	f.mu.Lock()
	f.enter(generation)
	for key := range f.changed {
		old, saved := f.files[key]
		switch t := f.entries[key]; {
		case t == nil:
			evicted = append(evicted, key)
		case !saved || t.unsaved*resaveShare >= t.table.Grid.Len || t.unsaved > 0 && time.Since(old.written) > resaveAfter:
			unsaved = append(unsaved, priced{key, t.cost})
		}
	}
	clear(f.changed)
	f.mu.Unlock()
	slices.SortFunc(unsaved, func(a, b priced) int { return cmp.Compare(b.cost, a.cost) })
	for _, p := range unsaved {
		due = append(due, p.key)
	}
	return due, evicted
}

// take returns an entry that is to be written now, if it is still there. Otherwise it leaves it to the next survey.
func (f *folder) take(key entryKey, now bool) *entry {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.entries[key]
	if t == nil || !now {
		f.changed[key] = true
		return nil
	}
	t.unsaved, t.onDisk = 0, true
	return t
}

func (f *folder) forget(key entryKey) {
	if old, ok := f.files[key]; ok {
		_ = os.Remove(filepath.Join(f.dir, old.name)) // if it stays, it is still true to its timestamps
		delete(f.files, key)
	}
}

func (f *folder) write(key entryKey, t *entry) error {
	v := f.view()
	if unwritten := fileOf("", t); v.Generation != t.basis.generation || unwritten.predates(f.askedPurge(v)) || unwritten.mayHaveDeleted(key, v) {
		return nil
	}
	e := wire.Encoder{B: make([]byte, 0, t.size)}
	e.Byte(fileFormat)
	e.Int(plan.EvaluatorVersion)
	e.String(f.origin.String())
	v.Frontier.Ends().Encode(&e)
	e.String(key.text)
	e.Varint(int64(t.cost))
	e.Varint(t.basis.hiddenBefore)
	t.table.Encode(&e)
	e.Count(len(t.extents))
	for _, s := range t.extents {
		s.grid.Encode(&e)
		e.Varint(s.asOf)
	}
	e.B = append(e.B, t.basis.retention...)
	content := binary.LittleEndian.AppendUint64(e.B, xxhash.Sum64(e.B))

	name := fmt.Sprintf("%016x-%s-%d-%d", math.MaxInt64-t.cost.Nanoseconds(), digestOf(key.text), key.step, key.phase)
	f.forget(key)
	f.files[key] = fileOf(name, t)
	err := cmp.Or(os.MkdirAll(f.dir, 0o750), os.WriteFile(filepath.Join(f.dir, name), content, 0o640))
	if err != nil {
		f.forget(key) // which gives a full disk its room back
		f.take(key, false)
	}
	return err
}

func (f *folder) read(item os.DirEntry) (_ entryKey, _ *entry, ends feed.Ends, mergesAlike bool, _ error) {
	if info, err := item.Info(); err != nil || info.Size() > f.Largest() {
		return entryKey{}, nil, nil, false, cmp.Or(err, wire.ErrMalformed)
	}
	content, err := os.ReadFile(filepath.Join(f.dir, item.Name()))
	end := len(content) - 8
	if err != nil || end < 0 || xxhash.Sum64(content[:end]) != binary.LittleEndian.Uint64(content[end:]) {
		return entryKey{}, nil, nil, false, cmp.Or(err, wire.ErrMalformed)
	}
	d := wire.NewDecoder(content[:end])
	if d.Byte() != fileFormat {
		return entryKey{}, nil, nil, false, wire.ErrMalformed
	}
	evaluator, writer := d.Int(), d.String()
	ends = feed.DecodeEnds(d)
	text, t := d.String(), &entry{onDisk: true, cost: time.Duration(d.Varint()), basis: basis{hiddenBefore: d.Varint()}, table: steps.DecodeTable(d)}
	for range d.Count() {
		t.extents = append(t.extents, extent{steps.DecodeGrid(d), Version{asOf: d.Varint()}})
	}
	t.basis.retention = retention.Demand(d.Take(len(d.B)))
	if err := d.Finish(); err != nil || !f.origin.inherits(writer, evaluator, text, t.table) {
		return entryKey{}, nil, nil, false, cmp.Or(err, errOtherOrigin)
	}
	return entryKeyOf(text, t.table.Grid), t, ends, plan.MergesAlike(evaluator), nil
}

package samples

import (
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A DB splits without copying a sample. Another inherits its files by hard links, and each forgets the other's series.

// An Upper is those of a DB's series whose places on the ring are at least some value. It may also have forgotten ones.
type Upper struct {
	*index.Set
	from     topology.Hash
	contents *Contents
	next     ID // it says nothing of the ids from this one on
}

// A Placer returns a series' place on the ring. It need not read the series' key.
type Placer func(hash topology.Hash, key func() placement.Key) topology.Hash

// Upper finds the series whose place is from a hash on. If earlier is the result of the same call, it looks only at those that are newer.
func (db *DB) Upper(from topology.Hash, place Placer, earlier *Upper) (_ *Upper, err error) {
	v := db.View()
	defer v.Close()
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	u := &Upper{from: from, contents: v.contents, next: v.next}
	if earlier == nil || earlier.from != from || earlier.contents != u.contents {
		earlier = &Upper{Set: noSeries}
	}
	var bases []ID
	var words []uint64
	keyOf := v.PlacementKeys()
	var id ID
	var hash topology.Hash
	key := func() placement.Key { return keyOf(id) }
	for id, hash = range v.Hashes(earlier.next) {
		if place(hash, key) < from {
			continue
		}
		if base := id &^ (pageIDs - 1); len(bases) == 0 || bases[len(bases)-1] != base {
			bases, words = append(bases, base), append(words, 0)
		}
		words[len(words)-1] |= bit(id)
	}
	u.Set = index.NewSet(u.next, func(yield func(ID, uint64) bool) {
		for i, more := 0, earlier.Words(yield); more && i < len(bases); i++ {
			more = yield(bases[i], words[i])
		}
	})
	return u, v.Verify()
}

// Inherit replaces the whole DB, durably, by some series of another on the same file system, as checkpoint c. Views can
// be pinned wherever they can in the other. The caller is the writer of both, and has flushed all of the other.
// After an error or a crash the DB may be empty.
func (db *DB) Inherit(parent *DB, only *index.Set, c Checkpoint) error {
	if w := &parent.writer; parent.pending.Load() != nil || w.head.samples > 0 || w.head.recent.Len() > 0 || w.forgot {
		return errors.New("the sample store cannot be split before it is flushed")
	}
	if err := db.Clear(); err != nil { // Without a manifest, the links would pass for damaged samples.
		return err
	}
	defer db.lockFolder()()
	files := new(draft)
	defer files.close()
	m, err := parent.linkInto(db.dir, files)
	if err != nil {
		return err
	}
	l, err := m.load(db.dir)
	if corrupt, ok := errors.AsType[*CorruptError](err); ok { // which is the parent's damage
		parent.report(parent.Contents(), &CorruptError{Path: filepath.Join(parent.dir, filepath.Base(corrupt.Path)), Reason: corrupt.Reason})
	}
	if err != nil {
		return err
	}
	defer l.each(resource.Release)
	if l.spanFile, err = db.saveSpans(l.spans.keeping(only.Word), l.spanFile, files); err != nil {
		return err
	}
	l.spans = l.spanFile.spans()
	own := newManifest(c, m.floor, l)
	err = db.commit(own, files, func() {
		db.install(l, c.Applied)
		db.writer.undo = parent.writer.undo.clone(&db.options)
		db.publish(func(l *layout) { l.undo, l.erasedAt = db.writer.undo, parent.layout.Load().erasedAt })
	})
	if err != nil {
		return err
	}
	for _, name := range m.files {
		if !slices.Contains(own.files, name) {
			_ = os.Remove(filepath.Join(db.dir, name)) // the next Open sweeps up what is left
		}
	}
	db.ResumePurge()
	return nil
}

// linkInto links the files of the durable checkpoint into a folder, and hands them to files.
func (db *DB) linkInto(dir string, files *draft) (*manifest, error) {
	db.committing.Lock()
	defer db.committing.Unlock()
	m := db.durable.Load()
	for _, name := range m.files {
		files.paths = append(files.paths, filepath.Join(dir, name))
		if err := linkOver(filepath.Join(db.dir, name), filepath.Join(dir, name)); err != nil {
			return nil, errors.Join(db.checkNames(), err)
		}
	}
	return m, nil
}

// clone returns the list of another DB that has the same series and samples. It shares the records that can no longer change.
func (u *undoList) clone(options *Options) *undoList {
	c := newUndoList(u.oldest, options)
	c.entries, c.emptied, c.sweptAt, c.nextSwept = slices.Clone(u.entries), u.emptied, u.sweptAt, u.nextSwept
	c.count.Store(u.count.Load())
	c.edits.Store(u.edits.Load())
	c.swept.Store(u.swept.Load())
	c.turns.Store(u.turns.Load())
	c.turnsBytes = u.turnsBytes
	old := u.pages.Load()
	pages := &undoPages{first: old.first}
	for i, p := range old.pages {
		page, records := new(undoPage), p.records.Load()
		if records != nil && i+1 == len(old.pages) {
			own := new([undoPageRecords]undoRecord)
			copy(own[:], records[:])
			records = own
		}
		page.records.Store(records)
		page.minT.Store(p.minT.Load())
		page.maxT.Store(p.maxT.Load())
		pages.pages = append(pages.pages, page)
	}
	c.pages.Store(pages)
	for base, series := range u.series.pages() {
		own := new(newestRecords)
		copy(own[:], series[:])
		c.series.set(base, own)
	}
	c.charge(u.reserved)
	return c
}

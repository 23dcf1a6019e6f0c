package samples

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

const (
	manifestName   = "manifest"
	manifestFormat = "fanout manifest 4"

	blockSuffix    = ".block"
	cellsSuffix    = ".cells"
	indexSuffix    = ".index"
	spansSuffix    = ".spans"
	manifestSuffix = ".manifest" // one that is not yet in place
)

var suffixes = []string{blockSuffix, cellsSuffix, indexSuffix, spansSuffix, manifestSuffix}

// A manifest names the files of a checkpoint. Replacing it is the only way in
// which a folder's contents change meaning; files that it does not name are deleted.
type manifest struct {
	Checkpoint
	floor int64    // earlier samples are deleted
	files []string // those of one kind are in the layout's order
}

// newPath draws a name at random, so that a name means the same bytes on every
// replica that has it.
func newPath(dir, suffix string) string {
	return filepath.Join(dir, fmt.Sprintf("%016x%s", rand.Uint64(), suffix))
}

func (l *layout) files() []*mapped.File {
	var files []*mapped.File
	for _, s := range l.segments {
		files = append(files, s.File)
	}
	for _, b := range l.blocks {
		files = append(files, b.File)
	}
	for _, c := range l.cells {
		files = append(files, c.File)
	}
	return files
}

// newManifest describes l's files, but for the cell files that have lost a block. Those of the spans come first.
func newManifest(c Checkpoint, floor int64, l *layout) *manifest {
	m := &manifest{Checkpoint: c, floor: floor}
	kept := layout{segments: l.segments, blocks: l.blocks, cells: l.standing()}
	for _, f := range append(l.spanFile.files(), kept.files()...) {
		m.files = append(m.files, filepath.Base(f.Path()))
	}
	return m
}

// write puts m in place in dir, whose files must be synced. If it fails,
// placed says whether m may be in force all the same.
func (m *manifest) write(dir string) (placed bool, err error) {
	var e wire.Encoder
	e.Uvarint(m.Applied)
	e.Bytes(m.Meta)
	e.Varint(m.floor)
	e.Count(len(m.files))
	for _, name := range m.files {
		e.String(name)
	}
	temporary := filepath.Join(dir, manifestName+"."+newPath("", manifestSuffix)) // for the same mapped.Salt
	if err := mapped.Write(temporary, manifestFormat, e.B); err != nil {
		return false, err
	}
	// The files' names must be on disk before the manifest that needs them.
	if err = fsync.Path(dir); err == nil {
		err = os.Rename(temporary, filepath.Join(dir, manifestName))
	}
	if err != nil {
		return false, errors.Join(err, os.Remove(temporary))
	}
	return true, fsync.Path(dir)
}

// LacksCheckpoint reports whether a folder has no manifest, not even a damaged one.
func LacksCheckpoint(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, manifestName))
	return errors.Is(err, fs.ErrNotExist)
}

func readManifestOrNone(dir string) (*manifest, error) {
	if LacksCheckpoint(dir) {
		if err := checkUnused(dir); err != nil {
			return nil, err
		}
		// The folder is new, and its own name must last as long as what will be flushed to it.
		return &manifest{floor: math.MinInt64}, fsync.Path(filepath.Dir(dir))
	}
	return readManifest(dir)
}

// checkUnused tells a new folder from one that has lost its manifest, whose
// files would otherwise be deleted as leftovers. They may be the last copy.
func checkUnused(dir string) error {
	entries, err := os.ReadDir(dir)
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		ext := filepath.Ext(e.Name())
		return ext != manifestSuffix && slices.Contains(suffixes, ext)
	}) {
		return &CorruptError{Path: filepath.Join(dir, manifestName), Reason: "it is missing, though the folder has files of samples"}
	}
	return err
}

func readManifest(dir string) (*manifest, error) {
	path := filepath.Join(dir, manifestName)
	b, err := mapped.Read(path, manifestFormat)
	if err != nil {
		return nil, err
	}
	m, d := new(manifest), wire.NewDecoder(b)
	m.Applied = d.Uvarint()
	m.Meta = append(m.Meta, d.Bytes()...)
	m.floor = d.Varint()
	for range d.Count() {
		name := d.String()
		if filepath.Base(name) != name || !slices.Contains(suffixes, filepath.Ext(name)) {
			d.Fail(fmt.Errorf("it names the file %q", name))
		}
		m.files = append(m.files, name)
	}
	if err := d.Finish(); err != nil {
		return nil, &CorruptError{Path: path, Reason: err.Error()}
	}
	return m, nil
}

// load opens m's files. The caller releases them.
func (m *manifest) load(dir string) (*layout, error) {
	l := &layout{floor: m.floor, spans: new(spans), spanFile: new(spanFile)}
	for _, name := range m.files {
		if err := l.load(filepath.Join(dir, name)); err != nil {
			l.each(resource.Release)
			return nil, err
		}
	}
	return l, nil
}

func (l *layout) load(path string) (err error) {
	switch filepath.Ext(path) {
	case spansSuffix:
		var f *spanFile
		switch f, err = openSpanFile(path); {
		case err != nil:
		case l.spanFile.File == nil:
			l.spanFile, l.spans = f, f.spans()
		default:
			l.spanFile.link(f)
		}
	case indexSuffix:
		var s *index.SegmentFile
		if s, err = index.OpenSegment(path); err == nil {
			l.segments = append(l.segments, s)
		}
	case blockSuffix:
		var b *block
		if b, err = openBlock(path); err == nil {
			l.blocks = append(l.blocks, b)
		}
	case cellsSuffix:
		var c *cellFile
		if c, err = openCellFile(path, l.blocks); err == nil {
			l.cells = append(l.cells, c)
		}
	}
	return err
}

// sweep removes what a crash left half done. Nothing may be writing to dir.
func sweep(dir string, m *manifest) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, e := range entries {
		if slices.Contains(suffixes, filepath.Ext(e.Name())) && !slices.Contains(m.files, e.Name()) {
			if err := os.Remove(filepath.Join(dir, e.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// A draft owns new files until a manifest names them.
type draft struct {
	paths []string
	open  []*mapped.File
}

func (d *draft) newPath(dir, suffix string) string {
	d.paths = append(d.paths, newPath(dir, suffix))
	return d.paths[len(d.paths)-1]
}

func (d *draft) openSegment(path string) (*index.SegmentFile, error) {
	s, err := index.OpenSegment(path)
	if err == nil {
		d.open = append(d.open, s.File)
	}
	return s, err
}

func (d *draft) adopt(f *mapped.File) { d.paths, d.open = append(d.paths, f.Path()), append(d.open, f) }

// close removes the files, unless they were committed.
func (d *draft) close() {
	for _, f := range d.open {
		f.Release()
	}
	for _, path := range d.paths {
		_ = os.Remove(path) // the next Open sweeps up what is left
	}
}

// commit puts m in force, calls publish, and removes the files that m dropped.
// The caller holds db.committing.
func (db *DB) commit(m *manifest, files *draft, publish func()) error {
	if db.closed {
		return ErrClosed
	}
	placed, err := m.write(db.dir)
	if placed {
		files.paths = nil
	}
	if err != nil {
		return err
	}
	for _, f := range db.layout.Load().files() {
		if !slices.Contains(m.files, filepath.Base(f.Path())) {
			_ = f.Keep() // for the views that have it; if this fails, so would they
		}
	}
	old := db.durable.Swap(m)
	publish()
	for _, name := range old.files {
		if !slices.Contains(m.files, name) {
			if err := os.Remove(filepath.Join(db.dir, name)); err != nil {
				db.options.Logger.Warn("cannot remove a file that is no longer needed", "err", err)
			}
		}
	}
	return nil
}

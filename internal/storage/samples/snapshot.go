package samples

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/fanoutdb/fanout/internal/base/fsync"
)

// Snapshot makes the new folder dir a copy of the durable checkpoint, by hard
// links. The caller removes it. If files are missing it links the others, and returns a *CorruptError.
func (db *DB) Snapshot(dir string) (Checkpoint, error) {
	db.committing.Lock()
	defer db.committing.Unlock()
	if db.closed {
		return Checkpoint{}, ErrClosed
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return Checkpoint{}, err
	}
	m := db.durable.Load()
	var missing error
	for _, name := range m.files {
		if err := os.Link(filepath.Join(db.dir, name), filepath.Join(dir, name)); errors.Is(err, fs.ErrNotExist) {
			missing = err
		} else if err != nil {
			return Checkpoint{}, err
		}
	}
	if _, err := m.write(dir); err != nil || missing == nil {
		return m.Checkpoint, err
	}
	return m.Checkpoint, cmp.Or(db.checkNames(), missing)
}

// CheckpointIn returns that of the snapshot in dir.
func CheckpointIn(dir string) (Checkpoint, error) {
	m, err := readManifest(dir)
	if err != nil {
		return Checkpoint{}, err
	}
	return m.Checkpoint, nil
}

// Restore replaces the whole DB by the copy of a snapshot in dir, which is on
// the same file system. It verifies every byte first. A corrupt file that the
// manifest names is deleted from dir, and the others stay there. After an error
// or a crash the DB is wholly one or the other.
func (db *DB) Restore(dir string) error {
	m, err := verifySnapshot(dir)
	if corrupt, ok := errors.AsType[*CorruptError](err); ok && filepath.Base(corrupt.Path) != manifestName {
		_ = os.Remove(corrupt.Path) // it may be missing
	}
	if err != nil {
		return fmt.Errorf("restore a snapshot: %w", err)
	}
	defer db.lockFolder()()
	return db.adopt(m, dir)
}

// Reload replaces the whole DB by the checkpoint in dir, which is its own folder or one that was, if every
// byte of it passes its checksum now. It deletes nothing from there.
func (db *DB) Reload(dir string) error {
	defer db.lockFolder()()
	m, err := verifySnapshot(dir)
	if err != nil {
		return err
	}
	return db.adopt(m, dir)
}

// adopt puts a verified checkpoint in force. The caller has locked the folder.
func (db *DB) adopt(m *manifest, dir string) error {
	if db.closed {
		return ErrClosed
	}
	if err := db.makeFolder(); err != nil {
		return err
	}
	// A name that the DB already has is the same file, so replacing it changes nothing, or heals it.
	for _, name := range m.files {
		path := filepath.Join(dir, name)
		if err := fsync.Path(path); err != nil { // whoever copied it may not have
			return err
		}
		if err := linkOver(path, filepath.Join(db.dir, name)); err != nil {
			return err
		}
	}
	l, err := m.load(db.dir)
	if err != nil {
		return err
	}
	defer l.each(resource.Release)
	return db.commit(m, new(draft), func() { db.install(l, m.Applied) })
}

// makeFolder makes the DB's folder again, if somebody has deleted it.
func (db *DB) makeFolder() error {
	if _, err := os.Stat(db.dir); db.closed || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(os.MkdirAll(db.dir, 0o755), fsync.Path(filepath.Dir(db.dir)))
}

// linkOver is os.Link, but replaces what is at the new path.
func linkOver(from, to string) error {
	temporary := newPath(filepath.Dir(to), filepath.Ext(to))
	if err := os.Link(from, temporary); err != nil {
		return err
	}
	defer os.Remove(temporary) // a rename between two names of one file leaves both
	return os.Rename(temporary, to)
}

// Clear makes the DB an empty one, and deletes its files.
func (db *DB) Clear() error {
	defer db.lockFolder()()
	if err := db.makeFolder(); err != nil {
		return err
	}
	m := &manifest{floor: math.MinInt64}
	return db.commit(m, new(draft), func() { db.install(&layout{floor: m.floor, spans: new(spans), spanFile: new(spanFile)}, 0) })
}

// LinkIfSound links a file of a DB's folder into dir, if every byte of it
// passes its checksum. It saves copying a snapshot's file of the same name.
func LinkIfSound(path, dir string) bool {
	if ext := filepath.Ext(path); ext != blockSuffix && ext != cellsSuffix && ext != indexSuffix && ext != spansSuffix {
		return false
	}
	return VerifyFile(path) == nil && linkOver(path, filepath.Join(dir, filepath.Base(path))) == nil
}

// VerifyFile checks every byte of one file of a DB's folder or of a snapshot. For a manifest the folder must be at rest.
func VerifyFile(path string) error {
	if filepath.Base(path) == manifestName {
		m, err := readManifest(filepath.Dir(path))
		if err != nil {
			return err
		}
		for _, name := range m.files { // all manifests have one name, so only this tells it from another folder's
			if _, err := os.Stat(filepath.Join(filepath.Dir(path), name)); errors.Is(err, fs.ErrNotExist) {
				return &CorruptError{Path: path, Reason: "it names " + name + ", which is missing"}
			}
		}
		return nil
	}
	l, err := (&manifest{files: []string{filepath.Base(path)}}).load(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer l.each(resource.Release)
	return l.verify()
}

func (l *layout) verify() error {
	for _, f := range l.files() {
		if err := f.Verify(); err != nil {
			return err
		}
	}
	return nil
}

func verifySnapshot(dir string) (*manifest, error) {
	m, err := readManifest(dir)
	if err != nil {
		return nil, err
	}
	l, err := m.load(dir)
	if err != nil {
		return nil, err
	}
	defer l.each(resource.Release)
	return m, l.verify()
}

package samples

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/fanoutdb/fanout/internal/fsync"
)

// Snapshot makes the new folder dir a copy of the durable checkpoint, by hard
// links. The caller removes it.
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
	for _, name := range m.files {
		if err := os.Link(filepath.Join(db.dir, name), filepath.Join(dir, name)); err != nil {
			return Checkpoint{}, err
		}
	}
	_, err := m.write(dir)
	return m.Checkpoint, err
}

// Restore replaces the whole DB by the copy of a snapshot in dir, which is on
// the same file system. It verifies every byte first, and moves the files out
// of dir. After an error or a crash the DB is wholly one or the other.
func (db *DB) Restore(dir string) error {
	m, err := verifySnapshot(dir)
	if err != nil {
		return fmt.Errorf("restore a snapshot: %w", err)
	}
	defer db.lockFolder()()
	if db.closed {
		return ErrClosed
	}
	// A name that the DB already has is the same file, so replacing it changes nothing, or heals it.
	for _, name := range m.files {
		path := filepath.Join(dir, name)
		if err := fsync.Path(path); err != nil { // whoever copied it may not have
			return err
		}
		if err := os.Rename(path, filepath.Join(db.dir, name)); err != nil {
			return err
		}
	}
	l, err := m.load(db.dir)
	if err != nil {
		return err
	}
	defer l.each(resource.Release)
	return db.commit(m, new(draft), func() { db.install(l) })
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
	for _, b := range l.blocks {
		if err := b.Verify(); err != nil {
			return nil, err
		}
	}
	return m, nil
}

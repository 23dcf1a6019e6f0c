package shard

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// flushRetry is the pause after a checkpoint could not be written.
const flushRetry = time.Second

// flushAll returns once a checkpoint has all that is applied.
func (m *Machine) flushAll() error {
	m.awaitFlush()
	if err := m.db.Flush(); err != nil { // of an earlier cut, so that a full disk does not get one for each try
		return err
	}
	m.db.Cut(samples.Checkpoint{Applied: m.applied, Meta: m.encodeState()})
	m.unflushed.Store(true)
	if err := m.db.Flush(); err != nil {
		return err
	}
	m.unflushed.Store(false)
	m.flushErr.Store(nil)
	return nil
}

func (m *Machine) Durable() uint64 { return m.db.Checkpoint().Applied }

// Checkpoint starts to write what is applied to disk, unless that is under way.
func (m *Machine) Checkpoint() error {
	return m.guard(func() error {
		if m.applied > m.Durable() {
			m.startCheckpoint()
		}
		return nil
	})
}

func (m *Machine) startCheckpoint() {
	if m.flushing.Load() {
		return
	}
	if !m.unflushed.Load() {
		m.db.Cut(samples.Checkpoint{Applied: m.applied, Meta: m.encodeState()})
	}
	m.flushing.Store(true)
	m.unflushed.Store(true)
	m.flusher.Go(func() {
		defer m.flushing.Store(false)
		err := m.db.Flush()
		m.unflushed.Store(err != nil)
		m.flushErr.Store(&err)
		if err != nil {
			m.config.Logger.Error("cannot write a checkpoint; the log keeps the samples meanwhile", "err", err)
			time.Sleep(flushRetry)
		}
	})
}

func (m *Machine) awaitFlush() {
	m.db.Hurry()
	m.flusher.Wait()
}

func (m *Machine) Snapshot(dir string) (uint64, error) {
	checkpoint, err := m.db.Snapshot(dir)
	return checkpoint.Applied, markCorrupt(err)
}

// Reuse also looks among the files that were set aside, since most of them are sound.
func (m *Machine) Reuse(name, dir string) bool {
	return samples.LinkIfSound(filepath.Join(m.config.Dir, name), dir) || samples.LinkIfSound(filepath.Join(damagedDir(m.config.Dir), name), dir)
}

func (m *Machine) Clear() error { return m.replace(m.db.Clear) }

func (m *Machine) Restore(dir string) error {
	if m.partsFrom(dir) {
		return replica.ErrDiverged
	}
	// Without a manifest, what a crash leaves of the new files would pass for damaged samples, and be set aside.
	if samples.LacksCheckpoint(m.config.Dir) && m.Durable() == 0 && !m.Unloaded() {
		if err := m.Clear(); err != nil {
			return err
		}
	}
	return markCorrupt(m.replace(func() error { return m.db.Restore(dir) }))
}

func (m *Machine) Unloaded() bool {
	_, err := os.Stat(damagedDir(m.config.Dir))
	return !errors.Is(err, os.ErrNotExist) && m.Durable() == 0
}

// Reload takes the files that Open set aside, if the machine has had no others since.
func (m *Machine) Reload() error {
	dir := m.config.Dir
	if _, err := os.Stat(damagedDir(dir)); err == nil && m.Durable() == 0 {
		dir = damagedDir(dir)
	}
	return markCorrupt(m.replace(func() error {
		found, err := samples.CheckpointIn(dir)
		if err = cmp.Or(err, m.config.check(dir, found.Meta)); err != nil {
			return err
		}
		return m.db.Reload(dir)
	}))
}

// replace calls change, which puts other contents in the DB, and then loads the machine's state from
// those.
func (m *Machine) replace(change func() error) error {
	m.awaitFlush()
	if err := change(); err != nil {
		return err
	}
	m.unflushed.Store(false)
	m.flushErr.Store(nil)
	if err := m.load(); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(damagedDir(m.config.Dir)), fsync.Path(filepath.Dir(m.config.Dir)))
}

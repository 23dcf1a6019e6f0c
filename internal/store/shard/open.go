package shard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// Founding is the checkpoint of a shard that has applied nothing yet.
var Founding = samples.Checkpoint{Applied: replica.FoundingIndex}

// Found gives a shard of a new cluster its first state, with no samples.
func Found(dir string) error {
	db, err := samples.Open(dir, samples.Options{})
	if err != nil {
		return err
	}
	if db.Checkpoint().Applied != 0 {
		return errors.Join(fmt.Errorf("%s already holds a shard: choose an empty folder", dir), db.Close())
	}
	db.Cut(Founding)
	return errors.Join(db.Flush(), db.Close())
}

// NoteRestored checks the files that a backup has put in dir, and tells each part of their state. The backup may be another cluster's.
func NoteRestored(dir string, owner Owner) error {
	return editState(dir, Config{Owner: owner}, func(m *Machine) {
		for _, p := range parts {
			p.restored(m)
		}
	})
}

// editState changes the state in the checkpoint of a shard that is not open. It is then that of the config's cluster.
func editState(dir string, config Config, edit func(*Machine)) error {
	db, err := samples.Open(dir, samples.Options{})
	if err != nil {
		return err
	}
	config.Dir, config.OnSettings, config.Logger = dir, func(settings.Settings) {}, slog.New(slog.DiscardHandler)
	m := &Machine{config: config, db: db, limiter: limiter{db: db}}
	meta := db.Checkpoint().Meta
	found, _ := ownerOf(meta) // load reports a state that cannot be decoded
	if err = cmp.Or(Owner{found.Cluster, config.Shard}.check(dir, meta), m.load()); err == nil {
		edit(m)
		db.Cut(samples.Checkpoint{Applied: m.applied, Meta: m.encodeState()})
		err = db.Flush()
	}
	return errors.Join(err, db.Close())
}

// An Owner says whose a checkpoint is.
type Owner struct {
	Cluster string
	Shard   int
}

// ownerOf reads whose a checkpoint's state is.
func ownerOf(meta []byte) (Owner, error) {
	s, err := decodeState(meta)
	return Owner{s.Cluster, int(s.Shard)}, err
}

// check refuses the state of another's checkpoint. It must come before any of that is loaded. A state
// that is empty is anybody's, and one that cannot be decoded is left for load to report.
func (o Owner) check(dir string, meta []byte) error {
	if found, err := ownerOf(meta); err == nil && found != o {
		return fmt.Errorf("%s is of another shard: %d of cluster %s", dir, found.Shard, found.Cluster)
	}
	return nil
}

// Open loads a shard's last checkpoint. A damaged one, or another shard's, is set aside, which
// leaves a machine that waits to be restored from a peer.
func Open(config Config) (*Machine, error) {
	options := samples.Options{Logger: config.Logger, Metrics: config.Metrics.samples, HeadBytes: config.HeadBytes, Memory: config.Memory, Purges: config.Purges, Cache: config.Cache, OnCorrupt: config.OnCorrupt}
	if err := setAsideOutlived(config); err != nil {
		return nil, err
	}
	db, err := samples.Open(config.Dir, options)
	if isCorrupt(err) {
		config.Logger.Error("samples are damaged, and will be copied from another replica", "err", err, "keptIn", damagedDir(config.Dir))
		config.Metrics.samples.CountCorruption()
		if err = moveDamaged(config.Dir); err == nil {
			db, err = samples.Open(config.Dir, options)
		}
	}
	if err != nil {
		return nil, err
	}
	if err = config.check(config.Dir, db.Checkpoint().Meta); err == nil {
		m := &Machine{config: config, db: db, limiter: limiter{db: db}}
		if err := m.load(); err != nil {
			return nil, errors.Join(err, db.Close())
		}
		return m, nil
	}
	if closeErr := db.Close(); closeErr != nil {
		return nil, errors.Join(err, closeErr)
	}
	path, asideErr := config.SetAside(config.Dir)
	if asideErr != nil {
		return nil, errors.Join(err, asideErr)
	}
	config.Logger.Error("samples were in the wrong folder, so they have been set aside; the shard will be copied from another replica", "err", err, "keptIn", path)
	return Open(config)
}

// damagedDir keeps damaged files until a peer has replaced them, since they may be the last copy.
func damagedDir(dir string) string { return dir + ".damaged" }

// setAsideOutlived makes sure that damagedDir holds the shard's latest checkpoint, if it is there at all. Beside a folder
// that has a manifest, it is left from a replacement that was cut short, or an operator has put that folder there.
func setAsideOutlived(config Config) error {
	if _, err := os.Stat(damagedDir(config.Dir)); err != nil || samples.LacksCheckpoint(config.Dir) {
		return nil
	}
	path, err := config.SetAside(damagedDir(config.Dir))
	if err == nil {
		config.Logger.Warn("samples that were damaged have been replaced, and are now set aside", "keptIn", path)
	}
	return err
}

// moveDamaged empties a shard's folder into damagedDir. If that is there already, the folder has no manifest, and as a rule
// just the links that a Reload or a Restore had made when it was cut short. Files of one name have the same contents.
func moveDamaged(dir string) error {
	if _, err := os.Stat(damagedDir(dir)); err != nil {
		return os.Rename(dir, damagedDir(dir))
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		err = cmp.Or(err, os.Rename(filepath.Join(dir, file.Name()), filepath.Join(damagedDir(dir), file.Name())))
	}
	if err = cmp.Or(err, fsync.Path(damagedDir(dir))); err != nil {
		return err
	}
	return os.RemoveAll(dir) // a rename between two names of one file leaves both
}

// LinkDamaged gives a copy of a shard's folder the files that Open found damaged there, if any.
func LinkDamaged(dir, copied string) error {
	files, err := os.ReadDir(damagedDir(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	err = errors.Join(err, os.MkdirAll(damagedDir(copied), 0o755))
	for _, file := range files {
		err = errors.Join(err, os.Link(filepath.Join(damagedDir(dir), file.Name()), filepath.Join(damagedDir(copied), file.Name())))
	}
	return err
}

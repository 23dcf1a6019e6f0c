package shard

import (
	"cmp"
	"errors"
	"log/slog"
	"os"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/replica"
)

// Descend turns the snapshot that a backup has put in dir into the files of a shard as the topology has it now.
func Descend(dir string, t *topology.Topology, d replica.Descent) error {
	config := Config{
		Owner: Owner{t.Cluster, d.Snapshot}, Dir: dir, Settings: settings.Defaults, OnSettings: func(settings.Settings) {},
		Logger: slog.New(slog.DiscardHandler), Metrics: NewMetrics(nil),
	}
	if d.Snapshot < t.FirstShards() {
		config.FirstRange = topology.FirstRange(d.Snapshot, t.FirstShards())
	}
	if err := NoteRestored(dir, config.Owner); err != nil {
		return err
	}
	for _, step := range d.Steps {
		m, err := Open(config)
		if err != nil {
			return err
		}
		if step.KeepsChild {
			config.Shard, config.FirstRange = step.Child, topology.Range{}
			err = m.closeAsChild(step.Split, config)
		} else {
			err = m.closeAsParent(step.Split)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) closeAsParent(s replica.Split) error {
	err := m.Shed(s)
	if err == nil {
		err = m.flushAll()
	}
	return errors.Join(err, m.Close())
}

// closeAsChild leaves the child's files in place of the machine's.
func (m *Machine) closeAsChild(s replica.Split, config Config) error {
	dir := config.Dir
	config.Dir += ".child"
	defer os.RemoveAll(config.Dir)
	if err := os.RemoveAll(config.Dir); err != nil {
		return errors.Join(err, m.Close())
	}
	child, err := Open(config)
	if err == nil {
		err = errors.Join(m.Bear(s, child), child.Close())
	}
	if err := errors.Join(err, m.Close()); err != nil {
		return err
	}
	return cmp.Or(os.RemoveAll(dir), os.Rename(config.Dir, dir), fsync.Entry(dir))
}

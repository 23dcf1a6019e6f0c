package launch

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/fsync"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/spread"
)

const (
	// TopologyFile is the name of the topology in a cluster's folder.
	TopologyFile = "topology.yaml"
	logFolder    = "logs"

	// defaultStores and DefaultQueries size a cluster when nobody else does.
	defaultStores, DefaultQueries = 6, 2
)

// errNoCluster means that a folder is missing, or has no topology.
var errNoCluster = errors.New("the folder holds no cluster")

// A Folder holds one cluster. It is locked until Close.
type Folder struct {
	Path string // absolute
	// Topology's addresses are those of the last run, or empty before the first.
	Topology *topology.Topology
	lock     io.Closer
}

// An InitFunc makes the data folder of one store of a new cluster.
type InitFunc func(dataDir string, t *topology.Topology, name string) error

// openFolder locks the cluster in dir.
func openFolder(dir string) (*Folder, error) {
	f, err := lockFolder(dir)
	if err == nil {
		if f.Topology, err = f.loadTopology(); err != nil {
			f.Close()
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", dir, errNoCluster)
	}
	if err != nil {
		return nil, err
	}
	return f, nil
}

// loadTopology reads the folder's topology. If the nodes have been handed a newer one, it first puts that in its place.
func (f *Folder) loadTopology() (*topology.Topology, error) {
	file, err := topology.Load(f.topologyPath())
	if err != nil {
		return nil, err
	}
	newest := file
	for _, n := range file.WithRole(topology.Query) { // Each hand-over begins at one of them.
		handed, _ := spread.Saved(f.Data(n.Name)) // The node reports a damaged copy.
		if handed == nil {
			continue
		}
		if newest, err = topology.Newer(newest, handed.Topology); err != nil {
			return nil, fmt.Errorf("%s disagrees with %s: %w", f.topologyPath(), spread.SavedIn(f.Data(n.Name)), err)
		}
	}
	if newest == file {
		return file, nil
	}
	return newest, newest.Save(f.topologyPath())
}

// Create makes a new cluster in dir. The topology is written last, so that a
// half-made folder never passes for a cluster.
func Create(dir string, stores int, initStore InitFunc) (*Folder, error) {
	t, err := topology.New(stores, DefaultQueries)
	if err != nil {
		return nil, err
	}
	return CreateAs(dir, t, initStore)
}

// CreateAs is Create for a topology that has no addresses yet.
func CreateAs(dir string, t *topology.Topology, initStore InitFunc) (*Folder, error) {
	if err := fsync.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	f, err := lockFolder(dir)
	if err != nil {
		return nil, err
	}
	f.Topology = t
	if err = f.checkUnused(); err == nil {
		err = f.initStores(initStore)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func lockFolder(dir string) (*Folder, error) {
	path, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	lock, err := Lock(path)
	if err != nil {
		return nil, err
	}
	return &Folder{Path: path, lock: lock}, nil
}

func (f *Folder) checkUnused() error {
	if _, err := os.Stat(f.topologyPath()); err == nil {
		return fmt.Errorf("%s already holds a cluster: remove it, or choose another folder", f.Path)
	}
	for _, n := range f.Topology.WithRole(topology.Store) {
		if _, err := os.Lstat(f.Data(n.Name)); err == nil {
			return fmt.Errorf("%s has %s but no %s: restore that file, or choose another folder", f.Path, n.Name, TopologyFile)
		}
	}
	return nil
}

func (f *Folder) initStores(initStore InitFunc) error {
	stores := f.Topology.WithRole(topology.Store)
	var g errgroup.Group
	g.SetLimit(32) // The work is mostly waiting for fsync.
	for _, n := range stores {
		g.Go(func() error { return initStore(f.Data(n.Name), f.Topology, n.Name) })
	}
	err := g.Wait()
	if err == nil {
		err = f.Topology.Save(f.topologyPath())
	}
	if err != nil {
		for _, n := range stores {
			err = errors.Join(err, os.RemoveAll(f.Data(n.Name)))
		}
	}
	return err
}

// Data is the data folder of a node.
func (f *Folder) Data(name string) string { return filepath.Join(f.Path, name) }

func (f *Folder) topologyPath() string { return filepath.Join(f.Path, TopologyFile) }

// Close unlocks the folder.
func (f *Folder) Close() error { return f.lock.Close() }

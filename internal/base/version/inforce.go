package version

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// InForce is the version that one node goes by: the highest that it knows its cluster to have reached.
// It never falls, and it is on the node's disk before anything goes by it. The zero value, and nil, stand at Oldest.
type InForce struct {
	version atomic.Uint32

	mu   sync.Mutex
	save func(Mark) error
}

// Get returns the version in force.
func (f *InForce) Get() Cluster {
	if f == nil {
		return Oldest
	}
	return max(Cluster(f.version.Load()), Oldest)
}

// Resume starts from the version in a node's data folder. save must durably put a higher one there.
func (f *InForce) Resume(v Cluster, save func(Mark) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.version.Store(uint32(v))
	f.save = save
}

// Raise puts v in force, unless it or a higher version already is. After an error nothing has changed.
func (f *InForce) Raise(v Cluster) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := v.Check(); err != nil || v <= f.Get() {
		return err
	}
	if f.save != nil {
		if err := f.save(v.Mark()); err != nil {
			return fmt.Errorf("cannot record cluster version %d in the data folder: %w", v, err)
		}
	}
	f.version.Store(uint32(v))
	return nil
}

// Check returns an error if a cluster at version v is too new for this build.
func (v Cluster) Check() error {
	if v > Newest {
		return fmt.Errorf("the cluster has been upgraded to version %d, and this build knows only up to %d: run the newer release", v, Newest)
	}
	return nil
}

package spread

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Copies of a file reach the nodes at different times, and a small shard moves in seconds. A query node without the
// file has no address for a new store. So stores go last.
const (
	// copyTime is longer than a kubelet takes to refresh a mounted file.
	copyTime = 2 * time.Minute
	// glance is how long a query node has to answer, before it counts as out of reach.
	glance = time.Second
)

// A putOff is the version of the node's file that it has last considered, and since when.
type putOff struct {
	version int
	since   time.Time
}

// PutsOff reports whether a store should not yet follow its file. Calls must not overlap.
func (k *Keeper) PutsOff(ctx context.Context, t *topology.Topology) bool {
	k.mu.Lock()
	current := k.current
	k.mu.Unlock()
	listed := current.Stores()
	isNew := func(store string) bool { return !slices.Contains(listed, store) }
	if isNew(k.config.Name) || t.Version <= current.Version || !slices.ContainsFunc(t.Stores(), isNew) || t.CheckReplaces(current) != nil {
		return false
	}
	first := k.putOff.version != t.Version
	if first {
		k.putOff = putOff{t.Version, time.Now()}
	}
	if time.Since(k.putOff.since) >= copyTime {
		return false
	}
	behind := k.nodesBefore(ctx, t.Version, current.WithRole(topology.Query))
	if first && len(behind) > 0 {
		k.config.Logger.Info("waiting for query nodes to get the new topology", "version", t.Version, "nodes", behind, "atMost", copyTime)
	}
	return len(behind) > 0
}

// nodesBefore names those of some nodes that say that they have an earlier version.
func (k *Keeper) nodesBefore(ctx context.Context, version int, nodes []topology.Node) []string {
	ctx, cancel := context.WithTimeout(ctx, glance)
	defer cancel()
	names := make([]string, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() {
			if answer, err := ask(ctx, k.config.Peers, n, version); err == nil && answer.Version < int64(version) {
				names[i] = n.Name
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

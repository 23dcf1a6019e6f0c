package spread

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Copies of a file reach the nodes at different times, and a small shard moves in seconds. A query node without the
// file has no address for a new store. So stores go last.
const (
	// copyTime is longer than a kubelet takes to refresh a mounted file. Each time that a query node says that it is behind, it
	// begins again, unless the file takes out a store that is silent: that is a repair.
	copyTime = 2 * time.Minute
	// shortCopyTime takes its place if such a node could still read each shard, from some store that it knows. It never begins again.
	shortCopyTime = 30 * time.Second
	// glance is how long a query node has to answer, before it counts as it last did.
	glance = time.Second
)

// A putOff is the version of the node's file that it has last considered.
type putOff struct {
	version int
	since   time.Time       // when the wait began, or else was last renewed
	behind  map[string]bool // the query nodes whose last answer was an earlier version

	askedStores time.Time
	isRepair    bool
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
		k.putOff = putOff{version: t.Version, since: time.Now(), behind: map[string]bool{}, askedStores: time.Now()}
	}
	limit := shortCopyTime
	for _, stores := range t.Shards {
		if len(slices.DeleteFunc(slices.Clone(stores), isNew)) == 0 {
			limit = copyTime
		}
	}
	isDropped := func(n topology.Node) bool { next, ok := t.Node(n.Name); return !ok || next.Retired && !n.Retired }
	isKept := func(n topology.Node) bool { return !isDropped(n) || n.Name == k.config.Name }
	saysBehind := k.askVersions(ctx, slices.DeleteFunc(current.WithRole(topology.Query), isDropped))
	if saysBehind && limit == copyTime {
		k.putOff.since = time.Now()
	}
	if time.Since(k.putOff.since) >= limit || k.isRepair(ctx, slices.DeleteFunc(current.WithRole(topology.Store), isKept)) {
		return false
	}
	behind := slices.Sorted(maps.Keys(k.putOff.behind))
	if first && len(behind) > 0 {
		k.config.Logger.Info("waiting for query nodes to get the new topology", "version", t.Version, "nodes", behind)
	}
	return len(behind) > 0
}

// isRepair reports whether one of the stores that the file takes out is silent. It asks them once in each copyTime.
func (k *Keeper) isRepair(ctx context.Context, dropped []topology.Node) bool {
	if p := &k.putOff; !p.isRepair && time.Since(p.askedStores) >= copyTime {
		p.askedStores, p.isRepair = time.Now(), slices.Contains(k.versionsOf(ctx, dropped), 0)
	}
	return k.putOff.isRepair
}

// versionsOf returns 0 for a node that is silent.
func (k *Keeper) versionsOf(ctx context.Context, nodes []topology.Node) []int64 {
	ctx, cancel := context.WithTimeout(ctx, glance)
	defer cancel()
	versions := make([]int64, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() {
			if answer, err := ask(ctx, k.config.Peers, n, k.putOff.version); err == nil {
				versions[i] = answer.Version
			}
		})
	}
	calls.Wait()
	return versions
}

// askVersions reports whether some node has just said that it is behind.
func (k *Keeper) askVersions(ctx context.Context, nodes []topology.Node) (saysBehind bool) {
	versions := k.versionsOf(ctx, nodes)
	for i, n := range nodes {
		if versions[i] >= int64(k.putOff.version) {
			delete(k.putOff.behind, n.Name)
		} else if versions[i] > 0 {
			k.putOff.behind[n.Name], saysBehind = true, true
		}
	}
	return saysBehind
}

package feed

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
)

// A StoreStatus is a store as this query node sees it.
type StoreStatus struct {
	Name, Zone string
	Reachable  bool
	Age        time.Duration // of what it has said of its shards
	Shards     []Replica
	// IgnoredFlags describes those of its flags that disagree with the cluster's settings.
	IgnoredFlags []string
	SetAside     []string // see Publisher
}

// Gaps returns the replicas that report a gap. A store that cannot be reached has none, since
// the clocks may have been set right after its last report.
func (s StoreStatus) Gaps() []Replica {
	return slices.DeleteFunc(slices.Clone(s.Shards), func(r Replica) bool { return !s.Reachable || r.Gap == 0 })
}

// Stores describes every store, in the topology's order.
func (w *Watcher) Stores() []StoreStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := make([]StoreStatus, len(w.stores))
	for i, s := range w.stores {
		// A query finds a link broken before the next poll does.
		reachable := monotonic.Now().Before(s.seenUntil) && w.peers.Get(s.node.Name).Linked()
		all[i] = StoreStatus{Name: s.node.Name, Zone: s.node.Zone, Reachable: reachable, Age: monotonic.Since(s.heardAt), Shards: s.replicas, IgnoredFlags: s.ignoredFlags, SetAside: s.setAside}
	}
	return all
}

package feed

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A query node goes by one history of each shard. It changes to another if the shard's own stores have, by `fanout recover`
// or `fanout restore`. If they have lost writes in any other way, it may be all that remembers, and so it refuses the shard.
const (
	otherHistory = "it has another history of the shard than the stores that this node's topology names: give every node the current topology"
	otherRoot    = "it has a history that does not descend from the one that this query node has used, as after a second `fanout init`: " +
		"put back the stores' own folders, or " + acceptTheLoss
	wentBack = "the shard has gone on without writes that this query node has heard of, as from old copies of two disks: " +
		"put back a store's latest folder, or " + acceptTheLoss
	notUndone = "its folder is from before a `fanout recover` or `restore` that this query node has heard of, and not all of the shard's stores have gone back: " +
		"start them all, and do as they say of their second history; or " + acceptTheLoss
	abandoned = "its folder is of a history that this query node has seen the shard leave, and lacks the writes since: " +
		"put back the stores' latest folders, or go back to the copy that one has set aside; or " + acceptTheLoss
	loneFork = "it has been through a `fanout recover` or `restore` that this query node has never heard of, and one store's word is not enough for that: " +
		"bring a second store of the shard into reach, or a query node that has used it"
	unheardOfRows = "it has gone back to before the cluster had windows, and has yet to compare its series with the other shards'"
)

// vet returns a replica's report, or what is left of it if the replica must not be used.
func (w *Watcher) vet(s *store, r Replica) Replica {
	switch root := w.shards[r.Shard].root; {
	case root != 0 && r.Root != 0 && r.Root != root:
		return r.refused(otherRoot)
	case w.outvoted(r.Shard, r.History) || w.unvouched(r.Shard, r.History) && !w.isNewborn(r):
		return r.refused(cmp.Or(r.Problem, otherHistory))
	case w.tooEarlyFor(r) || !slices.Contains(w.shards[r.Shard].placed, s) && w.awaitsOwnStores(r.Shard):
		return r.doubted("this node has yet to hear the shard's other stores")
	case w.isUnconfirmedFork(r):
		return r.doubted(cmp.Or(r.Problem, loneFork))
	}
	if why := w.objection(r); why != "" {
		return r.refused(why)
	}
	return r
}

// refused returns the report of a replica that is neither read nor written.
func (r Replica) refused(why string) Replica {
	return Replica{Shard: r.Shard, History: r.History, Problem: why, outvoted: true}
}

// doubted returns the report of a replica that this node cannot judge yet.
func (r Replica) doubted(why string) Replica {
	return Replica{Shard: r.Shard, History: r.History, Problem: why, unproven: true}
}

// unvouched reports whether a history is new to this node, and none of the stores that should have the shard has it.
func (w *Watcher) unvouched(shard int, history uint64) bool {
	return history != 0 && history != w.shards[shard].history && history != w.shards[shard].recalled.history && w.ownStoresWith(shard, history) == 0
}

// isUnconfirmedFork reports whether a node that knows nothing of a shard has only one store's word for a history that an operator began.
// That store may have forked with others that the shard has left, while the two that are out of reach have the writes.
func (w *Watcher) isUnconfirmedFork(r Replica) bool {
	known := &w.shards[r.Shard]
	if known.history != 0 || known.recalled.history != 0 || r.Root == 0 || r.History == r.Root {
		return false
	}
	return w.ownStoresWith(r.Shard, r.History) < 2 && !w.isAsBorn(r)
}

// isAsBorn reports whether a child has the history that its split gave it, from a parent's that is known, or that has never forked.
func (w *Watcher) isAsBorn(r Replica) bool {
	splits := 0
	for b, born := w.Layout().BirthOf(r.Shard); born; b, born = w.Layout().BirthOf(b.Parent) {
		splits++
		if splits == 1 && r.comesStraightFrom(w.memoryOf(b.Parent).history) {
			return true
		}
	}
	return splits > 0 && len(r.Ancestors) == 8*splits
}

// ownStoresWith counts the stores that should have a shard, and were last heard to have that history of it.
func (w *Watcher) ownStoresWith(shard int, history uint64) (n int) {
	for _, s := range w.shards[shard].placed {
		if slices.ContainsFunc(s.replicas, func(r Replica) bool { return r.Shard == shard && r.History == history }) {
			n++
		}
	}
	return n
}

// outvoted reports whether two of the stores that should have a shard agree on another history than this. Stores
// that a shard has left can fork it under an old topology, and then look as fit as those that have its writes.
func (w *Watcher) outvoted(shard int, history uint64) bool {
	others := make([]uint64, 0, topology.Replicas)
	for _, s := range w.shards[shard].placed {
		for i := range s.replicas {
			if o := &s.replicas[i]; o.Shard == shard && o.History != 0 && o.History != history {
				if slices.Contains(others, o.History) {
					return history != 0
				}
				others = append(others, o.History)
			}
		}
	}
	return false
}

// tooEarlyFor reports whether r may yet be outvoted, because this node has just started and r's store answered first.
func (w *Watcher) tooEarlyFor(r Replica) bool {
	if r.History == 0 || w.shards[r.Shard].best.SafeTime != math.MinInt64 {
		return false
	}
	return slices.ContainsFunc(w.shards[r.Shard].placed, w.awaits) && w.ownStoresWith(r.Shard, r.History) < 2
}

// awaitsOwnStores reports whether this node has yet to learn a shard's log, and may soon from a store that should have it. Old
// disks of stores that the shard has left can go on in the same history, and the first log that it hears of is the one that it goes by.
func (w *Watcher) awaitsOwnStores(shard int) bool {
	return w.shards[shard].history == 0 && slices.ContainsFunc(w.shards[shard].placed, func(s *store) bool {
		return w.awaits(s) || s.problem == nil && slices.ContainsFunc(s.replicas, func(r Replica) bool { return r.Shard == shard && r.unproven })
	})
}

// anyShardHasRows reports whether series may be anywhere but at their plain hash. The deciding shard's word is not enough, since it may have gone back.
func (w *Watcher) anyShardHasRows() bool {
	for _, s := range w.stores {
		for i := range s.replicas {
			if r := &s.replicas[i]; r.HasRows && r.History == w.shards[r.Shard].history {
				return true
			}
		}
	}
	return false
}

// Holders names the stores that were last heard to have a shard, or should have it.
func (w *Watcher) Holders(shard int) []string {
	var names []string
	for _, h := range w.View().holdersOf(shard) {
		if !h.outvoted {
			names = append(names, h.Store)
		}
	}
	return names
}

// Outvoted names a store that was last heard to have another history of a shard, or returns "".
func (w *Watcher) Outvoted(shard int) string {
	for _, h := range w.View().holdersOf(shard) {
		if h.outvoted {
			return h.Store
		}
	}
	return ""
}

// Doubts reports whether a store has another history of a shard, or it is too early to tell.
func (w *Watcher) Doubts(shard int, store string) bool {
	return slices.ContainsFunc(w.View().holdersOf(shard), func(h Holder) bool { return h.doubted && h.Store == store })
}

// Contradicted reports whether two of a shard's stores were last heard to agree on another history than this,
// or none of them to have it.
func (w *Watcher) Contradicted(shard int, history uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.outvoted(shard, history) || w.shards[shard].history != 0 && w.unvouched(shard, history)
}

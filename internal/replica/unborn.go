package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Until a replica has applied a split, its machine and its log hold the child's samples too. No peer's trace of the parent
// shows those, since a store that was no holder at the split sheds them without bearing the child. So whatever deletes
// or replaces the machine or the log also asks sparesChildren, which goes only by the child's own replicas.

var errChildNotShown = errors.New("its own files have the samples of a shard that has split off, and no other store has shown that it has those")

// sparesChildren reports whether every child among some births can do without this replica's files.
func (g *Group) sparesChildren(among births) bool { return !slices.ContainsFunc(among, g.isNeededBy) }

// isNeededBy reports whether the replica has samples of a child that too few others are known to have. One that can
// bear the child leaves that only to a quorum. One that cannot needs just one replica to copy the child from: the
// child's other holders may be waiting to poll it.
func (g *Group) isNeededBy(b birth) bool {
	if !g.carries(b) {
		return false
	}
	copies := 0
	for _, p := range g.core.peers {
		if r := p.anyReport(b.Child); r != nil && g.core.hears(p) && r.sound && slices.Contains(r.configuration.births, b) {
			copies++
		}
	}
	canBear := g.sound() && g.log.damage == nil && g.log.commit >= b.Index
	return copies == 0 || canBear && copies <= topology.Replicas/2
}

// carries reports whether the machine may be from before a split of its shard, while the child has not had its samples on this store.
func (g *Group) carries(b birth) bool {
	if b.parent != g.shard || g.applied >= b.Index || !g.isTraced() && !g.machine.Unloaded() {
		return false
	}
	if child := g.core.group(b.Child); child != nil {
		return !child.sound() || child.log.dirty || !slices.Contains(child.log.births(), b)
	}
	return !g.core.hasHandedOn(b)
}

// hasHandedOn reports whether a child has been on this store, and has moved away.
func (c *core) hasHandedOn(b birth) bool {
	return c.tombstones[b.Child] != nil && slices.Contains(c.tombstones[b.Child].births(), b)
}

// mayHaveChild yields each child that the replica carries, with each store that may have it. Unless the child is open
// here too, those report on it only when they are asked.
func (g *Group) mayHaveChild(yield func(child int, store string) bool) {
	t := g.core.topology
	for _, b := range g.heardOf.births {
		if b.Child >= len(t.Shards) || !g.carries(b) {
			continue
		}
		for _, name := range slices.Concat(t.Shards[b.Child], g.log.configuration().holders, t.MayHold(b.Child)) {
			if name != g.core.name && g.core.lists(name) && !yield(b.Child, name) {
				return
			}
		}
	}
}

// askAboutKin adds to the reports for a peer. A nascent replica's says nothing of its log, so no poll counts it.
func (g *Group) askAboutKin(p *peer, reports map[int]*report) {
	ask := func(shard int) {
		if reports[shard] == nil && g.core.group(shard) == nil {
			reports[shard] = &report{summary: summary{lost: true, phase: nascent}, placement: placementOf(g.core.topology.Shards[shard]), listing: g.core.listing}
		}
	}
	for child, name := range g.mayHaveChild {
		if name == p.name {
			ask(child)
		}
	}
	if b, awaits := g.awaitedSplit(); awaits {
		ask(b.parent)
	}
}

// whyKept names a child for which the replica keeps files that it would otherwise give up, or returns "".
func (g *Group) whyKept() string {
	newest := g.newestConfiguration()
	if g.sound() && newest.has(g.core.name) {
		return ""
	}
	i := slices.IndexFunc(newest.births, g.isNeededBy)
	if i < 0 {
		return ""
	}
	return fmt.Sprintf("it keeps its files until other stores show that they have shard %d, which has split off it", newest.births[i].Child)
}

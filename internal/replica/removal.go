package replica

import (
	"slices"
	"time"
)

// A removal names a holder that was dropped, and may not know it. If that store were cut off together
// with a query node, it would go on answering for sealed history, and miss any backfill. So the
// configuration lists it, and backfills wait, until it acknowledges its removal or an operator removes
// it from the topology. So do those of the shard's children, since each also waits for its ancestors.
type removal struct {
	name string
	held uint64 // the index of the last configuration in which it was a holder
}

func (r configuration) isRemoving(name string) bool {
	return slices.ContainsFunc(r.removals, func(l removal) bool { return l.name == name })
}

func (r configuration) withoutRemoval(name string) configuration {
	r.removals = slices.DeleteFunc(slices.Clone(r.removals), func(l removal) bool { return l.name == name })
	return r
}

// A removalAck is a store's report that its disk has a configuration in which it is no holder.
type removalAck struct {
	configuration uint64
	heardAt       time.Duration
}

// removalAcks has the latest of each store.
type removalAcks map[string]removalAck

// note remembers such a report, since the store may stop as soon as it has sent it.
func (acks removalAcks) note(p *peer, r *report) {
	if !r.configuration.holds(p.name) && r.configuration.index > acks[p.name].configuration {
		acks[p.name] = removalAck{r.configuration.index, p.heardAt}
	}
}

// hasLeft reports whether no query node can still answer from a removed store, or under a lease from
// it.
func (g *Group) hasLeft(l removal) bool {
	if f := g.removalAcks[l.name]; f.configuration > l.held {
		return g.core.host.uptime()-f.heardAt >= Lease
	}
	return !g.core.lists(l.name) && g.core.topology.Version >= g.log.configuration().version
}

// unaware is Status.Unaware.
func (r configuration) unaware() string {
	if len(r.removals) == 0 {
		return ""
	}
	return r.removals[0].name
}

// removing is Status.Removing.
func (g *Group) removing() string {
	r := g.log.configuration()
	if name := r.unaware(); name != "" {
		return name
	}
	for _, name := range r.members() {
		if !slices.Contains(g.wanted, name) {
			return name
		}
	}
	return ""
}

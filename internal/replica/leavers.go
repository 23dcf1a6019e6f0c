package replica

import (
	"slices"
	"time"
)

// A leaver is a holder that was dropped, and may not know it. Cut off from the
// rest, it would vouch for sealed history for ever. So it stays in the roster, and
// holds up backfills, until it shows that it knows or an operator removes it.
type leaver struct {
	name string
	held uint64 // the index of the last roster in which it was a holder
}

func (r roster) leaves(name string) bool {
	return slices.ContainsFunc(r.leavers, func(l leaver) bool { return l.name == name })
}

func (r roster) withoutLeaver(name string) roster {
	r.leavers = slices.DeleteFunc(slices.Clone(r.leavers), func(l leaver) bool { return l.name == name })
	return r
}

// A farewell is a store's word that it has, on its disk, a roster in which it is no holder.
type farewell struct {
	roster  uint64
	heardAt time.Duration
}

// noteFarewell keeps that word, since the store may stop as soon as it has given it.
func (g *Group) noteFarewell(p *peer, r *report) {
	if !r.roster.holds(p.name) && r.roster.index > g.farewells[p.name].roster {
		g.farewells[p.name] = farewell{r.roster.index, p.heardAt}
	}
}

// hasLeft reports whether nothing can be answered on a leaver's word any more.
func (g *Group) hasLeft(l leaver) bool {
	if f := g.farewells[l.name]; f.roster > l.held {
		return g.core.host.uptime()-f.heardAt >= Lease
	}
	_, listed := g.core.topology.Node(l.name)
	return !listed && g.core.topology.Version >= g.log.roster().version
}

// leaver is Status.Leaver.
func (g *Group) leaver() string {
	r := g.log.roster()
	if len(r.leavers) > 0 {
		return r.leavers[0].name
	}
	for _, name := range r.members() {
		if !slices.Contains(g.wanted, name) {
			return name
		}
	}
	return ""
}

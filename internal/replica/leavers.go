package replica

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/wire"
)

// A leaver is a voter that was dropped, and may not know it. Cut off from the
// rest, it would vouch for sealed history for ever. So it stays in the roster, and
// holds up backfills, until it shows that it knows or an operator removes it.
type leaver struct {
	name  string
	voted uint64 // the index of the last roster in which it did
}

// departures are the part of a roster that only moves bring about.
type departures struct {
	leavers []leaver
	// version is that of the newest topology under which the roster has changed.
	// An older one may lack a store because it had not been added yet.
	version int
}

func (p departures) encode(e *wire.Encoder) {
	e.Varint(int64(p.version))
	e.Count(len(p.leavers))
	for _, l := range p.leavers {
		e.String(l.name)
		e.Uvarint(l.voted)
	}
}

// decodeDepartures takes the end of a record to mean that there are none.
func decodeDepartures(d *wire.Decoder) (p departures) {
	if len(d.B) == 0 {
		return p
	}
	p.version = int(d.Varint())
	for range d.Count() {
		p.leavers = append(p.leavers, leaver{d.String(), d.Uvarint()})
	}
	return p
}

func (p departures) leaves(name string) bool {
	return slices.ContainsFunc(p.leavers, func(l leaver) bool { return l.name == name })
}

// A farewell is a store's word that it has, on its disk, a roster in which it does not vote.
type farewell struct {
	roster  uint64
	heardAt time.Duration
}

// noteFarewell keeps that word, since the store may stop as soon as it has given it.
func (g *Group) noteFarewell(p *peer) {
	if r := p.reports[g.shard]; r != nil && !r.roster.votes(p.name) && r.roster.index > g.farewells[p.name].roster {
		g.farewells[p.name] = farewell{r.roster.index, p.heardAt}
	}
}

// hasLeft reports whether nothing can be answered on a leaver's word any more.
func (g *Group) hasLeft(l leaver) bool {
	if f := g.farewells[l.name]; f.roster > l.voted {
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

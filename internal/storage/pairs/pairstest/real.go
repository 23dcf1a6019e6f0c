package pairstest

import (
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// Merge is View by the real merger, for the window [mint, maxt]. It gives the merger the copies in no fixed order.
func Merge(merger *pairs.Merger, copies map[pairs.Source]History, kind pairs.Kind, turns map[pairs.Group]pairs.Turns, mint, maxt int64) (view History) {
	var stored []pairs.Copy
	for source, own := range copies {
		both := [2]pairs.Copy{{Source: source, Turns: turns[source.Group]}, {Source: source, Turns: turns[source.Group]}}
		both[1].StandIn = true
		for _, s := range own {
			c := &both[0]
			if s.Elsewhere {
				c = &both[1]
			}
			c.T, c.V = append(c.T, s.T), append(c.V, s.V)
		}
		stored = append(stored, both[:]...)
	}
	for _, p := range merger.Merge(nil, stored, kind, mint, maxt) {
		if p.Copy == pairs.Made {
			view = append(view, Marker(p.T))
		} else {
			view = append(view, Sample{T: stored[p.Copy].T[p.Index], V: stored[p.Copy].V[p.Index]})
		}
	}
	return view
}

// A Past is the pairs.Past of whole copies.
type Past map[pairs.Source]History

// Last implements pairs.Past.
func (p Past) Last(of pairs.Source, mint, maxt int64) (t int64, ends, found bool) {
	s := p[of].Last(maxt)
	return s.T, s.Ends(), s.T != never && s.T >= mint
}

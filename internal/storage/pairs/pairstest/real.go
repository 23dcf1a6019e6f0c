package pairstest

import (
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// Merge is View by the real merger, for the window [mint, maxt]. It gives the merger the copies in no fixed order.
func Merge(merger *pairs.Merger, copies map[pairs.Source]History, kind pairs.Kind, turns map[pairs.Group]pairs.Turns, mint, maxt int64) History {
	stored := store(copies, turns)
	return picked(stored, merger.Merge(nil, stored, kind, mint, maxt))
}

// Quick is Merge by the merger's method of that name.
func Quick(merger *pairs.Merger, copies map[pairs.Source]History, kind pairs.Kind, turns map[pairs.Group]pairs.Turns, known, mint, maxt int64) (_ History, ok bool) {
	stored := slices.DeleteFunc(store(copies, turns), func(c pairs.Copy) bool { return c.StandIn && len(c.T) == 0 })
	picks, ok := merger.Quick(nil, stored, kind, known, mint, maxt)
	return picked(stored, picks), ok
}

func store(copies map[pairs.Source]History, turns map[pairs.Group]pairs.Turns) (stored []pairs.Copy) {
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
	return stored
}

func picked(stored []pairs.Copy, picks []pairs.Pick) (view History) {
	for _, p := range picks {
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
func (p Past) Last(of pairs.Source, mint, maxt int64, butZeros bool) (t int64, ends, found bool) {
	s := p[of].Last(maxt)
	for butZeros && s.V == 0 {
		s = p[of].Last(s.T - 1)
	}
	return s.T, s.Ends(), s.T != never && s.T >= mint
}

// Thin returns the copies without the samples that the real thinner finds spare in [mint, maxt], or those of them that it is told to drop.
func Thin(copies map[pairs.Source]History, kind pairs.Kind, turns map[pairs.Group]pairs.Turns, mint, maxt int64, drops func(pairs.Source, Sample) bool) map[pairs.Source]History {
	known, thinned := map[pairs.Source]History{}, maps.Clone(copies)
	for source, own := range copies {
		known[source] = own.Within(mint, maxt)
	}
	stored := store(known, turns)
	for place, c := range stored {
		for _, hole := range new(pairs.Thinner).Holes(nil, stored, place, kind, mint, maxt) {
			thinned[c.Source] = slices.DeleteFunc(slices.Clone(thinned[c.Source]), func(s Sample) bool {
				return hole.After < s.T && s.T < hole.Before && drops(c.Source, s)
			})
		}
	}
	return thinned
}

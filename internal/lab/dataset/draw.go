package dataset

import "math/rand/v2"

// Draw returns float series that are live at the fleet's end, as one shard of a large cluster might hold them: of so many
// targets, up to so many series each. It does not go through the whole fleet.
func (f *Fleet) Draw(targets, each int) (byTarget [][]Series) {
	type place struct {
		family Family
		number int
	}
	var places []place
	for _, family := range Families {
		for i := 0; family != RPCs && i < f.PerTarget(family); i++ {
			places = append(places, place{family, i})
		}
	}
	random, at := rand.New(rand.NewPCG(1, 2)), f.spec.End
	for _, slot := range random.Perm(f.Slots())[:targets] {
		for target := range f.TargetsIn(slot, at, at) {
			var series []Series
			for i := 0; i < len(places) && len(series) < each && target.AliveAt(at); i++ {
				j := i + random.IntN(len(places)-i)
				places[i], places[j] = places[j], places[i]
				if p := places[i]; p.number < target.seriesIn(p.family) {
					series = append(series, Series{target, p.family, uint16(p.number), uint16(target.metricOf(p.family, p.number))})
				}
			}
			if len(series) > 0 {
				byTarget = append(byTarget, series)
			}
		}
	}
	return byTarget
}

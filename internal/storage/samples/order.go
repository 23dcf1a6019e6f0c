package samples

import (
	"iter"
	"strings"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// inBlockOrder yields some series in the order in which a block of some times has them. That is by metric, but the copies of HA senders
// that only stand by then come after all others. Few reads need those, and a scan of the leaders would otherwise load and verify them too.
func inBlockOrder(segments []*index.Segment, series *index.Set, turns *Turns, times timeRange) iter.Seq[ID] {
	if !turns.hasStandby(times) {
		return index.ByMetric(segments, series)
	}
	// Labels are looked up soonest in the order of ids, and a cut holds up the shard's writes for this.
	sourceOf, known := indexOf(segments).Label(pairs.StoredLabel), map[string]bool{}
	var idle []ID
	var last string
	var isIdle bool
	for id, more := series.Next(0); more; id, more = series.Next(id + 1) {
		if value := sourceOf(id); value != last {
			var ok bool
			if isIdle, ok = known[value]; !ok {
				source := pairs.ParseSource(value)
				isIdle = turns.standsBy(source, times) && !leadsIn(turns.Of(source.Group).During(times.from, times.to), source.Sender)
				known[strings.Clone(value)] = isIdle
			}
			last = value
		}
		if isIdle {
			idle = append(idle, id)
		}
	}
	if len(idle) == 0 {
		return index.ByMetric(segments, series)
	}
	standbys := index.NewSet(idle[len(idle)-1]+1, func(yield func(ID, uint64) bool) {
		for i := 0; i < len(idle) && yield(idle[i]&^(pageIDs-1), bit(idle[i])); i++ {
		}
	})
	return func(yield func(ID) bool) {
		for id := range index.ByMetric(segments, series) {
			if !standbys.Has(id) && !yield(id) {
				return
			}
		}
		index.ByMetric(segments, standbys)(yield)
	}
}

func indexOf(segments []*index.Segment) index.Index {
	x := make(index.Index, len(segments))
	for i, s := range segments {
		x[i] = s
	}
	return x
}

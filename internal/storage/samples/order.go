package samples

import (
	"iter"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// inBlockOrder yields some series in the order in which a block of some times has them. That is by metric, but the copies of HA senders
// that only stand by then come after all others. Few reads need those, and a scan of the leaders would otherwise load and verify them too.
func inBlockOrder(segments []*index.Segment, series *index.Set, turns *Turns, times timeRange) iter.Seq[ID] {
	if !turns.hasStandby(times) {
		return index.ByMetric(segments, series)
	}
	standbys := index.Having(segments, series, pairs.StoredLabel, func(value string) bool {
		source := pairs.ParseSource(value)
		return turns.standsBy(source, times) && !leadsIn(turns.Of(source.Group).During(times.from, times.to), source.Sender)
	})
	if standbys.Len() == 0 {
		return index.ByMetric(segments, series)
	}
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

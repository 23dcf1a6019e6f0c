package seed

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// flushPeriod is how often a busy shard flushes: when most series have 64 samples in its head.
const flushPeriod = 64 * dataset.Interval

func (s Seeder) end() int64 { return slices.Max(s.Through[:]) }

// arrival returns when a target's first and last samples reached the cluster, if any have.
//
// All of the target's series count as arriving then. The short families lack
// their older samples only to save disk, and if they were numbered last, the long
// families would lie closer together than they do on a real store.
func (s Seeder) arrival(t *dataset.Target) (at, lastAt int64, ok bool) {
	through := s.Through[ledger.LaneOf(t.Region, dataset.Requests)]
	first, last, ok := t.Span(math.MinInt64, through)
	return first + s.end() - through, last + s.end() - through, ok
}

// arrivals returns the targets in the order of their arrival.
func (s Seeder) arrivals() (targets []*dataset.Target) {
	times := map[*dataset.Target]int64{}
	for t := range s.Fleet.Targets(math.MinInt64, s.end()) {
		if at, _, ok := s.arrival(t); ok {
			targets, times[t] = append(targets, t), at
		}
	}
	slices.SortStableFunc(targets, func(a, b *dataset.Target) int { return cmp.Compare(times[a], times[b]) })
	return targets
}

// flushes returns those that a shard would have made while it took these series.
// Its count of samples is an estimate, for which every series is scraped throughout.
func (s Seeder) flushes(series []dataset.Series) []samples.Flush {
	start := s.Fleet.Start(dataset.Requests)
	var flushes []samples.Flush
	for from := start; from <= s.end(); from += flushPeriod {
		flushes = append(flushes, samples.Flush{MinT: from, MaxT: min(from+flushPeriod-1, s.end())})
	}
	change := make([]int64, len(flushes)+1) // in the number of live series, at each flush
	for _, one := range series {
		arrived, _, _ := s.arrival(one.Target)
		first, last, _ := one.Target.Span(s.Fleet.Start(one.Family), s.Through.Of(one))
		flushes[(arrived-start)/flushPeriod].NewSeries++
		change[(first-start)/flushPeriod]++
		change[(last-start)/flushPeriod+1]--
	}
	var live int64
	for i, f := range flushes {
		live += change[i]
		flushes[i].Series, flushes[i].Samples = int(live), live*(f.MaxT-f.MinT+1)/dataset.Interval
	}
	return flushes
}

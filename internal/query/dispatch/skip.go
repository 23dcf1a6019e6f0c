package dispatch

import (
	"cmp"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// A fragment goes only to the shards that can have its series at the read's pin, by their summaries.

// layout returns the shards of the read.
func (r *Read) layout() *topology.Layout { return cmp.Or(r.Pin.Layout, r.View.Layout) }

// Shards returns how many shards the read is of, whether it asks them or not.
func (r *Read) Shards() int { return r.layout().Len() }

// Matching returns the shards on which l may select a series.
func (r *Read) Matching(l plan.Lookup) topology.ShardSet {
	if r.Pin.Summaries == nil {
		return r.layout().Set()
	}
	return r.finder.Shards(r.Pin.Summaries, r.Tenants, l.Matchers, l.MinT, l.MaxT)
}

// MatchingEver is Matching for a look-up at any time.
func (r *Read) MatchingEver(selectors [][]*labels.Matcher) topology.ShardSet {
	return r.Matching(plan.Lookup{Matchers: selectors, MinT: math.MinInt64, MaxT: math.MaxInt64})
}

// Asked returns the shards that f is sent to. There is always one, since some rows, errors and warnings need no series.
func (r *Read) Asked(f *plan.Fragment) topology.ShardSet {
	if f.Output == plan.SendCensus { // which has a row for each shard
		return r.layout().Set()
	}
	asked := r.Matching(f.Selects())
	if f.Skip.Len() > 0 {
		asked = asked.Without(f.Skip)
	}
	switch {
	case asked.Len() > 0:
		return asked
	case r.Pin.Summaries == nil:
		return topology.SetOf(0)
	}
	shard := int(f.Shape() % uint64(r.layout().Span()))
	for !r.layout().Has(shard) {
		shard--
	}
	return topology.SetOf(shard)
}

// A skew says that the series of some fragments lie on few of the shards that they ask, as those of one job's metric do.
type skew struct {
	bearing   int    // see Bearing
	selectors uint64 // of those fragments, since their shape leaves out some matchers
}

// Bearing returns how many shards would hold f's series if each had as many as the fullest, as far as that is known.
// It is 0 unless such a fragment has been large, or over its cap.
func (r *Read) Bearing(f *plan.Fragment) int {
	addressed := *f
	addressed.Tenants = r.Tenants
	if size, _ := r.sizes.Get(addressed.Shape()); size.bearing > 0 && size.selectors == selectorsOf(f) {
		return size.bearing
	}
	return 0
}

// bearingOf is Bearing for a job that has run on so many shards. It is 0 if they have had about equal shares.
func bearingOf(result scatter.Result, asked int) int {
	if bearing := int(result.Price.Series / max(result.Fullest, 1)); result.Fullest > 0 && 2*bearing <= asked {
		return max(bearing, 1)
	}
	return 0
}

func selectorsOf(f *plan.Fragment) uint64 {
	return xxhash.Sum64String(fmt.Sprint(f.Selects().Matchers, f.Only))
}

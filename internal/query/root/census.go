package root

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

// The dozen series of up{job="a"} are on a dozen of 400 shards. A census has, for one metric, one label and one window, the
// values that each shard has. One fragment takes it, and all selectors that pick values of that label then skip the other shards.
//
// To skip a shard is to read it in the state that the census did. So a census is an entry of the cache like any other, it is
// used only where a stale step may be, and what is computed with its help is no newer than it is. Nobody waits for one.

const (
	// A census is taken once the fragments of the last censusMemory would have saved so many whole fragments' calls.
	censusPrice, censusMemory = 4, 2 * time.Second
	// Its window is two strides: leastStride, or a power of four times that, up to mostStride.
	leastStride, mostStride = 4 * 3600_000, 1024 * 3600_000
	// A matcher may pick up to mostPicked values.
	mostPicked = 32
	// After about savingMemory, a census that saved nothing may do so again.
	savingMemory = 20 * time.Minute
	// censusesKept bounds the demands that are known. Each takes about 150 bytes.
	censusesKept = 20_000
)

// A Skipper decides which censuses one node takes. It is safe for concurrent use.
type Skipper struct {
	leastShards int

	mu      sync.Mutex // for the fields of each demand
	demands *lru.Cache[uint64, *censusDemand]
}

type censusDemand struct {
	savings fading
	saving  float64 // the share of a fragment's calls that the census has lately saved
}

// NewSkipper returns a Skipper that skips nothing in a cluster of fewer than leastShards.
func NewSkipper(leastShards int) *Skipper {
	return &Skipper{leastShards: leastShards, demands: lru.New[uint64, *censusDemand](censusesKept)}
}

// A census is one that could tell where a selector has no series.
type census struct {
	metric, picks *labels.Matcher
	values        []string // that picks takes
	stride        int64
	demand        *censusDemand
}

// emptyShards returns shards that have none of the series that l selects, and adds the version of that knowledge to read. It is only
// for a fragment whose steps depend on no other read. The first shard is never among them: it has what needs no series.
func (from *Sources) emptyShards(ctx context.Context, l plan.Lookup, read *cache.Dependencies) (empty topology.ShardSet) {
	var versions []cache.Version
	for i, matchers := range l.Matchers {
		some, version := from.shardsWithout(ctx, matchers, l.MinT, l.MaxT)
		for shard := range some.Clone().All() {
			if i > 0 && !empty.Has(shard) {
				some.Remove(shard)
			}
		}
		empty, versions = some, append(versions, version)
	}
	if empty.Len() > 0 {
		for _, version := range versions {
			read.Add(version)
		}
	}
	return empty
}

// skips reports whether emptyShards may be called for f. A census cannot pay where the shards' summaries leave few to ask.
func (from *Sources) skips(f *plan.Fragment) bool {
	return from.Skipper != nil && from.Cache != nil && !from.Reader.Rule && from.Stores.Shards() >= from.Skipper.leastShards &&
		2*from.Stores.Asked(f).Len() > from.Stores.Shards()
}

func (from *Sources) shardsWithout(ctx context.Context, matchers []*labels.Matcher, mint, maxt int64) (empty topology.ShardSet, _ cache.Version) {
	c, due := from.Skipper.choose(from.Reader.Tenants.Key(), matchers, mint, maxt)
	if c == nil {
		return empty, cache.Version{}
	}
	// The key is of one step, in the middle of the window.
	middle, selectors := steps.Grid{Start: maxt - (maxt%c.stride+c.stride)%c.stride, Step: c.stride, Len: 1}, [][]*labels.Matcher{{c.metric}}
	key := plan.Key{Back: c.stride, Ahead: c.stride, Selectors: selectors, Passing: true}
	key.Text = fmt.Sprintf("#census %x %d %q %q", from.Reader.View.Histories, middle, c.metric.Value, c.picks.Name)
	var take cache.Compute
	if due {
		take = func(ctx context.Context, g steps.Grid) (cache.Value, error) {
			from.Skipper.saved(c.demand, 0) // so that one which fails, or is too large to keep, is soon given up
			return takeCensus(ctx, from.Stores, g, plan.Lookup{Name: c.picks.Name, Matchers: selectors, MinT: g.Start - key.Back, MaxT: g.Start + key.Ahead, RuleState: true})
		}
	}
	reader := from.Reader
	reader.Refreshing, reader.Role, reader.Range = true, plan.Alone, 0
	value, ok := from.Cache.Peek(ctx, reader, key, middle, take)
	if !ok {
		return empty, cache.Version{}
	}
	hashes := make([]uint32, len(c.values))
	for i, v := range c.values {
		hashes[i] = cardinality.CensusHash(v)
	}
	for _, row := range value.Rows {
		if has := cardinality.Census(Text(row)); has.Shard() != 0 && !slices.ContainsFunc(hashes, has.MayHave) {
			empty.Add(has.Shard())
		}
	}
	// A call is saved only if all of a store's shards are skipped.
	from.Skipper.saved(c.demand, math.Pow(float64(empty.Len())/float64(from.Stores.Shards()), topology.Replicas))
	return empty, value.Version
}

// takeCensus returns a table with a row for each shard, or with none if a shard has split meanwhile.
func takeCensus(ctx context.Context, stores Stores, g steps.Grid, l plan.Lookup) (cache.Value, error) {
	result, err := stores.Scatter(ctx, plan.NewLookup(plan.SendCensus, l))
	if err != nil {
		return cache.Value{}, err
	}
	if result.Partial == nil {
		return cache.Value{}, wire.ErrMalformed
	}
	defer result.Release()
	t := &steps.Table{Grid: g}
	for _, record := range result.Records() {
		if c := cardinality.Census(record); !c.WellFormed() || c.Shard() >= topology.MaxShards {
			return cache.Value{}, wire.ErrMalformed
		}
		t.Rows = append(t.Rows, steps.Row{Labels: labels.FromStrings(textLabel, string(record)), Floats: []float64{1}})
	}
	if len(t.Rows) != stores.Shards() {
		t.Rows = nil
	}
	return cache.Value{Table: t.Sorted(), Version: result.Version}, nil
}

// choose returns the census that is likely to save a selector most, if any, and whether it is worth taking again.
func (s *Skipper) choose(tenants string, matchers []*labels.Matcher, mint, maxt int64) (best *census, due bool) {
	const farthest = 1 << 60
	named := slices.IndexFunc(matchers, plan.NamesMetric)
	if named < 0 || mint > maxt || mint < -farthest || maxt > farthest || maxt-mint > mostStride {
		return nil, false
	}
	stride := int64(leastStride)
	for stride < maxt-mint {
		stride *= 4
	}
	var all []census
	for _, m := range matchers[:min(len(matchers), mostPicked)] {
		if m.Type != labels.MatchEqual && m.Type != labels.MatchRegexp || strings.HasPrefix(m.Name, model.ReservedLabelPrefix) {
			continue
		}
		matcher := pattern.Matcher{Matcher: m}
		if values := matcher.Values(); len(values) > 0 && len(values) <= mostPicked && values[0] != "" {
			all = append(all, census{metric: matchers[named], picks: m, values: values, stride: stride})
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	now := monotonic.Now()
	for _, c := range all {
		c.demand = s.demand(xxhash.Sum64String(tenants+" "+c.metric.Value+" "+c.picks.Name)+uint64(stride), now)
		if best == nil || c.demand.saving > best.demand.saving {
			best = &c
		}
	}
	return best, best != nil && best.demand.savings.add(best.demand.saving, now, censusMemory) >= censusPrice
}

func (s *Skipper) demand(key uint64, now time.Time) *censusDemand {
	d, ok := s.demands.Get(key)
	if !ok {
		d = new(censusDemand)
		s.demands.Put(key, d, 1)
	}
	d.saving = min(d.saving+now.Sub(d.savings.at).Seconds()/savingMemory.Seconds(), 1)
	d.savings.add(0, now, censusMemory)
	return d
}

func (s *Skipper) saved(d *censusDemand, share float64) {
	const weight = 0.1
	s.mu.Lock()
	defer s.mu.Unlock()
	d.saving += weight * (share - d.saving)
}

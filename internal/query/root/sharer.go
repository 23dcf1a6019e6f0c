package root

import (
	"math"
	"math/bits"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

const (
	// A fragment counts towards the demand for some rows by a weight that fades over demandMemory.
	demandMemory = 10 * time.Second
	// Rows that cost no more than one fragment are fetched as soon as a second wants them, as a dashboard's next panel does.
	twoFragments = 1.9
	// Wider rows cost each query more, so they are chosen only if they are in widerDemand times the demand.
	widerDemand = 3
	// A row's labels cost as much to fetch as rowPoints of its points.
	rowPoints = 100
	// Each query goes through all of the shared rows. Beyond rowsPerShard, that costs more than a fragment does the cluster.
	rowsPerShard, mostRows = 128, 8192
	// A shard declines before it selects anything, if its index has over mostCandidates series to go through.
	mostCandidates = 8192
	// sharedPrice is the most that the rows may cost each shard, in seconds.
	sharedPrice = 0.01
	// A number of series is believed for countAge. Rows that have failed for another reason are not tried for barTime.
	countAge, barTime = 5 * time.Minute, time.Minute
	// widenedKept bounds the demands and the sizes that are known. Each takes about 150 bytes.
	widenedKept = 20_000
)

// A Sharer decides which rows the queries of one node share (share.go). It goes by rent or buy: rows are fetched
// once the fragments that they would have saved lately have cost as much as they will. It is safe for concurrent use.
type Sharer struct {
	leastDemand float64
	mostBytes   int64
	outcomes    *prometheus.CounterVec

	mu      sync.Mutex // for the fields of each demand
	demands *lru.Cache[uint64, *demand]
	sizes   *lru.Cache[uint64, seriesCount]
}

// A demand is that for the rows of one widening at one step.
type demand struct {
	fragments   fading
	lastQuery   uint64 // The refreshes of one query have nothing to share.
	barredUntil time.Time
}

// A fading is a sum whose terms count less as they get older.
type fading struct {
	sum float64
	at  time.Time
}

func (f *fading) add(term float64, now time.Time, memory time.Duration) (sum float64) {
	f.sum, f.at = f.sum*math.Exp(-now.Sub(f.at).Seconds()/memory.Seconds())+term, now
	return f.sum
}

type seriesCount struct {
	series int64
	until  time.Time
}

// NewSharer returns a Sharer that takes leastDemand recent fragments for a crowd, and shares no rows of over mostBytes.
func NewSharer(leastDemand float64, mostBytes int64, registerer prometheus.Registerer) *Sharer {
	return &Sharer{
		leastDemand: leastDemand, mostBytes: mostBytes, demands: lru.New[uint64, *demand](widenedKept), sizes: lru.New[uint64, seriesCount](widenedKept),
		outcomes: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "fanout_shared_rows_fragments_total",
			Help: "Fragments for which shared rows or subtotals were tried, by whether those served, or the fragment was sent after all.",
		}, []string{"outcome"}),
	}
}

// A choice is a widening whose rows are worth fetching, if they are no more than mostSeries.
type choice struct {
	plan.Widening
	sealed     bool // see openFrom
	forCrowd   bool // as in plan.Fragment
	sharer     *Sharer
	demand     *demand
	sizeKey    uint64
	mostSeries int64
}

// choose counts a fragment that needs a Scan on g. It returns the best widening that is worth fetching, if any.
func (s *Sharer) choose(p *plan.Plan, scan *plan.Node, g steps.Grid, sealed bool, stores *stages) (best *choice) {
	if !g.Aligned() || g.Len == 0 {
		return nil
	}
	asked, limits := stores.askedBy(p, scan, g), stores.limits
	entry := entryOf(g)
	if sealed {
		entry = -entry
	}
	widenings, query := p.Widenings(scan), xxhash.Sum64String(p.Text)
	// With churn, a longer range has more series.
	days := uint64(bits.Len64(uint64((g.End() - g.Start) / (24 * time.Hour).Milliseconds())))
	bytes := min(s.mostBytes, stores.bytes())
	fits := min(int64(rowsPerShard*stores.Shards()), mostRows, limits.Series, bytes/int64(8*(g.Len+rowPoints)))

	s.mu.Lock()
	defer s.mu.Unlock()
	now := monotonic.Now()
	for _, w := range widenings {
		d := s.demand(w.Rows + entry)
		d.count(query, now)
		if d.fragments.sum < min(s.leastDemand, twoFragments) || best != nil && d.fragments.sum <= widerDemand*best.demand.fragments.sum {
			continue
		}
		fragments, forCrowd := 1.0, d.fragments.sum >= s.leastDemand
		if forCrowd {
			fragments = d.fragments.sum
		}
		paidFor := int64(fragments * float64(cache.FragmentPoints*asked) / float64(g.Len+rowPoints))
		c := choice{Widening: w, sealed: sealed, forCrowd: forCrowd, sharer: s, demand: d, sizeKey: w.Series + days, mostSeries: min(fits, paidFor)}
		if c.mostSeries > 0 && c.standsAt(now) {
			best = &c
		}
	}
	return best
}

// capOf returns the cap of the fragment that fetches the chosen rows.
func (c *choice) capOf(f *plan.Fragment, stores *stages) plan.Cap {
	const uneven = 8 // series, such as a histogram's buckets
	shards := stores.sharesOf(f)
	series := 3*c.mostSeries/int64(2*shards) + uneven
	cpu := min(sharedPrice, stores.limits.CPU.Seconds()/float64(shards))
	return plan.Cap{Candidates: mostCandidates, Series: series, CPU: cpu, Bytes: 4 * 8 * series * int64(f.Grid.Len+rowPoints)}
}

// entryOf tells apart the grids that have entries of their own in the cache.
func entryOf(g steps.Grid) uint64 {
	if !g.Aligned() {
		return 0
	}
	return uint64(g.Step) + uint64(g.Phase())<<32
}

// wants counts a fragment that some subtotals would serve, and reports whether enough others have lately been such.
func (s *Sharer) wants(p *plan.Plan, sub *plan.Subtotals, g steps.Grid) bool {
	d, query := s.demandFor(sub, g), xxhash.Sum64String(p.Text)
	s.mu.Lock()
	defer s.mu.Unlock()
	now := monotonic.Now()
	d.count(query, now)
	return d.fragments.sum >= s.leastDemand && !now.Before(d.barredUntil)
}

// demandFor tells short grids from long ones, on which the same groups may be too many.
func (s *Sharer) demandFor(sub *plan.Subtotals, g steps.Grid) *demand {
	return s.demand(xxhash.Sum64String(sub.Finer.Key.Text) + entryOf(g) + uint64(min(g.Len/querySteps, 1))<<62)
}

func (s *Sharer) isBarred(sub *plan.Subtotals, g steps.Grid) bool {
	d := s.demandFor(sub, g)
	s.mu.Lock()
	defer s.mu.Unlock()
	return monotonic.Now().Before(d.barredUntil)
}

func (s *Sharer) demand(key uint64) *demand {
	d, ok := s.demands.Get(key)
	if !ok {
		d = new(demand)
		s.demands.Put(key, d, 1)
	}
	return d
}

func (d *demand) count(query uint64, now time.Time) {
	var fragments float64
	if query != d.lastQuery {
		fragments, d.lastQuery = 1, query
	}
	d.fragments.add(fragments, now, demandMemory)
}

// stands reports whether nothing that the stores have said speaks against the choice.
func (c *choice) stands() bool {
	c.sharer.mu.Lock()
	defer c.sharer.mu.Unlock()
	return c.standsAt(monotonic.Now())
}

func (c *choice) standsAt(now time.Time) bool {
	size, _ := c.sharer.sizes.Get(c.sizeKey)
	return !now.Before(c.demand.barredUntil) && (size.series <= c.mostSeries || now.After(size.until))
}

// try is stands for a query that is about to fetch the rows. If their number is not known, it keeps other
// queries from waiting for them, since most such tries fail.
func (c *choice) try() bool {
	const longestTry = 5 * time.Second
	if !c.stands() {
		return false
	}
	if size, _ := c.sharer.sizes.Get(c.sizeKey); monotonic.Now().After(size.until) {
		c.sharer.sizes.Put(c.sizeKey, seriesCount{math.MaxInt64, monotonic.Now().Add(longestTry)}, 1)
	}
	return true
}

// found records how many series the stores have.
func (c *choice) found(series int64) {
	c.sharer.sizes.Put(c.sizeKey, seriesCount{series, monotonic.Now().Add(countAge)}, 1)
}

// bar keeps the rows from being chosen for a while.
func (c *choice) bar() { c.sharer.bar(c.demand, barTime) }

func (s *Sharer) bar(d *demand, length time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d.barredUntil = monotonic.Now().Add(length)
}

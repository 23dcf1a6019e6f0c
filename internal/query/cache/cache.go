// Package cache keeps the values of subexpressions, step by step.
//
// It never guesses from a step's age that the step is final. Each extent of
// steps records how far the shards had got when it was computed, the feed says which
// sample times were written since, and only the steps that read those times
// are computed again. That holds alike for steps that come from another query node,
// or from this node's disk (disk.go). Losing the cache costs nothing but time.
package cache

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

// maxWaits is how often a reader waits for another's work before it does its own.
const maxWaits = 2

// A Reader is a query, as far as the cache must know it.
type Reader struct {
	Arrived time.Time
	View    *feed.View // in which every shard meets Demand
	Demand  feed.Demand
}

// A Value is an expression's table, with the version of the data that it was computed from.
type Value struct {
	*steps.Table
	Version Version
}

// Compute evaluates an expression at some steps.
type Compute = func(context.Context, steps.Grid) (Value, error)

// A Cache is safe for concurrent use. Its tables are shared, and never modified.
type Cache struct {
	limit int64
	steps *prometheus.CounterVec
	asked *lru.Cache[string, sighting] // the latest look-ups

	mu      sync.Mutex
	size    int64
	entries map[entryKey]*entry
	stepsOf map[string][]int64 // for each expression, the steps of its aligned entries
	calls   map[entryKey]*call
	changed map[entryKey]bool // the aligned entries whose files may have to be written or deleted
}

// An entryKey holds one entry. Grids that are not on multiples of their step rarely
// come twice, so they share a key, and push out nothing but each other.
type entryKey struct {
	text    string
	step    int64
	aligned bool
}

func entryKeyOf(text string, g steps.Grid) entryKey {
	return entryKey{text, g.Step, g.Step > 0 && g.Start%g.Step == 0}
}

// A call is one reader bringing an entry up to date, for which others wait (as in singleflight).
type call struct {
	grid steps.Grid
	done chan struct{}
	// abandoned says, once it is done, that it was shed or that its client left.
	abandoned bool
}

// New returns a cache that holds up to limit bytes.
func New(limit int64, registerer prometheus.Registerer) *Cache {
	c := &Cache{limit: limit, entries: map[entryKey]*entry{}, stepsOf: map[string][]int64{}, calls: map[entryKey]*call{}, changed: map[entryKey]bool{}}
	c.asked = lru.New[string, sighting](askedBytes)
	metrics := promauto.With(registerer)
	c.steps = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "fanout_cache_steps_total",
		Help: "Steps of subexpressions asked of the cache, by whether they were reused or computed.",
	}, []string{"outcome"})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "fanout_cache_bytes", Help: "Memory held by cached steps."}, func() float64 { return float64(c.bytes()) })
	return c
}

func (c *Cache) bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size
}

// Reuse returns an expression's value over g, and how many of its steps were
// not computed for this call. Calls nest: compute may call Reuse for another key.
func (c *Cache) Reuse(ctx context.Context, r Reader, key plan.Key, g steps.Grid, compute Compute) (Value, int, error) {
	s := entryKeyOf(key.Text, g)
	for waits := 0; ; {
		old := c.find(s, g)
		if version, ok := old.answers(r, key, g); ok {
			c.steps.WithLabelValues("reused").Add(float64(g.Len))
			return Value{old.table.Pick(g), version}, g.Len, nil
		}
		f, mine := c.joinCall(s, g, waits < maxWaits)
		if mine {
			defer c.endCall(s, f)
			value, reused, err := c.refresh(ctx, r, key, g, old, compute)
			kind := failure.KindOf(err)
			f.abandoned = kind == failure.Busy || kind == failure.Shed || kind == failure.Timeout || kind == failure.Canceled
			return value, reused, err
		}
		// A call passes on its result only through the entry. So if it fails, or its
		// client leaves, the next in line takes over.
		select {
		case <-f.done:
			// Under overload, many that each did their own would do nothing else.
			if !f.abandoned {
				waits++
			}
		case <-ctx.Done():
			return Value{}, 0, ctx.Err()
		}
	}
}

func (c *Cache) refresh(ctx context.Context, r Reader, key plan.Key, g steps.Grid, old *entry, compute Compute) (Value, int, error) {
	n, err := old.refresh(ctx, r, key, g, compute)
	if err != nil {
		return Value{}, 0, err
	}
	c.steps.WithLabelValues("reused").Add(float64(g.Len - n.computed))
	c.steps.WithLabelValues("computed").Add(float64(n.computed))
	if n.asOf == feed.OtherEvaluator {
		return Value{steps.Join(g, n.parts...).Pick(g), n.Version}, g.Len - n.computed, nil
	}
	fresh := c.update(entryKeyOf(key.Text, g), func(t *entry) *entry { return t.with(n, r, key) })
	return Value{fresh.table.Pick(g), n.Version}, g.Len - n.computed, nil
}

// find returns the key's entry if it has any step of g, or else an entry of
// the same expression at a finer step.
func (c *Cache) find(s entryKey, g steps.Grid) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.entries[s]
	for _, step := range c.stepsOf[s.text] {
		if !t.overlaps(g) {
			t = c.entries[entryKey{s.text, step, true}]
		}
	}
	if !t.overlaps(g) {
		return nil
	}
	t.used, t.uses = time.Now(), t.uses+1
	return t
}

// joinCall returns a call that will compute most of g, if the caller may wait
// for one. Otherwise the call is the caller's own, and it must end it.
func (c *Cache) joinCall(s entryKey, g steps.Grid, mayWait bool) (f *call, mine bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	other := c.calls[s]
	if other != nil && mayWait && 2*other.grid.Within(g).Len > g.Len {
		return other, false
	}
	f = &call{grid: g, done: make(chan struct{})}
	if other == nil {
		c.calls[s] = f
	}
	return f, true
}

func (c *Cache) endCall(s entryKey, f *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls[s] == f {
		delete(c.calls, s)
	}
	close(f.done)
}

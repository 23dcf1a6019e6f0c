// Package cache keeps the values of subexpressions, step by step.
//
// It never guesses from a step's age that the step is final. Each extent of
// steps records how far the shards had got when it was computed, the feed says which
// sample times were written since, and only the steps that read those times
// are computed again. That holds alike for steps that come from another query node,
// or from this node's disk (disk.go). Losing the cache costs nothing but time.
//
// While one sender is late, an aggregation need not read the other series again (ontime.go).
//
// A computation belongs to the cache, and not to the client that came first (flight.go).
package cache

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// mostFailures is how many flights may fail a reader, with errors that need not be its own, before it computes alone.
const mostFailures = 2

// A Reader is a query, as far as the cache must know it.
type Reader struct {
	Tenants   tenant.Scope // it shares no entry and no flight with a reader of others
	Query     string       // its text
	Range     int64        // from its start to its end. It may ask an entry for only some of those steps
	Rule      bool         // it may not be refused, so it waits for no flight that may
	Arrived   time.Time
	View      *feed.View // in which every shard meets Demand
	Demand    feed.Demand
	Watermark feed.Watermark // of writes that View has the changes of, and that no step may lack
	// Account is what its computations draw on. Each keeps it open until it ends.
	Account *budget.Account
	// Follow, unless it is nil, is told of each other reader that waits for one of those, until that calls leave.
	Follow func() (leave func())
	// Payer, unless it is nil, is held by each of those computations, and can cancel them.
	Payer *running.Query
	// Trace, unless it is nil, has the statistics of its work.
	Trace Trace
	// Pressed says that the stores have no room to spare, so steps may be as stale as is ever allowed.
	Pressed bool
	// Refreshing says that it reads for another entry, which has no use for steps that are about to be too stale.
	Refreshing bool
	// Role is that of the expression in its query. What goes into one step of an answer must come from one state of
	// each shard. So only an expression that stands alone may be stale. Any other must be just what Pin would give.
	Role plan.Role
	Pin  feed.Pin // at which it computes
	// Newest, unless it is nil, returns the node's newest view. That has the changes of every pin that the node has read at.
	Newest func() *feed.View

	newest *feed.View // see judging
}

// A Trace has the statistics of one reader.
type Trace interface {
	// Joined notes that the reader has waited while another one computed some of its steps.
	Joined(leader Trace, steps int)
}

// judging returns the reader as it judges the entries that it has found so far. Later readers may have computed those.
func (r Reader) judging() Reader {
	if r.Role != plan.Alone && r.Newest != nil {
		r.newest = r.Newest()
	}
	return r
}

// tenantsMark begins the keys of a reader that has tenants.
const tenantsMark = "#tenants "

// own returns the text of a key among those of the reader's tenants.
func (r *Reader) own(text string) string {
	if r.Tenants.IsZero() {
		return text
	}
	return tenantsMark + r.Tenants.Key() + " " + text
}

// hasPin reports whether a watermark is known to be that of the reader's pin.
func (r Reader) hasPin(w feed.Watermark) bool { return w != 0 && w == r.Pin.Watermark }

// usable returns how many steps of g the reader may have from a read at some pin.
func (r Reader) usable(key plan.Key, g steps.Grid, pin feed.Pin) (n int) {
	if r.Role == plan.Alone || r.hasPin(pin.Watermark) || g.Len == 0 {
		return g.Len
	}
	for part, state := range (extent{g, Version{asOf: pin.AsOf}}).split(r, key) {
		if state == clean {
			n += part.grid.Len
		}
	}
	return n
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
	limit     int64
	timeout   time.Duration
	steps     *prometheus.CounterVec
	followers atomic.Int64                    // of all flights
	crowd     atomic.Int64                    // see Crowd
	warmth    atomic.Int64                    // see warm
	loading   atomic.Pointer[context.Context] // ends once the entries on disk are loaded, or no longer worth a wait
	wishes    chan wish                       // for files, while those are loaded
	purged    atomic.Int64                    // no file is from before the deletion with this stamp
	toPurge   atomic.Int64                    // see Purge
	asked     *lru.Cache[string, sighting]    // the latest look-ups

	mu         sync.Mutex
	generation uint64 // the latest feed.View.Generation; no entry is of an earlier one
	size       int64
	entries    map[entryKey]*entry
	alignedOf  map[string][]entryKey // by expression
	flights    map[entryKey][]*flight
	changed    map[entryKey]bool // the aligned entries whose files may have to be written or deleted
}

// An entryKey holds one entry. Grids that are not aligned rarely
// come twice, so they share a key, and push out nothing but each other.
type entryKey struct {
	text    string
	step    int64
	phase   int64 // of an aligned grid
	aligned bool
}

func entryKeyOf(text string, g steps.Grid) entryKey {
	if !g.Aligned() {
		return entryKey{text: text, step: g.Step}
	}
	return entryKey{text, g.Step, g.Phase(), true}
}

// New returns a cache that holds up to limit bytes, and gives up a computation after timeout.
func New(limit int64, timeout time.Duration, registerer prometheus.Registerer) *Cache {
	c := &Cache{limit: limit, timeout: timeout, entries: map[entryKey]*entry{}, alignedOf: map[string][]entryKey{}, flights: map[entryKey][]*flight{}, changed: map[entryKey]bool{}}
	c.wishes = make(chan wish)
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

// Reuse returns an expression's value over g, and how many of its steps the cache had
// already. compute may outlive the call, and may call Reuse for another key.
func (c *Cache) Reuse(ctx context.Context, r Reader, key plan.Key, g steps.Grid, compute Compute) (Value, int, error) {
	key.Text = r.own(key.Text)
	var handed *entry // by the last flight that this call waited for
	joined := 0       // steps that others' flights have computed meanwhile
	for failures, waited := 0, false; ; {
		n := c.find(r, key, g)
		if n.old == nil && n.isPanel() && !r.Rule && !waited && c.awaitFiles(ctx, key.Text) {
			waited = true
			continue
		}
		n.old, n.reader = cmp.Or(handed, n.old), r.judging()
		if version, ok := n.old.answers(n.reader, key, g); ok {
			c.steps.WithLabelValues("reused").Add(float64(g.Len))
			if n.popular && g.Aligned() && !r.Refreshing {
				c.refreshAhead(ctx, n, version, compute)
			}
			c.catchUp(n)
			return Value{n.old.table.Pick(g), version}, max(g.Len-joined, 0), nil
		}
		f, leads := c.board(ctx, n, compute, failures < mostFailures)
		if f == nil {
			handed = nil
			continue
		}
		wait := c.follow
		if leads {
			wait = c.await
		}
		if err := wait(ctx, f); err != nil {
			return Value{}, 0, err
		}
		if leads || f.failsToo(n) {
			return f.value, max(g.Len-f.missing-joined, 0), f.err
		}
		// The flight began before this reader came, so it may lack a write that this one must see.
		handed = f.entry
		joined += f.noteJoin(n)
		if handed == nil || f.value.Version.watermark < f.reader.Watermark { // as from a busy owner, and so may the next be
			failures++
		}
	}
}

// Peek is Reuse for a value that is not worth a wait. If the cache cannot serve it, Peek reports false, and has
// it computed for later readers, unless compute is nil. g must be aligned.
func (c *Cache) Peek(ctx context.Context, r Reader, key plan.Key, g steps.Grid, compute Compute) (Value, bool) {
	key.Text = r.own(key.Text)
	n := c.find(r, key, g)
	n.reader = r.judging()
	if version, ok := n.old.answers(n.reader, key, g); ok {
		return Value{n.old.table.Pick(g), version}, true
	}
	if compute != nil {
		c.launch(ctx, n, compute)
	}
	return Value{}, false
}

// Lacks returns how many steps of g Reuse would compute, unless a finer step has them. It does not count as a use.
func (c *Cache) Lacks(r Reader, key plan.Key, g steps.Grid) (missing int) {
	key.Text = r.own(key.Text)
	n := need{reader: r, key: key, grid: g}
	c.mu.Lock()
	n.old = c.entries[n.entryKey()]
	c.mu.Unlock()
	if _, ok := n.old.answers(n.reader, n.key, n.grid); ok {
		return 0
	}
	return stepsIn(n.gaps())
}

func stepsIn(gaps []steps.Grid) (n int) {
	for _, gap := range gaps {
		n += gap.Len
	}
	return n
}

// find returns what a reader needs of the cache. Its entry is the key's, unless the same expression at a finer step
// lacks far fewer steps of g.
func (c *Cache) find(r Reader, key plan.Key, g steps.Grid) need {
	n := need{reader: r, key: key, grid: g}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enter(r.View.Generation)
	n.seen = c.entries[n.entryKey()]
	t, has := n.seen, n.seen.count(g)
	for _, aligned := range c.alignedOf[key.Text] {
		other := c.entries[aligned]
		if more := other.count(g) - has; more > 0 && (has == 0 || more > g.Len/8) {
			t, has = other, has+more
		}
	}
	if has > 0 {
		n.old, n.popular = t, monotonic.Since(t.used) < refreshAhead
		t.used, t.uses = monotonic.Now(), t.uses+1
	}
	c.noteWarmth(n)
	return n
}

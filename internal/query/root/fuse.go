package root

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

const (
	// Aggregations are gathered until none has come for fuseQuiet, and for fuseWait at most.
	// Their queries have got their pin at the same moment, so they come close together.
	fuseQuiet, fuseWait = 20 * time.Millisecond, 500 * time.Millisecond
	// mostFused is how many values one fused fragment selects.
	mostFused = 64
	// fusedPrice is the most that it may cost each shard, in seconds. It then stays a light read, which
	// holds up none of its members. Beside a longer scan there is little to save.
	fusedPrice = 0.0015
	// Stores select a batch's series before they find it too large. So up to apartKept such batches are left apart for a while.
	apartFor, apartKept = time.Hour, 20_000
)

// A Fuser computes as one the aggregations of concurrent instant queries that are for the same time and pin, and differ
// only in the value of one matcher. Stores then pay a fragment's fixed cost once for all of them.
//
// Each gets the rows that it would have got alone, but no annotations. If the fused fragment is
// large or fails, each is computed alone after all, so no query gets the error or the size of another.
type Fuser struct {
	pool     *budget.Pool
	outcomes *prometheus.CounterVec
	tooLarge *lru.Cache[uint64, time.Time] // by a batch's hash: when it was found to be

	mu        sync.Mutex
	gathering map[occasion]*gathering
}

// NewFuser returns a Fuser whose fragments take their memory from pool.
func NewFuser(pool *budget.Pool, registerer prometheus.Registerer) *Fuser {
	return &Fuser{pool: pool, tooLarge: lru.New[uint64, time.Time](apartKept), gathering: map[occasion]*gathering{}, outcomes: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "fanout_rule_fusions_total",
		Help: "Aggregations of rules, by whether they were fused with others, found none alike, or were apart again because the whole was too large or failed.",
	}, []string{"outcome"})}
}

// An occasion is an evaluation time, and the state of the shards that is read for it.
type occasion struct {
	time int64
	pin  *feed.Pin
}

type gathering struct {
	members []*member
	timer   *time.Timer
	closeBy time.Time
}

// A member is an aggregation that waits. It has neither a value nor an error if it must be computed alone.
type member struct {
	ctx      context.Context
	from     Sources
	variants []plan.Variant

	done  chan struct{}
	value cache.Value
	err   error
}

// fuses reports whether the aggregations that r evaluates on g may be fused.
func (r *root) fuses(g steps.Grid) bool {
	return r.from.Fuser != nil && r.plan.Instant && g == r.plan.Grid
}

// fused returns n's value if it could be computed together with others.
func (r *root) fused(ctx context.Context, n *plan.Node, g steps.Grid) (*steps.Table, error) {
	if !r.fuses(g) || r.whole != nil {
		return nil, nil
	}
	m := &member{ctx: ctx, from: r.from, variants: r.plan.Variants(n), done: make(chan struct{})}
	if len(m.variants) == 0 {
		return nil, nil
	}
	r.from.Fuser.join(occasion{g.Start, r.from.Pin}, m)
	<-m.done // even if ctx ends, since its read may be the one that serves all
	if m.value.Table != nil {
		r.read.Add(m.value.Version)
	}
	return m.value.Table, m.err
}

func (f *Fuser) join(at occasion, m *member) {
	f.mu.Lock()
	defer f.mu.Unlock()
	g := f.gathering[at]
	if g == nil {
		g = &gathering{closeBy: time.Now().Add(fuseWait), timer: time.AfterFunc(fuseQuiet, func() { f.close(at) })}
		f.gathering[at] = g
	} else if g.timer.Stop() {
		g.timer.Reset(min(fuseQuiet, time.Until(g.closeBy)))
	}
	g.members = append(g.members, m)
}

// close sorts a gathering by template. A member that fits several takes the one that has the most values.
func (f *Fuser) close(at occasion) {
	f.mu.Lock()
	members := f.gathering[at].members
	delete(f.gathering, at)
	f.mu.Unlock()

	values := map[string]map[string][]*member{}
	for _, m := range members {
		for _, v := range m.variants {
			if values[v.Template] == nil {
				values[v.Template] = map[string][]*member{}
			}
			values[v.Template][v.Value] = nil
		}
	}
	for _, m := range members {
		best := slices.MaxFunc(m.variants, func(a, b plan.Variant) int { return len(values[a.Template]) - len(values[b.Template]) })
		m.variants = []plan.Variant{best}
		values[best.Template][best.Value] = append(values[best.Template][best.Value], m)
	}
	for _, byValue := range values {
		maps.DeleteFunc(byValue, func(_ string, members []*member) bool { return members == nil })
		// In order, so that the same rules make the same selectors each time, which stores remember.
		for some := range slices.Chunk(slices.Sorted(maps.Keys(byValue)), mostFused) {
			var batch []*member
			for _, value := range some {
				batch = append(batch, byValue[value]...)
			}
			go f.run(some, batch)
		}
	}
}

// run computes a batch, and hands each member its rows.
func (f *Fuser) run(values []string, batch []*member) {
	outcome := "alone"
	defer func() {
		f.outcomes.WithLabelValues(outcome).Add(float64(len(batch)))
		for _, m := range batch {
			close(m.done)
		}
	}()
	defer upstream.Recover(new(error)) // Each is then computed alone.
	if len(values) == 1 {
		return
	}
	outcome = "apart"
	hash := xxhash.Sum64String(batch[0].variants[0].Template + strings.Join(values, "|"))
	if found, ok := f.tooLarge.Get(hash); ok && time.Since(found) < apartFor {
		return
	}
	account := f.pool.Open()
	defer account.Close()
	last := batch[len(batch)-1]
	whole, err := last.computeFor(values, account)
	if errors.Is(err, errNotSmall) {
		f.tooLarge.Put(hash, time.Now(), 1)
	}
	if whole.Table == nil {
		if failure.KindOf(err) == failure.Unavailable { // Each would wait as long again, to be told the same.
			for _, m := range batch {
				m.err = err
			}
		}
		return
	}
	outcome = "fused"
	rows := map[string][]steps.Row{}
	for _, row := range whole.Rows {
		value := row.Labels.Get(last.variants[0].Label)
		rows[value] = append(rows[value], row)
	}
	for _, m := range batch {
		if own, read := m.from.Reader.Demand, last.from.Reader.Demand; own.HiddenBefore != read.HiddenBefore || own.Retention != read.Retention {
			continue // its other parts go by another bound of retention
		}
		v := m.variants[0]
		own := &steps.Table{Grid: whole.Grid, Rows: slices.Clone(rows[v.Value])}
		for i, row := range own.Rows {
			if v.Hidden {
				own.Rows[i].Labels = labels.NewBuilder(row.Labels).Del(v.Label).Labels()
			}
		}
		m.value = cache.Value{Table: own.Sorted(), Version: whole.Version}
	}
}

// computeFor evaluates m's template for some values, as a part of m's read.
func (m *member) computeFor(values []string, account *budget.Account) (_ Part, err error) {
	defer upstream.Recover(&err)
	p, err := m.variants[0].Fuse(values)
	if err != nil {
		return Part{}, err
	}
	return QueryPart(m.ctx, p, p.Grid, Sources{Stores: onlySmall{m.from.Stores}}, account)
}

// onlySmall gives up a fragment that is over its first cap, or over fusedPrice.
type onlySmall struct{ Stores }

var errNotSmall = errors.New("a fused fragment is too large")

func (s onlySmall) Scatter(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	f.Cap.CPU = min(f.Cap.CPU, fusedPrice)
	result, err := s.Stores.Scatter(ctx, f)
	if err == nil && result.Count != nil {
		return dispatch.Result{}, errNotSmall
	}
	return result, err
}

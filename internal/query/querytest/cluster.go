// Package querytest runs the read path in one process: real sample stores, the real
// wire format and the real cache, with no network and no replication.
//
// All that must not matter to an answer is drawn from a seed: which shards share a
// store, where scans are cut, the order of replies, which steps are cached, and which helper dies.
package querytest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
	"github.com/fanoutdb/fanout/internal/query/shuffle"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

// A Cluster runs one query at a time, but for AskTogether.
type Cluster struct {
	Shards  []scan.Shard
	Options plan.Options
	Limits  budget.Limits
	// NewPool, if it is set, makes the memory of each node that has a part in a query.
	NewPool func() *budget.Pool
	// StoreBytes, if it is set, gives the size of a store's pool for each fragment instead.
	StoreBytes func(*plan.Fragment) int64
	Rand       *rand.Rand
	// Uncached leaves the cache out, so that time is cut only as the plan says.
	Uncached bool
	// Sharer, if it is set, lets queries share rows.
	Sharer    *root.Sharer
	AwaitCore func(context.Context) (func(), error) // as in root.Sources
	// Skipper, if it is set, lets fragments skip shards. It needs a fake clock.
	Skipper *root.Skipper
	// Summarized has fragments skip shards by their summaries, which know only of what Load has stored.
	Summarized bool
	// Unsummarized are the shards that have no summary all the same.
	Unsummarized topology.ShardSet
	// Seal is what the feed reports as such. Load ignores it, as a backfill does.
	Seal int64
	// Delayed makes each reply take a time that follows from the seed. On a fake
	// clock, that decides the order in which a query's goroutines go on.
	Delayed bool
	// Cramped has the stores lack the memory for each stage of a query, when they are first asked for it whole.
	Cramped bool

	// Sent are the fragments that the stores ran for the last query. Bytes counts those with
	// their replies, and Largest is the memory of the largest merged partial.
	Sent    []*plan.Fragment
	Bytes   int
	Largest int64
	// Skipped counts the shards that all fragments so far have not asked.
	Skipped int

	mu         sync.Mutex     // for Sent, Bytes, Largest and onTime, and each request's count of scatters
	onTime     map[apart]bool // those whose other series have been read
	t          testing.TB
	dir        string
	cache      *cache.Cache
	changes    feed.Changes
	keys       []summary.Builder  // by shard
	summaries  []*summary.Summary // of those, or nil if they have changed
	dispatcher *dispatch.Dispatcher
	stamp      int64 // of the next change
}

// New returns an empty cluster, which is closed when the test ends.
func New(t testing.TB, shards int, seed uint64) *Cluster {
	c := &Cluster{
		Options: plan.Options{Features: plan.AllFeatures}, Rand: rand.New(rand.NewPCG(seed, 0)), Seal: math.MinInt64, Summarized: seed%4 != 3,
		t: t, dir: t.TempDir(), cache: cache.New(1<<34, time.Hour, nil), onTime: map[apart]bool{},
		keys: make([]summary.Builder, shards), summaries: make([]*summary.Summary, shards), dispatcher: dispatch.New(dispatch.Config{FinderBytes: 1 << 20}),
		stamp: 1 << 50, // long after every sample
	}
	selections := scan.NewSelections(1 << 30)
	for id := range shards {
		db, err := samples.Open(fmt.Sprint(c.dir, "/", id), samples.Options{})
		require.NoError(t, err)
		c.Shards = append(c.Shards, scan.Shard{ID: id, Samples: db, Selections: selections})
	}
	t.Cleanup(c.Close)
	return c
}

func (c *Cluster) Close() {
	for _, shard := range c.Shards {
		require.NoError(c.t, shard.Samples.Close())
	}
	c.Shards, c.cache, c.Sent = nil, nil, nil // the test keeps c until it ends
	require.NoError(c.t, os.RemoveAll(c.dir))
}

// Load stores samples, and tells the cache of their times and labels as the feed would.
func (c *Cluster) Load(batch []promql.Sample) {
	if len(batch) == 0 {
		return
	}
	change := feed.Change{MinT: batch[0].T, MaxT: batch[0].T, Lateness: 1, Shared: batch[0].Metric}
	for _, s := range batch {
		shard := topology.ShardOf(s.Metric, len(c.Shards))
		key := samples.AppendKey(nil, s.Metric)
		if c.keys[shard].Add(samples.PlacementKeyOf(key), summary.Span{MinT: s.T, MaxT: s.T}) {
			c.summaries[shard] = nil
		}
		db := c.Shards[shard].Samples
		id, err := db.Create(key)
		if err == nil && s.H != nil {
			_, err = db.AppendHistogram(id, s.T, s.H)
		} else if err == nil {
			_, err = db.Append(id, s.T, s.F)
		}
		if err != nil {
			c.t.Fatal(err)
		}
		change.MinT, change.MaxT, change.Shared = min(change.MinT, s.T), max(change.MaxT, s.T), feed.Common(change.Shared, s.Metric)
	}
	c.changed(change)
}

func (c *Cluster) changed(change feed.Change) {
	c.stamp += feed.Timely.Milliseconds() // so that the changes before are not recent
	change.Stamp = c.stamp
	c.changes = slices.Insert(slices.Clip(c.changes), 0, change)
	c.stamp++
}

// LoadInBlocks loads the samples in up to three rounds, in no order of time, and
// flushes all but the last to blocks.
func (c *Cluster) LoadInBlocks(all []promql.Sample) {
	rounds := make([][]promql.Sample, 1+c.Rand.IntN(3))
	for some := range slices.Chunk(all, 1+c.Rand.IntN(100)) {
		i := c.Rand.IntN(len(rounds))
		rounds[i] = append(rounds[i], some...)
	}
	for i, round := range rounds {
		if c.Load(round); i+1 == len(rounds) {
			break
		}
		for _, shard := range c.Shards {
			shard.Samples.Cut(samples.Checkpoint{Applied: uint64(i + 1)})
			require.NoError(c.t, shard.Samples.Flush())
		}
	}
}

// Query answers q from a cache that has some of its steps. To that end it first asks
// for parts of q's range, and reports a write that changes nothing, as the feed may.
func (c *Cluster) Query(q suite.Query) (suite.Answer, error) {
	if !c.Uncached && q.Step > 0 {
		n := (q.End-q.Start)/q.Step + 1
		for range c.Rand.IntN(3) {
			part := q
			part.Start += c.Rand.Int64N(n) * q.Step
			part.End = part.Start + c.Rand.Int64N(n)*q.Step
			_, _ = c.Ask(part)
		}
		if t := q.Start + c.Rand.Int64N(n*q.Step); c.Rand.IntN(4) == 0 {
			c.changed(feed.Change{MinT: t, MaxT: t})
		}
	}
	return c.Ask(q)
}

// Ask answers q from the cache as it is.
func (c *Cluster) Ask(q suite.Query) (suite.Answer, error) {
	c.Sent, c.Bytes, c.Largest = nil, 0, 0
	defer c.awaitCensuses()
	return c.ask(q, c.Options, c.Rand.Uint64, nil)
}

// awaitCensuses lets those end that have outlived their queries.
func (c *Cluster) awaitCensuses() {
	if c.Skipper != nil {
		time.Sleep(time.Millisecond)
		synctest.Wait()
	}
}

// AskTogether answers queries at once, and fuses those that can be. If there are askers, each query has one.
func (c *Cluster) AskTogether(queries []suite.Query, fuser *root.Fuser, askers ...tenant.Scope) ([]suite.Answer, []error) {
	c.Sent, c.Bytes, c.Largest = nil, 0, 0
	answers, errs := make([]suite.Answer, len(queries)), make([]error, len(queries))
	var asking sync.WaitGroup
	for i, q := range queries {
		random := rand.New(rand.NewPCG(c.Rand.Uint64(), 0))
		options := c.Options
		if askers != nil {
			options.Tenants = askers[i]
		}
		asking.Go(func() { answers[i], errs[i] = c.ask(q, options, random.Uint64, fuser) })
	}
	asking.Wait()
	c.awaitCensuses()
	return answers, errs
}

func (c *Cluster) ask(q suite.Query, options plan.Options, seed func() uint64, fuser *root.Fuser) (suite.Answer, error) {
	p, err := plan.New(q.Text, q.Start, q.End, q.Step, options)
	if err == nil {
		err = checkKeys(p.Root, p.Grid, p.Lookback)
	}
	if err != nil {
		return suite.Answer{}, err
	}
	stores, pool := &stores{Cluster: c, plan: p, read: c.newRead(p.Tenants), seed: seed()}, c.Pool()
	from := root.Sources{Stores: stores, Sharer: c.Sharer, AwaitCore: c.AwaitCore, Skipper: c.Skipper, Fuser: fuser, Helpers: func() []shuffle.Helper { return []shuffle.Helper{stores.help} }}
	if !c.Uncached {
		_, maxt := p.Window()
		from.Cache, from.Reader = c.cache, cache.Reader{
			Tenants: p.Tenants,
			Arrived: time.UnixMilli(p.Grid.End()), // so that no step is computed ahead
			View:    &feed.View{Heard: c.stamp, Changes: c.changes, Seal: c.Seal, Present: math.MaxInt64 / 2},
			Pin:     feed.Pin{AsOf: c.stamp},
			Demand:  feed.Demand{SafeTime: c.stamp, MaxT: maxt}, // so that no stale step is served
		}
	}
	from.Reader.Account = pool.Open()
	result, err := root.Query(context.Background(), p, from, from.Reader.Account)
	if pool.Used() < 0 {
		return suite.Answer{}, errors.New("test: the root released more than it reserved")
	}
	if err != nil {
		return suite.Answer{}, err
	}
	value, err := valueOf(result, from.Reader.Account)
	return suite.Answer{Value: value, Warnings: result.Warnings, Infos: result.Infos}, err
}

// valueOf returns an answer in the form in which Prometheus's engine does.
func valueOf(r *root.Result, account *budget.Account) (parser.Value, error) {
	switch {
	case r.Table != nil:
		return upstream.Matrix(r.Table), nil
	case r.Runs == nil:
		return r.Value, nil
	}
	t, err := r.Runs.Table(account)
	if err != nil {
		return nil, err
	}
	if t.Grid.Step == 0 {
		return upstream.Vector(t), nil
	}
	return upstream.Matrix(t), nil
}

// checkKeys requires that a cached subexpression reads no sample outside the window that its key gives.
func checkKeys(n *plan.Node, g steps.Grid, lookback time.Duration) error {
	if g = n.Steps(g); g.Len == 0 {
		return nil
	}
	if n.Key != nil {
		for _, step := range []steps.Grid{g.Slice(0, 1), g.Slice(g.Len-1, g.Len)} {
			for _, x := range n.Exchanges(step, plan.Partition{}) {
				if err := within(x.Node, x.Grid, lookback, step.Start-n.Key.Back, step.Start+n.Key.Ahead); err != nil {
					return err
				}
			}
		}
	}
	for i, in := range n.Inputs {
		if err := checkKeys(in, n.InputGrid(i, g), lookback); err != nil {
			return err
		}
	}
	return nil
}

func within(n *plan.Node, g steps.Grid, lookback time.Duration, mint, maxt int64) error {
	if l := n.Selects(g, lookback); l.Matchers != nil && (l.MinT < mint || l.MaxT > maxt) {
		return fmt.Errorf("test: %s reads [%d, %d], outside [%d, %d]", n.Expr, l.MinT, l.MaxT, mint, maxt)
	}
	return nil
}

// Pool returns a new node's memory, with the cluster's limits.
func (c *Cluster) Pool() *budget.Pool {
	pool := budget.NewPool("a node", 1<<30)
	if c.NewPool != nil {
		pool = c.NewPool()
	}
	pool.Limits = c.Limits
	return pool
}

// Stores returns the stores as a request that is not a query sees them.
func (c *Cluster) Stores() root.Stores {
	return &stores{Cluster: c, read: c.newRead(c.Options.Tenants), seed: c.Rand.Uint64()}
}

// newRead returns a read that only says which shards to ask.
func (c *Cluster) newRead(tenants tenant.Scope) *dispatch.Read {
	pin := &feed.Pin{Layout: topology.FirstLayout(len(c.Shards))}
	if c.Summarized {
		c.mu.Lock()
		defer c.mu.Unlock()
		for shard, s := range c.summaries {
			if s == nil && !c.Unsummarized.Has(shard) {
				c.summaries[shard] = c.keys[shard].Summary(0)
			}
		}
		pin.Summaries = summary.NewDirectory(pin.Layout, slices.Clone(c.summaries), nil)
	}
	return &dispatch.Read{Dispatcher: c.dispatcher, Tenants: tenants, Pin: pin, View: new(feed.View)}
}

// stores is the cluster as one request sees it.
type stores struct {
	*Cluster
	read *dispatch.Read
	plan *plan.Plan
	seed uint64

	scatters int   // failed ones too
	tried    []int // the IDs of stages
}

func (s *stores) Shards() int { return len(s.Cluster.Shards) }

func (s *stores) Asked(f *plan.Fragment) topology.ShardSet { return s.read.Asked(f) }

func (s *stores) Bearing(*plan.Fragment) int { return 0 }

func (s *stores) AwaitMemory(context.Context, int64) (leave func(), err error) {
	return func() {}, nil
}

// receive returns the random numbers for one message. They depend on the message,
// and not on which goroutine came first.
func (s *stores) receive(message []byte) *rand.Rand {
	r := rand.New(rand.NewPCG(s.seed, xxhash.Sum64(message)))
	if s.Delayed {
		time.Sleep(time.Duration(r.Int64N(int64(time.Millisecond))))
	}
	return r
}

func (s *stores) Scatter(ctx context.Context, f *plan.Fragment) (dispatch.Result, error) {
	if err := s.check(f); err != nil {
		return dispatch.Result{}, err
	}
	asked := s.Asked(f)
	f.Tenants, f.First = s.read.Tenants, asked.First()
	var e wire.Encoder
	f.Encode(&e)
	started, r := time.Now(), s.receive(e.B)
	byStore := make([][]scan.Shard, 1+r.IntN(s.Shards()))
	for _, shard := range s.Cluster.Shards {
		if i := r.IntN(len(byStore)); asked.Has(shard.ID) {
			byStore[i] = append(byStore[i], shard)
		}
	}
	result := dispatch.Result{Version: cache.VersionOfRead(s.stamp, started, 0, 0)}
	for _, shards := range slices.DeleteFunc(byStore, func(shards []scan.Shard) bool { return shards == nil }) {
		answer, reply, err := s.serve(ctx, e.B, shards, r)
		switch result.Price.Add(answer.Price); {
		case err != nil:
		case answer.Count != nil:
			result.Count = cmp.Or(result.Count, new(cardinality.Count))
			result.Count.Add(answer.Count)
		case result.Partial == nil:
			result.Partial, err = partial.Decode(reply, nil)
		default:
			err = result.MergeEncoded(reply)
		}
		if err != nil {
			return dispatch.Result{}, err
		}
		result.Moved += int64(len(e.B) + len(reply))
		s.mu.Lock()
		s.Bytes += len(e.B) + len(reply)
		s.mu.Unlock()
	}
	if result.Count != nil {
		result.Partial = nil
		return result, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Skipped += s.Shards() - asked.Len()
	s.Sent, s.Largest = append(s.Sent, f), max(s.Largest, result.Size())
	return result, nil
}

// An apart is an aggregation that is read in two halves: the series that have a late sender's label, and the others.
type apart struct {
	text string
	late labels.Label
	grid steps.Grid
}

func (s *stores) check(f *plan.Fragment) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scatters++; s.scatters > 50_000 {
		return errors.New("test: the query sends fragments without end")
	}
	if s.plan == nil || f.Root == nil {
		return nil
	}
	if s.Cramped && !slices.Contains(s.tried, f.Root.ID) {
		if s.tried = append(s.tried, f.Root.ID); f.Cap.Series > 0 && f.Cap.Candidates == 0 && !f.SizeOnly {
			return budget.NewPool("a cramped store", 1).Open().Fits(2)
		}
	}
	if f.Only != nil {
		// Late series are read on the grid of the others' partial, which may be from a query with another window.
		half := apart{f.Root.Expr.String(), labels.Label{Name: f.Only.Name, Value: f.Only.Value}, f.Grid}
		if f.Only.Type == labels.MatchNotEqual {
			s.onTime[half] = true
		} else if s.onTime[half] {
			return nil
		}
	}
	mint, maxt := s.plan.Window()
	return within(f.Root, f.Grid, f.Lookback, mint, maxt)
}

// serve is a store. It returns its partial, if it has one, encoded.
func (s *stores) serve(ctx context.Context, request []byte, shards []scan.Shard, r *rand.Rand) (answer cardinality.Answer, reply []byte, err error) {
	f, err := plan.DecodeFragment(request)
	if err != nil {
		return answer, nil, err
	}
	pool := s.Pool()
	if s.StoreBytes != nil {
		pool = budget.NewPool("a store", s.StoreBytes(f))
		pool.Limits = s.Limits
	}
	if answer, err = scan.Answer(ctx, f, shards, pool.Open(), inMorsels(r)); err != nil {
		return answer, nil, err
	}
	if answer.Partial != nil {
		reply = answer.Partial.Encode(nil)
		answer.Partial.Release()
	}
	if pool.Used() != 0 {
		err = fmt.Errorf("test: %s left %d bytes reserved", f, pool.Used())
	}
	return answer, reply, err
}

// inMorsels runs a scan as the queue would if it joined a pass: from any unit on, and round to that unit.
func inMorsels(r *rand.Rand) scan.Scheduler {
	return func(prepare func() (scan.Work, error)) error {
		work, err := prepare()
		for from, left := r.IntN(max(work.Units, 1)), work.Units; left > 0; {
			units := 1 + r.IntN(min(left, work.Units-from))
			scan.Morsel(from, from+units, work.Scan)
			from, left = (from+units)%work.Units, left-units
		}
		return err
	}
}

// help is another query node, which dies now and then.
func (s *stores) help(ctx context.Context, task shuffle.Task) (dispatch.Result, error) {
	var e wire.Encoder
	if task.Encode(&e); s.receive(e.B).IntN(8) == 0 {
		return dispatch.Result{}, errors.New("test: the helper died")
	}
	result, err := root.Help(ctx, s.plan, shuffle.DecodeTask(wire.NewDecoder(e.B)), s, s.Pool().Open())
	if err == nil {
		result.Partial, err = partial.Decode(result.Encode(nil), nil)
	}
	return result, err
}

package eval

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/budget"
	"github.com/fanoutdb/fanout/internal/partial"
	"github.com/fanoutdb/fanout/internal/plan"
	"github.com/fanoutdb/fanout/internal/samples"
	"github.com/fanoutdb/fanout/internal/steps"
	"github.com/fanoutdb/fanout/internal/topology"
	"github.com/fanoutdb/fanout/internal/wire"
	"github.com/fanoutdb/fanout/test/suite"
)

// A cluster is real sample stores behind the real wire format, with all that must
// not matter drawn at random: which shards share a store, the order of replies,
// where time is cut, and which steps come from a cache.
type cluster struct {
	t       testing.TB
	dir     string
	shards  []Shard
	options plan.Options
	uncut   bool // nothing is cached, and time is cut only as the plan says
	limits  budget.Limits
	plan    *plan.Plan // of the running query

	scatters atomic.Int64 // of the present query, failed ones too

	mu    sync.Mutex
	rand  *rand.Rand
	cache map[cachedStep]*steps.Table
	sent  []*plan.Fragment
	bytes int // of fragments and partials
}

type cachedStep struct {
	key  plan.Key
	time int64
}

func newCluster(t testing.TB, shards int, seed uint64) *cluster {
	c := &cluster{
		t: t, dir: t.TempDir(), options: plan.Options{Features: plan.AllFeatures},
		rand: rand.New(rand.NewPCG(seed, 0)), cache: map[cachedStep]*steps.Table{},
	}
	selections, memo := NewSelections(selectionBytes), NewMemo(16<<20)
	for id := range shards {
		db, err := samples.Open(fmt.Sprint(c.dir, "/", id), samples.Options{})
		require.NoError(t, err)
		c.shards = append(c.shards, Shard{id, db, selections, memo})
	}
	t.Cleanup(c.Close)
	return c
}

func (c *cluster) Close() {
	for _, shard := range c.shards {
		require.NoError(c.t, shard.Samples.Close())
	}
	c.shards, c.cache, c.sent, c.plan = nil, nil, nil, nil // the test keeps c until it ends
	require.NoError(c.t, os.RemoveAll(c.dir))
}

func (c *cluster) Load(batch []promql.Sample) {
	clear(c.cache)
	for _, s := range batch {
		db := c.shards[topology.ShardOf(s.Metric, len(c.shards))].Samples
		id, err := db.Create(samples.AppendKey(nil, s.Metric))
		if err == nil && s.H != nil {
			_, err = db.AppendHistogram(id, s.T, s.H)
		} else if err == nil {
			_, err = db.Append(id, s.T, s.F)
		}
		if err != nil {
			c.t.Fatal(err)
		}
	}
}

// LoadInBlocks loads the samples in up to three rounds, in no order of time, and
// flushes all but the last to blocks.
func (c *cluster) LoadInBlocks(all []promql.Sample) {
	rounds := make([][]promql.Sample, 1+c.intN(3))
	for stretch := range slices.Chunk(all, 1+c.intN(100)) {
		i := c.intN(len(rounds))
		rounds[i] = append(rounds[i], stretch...)
	}
	for i, round := range rounds {
		if c.Load(round); i+1 == len(rounds) {
			break
		}
		for _, shard := range c.shards {
			shard.Samples.Cut(samples.Checkpoint{Applied: uint64(i + 1)})
			require.NoError(c.t, shard.Samples.Flush())
		}
	}
}

func (c *cluster) intN(n int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rand.IntN(n)
}

// A window is the samples that the work under a context has said it will read.
type window struct{ mint, maxt int64 }

func (c *cluster) Query(q suite.Query) (suite.Answer, error) {
	p, err := plan.New(q.Text, q.Start, q.End, q.Step, c.options)
	if err != nil {
		return suite.Answer{}, err
	}
	c.plan, c.sent, c.bytes = p, nil, 0
	c.scatters.Store(0)
	mint, maxt := p.Window()
	pool := c.newPool()
	result, err := Query(context.WithValue(context.Background(), window{}, window{mint, maxt}), p, c, pool.Open())
	if pool.Used() < 0 {
		return suite.Answer{}, errors.New("test: the root released more than it reserved")
	}
	if err != nil {
		return suite.Answer{}, err
	}
	return suite.Answer{Value: result.AsValue(), Warnings: result.Warnings, Infos: result.Infos}, nil
}

func (c *cluster) Scatter(ctx context.Context, f *plan.Fragment) (*partial.Partial, error) {
	if c.scatters.Add(1) > 50_000 {
		return nil, errors.New("test: the query sends fragments without end")
	}
	var e wire.Encoder
	f.Encode(&e)
	if allowed, ok := ctx.Value(window{}).(window); ok && f.Root != nil && f.Root.Selects(f.Grid, f.Lookback).Matchers != nil {
		if mint, maxt := f.Window(); mint < allowed.mint || maxt > allowed.maxt {
			return nil, fmt.Errorf("test: %s reads [%d, %d], outside %v", f, mint, maxt, allowed)
		}
	}

	stores := make([][]Shard, 1+c.intN(len(c.shards)))
	for _, shard := range c.shards {
		i := c.intN(len(stores))
		stores[i] = append(stores[i], shard)
	}
	var merged *partial.Partial
	for _, shards := range stores {
		reply, err := serve(ctx, e.B, shards)
		if err == nil && merged == nil {
			merged, err = partial.Decode(reply, nil)
		} else if err == nil {
			err = merged.MergeEncoded(reply)
		}
		if err != nil {
			return nil, err
		}
		c.mu.Lock()
		c.bytes += len(e.B) + len(reply)
		c.mu.Unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent = append(c.sent, f)
	return merged, nil
}

func (c *cluster) Shards() int { return len(c.shards) }

// Helpers is one other node, which dies now and then.
func (c *cluster) Helpers() []Helper {
	return []Helper{func(ctx context.Context, piece Piece) (*partial.Partial, error) {
		if c.intN(8) == 0 {
			return nil, errors.New("test: the helper died")
		}
		var e wire.Encoder
		piece.Encode(&e)
		out, err := Help(ctx, c.plan, DecodePiece(wire.NewDecoder(e.B)), c, c.newPool().Open())
		if err != nil {
			return nil, err
		}
		return partial.Decode(out.Encode(nil), nil)
	}}
}

func (c *cluster) newPool() *budget.Pool {
	pool := budget.NewPool("a query node", 1<<30)
	pool.Limits = c.limits
	return pool
}

// serve is a store.
func serve(ctx context.Context, request []byte, shards []Shard) ([]byte, error) {
	f, err := plan.DecodeFragment(request)
	if err != nil {
		return nil, err
	}
	pool := budget.NewPool("a store", 1<<30)
	out, err := Fragment(ctx, f, shards, pool.Open())
	if err != nil {
		return nil, err
	}
	reply := out.Encode(nil)
	if out.Release(); pool.Used() != 0 {
		return nil, fmt.Errorf("test: %s left %d bytes reserved", f, pool.Used())
	}
	return reply, nil
}

// Reuse keeps single steps, across queries. It takes some from there, and computes
// the others in stretches of random length.
func (c *cluster) Reuse(ctx context.Context, key plan.Key, g steps.Grid, compute func(context.Context, steps.Grid) (*steps.Table, error)) (*steps.Table, error) {
	if c.uncut {
		return compute(ctx, g)
	}
	var parts []*steps.Table
	for from := 0; from < g.Len; {
		c.mu.Lock()
		kept := c.cache[cachedStep{key, g.At(from)}]
		c.mu.Unlock()
		if kept != nil && c.intN(4) > 0 {
			parts = append(parts, &steps.Table{Grid: g.Slice(from, from+1), Rows: kept.Rows, Notes: kept.Notes})
			from++
			continue
		}
		part := g.Slice(from, min(from+1+c.intN(2*g.Len), g.Len))
		t, err := compute(context.WithValue(ctx, window{}, window{part.Start - key.Back, part.End() + key.Ahead}), part)
		if err != nil {
			return nil, err
		}
		c.mu.Lock()
		for i := range part.Len {
			c.cache[cachedStep{key, part.At(i)}] = t.Slice(i, i+1)
		}
		c.mu.Unlock()
		parts, from = append(parts, t), from+part.Len
	}
	return steps.Join(g, parts...), nil
}

func TestPrometheusSuite(t *testing.T) {
	var opened uint64
	suite.Run(t, func(t testing.TB) suite.Target {
		opened++
		return newCluster(t, 3+int(opened%4), opened)
	})
}

// Package seed gives a new cluster a fleet's history, by building each shard's
// files directly instead of sending the samples through Raft.
//
// The files are those of a store that had taken the samples live: series are
// numbered as their targets arrived, and blocks and index segments are merged as
// far as compaction would have merged them.
//
// A shard's files depend only on the fleet, the frontier, the topology and
// the placement. So its replicas can be links to one copy, or be built on three
// machines, and agree on every series' id either way.
package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/progress"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/shard"
)

// scratchFolder holds the shards until they are linked into the stores' folders.
const scratchFolder = "seeding"

// A Seeder fills Dir with the samples of Fleet that lie behind Through.
type Seeder struct {
	Dir      string
	Fleet    *dataset.Fleet
	Through  ledger.Frontier
	Progress io.Writer
	// Owner, unless it is nil, names the tenant of each series.
	Owner func(dataset.Series) string
	// Placement becomes the cluster's setting; 0 leaves that at its default.
	Placement placement.Mode
	// Pairs has the senders of ledger.Pair send every series. It does not go with Owner.
	Pairs bool
}

// stored returns the labels that a series has on the stores.
func (s Seeder) stored(one dataset.Series) labels.Labels {
	if s.Owner == nil {
		return one.Labels()
	}
	return labels.NewBuilder(one.Labels()).Set(tenant.StoredLabel, s.Owner(one)).Labels()
}

// Cluster makes a whole cluster for `fanout up`. If it fails, Dir holds none.
func (s Seeder) Cluster(ctx context.Context, stores int) (*ledger.Ledger, error) {
	var (
		once     sync.Once
		built    Size
		buildErr error
	)
	folder, err := launch.Create(s.Dir, stores, func(data string, t *topology.Topology, name string) error {
		once.Do(func() { built, buildErr = s.build(ctx, t, topology.AllShards(len(t.Shards))) })
		if buildErr != nil {
			return buildErr
		}
		return s.found(data, t, name)
	})
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return s.finish(built, true)
}

// Stores makes the data folders Dir/NAME of some stores of a cluster.
func (s Seeder) Stores(ctx context.Context, t *topology.Topology, names []string) (*ledger.Ledger, error) {
	var shards topology.ShardSet
	replicas := 0
	for _, name := range names {
		if node, _ := t.Node(name); node.Role != topology.Store {
			return nil, fmt.Errorf("the topology has no store named %q", name)
		}
		if _, err := os.Stat(filepath.Join(s.Dir, name)); err == nil {
			return nil, fmt.Errorf("%s already exists: remove it, or choose another folder", filepath.Join(s.Dir, name))
		}
		shards.Union(topology.SetOf(t.ShardsOn(name)...))
		replicas += len(t.ShardsOn(name))
	}
	built, err := s.build(ctx, t, shards)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if err := s.found(filepath.Join(s.Dir, name), t, name); err != nil {
			return nil, err
		}
	}
	return s.finish(built, replicas > shards.Len())
}

func (s Seeder) scratch(id int) string { return filepath.Join(s.Dir, scratchFolder, strconv.Itoa(id)) }

func (s Seeder) removeScratch() error { return os.RemoveAll(filepath.Join(s.Dir, scratchFolder)) }

func (s Seeder) found(data string, t *topology.Topology, name string) error {
	if err := store.Init(data, t, name); err != nil {
		return err
	}
	for _, id := range t.ShardsOn(name) {
		if err := store.Seed(data, id, s.scratch(id)); err != nil {
			return err
		}
	}
	return nil
}

func (s Seeder) finish(built Size, linked bool) (*ledger.Ledger, error) {
	l := &ledger.Ledger{Spec: s.Fleet.Spec(), Seeded: s.Through, Samples: built.Samples, Bytes: built.Bytes, Linked: linked, Pairs: s.Pairs}
	return l, errors.Join(s.removeScratch(), l.Create(s.Dir))
}

// A Size is how much was built.
type Size struct{ Samples, Bytes int64 }

// build makes the wanted shards in the scratch folder.
func (s Seeder) build(ctx context.Context, t *topology.Topology, wanted topology.ShardSet) (total Size, err error) {
	if err := s.removeScratch(); err != nil {
		return total, err
	}
	p := newPlacer(t, s.Placement)
	series := s.deal(p, wanted)
	groups, turns := s.groups()
	var work int64
	for _, held := range series {
		for _, one := range held {
			work += s.effort(one)
		}
	}
	bar := progress.New(s.Progress, "seeding", work)
	defer bar.Close()
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for id := range wanted.All() {
		group.Go(func() error {
			size, err := s.buildShard(ctx, s.scratch(id), series[id], turns, bar)
			if err == nil && s.Pairs {
				err = shard.SeedGroups(s.scratch(id), shard.Owner{Cluster: t.Cluster, Shard: id}, p.layout.Range(id), groups, turns)
			}
			if err == nil && (p.planner != nil || s.Placement != 0 || s.Pairs) {
				err = shard.SeedPlacement(s.scratch(id), shard.Owner{Cluster: t.Cluster, Shard: id}, p.layout.Range(id), p.settings, p.table)
			}
			mu.Lock()
			defer mu.Unlock()
			total = Size{total.Samples + size.Samples, total.Bytes + size.Bytes}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return total, errors.Join(err, s.removeScratch())
	}
	return total, nil
}

func (s Seeder) effort(one dataset.Series) int64 {
	return max(0, s.Through.Of(one)-s.Fleet.Start(one.Family)) / dataset.Interval
}

// deal returns each wanted shard's series that match, in the order of their arrival.
func (s Seeder) deal(p *placer, wanted topology.ShardSet, matchers ...*labels.Matcher) [][]dataset.Series {
	const targetsAtOnce = 256
	dealt, hashed := make([][]dataset.Series, p.layout.Len()), make([][]newcomer, targetsAtOnce)
	for targets := range slices.Chunk(s.arrivals(), targetsAtOnce) {
		var wg sync.WaitGroup
		for i := range targets {
			wg.Go(func() { hashed[i] = s.appendNewcomers(hashed[i][:0], targets[i], matchers) })
		}
		wg.Wait()
		for i, t := range targets {
			from, to, _ := s.arrival(t)
			// A target that had ended before the short families begin lacks them, only to save disk.
			p.place(hashed[i], float64(t.Size())/float64(len(hashed[i])), from, to)
			for _, one := range hashed[i] {
				if wanted.Has(one.shard) {
					dealt[one.shard] = append(dealt[one.shard], one.Series)
				}
			}
		}
	}
	return dealt
}

func (s Seeder) appendNewcomers(dst []newcomer, t *dataset.Target, matchers []*labels.Matcher) []newcomer {
	var pairs []labels.Label
	var last placement.Key
	var lastID placement.ID
	for one := range s.Fleet.SelectFrom([]*dataset.Target{t}, s.end(), matchers...) {
		if !t.Sampled(s.Fleet.Start(one.Family), s.Through.Of(one)) {
			continue
		}
		var key placement.Key
		var h topology.Hash
		pairs = one.AppendLabels(pairs[:0])
		for _, l := range pairs {
			h.Add(l.Name, l.Value)
			switch l.Name {
			case model.JobLabel:
				key.Job = l.Value
			case placement.NamespaceLabel:
				key.Namespace = l.Value
			}
		}
		if s.Owner != nil {
			key.Tenant = s.Owner(one)
		}
		if key != last && key.Job != "" {
			last, lastID = key, key.ID()
		}
		dst = append(dst, newcomer{Series: one, key: lastID, hash: h})
	}
	return dst
}

func (s Seeder) buildShard(ctx context.Context, dir string, series []dataset.Series, turns *samples.Turns, bar *progress.Bar) (size Size, err error) {
	builder, err := samples.NewBuilder(dir, s.flushes(slices.Repeat(series, len(s.senders())))...)
	if err != nil {
		return size, err
	}
	builder.Turns = turns
	var ts []int64
	var vs []float64
	add := func(one dataset.Series, sender ledger.Sender) error {
		if one.Native() {
			times, histograms := sender.Histograms(one, math.MinInt64, s.Through.Of(one))
			size.Samples += int64(len(times))
			return builder.AddHistograms(s.copyOf(one, sender), times, histograms)
		}
		ts, vs = sender.Floats(one, ts, vs, math.MinInt64, s.Through.Of(one))
		size.Samples += int64(len(ts))
		return builder.Add(s.copyOf(one, sender), ts, vs)
	}
	for len(series) > 0 { // Each sender brings all of a target's series at once.
		n := slices.IndexFunc(series, func(one dataset.Series) bool { return one.Target != series[0].Target })
		if n < 0 {
			n = len(series)
		}
		for _, sender := range s.senders() {
			for _, one := range series[:n] {
				if err := cmp.Or(add(one, sender), ctx.Err()); err != nil {
					return size, err
				}
				bar.Add(s.effort(one) / int64(len(s.senders())))
			}
		}
		series = series[n:]
	}
	if err := builder.Finish(shard.Founding); err != nil {
		return size, err
	}
	size.Bytes, err = usage.DiskBytes(dir)
	return size, err
}

// Weigh builds the first of a cluster's shards, by the plain hash, with only the series that match,
// index included, and removes it again.
func (s Seeder) Weigh(ctx context.Context, shards int, matchers ...*labels.Matcher) (Size, error) {
	series := s.deal(plainPlacer(shards), topology.SetOf(0), matchers...)[0]
	size, err := s.buildShard(ctx, s.scratch(0), series, nil, progress.New(io.Discard, "", 0))
	return size, errors.Join(err, s.removeScratch())
}

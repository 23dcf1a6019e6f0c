package planner

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
)

// A world is a cluster whose series are a fluid: each batch spreads evenly over its window, and shards hold it to the quota
// and to the limit on a job's series. The planner hears of loads only when the world reports them.
type world struct {
	t        *testing.T
	draw     *rand.Rand
	topology *topology.Topology
	settings settings.Settings
	planner  *Planner
	table    *placement.Table
	day      int32

	ranges    []topology.Range // by shard
	keys      map[placement.Key]*population
	jobs      map[string][]float64 // by shard, if they are limited
	total     population           // of all keys
	decisions int
	refused   float64
}

// A population has the series of a key.
type population struct {
	byShard, job []float64
	generations  []generation
	size         float64
	pace         float64 // samples of each series, where 1 is usual
}

type generation struct {
	window placement.Window
	parts  []part
}

type part struct {
	shard int
	of    float64 // the window
}

// A batch is some series of one key. Once they are placed, pieces has how many went to each generation.
type batch struct {
	key    placement.Key
	series float64
	pieces []float64
}

type target []batch

func newWorld(t *testing.T, triples int, seed uint64, edit ...func(*settings.Settings)) *world {
	top, err := topology.New(3*triples, 1)
	require.NoError(t, err)
	s := settings.Defaults()
	s.ClusterVersion, s.Placement, s.HasRows, s.BornWithRows = version.V4, placement.Auto, true, true
	for _, e := range edit {
		e(&s)
	}
	w := &world{t: t, draw: rand.New(rand.NewPCG(seed, 0)), settings: s, table: new(placement.Table), day: 20_000, keys: map[placement.Key]*population{}, jobs: map[string][]float64{}}
	w.reshape(top)
	return w
}

// reshape divides each shard's series among its children by their widths.
func (w *world) reshape(next *topology.Topology) {
	ranges, err := next.Ranges()
	require.NoError(w.t, err)
	parents := make([]int, len(ranges))
	for shard, r := range ranges {
		parents[shard] = slices.IndexFunc(w.ranges, func(old topology.Range) bool { return old.Covers(r) })
	}
	before := w.ranges
	w.topology, w.ranges, w.planner = next, ranges, New(next, w.settings)
	for _, p := range append(slices.Collect(maps.Values(w.keys)), &w.total) {
		byShard := make([]float64, len(ranges))
		for shard, parent := range parents {
			if parent >= 0 {
				byShard[shard] = p.byShard[parent] * ranges[shard].Share() / before[parent].Share()
			}
		}
		p.byShard = byShard
		for i, g := range p.generations {
			p.generations[i] = w.generation(g.window)
		}
	}
	w.report()
}

func (w *world) grow(triples int) {
	larger, err := topology.New(3*triples, 1)
	require.NoError(w.t, err)
	next, err := w.topology.WithNodes(larger.Nodes).RebalancedWithSplits()
	require.NoError(w.t, err)
	w.reshape(next)
}

func (w *world) generation(window placement.Window) generation {
	g := generation{window: window}
	for shard, r := range w.ranges {
		if of := window.PartIn(r); of > 0 {
			g.parts = append(g.parts, part{shard, of})
		}
	}
	return g
}

func (w *world) report() {
	loads := make([]Load, len(w.ranges))
	for shard, r := range w.ranges {
		loads[shard] = Load{r, int64(w.total.byShard[shard])}
	}
	w.planner.Report(loads)
}

func (w *world) population(key placement.Key) *population {
	if w.keys[key] == nil {
		if w.jobs[key.Job] == nil && w.settings.MaxSeriesPerJob > 0 {
			w.jobs[key.Job] = make([]float64, len(w.ranges))
		}
		w.keys[key] = &population{byShard: make([]float64, len(w.ranges)), job: w.jobs[key.Job], pace: 1}
	}
	return w.keys[key]
}

func (w *world) decide(need placement.Need) {
	w.decisions++
	w.table = w.planner.Decide(w.table, []placement.Need{need}, w.day)
	if !need.IsMetBy(w.table) {
		w.t.Fatalf("the planner has not met %+v", need)
	}
}

func (w *world) place(b *batch) {
	id, p := b.key.ID(), w.population(b.key)
	b.pieces = nil
	for left := b.series; left > 1e-6; {
		row, known := w.table.Row(id)
		if !known && b.key.Job != "" {
			w.decide(placement.Need{ID: id, Waiting: int64(left)})
			continue
		}
		for len(p.generations) < max(row.Generations(), 1) {
			var window placement.Window
			if row != nil {
				window = row.Windows[len(p.generations)]
			}
			p.generations = append(p.generations, w.generation(window))
		}
		room, need := w.room(b.key, row, left)
		b.pieces = append(b.pieces, make([]float64, len(p.generations)-len(b.pieces))...)
		b.pieces[len(b.pieces)-1] += room
		w.change(p, len(p.generations)-1, room)
		left -= room
		switch need.ID, need.Waiting = id, int64(left); {
		case left <= 1e-6:
		case row.Narrow():
			need.Size = int64(p.size)
			w.decide(need)
		default:
			w.refused += left
			return
		}
	}
}

// room returns how many of some series fit before a shard turns one back, and what that shard then says.
func (w *world) room(key placement.Key, row *placement.Row, series float64) (_ float64, need placement.Need) {
	p, quota := w.keys[key], math.Inf(1)
	if row.Narrow() {
		quota = float64(row.Quota)
	}
	for _, part := range p.generations[len(p.generations)-1].parts {
		has, limit := p.byShard[part.shard], math.Inf(1)
		if w.settings.MaxSeriesPerJob > 0 {
			limit = float64(w.settings.MaxSeriesPerJob) + has - w.jobs[key.Job][part.shard]
		}
		if room := max(min(quota*part.of, limit)-has, 0) / part.of; room < series {
			series, need = room, placement.Need{Row: row, Owned: w.ranges[part.shard], Active: int64(has), Full: limit < quota*part.of}
		}
	}
	return series, need
}

func (w *world) change(p *population, generation int, series float64) {
	p.size += series
	for _, part := range p.generations[generation].parts {
		p.byShard[part.shard] += series * part.of
		w.total.byShard[part.shard] += series * part.of
		if p.job != nil {
			p.job[part.shard] += series * part.of
		}
	}
}

func (w *world) begin(t target) {
	for i := range t {
		w.place(&t[i])
	}
}

func (w *world) end(t target) {
	for _, b := range t {
		for generation, series := range b.pieces {
			if series > 0 {
				w.change(w.keys[b.key], generation, -series)
			}
		}
	}
}

// arrive brings a fleet into the cluster within one scrape interval, during which loads are reported so many times.
func (w *world) arrive(fleet []target, byJob bool, reports int) {
	w.draw.Shuffle(len(fleet), func(i, j int) { fleet[i], fleet[j] = fleet[j], fleet[i] })
	if byJob {
		turns := map[placement.Key]int{}
		jobOf := func(t target) placement.Key { return placement.Key{Tenant: t[0].key.Tenant, Job: t[0].key.Job} }
		for _, t := range fleet {
			turns[jobOf(t)] = w.draw.Int()
		}
		slices.SortStableFunc(fleet, func(a, b target) int { return turns[jobOf(a)] - turns[jobOf(b)] })
	}
	for i, t := range fleet {
		if i%(len(fleet)/reports+1) == 0 {
			w.report()
		}
		w.begin(t)
	}
}

func (w *world) review() {
	sizes := map[placement.ID]Size{}
	for key, p := range w.keys {
		sizes[key.ID()] = Size{int64(p.size), int64(p.size * p.pace)}
	}
	w.table = w.planner.Review(w.table, sizes, w.day)
}

// churn replaces half of the targets each day. In each of some deploys a day, all of a job's new targets begin while the old are still active.
func (w *world) churn(fleet []target, days, deploys int) {
	for range days {
		w.day++
		w.review()
		for range deploys {
			w.report()
			key := fleet[w.draw.IntN(len(fleet))][0].key
			var old []target
			for _, t := range fleet {
				if t[0].key == key {
					old = append(old, slices.Clone(t))
					w.begin(t)
				}
			}
			for _, t := range old {
				w.end(t)
			}
		}
		for n, i := range w.draw.Perm(len(fleet))[:len(fleet)/2] {
			if n%50 == 0 {
				w.report()
			}
			w.end(fleet[i])
			w.begin(fleet[i])
		}
	}
}

// A measure is what counts of a world.
type measure struct {
	fullest, busiest float64 // store, over the mean: in series, and in samples
	job              int     // the triples that a median job is on
	mix              float64 // the mean of those that a query asks, in the worst of the lab's mixes
	generations      float64 // of a mean key
	most             int     // of any
}

func (m measure) String() string {
	return fmt.Sprintf("fullest %.2f, busiest %.2f, median job %d, worst mix %.1f, generations %.1f and at most %d", m.fullest, m.busiest, m.job, m.mix, m.generations, m.most)
}

func (w *world) measure() (m measure) {
	samples := make([]float64, len(w.ranges))
	jobs, namespaces := map[placement.Key]set{}, map[placement.Key]set{}
	for key, p := range w.keys {
		var triples set
		for shard, series := range p.byShard {
			samples[shard] += series * p.pace
			if series > 0.5 {
				triples.Add(w.planner.tripleOf(w.ranges[shard]))
			}
		}
		job, namespace := placement.Key{Tenant: key.Tenant, Job: key.Job}, placement.Key{Tenant: key.Tenant, Namespace: key.Namespace}
		jobs[job], namespaces[namespace] = union(jobs[job], triples), union(namespaces[namespace], triples)
		m.generations, m.most = m.generations+float64(len(p.generations))/float64(len(w.keys)), max(m.most, len(p.generations))
	}
	m.fullest, m.busiest = w.fullest(w.total.byShard), w.fullest(samples)
	var widths []int
	for _, triples := range jobs {
		widths = append(widths, triples.Len())
	}
	slices.Sort(widths)
	m.job = widths[len(widths)/2]
	if len(w.keys) == labJobs {
		m.mix = w.worstMix(jobs, namespaces)
	}
	return m
}

func (r ring) tripleOf(owned topology.Range) (triple int) {
	for triple = range r.parts(placement.Window{owned}) {
	}
	return triple
}

// fullest adds the noise of the hash to each store's load.
func (w *world) fullest(byShard []float64) float64 {
	byStore := map[string]float64{}
	for shard, load := range byShard {
		load += w.draw.NormFloat64() * math.Sqrt(max(load, 0))
		for _, store := range w.topology.Shards[shard] {
			byStore[store] += load
		}
	}
	loads := slices.Sorted(maps.Values(byStore))
	return slices.Max(loads) / mean(loads)
}

// mixes counts the distinct queries of two minutes of the lab's week, day, people and people-week: those of all jobs, those
// of a namespace or of several jobs, and those of one job whose rank by size is below each of ranks.
var (
	mixes = [][]float64{{349, 1019, 16, 104, 162, 518, 4550}, {901, 3259, 0, 319, 118, 537, 53152}, {1865, 1679, 53, 66, 798, 2431, 13518}, {1801, 2410, 13, 192, 547, 2294, 12564}}
	ranks = []int{3, 10, 30, 100, labJobs}
)

func (w *world) worstMix(jobs, namespaces map[placement.Key]set) (worst float64) {
	asked, from := []float64{float64(len(w.planner.triples)), 0}, 0
	for _, triples := range namespaces {
		asked[1] += float64(triples.Len()) / float64(len(namespaces))
	}
	for _, to := range ranks {
		var sum int
		for rank := from; rank < to; rank++ {
			sum += jobs[placement.Key{Job: jobName(rank)}].Len()
		}
		asked, from = append(asked, float64(sum)/float64(to-from)), to
	}
	for _, mix := range mixes {
		var sum, queries float64
		for kind, n := range mix {
			sum, queries = sum+n*asked[kind], queries+n
		}
		worst = max(worst, sum/queries)
	}
	return worst
}

// Each of these fleets has about 150 million series.

const labJobs = 600

func jobName(rank int) string { return fmt.Sprint("job-", rank) }

func labKey(rank int) placement.Key {
	return placement.Key{Job: jobName(rank), Namespace: fmt.Sprint(rank % 60)}
}

func zipf(total, parts int) (sizes []int) {
	var harmonic float64
	for i := range parts {
		harmonic += 1 / float64(i+1)
	}
	for i := range parts {
		sizes = append(sizes, max(1, int(math.Round(float64(total)/harmonic/float64(i+1)))))
	}
	return sizes
}

func labFleet(*rand.Rand) (fleet []target) {
	for rank, targets := range zipf(25_000, labJobs) {
		for range targets {
			fleet = append(fleet, target{{key: labKey(rank), series: 6000}})
		}
	}
	return fleet
}

// kubernetesFleet has targets of unlike sizes. A third of its series are one job's, whose 1,000 nodes each report
// pods of 25 namespaces. One target has a million series, and some have no job.
func kubernetesFleet(draw *rand.Rand) (fleet []target) {
	var total float64
	for rank, targets := range zipf(24_000, labJobs) {
		size := math.Pow(100, draw.Float64())
		for range targets {
			fleet = append(fleet, target{{key: labKey(rank), series: size * (0.8 + 0.45*draw.Float64())}})
			total += fleet[len(fleet)-1][0].series
		}
	}
	pods := len(fleet)
	for _, pod := range fleet {
		pod[0].series *= 96e6 / total
	}
	for range 1000 {
		var node target
		for range 25 {
			node = append(node, batch{key: placement.Key{Job: "cadvisor", Namespace: fleet[draw.IntN(pods)][0].key.Namespace}, series: 2000})
		}
		fleet = append(fleet, node, target{{series: 3000}})
	}
	return append(fleet, slices.Repeat(target{{key: placement.Key{Job: "huge", Namespace: "0"}, series: 2000}}, 500))
}

// tenantsFleet has 1,000 tenants, each with up to 20 jobs.
func tenantsFleet(*rand.Rand) (fleet []target) {
	for tenant, total := range zipf(25_000, 1000) {
		for rank, targets := range zipf(total, max(1, min(20, total/2))) {
			for range targets {
				fleet = append(fleet, target{{key: placement.Key{Tenant: fmt.Sprint(tenant), Job: jobName(rank)}, series: 6000}})
			}
		}
	}
	return fleet
}

package route

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/leader"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

type fixedRows struct {
	NoRows
	table *placement.Table
}

func (f fixedRows) Table() *placement.Table { return f.table }

// A fleet is the series of some jobs that have five generations each, and the generation in which each lives.
type fleet struct {
	router *Router
	layout *topology.Layout
	rows   []*placement.Row
	series []Series
	jobs   []int
}

// newFleet has one in so many of a target's series in a generation of its own, or none for 0.
func newFleet(t testing.TB, memory int64, targets, perTarget, strayOneIn int) *fleet {
	const jobs, generations = 50, 5
	f, random := &fleet{layout: topology.FirstLayout(402)}, rand.New(rand.NewPCG(1, 832))
	for job := range jobs {
		row := &placement.Row{ID: placement.Key{Job: fmt.Sprint("job-", job)}.ID()}
		for g := range generations {
			var w placement.Window
			for i := range 2 << g {
				w = append(w, f.layout.Range(job+10*i+g))
			}
			row.Windows = append(row.Windows, w)
		}
		f.rows = append(f.rows, row)
	}
	f.router = New(t.Context(), fixedRows{table: new(placement.Table).With(f.rows, placement.Terms{})}, nil, budget.NewPool("query-0", memory), nil)
	for target := range targets {
		job, own := target%jobs, random.IntN(generations)
		for i := range perTarget {
			s := Series{generation: own, found: true}
			if strayOneIn > 0 && random.IntN(strayOneIn) == 0 {
				s.generation = random.IntN(generations)
			}
			s.Labels = samples.AppendKey(nil, labels.FromStrings("__name__", "m", "i", strconv.Itoa(i), "instance", strconv.Itoa(target), "job", fmt.Sprint("job-", job)))
			s.hash, s.target = samples.PlacedOf(s.Labels).Hash, TargetOf(s.Labels)
			s.Place = f.rows[job].Windows[s.generation].Place(s.hash)
			s.Permit = &Permit{To: leader.OwnerIn(f.layout, f.layout.Owner(s.Place))}
			f.series, f.jobs = append(f.series, s), append(f.jobs, job)
		}
	}
	return f
}

// scrape sends each target's series in runs of some length, and returns how many had to be sought.
func (f *fleet) scrape(run int) (sought int) {
	for first := 0; first < len(f.series); first += run {
		var g Guesser
		var places []topology.Hash
		var unguessed uint64
		var lost []*Series
		for _, s := range f.series[first:][:run] {
			places = append(places, s.hash)
		}
		if g.Reset(f.router, "", f.layout) && g.Begin(f.series[first].target, f.series[first].Labels) {
			unguessed = g.Place(places)
		}
		for i, place := range places {
			if s := &f.series[first+i]; unguessed&(1<<i) != 0 || !s.Permit.To.Hashes.Has(place) {
				lost = append(lost, s)
			}
		}
		if sought += len(lost); len(lost) > 0 {
			f.router.hintsForWriting().learn(f.rows[f.jobs[first]], lost)
		}
	}
	return sought
}

func TestANodeSoonGuessesEachSeries(t *testing.T) {
	for name, c := range map[string]struct{ targets, perTarget, strayOneIn, mostAtFirst int }{
		"whole targets":       {1000, 100, 0, 20_000},
		"a few late series":   {1000, 100, 20, 25_000},
		"scattered targets":   {1000, 100, 1, 100_000},
		"one huge target":     {1, 100_000, 1, 100_000},
		"many little targets": {5000, 20, 0, 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 128<<20, c.targets, c.perTarget, c.strayOneIn)
			require.LessOrEqual(t, f.scrape(20), c.mostAtFirst)
			require.Zero(t, f.scrape(20))
		})
	}
}

func TestHintsKeepToTheirMemoryAndDropWhatHasEnded(t *testing.T) {
	const memory = 16 << 20
	f := newFleet(t, memory, 200, 100, 2)
	hints := f.router.hintsForWriting()
	require.EqualValues(t, memory/hintsShare, len(hints)*hintLineBytes)
	require.EqualValues(t, memory/hintsShare, f.router.account.Held())
	random := rand.New(rand.NewPCG(2, 832))
	for range 1_000_000 {
		hints.put(random.Uint64(), 1)
	}
	sought := math.MaxInt
	for range 12 {
		sought = f.scrape(20)
	}
	require.Less(t, sought, len(f.series)/1000)
}

func TestATargetWhoseSeriesAreAllNewTakesNoHint(t *testing.T) {
	f := newFleet(t, 16<<20, 100, 20, 0)
	for i := range f.series {
		f.series[i].found = false
	}
	f.scrape(20)
	require.Equal(t, len(f.series), f.scrape(20))
}

func TestAHintOfAGenerationThatTheRowLacksIsNone(t *testing.T) {
	f := newFleet(t, 16<<20, 1, 20, 2)
	hints := f.router.hintsForWriting()
	hints.put(targetHash(f.rows[0].ID.Tenant, f.series[0].target), mixed|6)
	hints.put(kinHash(f.rows[0].ID.Tenant, f.series[0].hash), 7)
	require.Equal(t, 20, f.scrape(20))
	require.Zero(t, f.scrape(20))
}

func TestARulerPlacesAsItsWindowDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 832))
	for ranges := range 70 {
		bounds := make([]topology.Hash, 2*ranges)
		for i := range bounds {
			bounds[i] = topology.Hash(random.Uint64())
		}
		slices.Sort(bounds)
		var w placement.Window
		for pair := range slices.Chunk(bounds, 2) {
			w = append(w, topology.Range{First: pair[0], Last: pair[1]})
		}
		ruler, _ := rulerOf(w, make([]mark, 3))
		for _, hash := range append(bounds, 0, math.MaxUint64) {
			require.Equal(t, w.Place(hash), ruler.place(hash))
		}
	}
}

func TestABatchCarriesTheOldestOfItsPermits(t *testing.T) {
	id := placement.Key{Job: "api"}.ID()
	short := &placement.Row{ID: id, Windows: []placement.Window{nil}}
	long := &placement.Row{ID: id, Windows: []placement.Window{nil, {{First: 1, Last: 2}}}}
	var all Permits
	require.Nil(t, all.Placement())
	all.Add(&Permit{id: id, row: long, epoch: 2})
	all.Add(&Permit{id: id, row: short, epoch: 1})
	all.Add(&Permit{id: id, row: long, epoch: 2})
	require.EqualValues(t, 1, all.Placement().Epoch)
	require.Len(t, all.Placement().Rows[0].Windows, 1)
	all.Add(&Permit{id: id, epoch: 1})
	require.Empty(t, all.Placement().Rows)
}

// BenchmarkGuess times a node that knows 4 million series on 402 shards, in runs of 20 of one target.
func BenchmarkGuess(b *testing.B) {
	for _, strayOneIn := range []int{0, 20, 1} {
		b.Run(fmt.Sprint("strays=1/", strayOneIn), func(b *testing.B) {
			const run, runs = 20, 100
			f := newFleet(b, 16<<30, 20_000, 200, strayOneIn)
			f.scrape(run)
			hashes, firsts := make([]topology.Hash, 0, len(f.series)), make([]Series, 0, len(f.series)/run)
			for _, n := range rand.Perm(len(f.series) / run) {
				firsts = append(firsts, f.series[n*run])
				for _, s := range f.series[n*run:][:run] {
					hashes = append(hashes, s.hash)
				}
			}
			var g Guesser
			for b.Loop() {
				for request := 0; request < len(firsts); request += runs {
					g.Reset(f.router, "", f.layout)
					for n := request; n < request+runs; n++ {
						g.Foresee(firsts[n].target)
					}
					for n := request; n < request+runs; n++ {
						places := [run]topology.Hash(hashes[n*run:])
						g.Begin(firsts[n].target, firsts[n].Labels)
						g.Place(places[:])
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(hashes)), "ns/series")
		})
	}
}

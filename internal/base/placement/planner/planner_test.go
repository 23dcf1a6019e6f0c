package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

// The targets, on 134 triples.
const (
	mostFullest   = 1.3
	mostOfAJob    = 6
	mostOfAMix    = 25
	reportsAtOnce = 60 // while a fleet arrives: a scrape interval over ReportPeriod
)

func (w *world) requireBalance(stage string) measure {
	w.t.Helper()
	m := w.measure()
	w.t.Logf("%s: %v", stage, m)
	require.LessOrEqual(w.t, max(m.fullest, m.busiest), mostFullest, stage)
	require.LessOrEqual(w.t, m.job, mostOfAJob, stage)
	require.Less(w.t, m.most, settledAfter, stage)
	require.Zero(w.t, w.refused, stage)
	return m
}

func TestAFleetArrivesAJobGrowsAndTheClusterDoubles(t *testing.T) {
	fleets := map[string]func(*rand.Rand) []target{"lab": labFleet, "kubernetes": kubernetesFleet, "tenants": tenantsFleet}
	for name, makeFleet := range fleets {
		for _, byJob := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,byJob=%v", name, byJob), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 134, 100)
				fleet := makeFleet(w.draw)
				w.arrive(fleet, byJob, reportsAtOnce)
				if m := w.requireBalance("arrived"); !byJob { // see TestJobsThatCameFirstAreNarrowedLater
					require.LessOrEqual(t, m.mix, float64(mostOfAMix))
				}

				sizes := slices.SortedFunc(slices.Values(fleet), func(a, b target) int { return int(w.keys[a[0].key].size - w.keys[b[0].key].size) })
				key := sizes[len(sizes)/10][0].key
				before, more := w.keys[key].size, w.keys[key].size*99/1000
				w.report()
				for range 1000 { // all between two reports
					fleet = append(fleet, target{{key: key, series: more}})
					w.begin(fleet[len(fleet)-1])
				}
				require.InEpsilon(t, 100*before, w.keys[key].size, 0.001)
				w.requireBalance("a job has grown a hundredfold")

				w.grow(268)
				w.requireBalance("doubled")
				w.churn(fleet, 1, 0)
				w.requireBalance("a day later")
			})
		}
	}
}

// Nothing tells the first job of an empty cluster that many more will come, so it is taken for a large one.
func TestJobsThatCameFirstAreNarrowedLater(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 134, 101)
	fleet := labFleet(w.draw)
	w.arrive(fleet, true, reportsAtOnce)
	w.requireBalance("arrived")
	w.churn(fleet, 12, 0)
	require.LessOrEqual(t, w.requireBalance("12 days later").mix, float64(mostOfAMix))
}

// smallFleet has about a million series.
func smallFleet() (fleet []target) {
	for rank, targets := range zipf(1200, 150) {
		for range targets {
			fleet = append(fleet, target{{key: labKey(rank), series: 800}})
		}
	}
	return fleet
}

func TestAYearOfDeploysLeavesFewGenerations(t *testing.T) {
	t.Parallel()
	w, fleet := newWorld(t, 16, 102), smallFleet()
	w.arrive(fleet, false, reportsAtOnce)
	for range 12 {
		w.churn(fleet, 30, 3)
		require.Less(t, w.requireBalance("a month later").generations, 4.0)
	}
}

func TestAJobThatRunsOnceADayKeepsGenerationsForYears(t *testing.T) {
	t.Parallel()
	w, key := newWorld(t, 32, 103), placement.Key{Job: "nightly"}
	w.arrive(smallFleet(), false, reportsAtOnce)
	for range 1000 {
		w.day++
		run := slices.Repeat(target{{key: key, series: 2000}}, 20)
		w.report()
		w.begin(run)
		w.end(run)
		w.review()
	}
	row, _ := w.table.Row(key.ID())
	require.Less(t, row.Generations(), settledAfter)
}

func TestFewSeriesAreEvenToo(t *testing.T) {
	for seed := range uint64(10) {
		w, has := newWorld(t, 32, 200+seed), map[placement.Key]float64{}
		for scrape := range 12 {
			w.report()
			sizes := target{
				{key: placement.Key{Job: "growing"}, series: 300 * math.Pow(100, float64(scrape)/11)},
				{key: placement.Key{Job: "huge"}, series: 200 + 19_800*float64(min(scrape/3, 1))},
				{series: 5000},
			}
			for j := range 300 {
				sizes = append(sizes, batch{key: placement.Key{Job: jobName(j), Namespace: jobName(j)}, series: 180})
			}
			w.draw.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
			for _, b := range sizes {
				for has[b.key]+1 < b.series {
					request := batch{key: b.key, series: min(2000, b.series-has[b.key])}
					w.place(&request)
					has[b.key] += request.series
				}
			}
		}
		w.requireBalance("110,000 series")
	}
}

func TestASmallClusterIsAsEvenAsByThePlainHash(t *testing.T) {
	for triples := 1; triples <= 7; triples++ {
		w := newWorld(t, triples, 104)
		require.False(t, Narrows(w.topology, placement.Auto))
		w.arrive(smallFleet(), false, reportsAtOnce)
		require.Less(t, w.measure().fullest, 1.01)

		w = newWorld(t, triples, 104, func(s *settings.Settings) { s.Placement = placement.Windows })
		w.arrive(smallFleet(), false, reportsAtOnce)
		require.LessOrEqual(t, w.requireBalance(fmt.Sprint(triples, " triples, with windows")).job, 2)
	}
}

// Its shards then lie on the stores in no order, and have several widths.
func TestAClusterGrowsByAFewStoresAtATime(t *testing.T) {
	w, fleet := newWorld(t, 10, 105), smallFleet()
	w.arrive(fleet, false, reportsAtOnce)
	for _, triples := range []int{11, 13, 17} {
		w.grow(triples)
		w.requireBalance(fmt.Sprint("grown to ", triples))
		w.churn(fleet, 5, 0)
		w.requireBalance("5 days later")
	}
}

func TestAJobThatIsScrapedOftenIsSpreadByItsSamples(t *testing.T) {
	w, fleet := newWorld(t, 32, 106), smallFleet()
	w.arrive(fleet, false, reportsAtOnce)
	w.keys[labKey(40)].pace = 15
	require.Greater(t, w.measure().busiest, mostFullest)
	w.churn(fleet, 6, 0)
	w.requireBalance("6 days later")
}

func TestAfterAnUpgradeJobsGainAsTheirTargetsAreReplaced(t *testing.T) {
	w, fleet := newWorld(t, 32, 107, func(s *settings.Settings) { s.Placement, s.BornWithRows = placement.Hash, false }), smallFleet()
	w.arrive(fleet, false, reportsAtOnce)
	require.Equal(t, 32, w.measure().job)
	w.settings.Placement = placement.Auto
	w.reshape(w.topology)
	w.churn(fleet, 10, 0)
	w.requireBalance("10 days later")
	for row := range w.table.All() {
		require.Empty(t, row.Windows[0])
	}
}

// The manual says that a limit holds for each shard, and that a cluster admits about as many times more as it has shards.
func TestAJobGetsItsLimitOnEveryShard(t *testing.T) {
	for _, limit := range []int64{20, 1000, 50_000} {
		for _, namespaces := range []int{1, 50} {
			w := newWorld(t, 32, 108, func(s *settings.Settings) { s.MaxSeriesPerJob = limit })
			admitted, whole := 0.0, float64(96*limit)
			for i := 0; w.refused == 0; i++ {
				if i%20 == 0 {
					w.report()
				}
				w.place(&batch{key: placement.Key{Job: "runaway", Namespace: fmt.Sprint(i % namespaces)}, series: whole / 1000})
				admitted += whole / 1000
			}
			t.Logf("a limit of %d, in %d namespaces: the first refusal comes at %.0f%%", limit, namespaces, 100*admitted/whole)
			require.InDelta(t, 0.95, admitted/whole, 0.051)
		}
	}
}

func TestAKeyLeavesTheTriplesThatAreFullUntilAllAre(t *testing.T) {
	w, id := newWorld(t, 134, 109), labKey(0).ID()
	w.decide(placement.Need{ID: id, Waiting: 10})
	var full set
	for row, _ := w.table.Row(id); row.Narrow(); row, _ = w.table.Row(id) {
		triples := w.planner.touched(row.Newest())
		require.Equal(t, full.Len()+triples.Len(), union(full, triples).Len())
		full.Union(triples)
		w.decide(placement.Need{ID: id, Waiting: 10, Row: row, Owned: row.Newest()[0], Full: true})
	}
	require.Equal(t, 134, full.Len())
	require.LessOrEqual(t, w.decisions, 4)
}

func TestANeedThatHasBeenMetChangesNothing(t *testing.T) {
	w, id := newWorld(t, 32, 110), labKey(0).ID()
	open := placement.Need{ID: id, Waiting: 10}
	w.decide(open)
	row, _ := w.table.Row(id)
	crowded := placement.Need{ID: id, Waiting: 10, Row: row, Owned: w.ranges[0], Active: 100}
	w.decide(crowded)
	require.Same(t, w.table, w.planner.Decide(w.table, []placement.Need{open, crowded}, w.day))
}

func TestTheTableIsBounded(t *testing.T) {
	w := newWorld(t, 32, 111)
	ask := func(tenant string, keys int) (last placement.ID) {
		needs := make([]placement.Need, keys)
		for i := range needs {
			needs[i] = placement.Need{ID: placement.Key{Tenant: tenant, Job: jobName(i)}.ID(), Waiting: 1}
		}
		w.table = w.planner.Decide(w.table, needs, w.day)
		require.False(t, slices.ContainsFunc(needs, func(n placement.Need) bool { return !n.IsMetBy(w.table) }))
		return placement.Key{Tenant: tenant, Job: "another"}.ID()
	}
	_, known := w.table.Row(ask("a", mostKeysOfTenant+100))
	require.True(t, known, "no more calls are made for a tenant that has had its share")
	require.Equal(t, mostKeysOfTenant, w.table.Len())
	_, known = w.table.Row(ask("b", 1))
	require.False(t, known)
	for i := 0; !w.table.Closed; i++ {
		ask(fmt.Sprint(i), mostKeysOfTenant)
	}
	require.InEpsilon(t, mostTableBytes, w.table.Bytes(), 0.001)
}

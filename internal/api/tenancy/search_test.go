package tenancy

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/query"
)

// A history is a cluster with one query node, which stores the series that are granted.
type history struct {
	view
	node   *Directory
	stored []ingest.Life
}

func inHistory(t *testing.T, limit int64, test func(*testing.T, *history)) {
	inWorld(t, 1, 1, map[settings.Limit]int64{settings.ActiveSeries: limit}, func(t *testing.T, w *world) {
		h := &history{view: view{w, 0, 1}}
		h.node = Open(h, time.Now, prometheus.NewRegistry())
		defer h.node.Close()
		test(t, h)
	})
}

func (h *history) Seal() int64 { return time.Now().Add(-h.settings.LateWindow).UnixMilli() }

func (h *history) CountSeries(_ context.Context, _ query.Options, from, to int64) (int64, error) {
	h.counts.Add(1)
	return h.within(from, to), nil
}

func (h *history) within(from, to int64) (series int64) {
	for _, life := range h.stored {
		if life.First <= to && life.Last >= from {
			series++
		}
	}
	return series
}

// mostBeside returns the most series that are active at once while one would be.
func (h *history) mostBeside(life ingest.Life) (most int64) {
	idle := h.settings.SeriesIdleAfter.Milliseconds()
	for _, other := range h.stored {
		at := min(max(other.First, life.First), life.Last+idle)
		most = max(most, h.within(at-idle, at))
	}
	return most
}

func (h *history) write(parts ...[]ingest.Life) (refused []ingest.Life) {
	lives := slices.Concat(parts...)
	grant, err := h.node.GrantSeries(h.t.Context(), named("a"), lives)
	require.NoError(h.t, err)
	defer grant.Settle()
	for i, life := range lives {
		if grant.Denied[i] {
			refused = append(refused, life)
		} else if life.Last > h.Seal() {
			h.stored = append(h.stored, life)
		}
	}
	return refused
}

func aged(series int, age time.Duration) []ingest.Life { return slices.Repeat(oneSeries(age), series) }

func TestSeriesThatAreNeverActiveTogetherTakeNoRoomFromEachOther(t *testing.T) {
	type ages map[time.Duration]int
	for name, requests := range map[string][]ages{
		"timely and late":  {{30 * time.Minute: 600}, {0: 400, 30 * time.Minute: 10}},
		"a little late":    {{320 * time.Second: 600}, {0: 600}, {50 * time.Second: 1, 0: 10}},
		"behind the seal":  {{0: 600}, {5 * time.Hour: 400, time.Hour: 10, 0: 10}},
		"three late times": {{time.Hour: 500, 40 * time.Minute: 500, 20 * time.Minute: 10}},
	} {
		t.Run(name, func(t *testing.T) {
			inHistory(t, 1000, func(t *testing.T, h *history) {
				for _, request := range requests {
					var lives []ingest.Life
					for _, age := range slices.Sorted(maps.Keys(request)) {
						lives = append(aged(request[age], age), lives...)
					}
					require.Zero(t, len(h.write(lives)))
				}
			})
		})
	}
}

func TestALimitOnSeriesIsExactAtEveryMoment(t *testing.T) {
	const limit = 8
	for seed := range uint64(100) {
		inHistory(t, limit, func(t *testing.T, h *history) {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				now, lives := time.Now().UnixMilli(), make([]ingest.Life, 1+random.IntN(3))
				for i := range lives {
					last := now - 2*shortestSpan*random.Int64N(1500)
					lives[i] = ingest.Life{First: last - 2*shortestSpan*random.Int64N(200), Last: last}
				}
				for _, life := range h.write(lives) {
					if h.within(h.node.ActiveFrom(), now)+int64(len(lives)) <= limit {
						require.EqualValues(t, limit, h.mostBeside(life), "seed %d: a refusal", seed)
					}
				}
				time.Sleep(time.Duration(random.IntN(2)*random.IntN(10)) * 2 * shortestSpan * ms)
			}
			require.LessOrEqual(t, h.mostBeside(ingest.Life{Last: time.Now().UnixMilli()}), int64(limit), "seed %d", seed)
		})
	}
}

func TestRefusalsTakeFewCounts(t *testing.T) {
	for age, most := range map[time.Duration]int64{time.Second: 2, time.Hour: 20} {
		inHistory(t, 100, func(t *testing.T, h *history) {
			h.stored = aged(100, age)
			for range 100 {
				require.Len(t, h.write(aged(10, age)), 10)
				time.Sleep(ms)
			}
			require.LessOrEqual(t, h.counts.Load(), most)
		})
	}
}

// churn stores a series for each second of the late window, of which 301 are active at once. It returns new ones from all over that.
func (h *history) churn() (lives []ingest.Life) {
	for age := time.Duration(0); age < h.settings.LateWindow; age += time.Second {
		if h.stored = append(h.stored, oneSeries(age)...); age%(5*time.Minute) == 0 {
			lives = append(lives, oneSeries(age)...)
		}
	}
	return lives
}

func TestARequestTakesBoundedCountsWhereSeriesChurnJustUnderTheLimit(t *testing.T) {
	inHistory(t, 310, func(t *testing.T, h *history) {
		require.Empty(t, h.write(h.churn()))
		require.LessOrEqual(t, h.counts.Load(), int64(fineCounts+4*coarseSpans))
	})
}

// Of the two errors, to pass the limit at a short peak is the one that loses no sample.
func TestASearchThatRunsOutOfCountsRefusesNothing(t *testing.T) {
	const peak = 100 * time.Minute
	var refused []ingest.Life
	inHistory(t, 310, func(t *testing.T, h *history) {
		h.stored = append(aged(4, peak), aged(5, peak+h.settings.SeriesIdleAfter-5*time.Second)...)
		refused = h.write(h.churn())
	})
	require.Empty(t, refused)
}

package samples

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

// Untidy series arrive partly out of order, between flushes. The ends of each window must be those of the plain lists.
func FuzzEnds(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng, db := rand.New(rand.NewPCG(seed, 0)), openTest(t, t.TempDir(), Options{})
		const series, rounds = 40, 6
		ids, times, values, arrivals := make([]ID, series), make([][]int64, series), make([][]float64, series), make([][]int, series)
		for i := range ids {
			var err error
			ids[i], err = db.Create(AppendKey(nil, numbered(i)))
			require.NoError(t, err)
			times[i], values[i] = chunktest.Samples(rng, 1+rng.IntN(pick(rng, 100, 100, 2000)), 15_000)
			for j := range slices.Backward(times[i]) {
				times[i][j] += start - times[i][0]
			}
			for j := range times[i] {
				arrivals[i] = append(arrivals[i], j)
			}
			for range pick(rng, 0, 0, 1, 5) { // a stretch comes after all the rest
				from := rng.IntN(len(arrivals[i]))
				to := min(from+pick(rng, 1, 30), len(arrivals[i]))
				arrivals[i] = slices.Concat(arrivals[i][:from], arrivals[i][to:], arrivals[i][from:to])
			}
		}
		for round := range rounds {
			if round > 0 {
				db.Cut(Checkpoint{})
				require.NoError(t, db.Flush())
			}
			if round == rounds/2 {
				require.NoError(t, db.compact(t.Context()))
			}
			for i, all := range arrivals {
				for _, j := range all[len(all)*round/rounds : len(all)*(round+1)/rounds] {
					_, err := db.Append(ids[i], times[i][j], values[i][j])
					require.NoError(t, err)
				}
			}
		}
		v := db.View()
		defer v.Close()
		var r Reader
		var e chunk.Ends
		r.Reset(v, math.MinInt64, math.MaxInt64)
		for range 300 {
			ts := pick(rng, times...)
			maxt, need := pick(rng, ts...)+rng.Int64N(3)-1, chunk.Need(rng.IntN(3))
			mint := min(maxt, pick(rng, maxt, maxt-300_000, pick(rng, ts...)+rng.Int64N(2)))
			g := steps.Grid{Step: pick[int64](rng, 1, 15_000, 60_000, 1+rng.Int64N(1_000_000)), Len: pick(rng, 1, 2, 3, 8)}
			g.Start = maxt - rng.Int64N(int64(g.Len))*g.Step
			width, floor := maxt-mint+1, pick(rng, math.MinInt64, math.MinInt64, pick(rng, ts...))
			r.scattered = rng.IntN(4) == 0
			e.Reset(series, g, width, floor, need)
			require.NoError(t, r.Ends(ids, &e))
			for i := range ids {
				for step := range g.Len {
					requireEnds(t, &e, i, step, need, &chunk.Series{T: times[i], V: values[i]}, max(floor, g.At(step)-width+1), g.At(step))
				}
			}
		}
	})
}

func requireEnds(t *testing.T, e *chunk.Ends, i, step int, need chunk.Need, s *chunk.Series, mint, maxt int64) {
	if e.Skipped[i] {
		require.Equal(t, chunk.NeedRising, need, "floats are skipped only because they may drop")
		return
	}
	i = i*e.Grid.Len + step
	if mint > maxt {
		require.Negative(t, e.Last.Rank[i])
		return
	}
	ts, vs := s.Decode(mint, maxt, nil, nil)
	if need == chunk.NeedLatest {
		ts, vs = chunk.Decode(chunk.Encode(nil, s.T, s.V), mint, maxt, nil, nil) // with stale markers
	} else {
		require.EqualValues(t, len(ts), e.Last.Rank[i]-e.First.Rank[i]+1)
	}
	n := len(ts) - 1
	if n < 0 {
		require.Negative(t, e.Last.Rank[i])
		return
	}
	require.Equal(t, sample{ts[n], floatText(vs[n])}, sample{maxt + e.Last.T[i], floatText(e.Last.V[i])})
	if need != chunk.NeedLatest {
		require.Equal(t, sample{ts[0], floatText(vs[0])}, sample{maxt + e.First.T[i], floatText(e.First.V[i])})
	}
	var drops, resets []string
	for j := 1; j <= n && need == chunk.NeedRising; j++ {
		if vs[j] < vs[j-1] {
			drops = append(drops, floatText(vs[j-1]))
		}
	}
	for _, r := range e.Resets {
		if r.Window == i {
			resets = append(resets, floatText(r.From))
		}
	}
	require.Equal(t, drops, resets)
}

// Skipping is always right, so the fuzzer cannot tell whether ordinary counters take the short way.
func TestEndsSkipsOnlyDropsAndHistograms(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	stale := math.Float64frombits(promvalue.StaleNaN)
	type point struct {
		scrape int64
		v      float64
	}
	cases := []struct {
		name        string
		block, head []point
		skipped     bool
	}{
		{"in order", []point{{0, 1}, {1, 2}}, []point{{2, 2}, {3, 5}}, false},
		{"out of order in the head", []point{{0, 1}}, []point{{3, 5}, {1, 2}, {2, 2}}, false},
		{"the head is older than the block", []point{{2, 2}, {3, 5}}, []point{{0, 1}, {1, 2}}, false},
		{"stale markers", []point{{0, 1}, {1, stale}, {2, 2}}, []point{{3, stale}, {4, 3}}, false},
		{"a drop in the block", []point{{0, 9}, {1, 2}}, []point{{2, 3}}, false},
		{"drops all through the block", []point{{0, 9}, {1, 2}, {2, 1}}, nil, true},
		{"a drop at the cut", []point{{0, 1}, {1, 9}}, []point{{2, 3}}, false},
		{"a drop in the head", nil, []point{{2, 3}, {3, 1}}, true},
		{"a histogram in the block", []point{{0, -1}}, []point{{2, 3}}, true},
		{"a histogram in the head", []point{{0, 1}}, []point{{2, -1}}, true},
	}
	var ids []ID
	write := func(id ID, points []point) {
		for _, p := range points {
			var err error
			if p.v < 0 {
				_, err = db.AppendHistogram(id, start+p.scrape*interval, tsdbutil.GenerateTestFloatHistogram(1))
			} else {
				_, err = db.Append(id, start+p.scrape*interval, p.v)
			}
			require.NoError(t, err)
		}
	}
	for i, c := range cases {
		id, err := db.Create(AppendKey(nil, numbered(i)))
		require.NoError(t, err)
		ids = append(ids, id)
		write(id, c.block)
	}
	checkpoint(t, db, 0)
	for i, c := range cases {
		write(ids[i], c.head)
	}
	v := db.View()
	defer v.Close()
	var r Reader
	var e chunk.Ends
	r.Reset(v, start, start+hourMillis)
	e.Reset(len(ids), steps.Grid{Start: start + hourMillis, Len: 1}, hourMillis+1, start, chunk.NeedRising)
	require.NoError(t, r.Ends(ids, &e))
	for i, c := range cases {
		require.Equal(t, c.skipped, e.Skipped[i], c.name)
	}
}

// A batch may be a whole metric, some of it, or several, in any order. Series come and go between cuts.
func TestABatchIsLocatedWhereEachSeriesIs(t *testing.T) {
	rng, db := rand.New(rand.NewPCG(1, 0)), openTest(t, t.TempDir(), Options{})
	var all []ID
	metrics := make([][]ID, 3)
	for round := range int64(4) {
		if round > 0 {
			checkpoint(t, db, int(round))
		}
		for range 2 * smallSlabBytes / slotSize {
			m := rng.IntN(len(metrics))
			id, err := db.Create(AppendKey(nil, labels.FromStrings("__name__", fmt.Sprint("m", m), "n", fmt.Sprint(len(all)))))
			require.NoError(t, err)
			all, metrics[m] = append(all, id), append(metrics[m], id)
		}
		silent := metrics[0] // in the last head, a whole slab is reserved but never mapped
		for _, id := range all {
			if _, is := slices.BinarySearch(silent, id); rng.IntN(20) == 0 || round == 3 && is {
				continue
			}
			_, err := db.Append(id, start+round*interval, 1)
			require.NoError(t, err)
			if id%7 == 0 { // a second entry
				_, err = db.AppendHistogram(id, start+round*interval+1, tsdbutil.GenerateTestFloatHistogram(1))
				require.NoError(t, err)
			}
		}
	}
	v := db.View()
	defer v.Close()
	var r Reader
	r.Reset(v, math.MinInt64, math.MaxInt64)
	for range 500 {
		from, oneIn := pick(rng, all, metrics[0], metrics[1], metrics[2], slices.Concat(metrics...)), pick(rng, 1, 1, 3, 30)
		ids := slices.DeleteFunc(slices.Clone(from[rng.IntN(len(from)):]), func(ID) bool { return rng.IntN(oneIn) > 0 })
		if ids = ids[:min(len(ids), 128)]; rng.IntN(5) == 0 {
			slices.Reverse(ids[len(ids)/2:])
		}
		r.located, r.scattered = math.MaxInt32, false
		r.locate(ids, chunk.NoTable, func(_, _ int64) bool { return true })
		require.Len(t, r.firsts, len(r.blocks)*len(ids))
		for i, id := range ids {
			for j := range v.blocks {
				first := int32(-1)
				if at := slices.Index(r.blocks, &r.cursors[j]); at >= 0 {
					first = r.firsts[at*len(ids)+i]
				}
				require.True(t, int(first) == v.block(j).find(id, new(finger)), "series %d in block %d", id, j)
			}
			got, want := r.slots[i], v.heads[0].slot(id)
			require.True(t, got == want || want == nil && got.load() == 0, "series %d in the head", id)
		}
	}
}

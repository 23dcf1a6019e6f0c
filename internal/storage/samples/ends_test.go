package samples

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	promvalue "github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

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
			e.Reset(series, need)
			require.NoError(t, r.Ends(ids, mint, maxt, &e))
			for i := range ids {
				requireEnds(t, &e, i, need, &chunk.Series{T: times[i], V: values[i]}, mint, maxt)
			}
		}
	})
}

func requireEnds(t *testing.T, e *chunk.Ends, i int, need chunk.Need, s *chunk.Series, mint, maxt int64) {
	if e.Skipped[i] {
		require.Equal(t, chunk.NeedRising, need, "floats are skipped only because they may drop")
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
		require.Less(t, e.Last.T[i], mint)
		return
	}
	require.Equal(t, sample{ts[n], floatText(vs[n])}, sample{e.Last.T[i], floatText(e.Last.V[i])})
	if need != chunk.NeedLatest {
		require.Equal(t, sample{ts[0], floatText(vs[0])}, sample{e.First.T[i], floatText(e.First.V[i])})
	}
	for j := 1; j <= n && need == chunk.NeedRising; j++ {
		require.False(t, vs[j] < vs[j-1], "a drop was missed")
	}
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
		{"a drop in the block", []point{{0, 9}, {1, 2}}, []point{{2, 3}}, true},
		{"a drop at the cut", []point{{0, 1}, {1, 9}}, []point{{2, 3}}, true},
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
	e.Reset(len(ids), chunk.NeedRising)
	require.NoError(t, r.Ends(ids, start, start+hourMillis, &e))
	for i, c := range cases {
		require.Equal(t, c.skipped, e.Skipped[i], c.name)
	}
}

package chunk_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/chunk/chunktest"
)

func requireRange(t *testing.T, data []byte, ts []int64, vs []float64, mint, maxt int64) {
	gotTs, gotVs := chunk.Decode(data, mint, maxt, []int64{7}, []float64{7})
	n := 1
	for i, at := range ts {
		if at < mint || at > maxt {
			continue
		}
		if n == len(gotTs) || gotTs[n] != at || math.Float64bits(gotVs[n]) != math.Float64bits(vs[i]) {
			t.Fatalf("sample %d (%d, %v) of %d did not come back from [%d, %d]", i, at, vs[i], len(ts), mint, maxt)
		}
		n++
	}
	require.Len(t, gotTs, n)
	require.Len(t, gotVs, n)
	require.Equal(t, int64(7), gotTs[0], "Decode appends")
}

// requireSameSweeps holds the vector sweeps to the portable one. A chunk's slack decides which reads its end.
func requireSameSweeps(t *testing.T, c chunk.Chunk, g steps.Grid, width int64) {
	n := len(c.Data)
	data := slices.Concat(c.Data, slices.Repeat([]byte{0xff}, chunk.Slack))
	marks := func(slack int) (words []int64) {
		var k chunk.Seeker
		c.Data = data[: n : n+slack]
		k.Windows(&chunk.Series{Chunks: []chunk.Chunk{c}, Floor: math.MinInt64}, g, width, false)
		for _, v := range slices.Concat(k.First.V, k.Last.V) {
			words = append(words, int64(math.Float64bits(v)))
		}
		return slices.Concat(words, k.First.T, k.Last.T, k.First.Rank, k.Last.Rank)
	}
	want := marks(0)
	for _, slack := range []int{chunk.Slack / 2, chunk.Slack} {
		if got := marks(slack); !slices.Equal(want, got) {
			require.Equal(t, want, got, "%+v, width %d, slack %d", g, width, slack)
		}
	}
}

func FuzzSeries(f *testing.F) {
	for seed := range uint64(2000) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		n := 1 + rng.IntN(chunktest.Pick(rng, 3, 300, 300, 20_000))
		interval := chunktest.Pick[int64](rng, 1, 7, 15_000, 1<<20, 1<<27, 1<<33)
		ts, vs := chunktest.Samples(rng, n, interval)
		data := slices.Clip(chunk.Encode([]byte("x"), ts, vs))[1:]
		requireRange(t, data, ts, vs, math.MinInt64, math.MaxInt64)
		for range 10 {
			requireRange(t, data, ts, vs, chunktest.Pick(rng, ts...)+rng.Int64N(3)-1, chunktest.Pick(rng, ts...)+rng.Int64N(3)-1)
			g, width := chunktest.Windows(rng, ts, interval)
			requireSameSweeps(t, chunk.Chunk{MinT: ts[0], MaxT: ts[n-1], Data: data}, g, width)
		}
	})
}

// FuzzBits takes any timestamps and any bits as values, 16 bytes a sample.
func FuzzBits(f *testing.F) {
	for _, ts := range [][]int64{
		{math.MinInt64, math.MaxInt64},
		{math.MinInt64, -1, 0, math.MaxInt64},
		{math.MinInt64, math.MinInt64 + 10, math.MinInt64 + 19, math.MinInt64 + 29},
		{math.MaxInt64 - 29, math.MaxInt64 - 19, math.MaxInt64 - 9, math.MaxInt64},
		{0, 10, 20, math.MaxInt64},
	} {
		var b []byte
		for _, t := range ts {
			b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, uint64(t)), uint64(t))
		}
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var ts []int64
		var vs []float64
		for ; len(b) >= 16; b = b[16:] {
			ts = append(ts, int64(binary.LittleEndian.Uint64(b)))
			vs = append(vs, math.Float64frombits(binary.LittleEndian.Uint64(b[8:])))
		}
		slices.Sort(ts)
		ts = slices.Compact(ts)
		data := chunk.Encode(nil, ts, vs[:len(ts)])
		requireRange(t, data, ts, vs, math.MinInt64, math.MaxInt64)
		for _, at := range ts {
			requireRange(t, data, ts, vs, at, at)
		}
	})
}

const day = 24 * 60 * 60 * 1000

// eachDay yields a day of samples from each of the small fleet's series with the given name,
// of the targets that push or of those that are scraped.
func eachDay(tb testing.TB, name string, pushed bool, yield func(ts []int64, vs []float64)) {
	const end = 20_000 * day
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 1, End: end})
	require.NoError(tb, err)
	for s := range fleet.Select(end-day, end, labels.MustNewMatcher(labels.MatchEqual, "__name__", name)) {
		if ts, vs := s.Append(nil, nil, end-day, end-1); len(ts) > 0 && s.Target.Pushes() == pushed {
			yield(ts, vs)
		}
	}
}

func TestUntidyCountersAreSmall(t *testing.T) {
	for pushed, limit := range map[bool]float64{false: 0.56, true: 2.1} {
		var bytes, samples int
		eachDay(t, "http_requests_total", pushed, func(ts []int64, vs []float64) {
			bytes, samples = bytes+len(chunk.Encode(nil, ts, vs)), samples+len(ts)
		})
		t.Logf("pushed: %v: %.3f bytes a sample", pushed, float64(bytes)/float64(samples))
		require.Less(t, float64(bytes)/float64(samples), limit)
	}
}

func BenchmarkChunks(b *testing.B) {
	for _, name := range []string{
		"http_requests_total", "http_request_duration_seconds_bucket", "http_request_duration_seconds_sum",
		"container_cpu_usage_seconds_total", "container_memory_working_set_bytes", "up",
	} {
		var series []chunk.Series
		var bytes, samples int
		eachDay(b, name, false, func(ts []int64, vs []float64) {
			data := chunk.Encode(nil, ts, vs)
			series = append(series, chunk.Series{T: ts, V: vs, Chunks: []chunk.Chunk{{Data: data}}})
			bytes, samples = bytes+len(data), samples+len(ts)
		})
		run := func(what string, f func(s *chunk.Series)) {
			b.Run(what+"/"+name, func(b *testing.B) {
				for b.Loop() {
					for i := range series {
						f(&series[i])
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*samples), "ns/sample")
				b.ReportMetric(float64(bytes)/float64(samples), "B/sample")
			})
		}
		var out chunk.Series
		var data []byte
		run("encode", func(s *chunk.Series) { data = chunk.Encode(data[:0], s.T, s.V) })
		run("decode", func(s *chunk.Series) {
			out.T, out.V = chunk.Decode(s.Chunks[0].Data, math.MinInt64, math.MaxInt64, out.T[:0], out.V[:0])
		})
	}
}

func TestAnOddValueSparesItsNeighbours(t *testing.T) {
	var ts []int64
	var vs []float64
	for i := range 5760 {
		ts, vs = append(ts, int64(i)*15_000), append(vs, float64(i*3+i%3))
	}
	tidy := len(chunk.Encode(nil, ts, vs))
	for _, odd := range []float64{math.NaN(), math.Inf(1), 1.0 / 3} {
		for _, at := range []int{0, 10, 3000, 5759} {
			spoilt := slices.Clone(vs)
			spoilt[at] = odd
			data := chunk.Encode(nil, ts, spoilt)
			requireRange(t, data, ts, spoilt, math.MinInt64, math.MaxInt64)
			require.Less(t, len(data), tidy+800, "%v at %d", odd, at)
		}
	}
}

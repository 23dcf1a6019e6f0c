package root_test

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/query/querytest"
)

// Prometheus begins a chunk, and so gives no hint, where a sender declares a reset or changes its kind of counts.
func TestResetHintsFollowWhatTheSenderSays(t *testing.T) {
	warned := map[bool]int{}
	for seed := range uint64(12) {
		g := generator{Rand: rand.New(rand.NewPCG(seed, 3))}
		var times []int64
		for i := range int64(20) {
			times = append(times, evenHour+minute*(1+i))
		}
		samples := resetsAt(times...)
		db, floats := serverStorage(t, samples, false), false
		for i, at := range times {
			s := observed("x", at, 0, 1)
			whole := &histogram.Histogram{Count: uint64(1 + i), PositiveSpans: s.H.PositiveSpans, PositiveBuckets: []int64{int64(1 + i)}}
			whole.CounterResetHint = pick(g, histogram.UnknownCounterReset, histogram.UnknownCounterReset, histogram.NotCounterReset, histogram.CounterReset)
			message, float := prompb.FromIntHistogram(at, whole), (*histogram.FloatHistogram)(nil)
			if floats = floats != g.oneIn(4); floats {
				message, float, whole = prompb.FromFloatHistogram(at, whole.ToFloat(nil)), whole.ToFloat(nil), nil
			}
			appender := db.AppenderV2(t.Context())
			_, err := appender.Append(0, s.Metric, 0, at, 0, whole, float, storage.AppendV2Options{})
			require.NoError(t, err)
			require.NoError(t, appender.Commit())

			encoded, err := message.Marshal()
			require.NoError(t, err)
			s.H, _, err = write.ParseHistogram(encoded)
			require.NoError(t, err)
			samples = append(samples, s)
		}
		ours := querytest.New(t, 2, seed)
		ours.LoadInBlocks(samples)
		ours.Load(samples[len(samples)-3:]) // A resend changes nothing.
		for _, at := range times {
			require.Equal(t, said(t, askerOf(db), collision(at)), said(t, ours.Query, collision(at)), "seed %d, at %d", seed, at)
			answer, _ := askerOf(db)(collision(at))
			warned[len(answer.Warnings) > 0]++
		}
		ours.Close()
	}
	require.Greater(t, min(warned[false], warned[true]), 50)
}

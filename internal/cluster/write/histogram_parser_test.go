package write

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
)

func someHistograms(t testing.TB) (all [][]byte) {
	for _, message := range []prompb.Histogram{
		prompb.FromIntHistogram(1_800_000_000_000, tsdbutil.GenerateTestHistogram(300)),
		prompb.FromIntHistogram(-1, tsdbutil.GenerateTestGaugeHistogram(2)),
		prompb.FromIntHistogram(0, &histogram.Histogram{Schema: -4, Sum: math.NaN(), Count: 1, CounterResetHint: histogram.CounterReset}),
		prompb.FromIntHistogram(2, tsdbutil.GenerateTestCustomBucketsHistogram(3)),
		prompb.FromFloatHistogram(3, tsdbutil.GenerateTestFloatHistogram(4)),
	} {
		encoded, err := message.Marshal()
		require.NoError(t, err)
		all = append(all, encoded)
	}
	return all
}

func requireParsedAlike(t *testing.T, p *HistogramParser, encoded []byte) {
	text := func(h *histogram.FloatHistogram, at int64, err error) string {
		if err != nil {
			return fmt.Sprint(at, err)
		}
		return fmt.Sprint(at, []histogram.FloatHistogram{*h}, math.Float64bits(h.Sum), math.Float64bits(h.ZeroThreshold), h.CustomValues == nil)
	}
	require.Equal(t, text(ParseHistogram(encoded)), text(p.Parse(encoded)), "%x", encoded)
}

func TestAParserReadsWhatParseHistogramDoes(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 2)), someHistograms(t)
	var p HistogramParser
	for i := range 30_000 {
		encoded := append([]byte{}, all[random.IntN(len(all))]...)
		if i%7 == 0 { // which repeats its fields
			encoded = append(encoded, all[random.IntN(len(all))]...)
		}
		for range i % 3 {
			encoded[random.IntN(len(encoded))] ^= 1 << random.IntN(8)
		}
		requireParsedAlike(t, &p, encoded)
	}
	require.Zero(t, testing.AllocsPerRun(10, func() { _, _, _ = p.Parse(all[0]) }))
}

func FuzzHistogramParser(f *testing.F) {
	for _, encoded := range someHistograms(f) {
		f.Add(encoded)
	}
	var p HistogramParser
	f.Fuzz(func(t *testing.T, encoded []byte) { requireParsedAlike(t, &p, encoded) })
}

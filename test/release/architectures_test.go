package release

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// An arm64 store applies the same writes as two amd64 stores. Then it answers alone, through query nodes of both kinds.
func TestArm64GivesTheSameBytesAsAmd64(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("it emulates arm64 on amd64")
	}
	t.Parallel()
	requireSameBytes(t, binary(t, "amd64"), harness.Need(t, emulator), binary(t, "arm64"))
}

func TestAReleaseWithoutFMAGivesTheSameBytes(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("only amd64 can lack FMA")
	}
	t.Parallel()
	requireSameBytes(t, binary(t, "amd64"), "env", "GODEBUG=cpu.fma=off", binary(t, "amd64"))
}

// requireSameBytes compares the answers of a program with those of nodes that another command runs.
func requireSameBytes(t *testing.T, program string, emulated ...string) {
	c := harness.UpInstalled(t, program, t.TempDir(), "--stores", "3", "--enable-feature", "promql-experimental-functions")
	for _, name := range []string{"store-2", "query-1"} {
		c.Signal(syscall.SIGTERM, name)
		c.Node(name).Argv = slices.Concat(emulated, c.Node(name).Argv[1:])
		c.Restart(name)
	}
	start := time.Now().Add(-6 * time.Hour).Truncate(time.Hour)
	harness.Eventually(t, func() error { return c.Backfill(untidySeries(start)...).Err() })

	answer := func(node, query string) string {
		var r harness.Response
		harness.Eventually(t, func() error { // An emulated node may be slow enough to pass for lost.
			r = c.Via(node).Uncached().QueryRange(query, start, start.Add(time.Hour), 5*time.Minute)
			require.NotEqual(t, 400, r.Code, r.Body)
			return r.Err()
		})
		return r.Result()
	}
	want, values := map[string]string{}, 0
	for _, query := range arithmetic() {
		want[query] = answer("query-0", query)
		values += strings.Count(want[query], `"]`)
	}
	require.Greater(t, values, 20_000)

	c.Signal(syscall.SIGKILL, "store-0", "store-1")
	for query, bytes := range want {
		for _, node := range []string{"query-0", "query-1"} {
			assert.True(t, bytes == answer(node, query), "%s differs through %s", query, node)
		}
	}
	t.Logf("compared %d values of %d queries", values, len(want))
}

// untidySeries returns gauges, counters, and both kinds of histogram, with values that use the whole mantissa.
func untidySeries(start time.Time) (all []prompb.TimeSeries) {
	const interval, samples = 31 * time.Second, 120
	random := rand.New(rand.NewPCG(1, 2))
	rising := func(rate float64) func(int) float64 {
		return func(i int) float64 { return (float64(i%50) + random.Float64()) * rate }
	}
	for n := range 24 {
		id, scale := strconv.Itoa(n), math.Pow(4, float64(n%8-3))
		native := harness.Series(start, interval, 0, nil, "native", "n", id)
		h := &histogram.FloatHistogram{Schema: int32(n % 4), PositiveSpans: []histogram.Span{{Offset: -4, Length: 12}}, PositiveBuckets: make([]float64, 12)}
		for i := range samples {
			for b := range h.PositiveBuckets {
				more := random.Float64() * 9
				h.PositiveBuckets[b] += more
				h.Count += more
				h.Sum += more * random.Float64()
			}
			native.Histograms = append(native.Histograms, prompb.FromFloatHistogram(start.Add(time.Duration(i)*interval).UnixMilli(), h.Copy()))
		}
		all = append(all, native,
			harness.Series(start, interval, samples, func(int) float64 { return random.NormFloat64() * scale }, "gauge", "n", id),
			harness.Series(start, interval, samples, rising(scale), "counter", "n", id))
		for i, le := range []string{"0.1", "0.7", "3.3", "+Inf"} {
			all = append(all, harness.Series(start, interval, samples, rising(float64(1+i*i)), "bucket", "n", id, "le", le))
		}
	}
	return all
}

// arithmetic returns queries that use every operator and aggregation, and every function that computes.
func arithmetic() []string {
	queries := []string{
		"quantile(0.37, gauge)", "quantile_over_time(0.37, gauge[10m])", "round(gauge, 0.3)", "gauge * 1.1 + 0.7",
		"predict_linear(gauge[10m], 3600)", "double_exponential_smoothing(gauge[10m], 0.3, 0.7)", "avg_over_time(rate(counter[5m])[20m:1m])",
		"histogram_quantile(0.37, rate(bucket[10m]))", "histogram_fraction(0.2, 1.9, bucket)",
		"histogram_quantile(0.37, rate(native[10m]))", "histogram_quantile(0.9, sum(rate(native[10m])))", "histogram_fraction(0.9, 1.3, native)",
		"avg(native)", "avg_over_time(native[10m])", "native * 1.1 + native / 3",
	}
	for operator := range strings.FieldsSeq("+ - * / % ^ atan2") {
		queries = append(queries, fmt.Sprintf("counter %s gauge", operator))
	}
	for aggregation := range strings.FieldsSeq("sum avg min max stddev stdvar") {
		queries = append(queries, aggregation+"(gauge)", aggregation+"(rate(counter[5m]))")
	}
	for name, f := range parser.Functions {
		switch {
		case len(f.ArgTypes) != 1:
		case strings.HasPrefix(name, "histogram_"):
			queries = append(queries, name+"(rate(native[10m]))")
		case f.ArgTypes[0] == parser.ValueTypeVector:
			queries = append(queries, name+"(gauge)")
		case f.ArgTypes[0] == parser.ValueTypeMatrix:
			queries = append(queries, name+"(gauge[10m])", name+"(counter[5m])")
		}
	}
	return queries
}

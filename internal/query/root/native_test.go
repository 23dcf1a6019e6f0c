package root_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/internal/storage/native/nativetest"
	"github.com/fanoutdb/fanout/test/suite"
)

func TestHowManyHistogramsAreReadAtOnceChangesNoAnswer(t *testing.T) {
	const hour = 3600_000
	const start, end = 21 * hour, 27 * hour // blocks end at midnight
	random := rand.New(rand.NewPCG(7, 8))
	var samples []promql.Sample
	for i := range 12 {
		source, series := nativetest.New(random), labels.FromStrings("__name__", "x", "i", fmt.Sprint(i))
		for at := int64(start); at < end; at += 15_000 {
			s := promql.Sample{Metric: series, T: at, H: source.Next()}
			switch random.IntN(200) {
			case 0:
				s.H, s.F = nil, 1
			case 1:
				s.H, s.F = nil, steps.Absent
			case 2:
				at += 15_000 * random.Int64N(200)
			}
			samples = append(samples, s)
		}
	}
	c := querytest.New(t, 2, 1)
	c.LoadInBlocks(samples)
	c.Uncached = true
	for _, call := range []string{
		"rate(x[1m])", "increase(x[1m] offset 7m)", "delta(x[45s] offset -1h)", "irate(x[1m])", "idelta(x[1m])", "resets(x[1m])", "changes(x[1m])",
		"count_over_time(x[1m])", "ts_of_first_over_time(x[1m])", "max_over_time(x[1m])", "sum_over_time(x[1m])", "timestamp(x)",
	} {
		for _, around := range []string{"%s", "sum by (i) (%s)", "histogram_sum(%s)", "last_over_time(%s[10m:1m])"} {
			q := suite.Query{Text: fmt.Sprintf(around, call), Start: start - hour, End: end + hour, Step: 15_000 << random.IntN(8)}
			ask := func(millis int64) string {
				c.Limits.HistogramMillis = millis
				answer, err := c.Query(q)
				require.NoError(t, err, q)
				return fmt.Sprint(bytesOf(answer), answer.Warnings, answer.Infos)
			}
			require.True(t, ask(math.MaxInt64/2) == ask(16*60_000), "%+v", q)
		}
	}
}

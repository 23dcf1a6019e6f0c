package scan_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/store/scan"
	"github.com/fanoutdb/fanout/test/suite"
)

// BenchmarkRecentSteps times short runs of steps: the newest, and those that a late sender has touched. The shards
// take turns, and so do the values of a filter, so that little is in the processor's caches.
func BenchmarkRecentSteps(b *testing.B) {
	c := liveCluster(b)
	const flagship, late = `sum by (region) (rate(http_requests_total[5m]))`, 20 * minute
	const filtered = `sum by (route) (rate(http_requests_total{status="$status",method="$method"}[5m]))`
	const ofRegion = `sum by (route) (rate(http_requests_total{region="$region"}[5m]))`
	const join = `sum by (team) (rate(http_requests_total[5m]) * on (instance) group_left (team) kube_pod_info)`
	for _, q := range []struct {
		name, text       string
		steps, step, ago int64
	}{
		{"rate", flagship, 1, 0, 0},
		{"rate", flagship, 1, 0, 6 * minute}, // in the head and a block
		{"rate", flagship, 1, 0, late},
		{"rate", flagship, 2, minute / 4, 0},
		{"rate", flagship, 2, 10 * minute, late},
		{"rate", flagship, 4, 2 * minute, late},
		{"rate", flagship, 6, minute, late},
		{"rate", flagship, 10, minute / 2, late},
		{"rate", flagship, 25, minute / 4, late},
		{"rate", flagship, 61, minute / 4, 0},
		{"rate", flagship, 241, minute / 4, 0},
		{"filtered", filtered, 1, 0, 0},
		{"filtered", filtered, 1, 0, 6 * minute},
		{"region", ofRegion, 1, 0, 0},
		{"region", ofRegion, 1, 0, 6 * minute},
		{"join", join, 1, 0, 0},
		{"filtered", filtered, 10, minute / 2, late},
		{"selector", `max(http_requests_total)`, 1, 0, 0},
		{"selector", `max(http_requests_total)`, 10, minute / 2, late},
		{"changes", `sum(changes(http_requests_total[5m]))`, 1, 0, 0},
		{"mean", `avg(avg_over_time(http_requests_total[5m]))`, 2, minute / 4, 0},
		{"prediction", `max(predict_linear(http_requests_total[1h], 3600))`, 1, 0, 0},
	} {
		b.Run(fmt.Sprintf("%s/%dx%ds/%dm_ago", q.name, q.steps, q.step/1000, q.ago/minute), func(b *testing.B) {
			var requests [][]byte
			for _, status := range []string{"200", "400", "404", "500", "503"} {
				for _, method := range []string{"GET", "POST"} {
					text := strings.NewReplacer("$status", status, "$method", method, "$region", dataset.Region(1+len(requests))).Replace(q.text)
					if text == q.text && len(requests) > 0 {
						break
					}
					_, err := c.Query(suite.Query{Text: text, Start: benchNow - q.ago, End: benchNow - q.ago})
					require.NoError(b, err)
					last := c.Sent[len(c.Sent)-1]
					g := last.Grid
					g.Start, g.Step, g.Len = g.Start-(q.steps-1)*q.step, q.step, int(q.steps)
					var request wire.Encoder
					plan.NewFragment(last.Program, g, last.Inputs).Encode(&request)
					requests = append(requests, request.B)
				}
			}
			began, series := cpuTime(b), int64(0)
			for i := 0; b.Loop(); i++ {
				f, err := plan.DecodeFragment(requests[i/len(c.Shards)%len(requests)])
				if err != nil {
					b.Fatal(err)
				}
				out, err := scan.Answer(b.Context(), f, c.Shards[i%len(c.Shards):][:1], nil, scan.Inline)
				if err != nil {
					b.Fatal(err)
				}
				series += out.Partial.Series
			}
			b.ReportMetric(float64(cpuTime(b)-began)/float64(series), "cpu-ns/series")
		})
	}
}

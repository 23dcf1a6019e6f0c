package scan_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/scan"
)

var clusterDir = flag.String("cluster", "", "a folder that fanout-lab has seeded, whose first store BenchmarkIndex reads")

// BenchmarkIndex times what one store does before it reads a sample: selecting, pricing, and look-ups of labels.
// In a query, $job is each job in turn, and $new makes it a selector that the store has not seen.
func BenchmarkIndex(b *testing.B) {
	if *clusterDir == "" {
		b.Skip("it needs -cluster")
	}
	l, fleet, err := ledger.Open(*clusterDir)
	require.NoError(b, err)
	var shards []scan.Shard
	selections := scan.NewSelections(144 << 20) // as at a --memory-limit of 1.5 GiB
	for id := range topology.Replicas {
		db, err := samples.Open(store.SamplesDir(filepath.Join(*clusterDir, "store-0"), id), samples.Options{})
		require.NoError(b, err)
		defer db.Close()
		shards = append(shards, scan.Shard{ID: id, Samples: db, Selections: selections})
	}
	const hour, week, jobs = 60 * minute, 7 * 24 * 60 * minute, 32
	end, made := l.Spec.End, 0
	fill := func(text string) string {
		made++
		job := fleet.Jobs()[made%jobs*len(fleet.Jobs())/jobs].Name
		return strings.NewReplacer("$job", job, "$new", fmt.Sprintf(`container!="sidecar-%d"`, made)).Replace(text)
	}
	run := func(name string, schedule scan.Scheduler, next func() *plan.Fragment) {
		b.Run(name, func(b *testing.B) {
			var spent, price float64
			for i := -jobs; i < b.N; i++ {
				var request wire.Encoder
				next().Encode(&request)
				began := cpuTime(b)
				f, err := plan.DecodeFragment(request.B)
				require.NoError(b, err)
				out, err := scan.Answer(b.Context(), f, shards, nil, schedule)
				if require.NoError(b, err); i >= 0 {
					spent, price = spent+float64(cpuTime(b)-began), price+out.Price.CPU
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(spent/1e3/float64(b.N), "cpu-µs")
			b.ReportMetric(price*1e6/float64(b.N), "price-µs")
		})
	}
	prepare := func(name, text string, length int64) {
		prepareOnly := func(prepare func() (scan.Work, error)) error { _, err := prepare(); return err }
		run("prepare/"+name, prepareOnly, func() *plan.Fragment {
			p, err := plan.New(fill(text), end-length, end, length/1008, plan.Options{})
			require.NoError(b, err)
			return plan.NewFragment(p.Root.Program(p.Lookback), p.Grid, nil)
		})
	}
	lookUp := func(name string, output plan.Output, label, selector string, length int64) {
		run("lookup/"+name, scan.Inline, func() *plan.Fragment {
			lookup := plan.Lookup{Name: label, MinT: end - length, MaxT: end, Limit: 40_000}
			if output == plan.SendTally {
				lookup.Limit = 100
			}
			if selector != "" {
				matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(fill(selector))
				require.NoError(b, err)
				lookup.Matchers = [][]*labels.Matcher{matchers}
			}
			return plan.NewLookup(output, lookup)
		})
	}
	prepare("new_fleet", `sum by (region) (rate(http_requests_total{$new,region=~".+",namespace=~".*"}[5m]))`, hour)
	prepare("new_fleet_week", `sum by (route) (rate(http_requests_total{$new,region=~".+",status=~"[245].."}[5m]))`, week)
	prepare("new_regions", `sum by (le) (rate(http_request_duration_seconds_bucket{$new,region=~"(eu-west|us-east)"}[5m]))`, hour)
	prepare("new_instances", `sum by (instance) (rate(http_requests_total{$new}[5m]))`, hour)
	prepare("new_job", `sum by (status) (rate(http_requests_total{$new,job=~"$job",region=~".+",instance=~".+"}[5m]))`, hour)
	prepare("new_ratio", `sum(http_request_duration_seconds_sum{$new} / http_request_duration_seconds_count{$new})`, hour)
	var instances []string
	for s := range fleet.Select(end, end, labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")) {
		instances = append(instances, regexp.QuoteMeta(s.Labels().Get("instance")))
	}
	list := fmt.Sprintf("instance=~`(%s)`", strings.Join(instances[:min(len(instances), 400)], "|"))
	prepare("new_list", `sum(up{$new,`+list+`})`, hour)
	prepare("kept_list", `sum(up{`+list+`})`, hour)
	prepare("kept_fleet", `sum by (region) (rate(http_requests_total[5m]))`, 0)
	prepare("kept_job", `sum by (status) (rate(http_requests_total{job="$job"}[5m]))`, 0)
	prepare("kept_job_week", `sum by (status) (rate(http_requests_total{job="$job"}[5m]))`, week)
	prepare("kept_nothing", `sum(rate(http_requests_total{job="none"}[5m]))`, 0)
	lookUp("jobs", plan.SendLabelValues, "job", `http_requests_total`, hour)
	lookUp("jobs_week", plan.SendLabelValues, "job", `http_requests_total`, week)
	lookUp("namespaces", plan.SendLabelValues, "namespace", `http_requests_total{region=~".+"}`, hour)
	lookUp("instances", plan.SendLabelValues, "instance", `http_requests_total{job=~"$job",region=~".+"}`, hour)
	lookUp("all_jobs", plan.SendLabelValues, "job", ``, hour)
	lookUp("metrics", plan.SendLabelValues, "__name__", ``, hour)
	lookUp("names", plan.SendLabelNames, "", `http_requests_total`, hour)
	lookUp("series", plan.SendSeries, "", `up{job="$job"}`, hour)
	lookUp("tally", plan.SendTally, "", ``, hour)
}

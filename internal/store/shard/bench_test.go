package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// BenchmarkApply scrapes a shard of the real cluster's size, far from its limit
// and near it. Only Apply is timed: the first scrape apart, since it starts every series.
func BenchmarkApply(b *testing.B) {
	const series, batch = 330_000, 1000
	keys := make([][]byte, series)
	for i := range keys {
		keys[i] = samples.AppendKey(nil, labels.FromStrings("__name__", fmt.Sprint("metric_", i%400), "cluster", "east-1",
			"instance", fmt.Sprint("host-", i/400), "job", fmt.Sprint("job-", i/800), "namespace", "shop", "region", "east"))
	}
	for _, limit := range []int64{2_000_000, 400_000} {
		b.Run(fmt.Sprint("max-series=", limit), func(b *testing.B) {
			s := settings.Defaults()
			s.Version, s.MaxSeries = 1, limit
			l := newLeader(b, s)
			var longest time.Duration
			apply := func(data []byte) time.Duration {
				start := time.Now()
				result, err := l.Apply(replica.Entry{Index: l.applied + 1, Stamp: l.now, Wall: l.now, Data: data})
				took := time.Since(start)
				require.NoError(b, err)
				require.Empty(b, result.(outcome).receipt.Refusals)
				longest = max(longest, took)
				return took
			}
			scrape := func() (took time.Duration) {
				for range 15 {
					l.now += second
					took += apply(l.Tick())
				}
				for first := 0; first < series; first += batch {
					records := make([]write.Record, batch)
					for i := range records {
						records[i] = write.Record{Labels: keys[first+i], T: l.now, F: 1}
					}
					took += apply(l.entry(false, records...))
				}
				return took
			}
			first, rest := scrape(), time.Duration(0)
			for b.Loop() {
				rest += scrape()
			}
			b.ReportMetric(float64(first)/series, "ns/new-series")
			b.ReportMetric(float64(rest)/series/float64(b.N), "ns/sample")
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		})
	}
}

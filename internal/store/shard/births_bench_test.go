package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// ofTargets returns a sample of each of some series of one job. Each target has 100.
func (l *leader) ofTargets(from, to int) (records []write.Record) {
	for i := from; i < to; i++ {
		records = append(records, sampleOf(l.now, fmt.Sprint("metric_", i%20), "job", "api", "cluster", "eu-west-1", "instance", fmt.Sprint("10.0.0.", i/100, ":9090"),
			"pod", fmt.Sprint("api-7d9c8b5f6-", i/100), "handler", fmt.Sprint("/v1/path/", i%100), "method", "GET"))
	}
	return records
}

// BenchmarkNewSeries is what a leader spends on a series that begins in its newest window, from the batch to the receipt.
func BenchmarkNewSeries(b *testing.B) {
	const atOnce = 500
	for _, name := range []string{"hash", "window"} {
		b.Run(name, func(b *testing.B) {
			l, origin := newLeader(b, testLimits), write.Origin{}
			l.owned.Range = lowerHalf
			l.change(func(s *settings.Settings) { s.ClusterVersion, s.HasRows = version.Newest, name == "window" })
			if l.settings.HasRows {
				origin.Placement = by(&placement.Row{ID: apiKey, Windows: []placement.Window{here}, Quota: 1 << 40})
			}
			b.ResetTimer()
			for i := 0; i < b.N; i += atOnce {
				b.StopTimer()
				var batch write.RecordWriter
				for _, r := range l.ofTargets(i, i+atOnce) {
					batch.Write(&r)
				}
				l.log, origin.After = nil, l.now
				b.StartTimer()
				entry, _, err := l.prepare(batch.B, origin)
				var granted grants
				if origin.Placement != nil {
					entry, granted, err = l.screen(entry, false)
				}
				require.NoError(b, err)
				require.Empty(b, l.commit(entry).receipt.Refusals)
				l.counts.conclude(l.Machine, granted, nil)
			}
		})
	}
}

// BenchmarkFindKin asks for 100 series, of which half are there, among 500,000 of one job.
func BenchmarkFindKin(b *testing.B) {
	const stored = 500_000
	l := newPlacing(b, lowerHalf)
	for i := 0; i < stored; i += 10_000 {
		require.Empty(b, l.place(by(apiRow(here)), l.ofTargets(i, i+10_000)...))
		l.log = nil
	}
	checkpoint(b, l.Machine)
	sought := &write.Sought{Row: apiRow(here).Proto(), Job: []byte("api")}
	for _, r := range l.ofTargets(stored-50, stored+50) {
		sought.Hashes = append(sought.Hashes, uint64(samples.PlacedOf(r.Labels).Hash))
	}
	for name, cache := range map[string]*index.Cache{"first": nil, "later": index.NewCache(64<<20, func() {})} {
		b.Run(name, func(b *testing.B) {
			l.config.IndexCache = func() *index.Cache { return cache }
			ask := func() {
				present, err := l.findKin([]*write.Sought{sought})
				require.NoError(b, err)
				require.True(b, present[49] && !present[50])
			}
			ask()
			for b.Loop() {
				ask()
			}
			if cache != nil {
				b.ReportMetric(float64(cache.Bytes())/stored, "B/series")
			}
		})
	}
	b.Run("count", func(b *testing.B) {
		for b.Loop() {
			l.counts.restart(l.db, l.lineage.now.next)
			require.EqualValues(b, stored, l.counts.all(l.Machine)[apiKey])
		}
	})
}

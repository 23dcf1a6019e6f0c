package e2e

import (
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/exporter"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/test/harness"
)

func TestAnExportLacksNothing(t *testing.T) {
	t.Parallel()
	skipAmid(t, "retired", "a backfill waits until the shards have moved")
	c := small(t, "--retention", "100y")
	export := func(dir string, args ...string) string {
		return harness.MustRun(t, append(fanout("export", "--url", c.URL, "--to", dir), args...)...)
	}
	requireExported := func(t *testing.T, dir string, want ...prompb.TimeSeries) {
		got, _ := exported(t, dir)
		require.Equal(t, countsOf(want...), got)
	}
	count := func(i int) float64 { return float64(i) }

	t.Run("that has expired since its day was first written", func(t *testing.T) {
		dir, start := t.TempDir(), origin.Add(-23*time.Hour)
		all := []prompb.TimeSeries{harness.Series(start, time.Hour, 22, count, "dev", "n", "lasts"), harness.Series(start, time.Hour, 3, count, "dev", "n", "ends")}
		c.Backfill(all...).OK()
		span := []string{"--match", "dev", "--start", harness.Seconds(start), "--end"}
		export(dir, append(span, harness.Seconds(start.Add(18*time.Hour)))...)
		changeSettings(t, c.Client, "--retention-filter", fmt.Sprintf("dev:%dh", int(time.Since(start).Hours())-10))
		require.Contains(t, export(dir, append(span, harness.Seconds(origin))...), "from an earlier run's blocks")
		requireExported(t, dir, all...)
	})

	t.Run("in parts that only a dotted label tells apart", func(t *testing.T) {
		address, err := url.Parse(c.URL)
		require.NoError(t, err)
		dir, at := t.TempDir(), origin.Add(time.Hour)
		var sent []prompb.TimeSeries
		for i := range 100 {
			sent = append(sent, harness.Sample(at, 1, "requests", "k8s.pod.name", fmt.Sprint(i)))
		}
		c.Backfill(sent...).OK()
		job := exporter.Job{
			From: &client.Client{URL: address, HTTP: http.DefaultClient}, To: place.Folder(dir), Start: at.UnixMilli(), End: math.MaxInt64,
			Parallel: 3, BlockBytes: 1 << 20, ReadBytes: 8000, Logger: slog.Default(), Progress: func(float64) {},
		}
		_, err = job.Run(t.Context())
		require.NoError(t, err)
		requireExported(t, dir, sent...)
	})

	t.Run("from before 1970", func(t *testing.T) {
		dir, rain := t.TempDir(), harness.Series(time.Unix(0, 0).Add(-50*time.Hour), 12*time.Hour, 8, count, "rain")
		c.Backfill(rain).OK()
		require.Contains(t, export(dir, "--end", "1970-01-05"), "wrote 8 samples")
		require.Contains(t, export(dir, "--end", "1970-01-05"), "wrote 0 samples")
		requireExported(t, dir, rain)
	})
}

func TestAnExportGoesOnAfterASplit(t *testing.T) {
	t.Parallel()
	c, dir := harness.Up(t, "--stores", "3", "--queries", "1"), t.TempDir()
	c.Backfill(harness.Sample(origin, 1, "x")).OK()
	export := fanout("export", "--url", c.URL, "--to", dir)
	require.Contains(t, harness.MustRun(t, export...), "wrote 1 samples")
	harness.MustRun(t, fanout("resize", "--dir", c.Dir, "--stores", "6")...)
	require.Contains(t, harness.MustRun(t, export...), "wrote 0 samples")
	records, err := filepath.Glob(filepath.Join(dir, "fanout-export-*"))
	require.NoError(t, err)
	require.Len(t, records, 1)
}

package e2e

import (
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/exporter"
	"github.com/fanoutdb/fanout/internal/cli/remoteread"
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

	// inParts makes reads that hold a few dozen series.
	inParts := func(t *testing.T, metric string, from time.Time) (dir string) {
		address, err := url.Parse(c.URL)
		require.NoError(t, err)
		dir = t.TempDir()
		job := exporter.Job{
			From: &client.Client{URL: address, HTTP: http.DefaultClient}, To: place.Folder(dir), Start: from.UnixMilli(), End: math.MaxInt64,
			Match:    []remoteread.Selector{{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}},
			Parallel: 3, BlockBytes: 1 << 20, ReadBytes: 8000, Logger: slog.Default(), Progress: func(float64) {},
		}
		_, err = job.Run(t.Context())
		require.NoError(t, err)
		return dir
	}

	t.Run("in parts that only a dotted label tells apart", func(t *testing.T) {
		var sent []prompb.TimeSeries
		for i := range 100 {
			sent = append(sent, harness.Sample(origin, 1, "requests", "k8s.pod.name", fmt.Sprint(i)))
		}
		c.Backfill(sent...).OK()
		requireExported(t, inParts(t, "requests", origin), sent...)
	})

	t.Run("of an HA pair, merged or by sender", func(t *testing.T) {
		at := time.Now().Add(-time.Minute)
		merged := []prompb.TimeSeries{harness.Sample(at, 1, "m", "__replica__", "a"), harness.Sample(at, 1, "m", "__replica__", "b"), harness.Sample(at, 1, "m", "cluster", "eu")}
		c.Write(merged...).OK()
		var copies []prompb.TimeSeries
		for i := range 50 {
			merged = append(merged, harness.Sample(at, 1, "m", "cluster", "eu", "pod", fmt.Sprint(i)))
			for _, sender := range []string{"a", "b"} {
				copies = append(copies, harness.Sample(at, 1, "m", "cluster", "eu", "pod", fmt.Sprint(i), "__replica__", sender))
			}
		}
		c.Write(copies...).OK()
		requireExported(t, inParts(t, "m", at), merged...)

		dir := t.TempDir()
		export(dir, "--match", `m{__replica__="a"}`, "--match", `m{__replica__="b"}`)
		requireExported(t, dir, append(copies, merged[:2]...)...)
	})

	t.Run("that another user may read", func(t *testing.T) {
		c.Backfill(harness.Sample(origin, 1, "shared")).OK()
		dir := t.TempDir()
		export(dir, "--match", "shared", "--start", harness.Seconds(origin))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "usual"), nil, 0o666))
		usual, err := os.Stat(filepath.Join(dir, "usual"))
		require.NoError(t, err)
		require.NoError(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() && filepath.Dir(path) != dir {
				require.Equal(t, usual.Mode(), info.Mode(), path)
			}
			return err
		}))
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

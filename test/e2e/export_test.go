package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/client"
	"github.com/fanoutdb/fanout/internal/cli/exporter"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/test/harness"
)

// exported counts each series' samples in every block of a folder, so that one in two blocks counts twice.
func exported(t *testing.T, dir string) (samples map[string]int, blocks int) {
	metas, err := filepath.Glob(filepath.Join(dir, "*", "meta.json"))
	require.NoError(t, err)
	samples = map[string]int{}
	for _, meta := range metas {
		block, err := tsdb.OpenBlock(nil, filepath.Dir(meta), nil, nil)
		require.NoError(t, err)
		querier, err := tsdb.NewBlockQuerier(block, block.MinTime(), block.MaxTime()-1)
		require.NoError(t, err)
		set := querier.Select(t.Context(), false, nil, labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+"))
		for set.Next() {
			for it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone; {
				samples[set.At().Labels().String()]++
			}
		}
		require.NoError(t, errors.Join(set.Err(), querier.Close(), block.Close()))
	}
	return samples, len(metas)
}

func countsOf(all ...prompb.TimeSeries) map[string]int {
	counts := map[string]int{}
	for _, s := range all {
		counts[s.ToLabels(new(labels.ScratchBuilder), nil).String()] += len(s.Samples) + len(s.Histograms)
	}
	return counts
}

// failingPlace fails once it has changed so many files.
type failingPlace struct {
	place.Place
	left *int
}

var errPlace = errors.New("the place has failed")

func (f failingPlace) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if *f.left--; *f.left < 0 {
		return errPlace
	}
	return f.Place.Put(ctx, key, r, size)
}

func (f failingPlace) Remove(ctx context.Context, key string) error {
	if *f.left--; *f.left < 0 {
		return errPlace
	}
	return f.Place.Remove(ctx, key)
}

func TestExport(t *testing.T) {
	t.Parallel()
	skipAmid(t, "retired", "a backfill waits until the shards have moved")
	c, history := small(t), everyKindOfSample() // which crosses a midnight
	c.Backfill(history...).OK()
	export := func(dir string, args ...string) string {
		return harness.MustRun(t, append(fanout("export", "--url", c.URL, "--to", dir), args...)...)
	}

	t.Run("Prometheus answers alike from the blocks", func(t *testing.T) {
		dir, addr := filepath.Join(t.TempDir(), "new"), harness.FreeAddress(t)
		output := export(dir)
		require.Contains(t, output, "100%")
		require.Contains(t, output, "wrote 3,360 samples in 2 blocks")
		require.Contains(t, export(dir), "wrote 0 samples in 0 blocks")
		harness.Start(t, harness.Need(t, "prometheus"), "--config.file", file(t, ""), "--storage.tsdb.path", dir,
			"--web.listen-address", addr, "--enable-feature", "native-histograms")
		prometheus := harness.NewClient(t, "http://"+addr)
		harness.Eventually(t, func() error { return prometheus.Get("/-/ready").Err() })
		requireSameHistory(t, c.Client, prometheus)
	})

	t.Run("selectors that overlap, and a time that grows", func(t *testing.T) {
		dir, match := t.TempDir(), []string{"--match", `{instance=~"ü [12]"}`, "--match", `float_1{instance=~"ü [14]"}`}
		export(dir, append(match, "--start", harness.Seconds(origin.Add(time.Minute)), "--end", harness.Seconds(origin.Add(2*time.Minute)))...)
		want := countsOf(history[1], history[2], history[4])
		got, _ := exported(t, dir)
		require.Len(t, got, len(want))
		for name := range want {
			require.Equal(t, 4, got[name], name)
		}
		export(dir, match...)
		got, _ = exported(t, dir)
		require.Equal(t, want, got)
	})

	t.Run("in small parts, stopped after each file", func(t *testing.T) {
		address, err := url.Parse(c.URL)
		require.NoError(t, err)
		dir := t.TempDir()
		for allowed := 0; ; allowed++ {
			left := allowed
			job := exporter.Job{
				From: &client.Client{URL: address, HTTP: http.DefaultClient}, To: failingPlace{place.Folder(dir), &left}, Start: math.MinInt64, End: math.MaxInt64,
				Parallel: 3, BlockBytes: 6000, ReadBytes: 8000, Logger: slog.Default(), Progress: func(float64) {},
			}
			if _, err := job.Run(t.Context()); !errors.Is(err, errPlace) {
				require.NoError(t, err)
				break
			}
		}
		got, blocks := exported(t, dir)
		require.Equal(t, countsOf(history...), got)
		require.Greater(t, blocks, 2)
	})

	t.Run("an open day is written again", func(t *testing.T) {
		dir, now := t.TempDir(), time.Now()
		var sent []prompb.TimeSeries
		for i := range 2 {
			sent = append(sent, harness.Sample(now.Add(time.Duration(i-5)*time.Second), 1, "live", "n", fmt.Sprint(i)))
			c.Write(sent[i]).OK()
			require.Contains(t, export(dir, "--match", "live"), "could still arrive")
			got, _ := exported(t, dir)
			require.Equal(t, countsOf(sent...), got)
		}
	})
}

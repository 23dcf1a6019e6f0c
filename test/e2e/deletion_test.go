package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/faults"
	"github.com/fanoutdb/fanout/test/harness"
)

const deletePath, cleanPath = "/api/v1/admin/tsdb/delete_series", "/api/v1/admin/tsdb/clean_tombstones"

func deleteSeries(t *testing.T, c harness.Client, params ...string) {
	t.Helper()
	require.Equal(t, http.StatusNoContent, c.Post(deletePath, params...).OK().Code)
}

// logins returns 30 series of ones, each with two days of samples up to end.
func logins(end time.Time, user string) (series []prompb.TimeSeries) {
	for i := range 30 {
		series = append(series, harness.Series(end.Add(-48*time.Hour), 5*time.Minute, 577, func(int) float64 { return 1 }, "logins", "i", fmt.Sprint(i), "user", user))
	}
	return series
}

func TestDeletedSeriesAreGoneForGood(t *testing.T) {
	t.Parallel()
	const secret = "leaked-hunter2"
	dir, end := t.TempDir(), time.Now().Truncate(5*time.Minute)
	c := harness.UpIn(t, dir, "--stores", "3", "--web.enable-admin-api")
	answers := func(c harness.Client) (all []string) {
		for _, query := range []string{`sum by (user) (logins)`, `sum by (user) (rate(logins[10m]))`} {
			all = append(all, c.QueryRange(query, end.Add(-48*time.Hour), end, 5*time.Minute).Result())
		}
		for _, path := range []string{"/api/v1/series", "/api/v1/label/user/values"} {
			all = append(all, c.Get(path, "match[]", "logins").OK().Body)
		}
		return all
	}
	c.Backfill(logins(end, "kept")...).OK()
	before := answers(c.Client)
	requireGone := func(c *harness.Cluster) {
		t.Helper()
		for _, via := range []harness.Client{c.Client, c.Via("query-1"), c.Uncached(), c.Strong()} {
			require.Equal(t, before, answers(via))
			require.NotContains(t, via.Get("/api/v1/status/tsdb").OK().Body, secret)
		}
	}
	c.Backfill(logins(end, secret)...).OK()
	harness.MustRun(t, fanout("backup", "--url", c.URL, "--to", t.TempDir())...) // which flushes
	c.Write(harness.Sample(end.Add(-10*time.Minute), 1, "logins", "user", secret)).OK()
	for _, name := range []string{"query-0", "query-1", "store-0"} {
		harness.Eventually(t, func() error {
			require.NotEqual(t, before, answers(c.Via("query-0")))
			require.NotEqual(t, before, answers(c.Via("query-1")))
			if faults.FilesWith(c.Node(name).Data, secret) == nil {
				return fmt.Errorf("%s has yet to save the label", name)
			}
			return nil
		})
	}

	deleteSeries(t, c.Client, "match[]", `{user="`+secret+`", i=~"1.*"}`, "match[]", `logins{user!="kept", i!~"1."}`)
	requireGone(c)
	require.Equal(t, http.StatusNoContent, c.Do(http.MethodPut, cleanPath, nil).OK().Code)
	for _, name := range []string{"store-0", "store-1", "store-2"} {
		require.Empty(t, faults.FilesWith(c.Node(name).Data, secret))
	}
	harness.Eventually(t, func() error {
		if files := faults.FilesWith(dir, secret); files != nil {
			return fmt.Errorf("the label is still in %v", files)
		}
		return nil
	})
	requireGone(c)

	kill(t, c, "store-1")
	require.NoError(t, os.RemoveAll(c.Node("store-1").Data))
	requireRefusal(t, c.Post(deletePath, "match[]", "logins"), http.StatusServiceUnavailable, "nothing was deleted")
	c.Restart("store-1")
	awaitWhole(t, c)
	c.Backfill(logins(end, secret)...).OK()
	require.EqualValues(t, 60, c.Query("sum(logins)", end).Vector()[0].Value)
	harness.MustRun(t, fanout("resize", "--dir", dir, "--stores", "6")...)
	harness.Eventually(t, func() error { return c.Post(deletePath, "match[]", `{user=~"leaked.+"}`).Err() })
	requireGone(c)

	backup, elsewhere := t.TempDir(), t.TempDir()
	harness.MustRun(t, fanout("backup", "--url", c.URL, "--to", backup)...)
	kill(t, c, "store-1") // which this test has started
	c.Stop()
	harness.MustRun(t, fanout("restore", "--from", backup, "--dir", elsewhere)...)
	for _, dir := range []string{dir, elsewhere} {
		c = harness.UpIn(t, dir, "--web.enable-admin-api")
		requireGone(c)
		late := logins(end, secret)
		for i := range late {
			late[i].Samples = late[i].Samples[len(late[i].Samples)-1:]
		}
		requireRefusal(t, c.Write(late...), http.StatusBadRequest, "refused 30 of the request's samples")
		requireGone(c)
		c.Post(cleanPath).OK()
		require.Empty(t, faults.FilesWith(dir, secret))
		c.Stop()
	}
}

func TestSeriesAreDeletedWhileShardsSplitAndMove(t *testing.T) {
	t.Parallel()
	c, at := harness.Up(t, "--stores", "3", "--web.enable-admin-api"), time.Now().Add(-3*time.Hour)
	c.Backfill(flood(at, 200, "kept", "m")...).OK()
	var resized atomic.Bool
	var resizing sync.WaitGroup
	defer resizing.Wait()
	resizing.Go(func() {
		defer resized.Store(true)
		output, err := harness.Run(t, fanout("resize", "--dir", c.Dir, "--stores", "9")...)
		assert.NoError(t, err, output)
	})
	requireCount := func(want int) {
		for _, name := range []string{"query-0", "query-1"} {
			harness.Eventually(t, func() error {
				reply := c.Via(name).Query("m", at)
				if reply.Err() == nil {
					require.Len(t, reply.Vector(), want)
				}
				return reply.Err()
			})
		}
	}
	for last := false; !last; {
		last = resized.Load()
		harness.Eventually(t, func() error { return c.Backfill(flood(at, 200, "doomed", "m")...).Err() })
		requireCount(400)
		harness.Eventually(t, func() error { return c.Post(deletePath, "match[]", `{job="doomed"}`).Err() })
		requireCount(200)
	}
}

func TestADeletionTakesOnlyWhatItClearlyNames(t *testing.T) {
	t.Parallel()
	c, end := small(t, "--tenants", "--web.enable-admin-api"), time.Now().Truncate(time.Second)
	start, tenants := end.Add(-48*time.Hour), []string{"a", "b", "anonymous"}
	for _, tenant := range tenants {
		of(c.Client, tenant).Backfill(append(logins(end, "x"), harness.Sample(end, 1, "logins", "user", "brief"))...).OK()
	}
	requireCounts := func(want ...int) {
		t.Helper()
		for i, tenant := range tenants {
			require.Len(t, of(c.Client, tenant).Query("logins", end).Vector(), want[i], tenant)
		}
	}
	a := of(c.Client, "a")
	for cause, params := range map[string][]string{
		"no match[]":             {"start", "0"},
		`logins{`:                {"match[]", "logins", "match[]", "logins{"},
		`{user=}`:                {"match[]", "logins{user=}"},
		"{}":                     {"match[]", "{}"},
		"match[]":                {"match[]", ""},
		"non-empty matcher":      {"match[]", `{user=~".*"}`},
		"missing closing":        {"match[]", `logins{user=~"("}`},
		"logins[5m]":             {"match[]", "logins[5m]"},
		"yesterday":              {"match[]", "logins", "end", "yesterday"},
		"strat":                  {"match[]", "logins", "strat", "0"},
		"more than once":         {"match[]", "logins", "start", "0", "start", harness.Seconds(end)},
		"must not be before":     {"match[]", "logins", "start", "2", "end", "1"},
		`user=\"x\"}, which has`: {"match[]", "logins", "start", harness.Seconds(start.Add(time.Millisecond))},
		"only whole series":      {"match[]", "logins", "end", harness.Seconds(end.Add(-time.Millisecond))},
	} {
		requireRefusal(t, a.Post(deletePath, params...), http.StatusBadRequest, cause)
	}
	inURL := deletePath + "?" + url.Values{"match[]": {"logins"}}.Encode()
	requireRefusal(t, a.With("Content-Type", "application/json").Do(http.MethodPost, inURL, []byte(`{"end": 1}`)), http.StatusBadRequest, "no form")
	require.Equal(t, http.StatusMethodNotAllowed, a.Do(http.MethodGet, inURL, nil).Code)
	require.Equal(t, http.StatusForbidden, a.With("Origin", "http://localhost").Do(http.MethodPost, inURL, nil).Code)
	deleteSeries(t, a, "match[]", `{__fanout_tenant__="b"}`, "match[]", `{__tenant_id__="b"}`, "match[]", "other")
	deleteSeries(t, a, "match[]", "logins", "end", harness.Seconds(start.Add(-time.Millisecond)))
	requireCounts(31, 31, 31)

	deleteSeries(t, a, "match[]", `{user="x"}`, "start", harness.Seconds(start), "end", harness.Seconds(end))
	requireCounts(1, 31, 31)
	of(c.Client, "anonymous").Do(http.MethodPut, inURL, nil).OK()
	requireCounts(1, 31, 0)

	plain := small(t)
	for _, path := range []string{inURL, cleanPath} {
		requireRefusal(t, plain.Do(http.MethodPost, path, nil), http.StatusForbidden, "--web.enable-admin-api")
	}
}

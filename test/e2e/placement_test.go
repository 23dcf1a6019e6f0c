package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/test/harness"
)

func windowsOf(c harness.Client, job string) (p api.Placement) {
	c.Get("/api/v1/status/placement", "job", job).OK().Data(&p)
	return p
}

func TestASeededClusterGoesOnInItsWindowsAndLimitsMeanWhatTheyDid(t *testing.T) {
	t.Parallel()
	const stores, limit = 12, 500
	dir := t.TempDir()
	harness.MustRun(t, lab("seed", "--dir", dir, "--stores", strconv.Itoa(stores), "--history", "10m", "--short-history", "1m", "--placement", "windows", "--kubernetes")...)
	c := harness.UpIn(t, dir)
	require.True(t, windowsOf(c.Client, "").Windows, "the seeder's placement becomes the setting")

	// Each seeded series is found again, so none is there twice.
	const seeded = `{__name__=~"up|container_memory_working_set_bytes|http_request_duration_seconds_.+"}`
	var found []map[string]string
	c.Get("/api/v1/series", "match[]", seeded).OK().Data(&found)
	var again []prompb.TimeSeries
	now := time.Now().Add(time.Minute)
	for _, series := range found {
		var pairs []string
		for name, value := range series {
			if name != "__name__" {
				pairs = append(pairs, name, value)
			}
		}
		again = append(again, harness.Sample(now, 1, series["__name__"], pairs...))
	}
	const stored = `count(count_over_time(up[1h])) + count(count_over_time(http_request_duration_seconds_bucket[1h]))`
	before := c.Strong().Query(stored, now).Result()
	c.Write(again...).OK()
	require.Equal(t, before, c.Strong().Query(stored, now).Result())

	c.Write(harness.Sample(now, 1, "up", "job", "small")).OK()
	small := windowsOf(c.Client, "small").Job
	require.Equal(t, 1, small.Generations)
	require.Len(t, small.Newest, 6)
	require.Contains(t, harness.MustRun(t, harness.Program("fanout"), "placement", "--url", c.URL, "--job", "small"), small.Newest[0])

	changeSettings(t, c.Client, "--max-series-per-job", strconv.Itoa(limit))
	admitted := 0
	for ; ; admitted += 100 {
		var burst []prompb.TimeSeries
		for i := range 100 {
			burst = append(burst, harness.Sample(now, 1, "runaway", "job", "small", "id", fmt.Sprint(admitted+i)))
		}
		r := c.Write(burst...)
		if r.Code == http.StatusBadRequest {
			require.Contains(t, r.Body, "--max-series-per-job")
			break
		}
		r.OK()
	}
	require.Greater(t, admitted, stores*limit*3/4, "the limit is for each shard of the cluster, and not of the job's first window")
	require.Len(t, windowsOf(c.Client, "small").Job.Newest, stores)
}

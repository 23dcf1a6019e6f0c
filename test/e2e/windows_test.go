package e2e

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

// A ratio is worked out within each shard, so it has all its series only if each pair shares one.
func TestAJobOutgrowsItsWindowWhileTwoNodesWriteIt(t *testing.T) {
	t.Parallel()
	const pods, perPod = 100, 60
	c := harness.Up(t, "--stores", "6", "--queries", "2", "--placement", "windows")
	scrape := func(at time.Time, nodes map[string]string) {
		var senders sync.WaitGroup
		for metric, node := range nodes {
			var all []prompb.TimeSeries
			for i := range pods * perPod {
				all = append(all, harness.Sample(at, 1, metric, "job", "large", "instance", fmt.Sprint(i/perPod), "path", fmt.Sprint(i%perPod)))
			}
			senders.Go(func() {
				for some := range slices.Chunk(append(all, harness.Sample(at, 1, metric, "job", "small")), 250) {
					assert.NoError(t, c.Via(node).Write(some...).Err())
				}
			})
		}
		senders.Wait()
	}
	first := time.Now().Add(-time.Minute)
	scrape(first, map[string]string{"errors": "query-0", "requests": "query-1"})
	c.Signal(syscall.SIGKILL, "query-1")
	c.Restart("query-1")
	scrape(first.Add(15*time.Second), map[string]string{"errors": "query-1", "requests": "query-0"})

	strong := c.Strong().Uncached()
	require.EqualValues(t, pods*perPod+1, strong.Query(`count(errors / requests)`, time.Now()).Vector()[0].Value)
	require.EqualValues(t, 2*(pods*perPod+1), strong.Query(`sum(count_over_time(errors[5m]))`, time.Now()).Vector()[0].Value)
	require.Equal(t, len(c.Shards), strong.Query(`count(errors{job="large"})`, time.Now()).Stats().Shards)
	require.Regexp(t, `fanout_ingest_located_series_total{found="true"} [1-9]`, c.Via("query-1").Get("/metrics").Body)
}

package upgrade

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/faults"
	"github.com/fanoutdb/fanout/test/harness"
)

// writeDescribed sends a sample of a metric, with an exemplar and a help text that both have some word.
func writeDescribed(t *testing.T, c harness.Client, metric, word string) {
	series := harness.Sample(time.Now(), 1, metric)
	series.Exemplars = []prompb.Exemplar{{Labels: []prompb.Label{{Name: "id", Value: word}}, Timestamp: series.Samples[0].Timestamp}}
	body, err := (&prompb.WriteRequest{
		Timeseries: []prompb.TimeSeries{series},
		Metadata:   []prompb.MetricMetadata{{MetricFamilyName: metric, Type: prompb.MetricMetadata_GAUGE, Help: word}},
	}).Marshal()
	require.NoError(t, err)
	harness.Eventually(t, func() error {
		return c.With("Content-Type", "application/x-protobuf").Do(http.MethodPost, "/api/v1/write", snappy.Encode(nil, body)).Err()
	})
}

func TestASeriesIsDeletedAndWrittenAgainAtEachStepFromVersion3(t *testing.T) {
	t.Parallel()
	checkDeletions(t, harness.Version3)
}

func TestASeriesIsDeletedAndWrittenAgainAtEachStepFromVersion4(t *testing.T) {
	t.Parallel()
	checkDeletions(t, harness.Version4)
}

func checkDeletions(t *testing.T, from harness.Release) {
	old, next := from.Program(t), harness.Program("fanout-quick")
	c := harness.UpInstalled(t, old, t.TempDir(), "--stores=3", "--web.enable-admin-api")
	const admin = "/api/v1/admin/tsdb/"
	nodes, words := []string{"query-0", "query-1"}, 0
	use := func(step string) {
		harness.Eventually(t, func() error {
			found := c.Get("/api/v1/query_exemplars", "query", "kept or other").Body
			if !strings.Contains(found, "lasting") || !strings.Contains(found, "enduring") {
				return fmt.Errorf("%s: the exemplars from the last release are %s", step, found)
			}
			return nil
		})
		for i, writer := range nodes {
			words++
			word, other := fmt.Sprintf("leaked-%d.", words), c.Via(nodes[1-i])
			writeDescribed(t, c.Via(writer), "m", word)
			harness.Eventually(t, func() error {
				exemplars, metadata := other.Get("/api/v1/query_exemplars", "query", "m").Body, other.Get("/api/v1/metadata").Body
				if !strings.Contains(exemplars, word) || !strings.Contains(metadata, word) || !strings.Contains(metadata, "lasting") {
					return fmt.Errorf("%s: after a write to %s, the other has %s and %s", step, writer, exemplars, metadata)
				}
				return other.Strong().Query("m", time.Now()).Err()
			})
			require.EqualValues(t, 1, other.Strong().Query("count_over_time(m[1h])", time.Now()).Vector()[0].Value, step)
			harness.Eventually(t, func() error { return other.Post(admin+"delete_series", "match[]", "m").Err() })
			harness.Eventually(t, func() error { return other.Post(admin + "clean_tombstones").Err() })
		}
	}
	writeDescribed(t, c.Client, "kept", "lasting")
	writeDescribed(t, c.Via("query-1"), "other", "enduring")
	harness.Eventually(t, func() error {
		if faults.FilesWith(c.Node("query-1").Data, "lasting") == nil {
			return fmt.Errorf("query-1 has yet to save the metadata")
		}
		return nil
	})
	replace(c, next, "store-0", "query-0")
	use("one zone")
	replace(c, old, "store-0")
	use("a new query node and old stores")
	replace(c, old, "query-0")
	use("back")
	replace(c, next, "store-0", "store-1", "store-2", "query-1")
	use("an old query node and new stores")
	harness.MustRun(t, old, "settings", "--url", c.URL, "--retention", "60d")
	replace(c, next, "query-0")
	use("all zones")
	for _, setting := range []string{"--exemplar-memory=16MiB", "--placement=windows"} { // which came with version 4
		output, _ := harness.Run(t, next, "settings", "--url", c.URL, setting)
		require.Equal(t, from == harness.Version3, strings.Contains(output, "--finish"), output)
	}
	harness.MustRun(t, next, "upgrade", "--url", c.URL, "--finish")
	use("finished")
	for _, n := range c.Nodes {
		require.Empty(t, faults.FilesWith(n.Data, "leaked-"))
		require.NoDirExists(t, filepath.Join(n.Data, "exemplars"))
	}
}

// replace kills some nodes, and starts them with another program.
func replace(c *harness.Cluster, program string, names ...string) {
	c.Signal(syscall.SIGKILL, names...)
	for _, name := range names {
		c.Node(name).Argv[0] = program
	}
	c.Restart(names...)
}

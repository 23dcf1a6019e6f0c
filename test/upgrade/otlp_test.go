package upgrade

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestOnlyANewClusterHasMimirsNamesAtMimirsPath(t *testing.T) {
	t.Parallel()
	const mimirs, prometheuss = "/otlp/v1/metrics", "/api/v1/otlp/v1/metrics"
	sent := 0
	nameAt := func(c *harness.Cluster, path string) string {
		sent++
		c.With("Content-Type", "application/json").Do(http.MethodPost, path, fmt.Appendf(nil, `{"resourceMetrics": [{"scopeMetrics": [{"metrics": [
			{"name": "http.sent", "unit": "By", "sum": {"aggregationTemporality": 2, "isMonotonic": true, "dataPoints": [
			{"timeUnixNano": "%d", "asDouble": 1, "attributes": [{"key": "n", "value": {"intValue": "%d"}}]}]}}]}]}]}`, time.Now().UnixNano(), sent)).OK()
		found := c.Strong().Query(fmt.Sprintf(`{n="%d"}`, sent), time.Now().Add(time.Second)).Vector()
		require.Len(t, found, 1)
		return string(found[0].Metric["__name__"])
	}
	small := []string{"--stores=3", "--queries=1"}

	c := harness.UpInstalled(t, harness.Version3.Program(t), t.TempDir(), small...)
	require.Equal(t, "http_sent_bytes_total", nameAt(c, mimirs))
	c.Stop()
	c = harness.UpIn(t, c.Dir, "--retention=40d")
	require.Equal(t, "http_sent_bytes_total", nameAt(c, mimirs))
	c.Stop()

	c = harness.Up(t, append(small, "--retention=40d")...)
	for path, name := range map[string]string{mimirs: "http_sent", "/prometheus" + mimirs + "/": "http_sent", prometheuss: "http_sent_bytes_total", "/v1/metrics": "http_sent_bytes_total"} {
		require.Equal(t, name, nameAt(c, path), path)
	}
	c.Stop()
	c = harness.UpIn(t, c.Dir, "--otlp.translation-strategy=UnderscoreEscapingWithSuffixes")
	require.Equal(t, "http_sent_bytes_total", nameAt(c, mimirs))
}

package upgrade

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestRelabellingGoesOnThroughAnUpgradeFromVersion4(t *testing.T) {
	t.Parallel()
	path, next := filepath.Join(t.TempDir(), "overrides.yaml"), harness.Program("fanout-quick")
	require.NoError(t, os.WriteFile(path, []byte("overrides: {anonymous: {drop_labels: [pod]}}"), 0o600))
	c := harness.UpInstalled(t, harness.Version4.Program(t), t.TempDir(), "--stores=3", "--runtime-config.file", path)
	send := func(node, name, pod string) (status int) {
		sample := harness.Sample(time.Now(), 1, name, "pod", pod)
		harness.Eventually(t, func() error {
			r := c.Via(node).Write(sample)
			if status = r.Code; status == http.StatusServiceUnavailable {
				return r.Err()
			}
			return nil
		})
		time.Sleep(2 * time.Millisecond) // for a time of its own
		return status
	}
	sent := 0
	goOn := func(step string) {
		for _, node := range []string{"query-0", "query-1"} {
			sent++
			require.Equal(t, http.StatusNoContent, send(node, "steady", "a"), step)
		}
	}
	goOn("before")
	replace(c, next, "store-0", "query-0")
	goOn("one zone")
	require.Equal(t, http.StatusNoContent, send("query-0", "early", "a"))
	require.Equal(t, http.StatusBadRequest, send("query-0", "early", "b"))
	replace(c, next, "store-1", "query-1")
	replace(c, next, "store-2")
	goOn("all zones")
	harness.MustRun(t, next, "upgrade", "--url", c.URL, "--finish")
	goOn("finished")
	require.Equal(t, http.StatusNoContent, send("query-0", "late", "a"))
	require.Equal(t, http.StatusBadRequest, send("query-1", "late", "b"))
	require.EqualValues(t, sent, c.Strong().Query("count_over_time(steady[1h])", time.Now()).Vector()[0].Value)
}

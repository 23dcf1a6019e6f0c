package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func lab(args ...string) []string { return append([]string{harness.Program("fanout-lab")}, args...) }

const flagship = "sum by (region) (rate(http_requests_total[5m]))"

func TestFlagshipOnTheSmallFleet(t *testing.T) {
	dir := t.TempDir()
	harness.MustRun(t, lab("seed", "--dir", dir, "--stores", "6", "--dataset", "small")...)
	c := harness.UpIn(t, dir)
	end := time.Now().Add(-time.Minute).Truncate(10 * time.Minute)
	week := func(query string) harness.Response {
		return c.Uncached().QueryRange(query, end.Add(-7*24*time.Hour), end, 10*time.Minute)
	}
	check := lab("check", "--dir", dir, "--query", flagship, "--range", "7d", "--step", "10m")

	harness.MustRun(t, check...)
	healthy := week(flagship)

	c.Signal(syscall.SIGKILL, c.Zone("b")...)
	require.Equal(t, healthy.Result(), week(flagship).Result())
	harness.MustRun(t, check...)
}

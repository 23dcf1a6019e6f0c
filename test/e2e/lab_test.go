package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/test/harness"
)

// The lab fills a build by backfill, so this also holds the writer, the oracle and
// the product to each other on pushers and native histograms.
func TestCostStartsAndFillsABuild(t *testing.T) {
	t.Parallel()
	out := harness.MustRun(t, lab("cost", "--fanout", harness.Program("fanout"), "--stores", "3", "--keep", t.TempDir(), "--runs", "1", "--every-peer",
		"--history", "5m", "--short-history", "15s", "--only", `^now .*(\$native|\$pushed)|^1h /label/job`)...)
	require.Contains(t, out, "3 answers checked; 0 failed or were wrong")
}

// A loadReport is part of what `fanout-lab load` saves.
type loadReport struct {
	Healed  []struct{ Count int }
	Restart *struct{}
	Writes  struct{ MaxLag, SamplesPerSecond float64 }
	Checks  struct {
		Answers, Lookups int
		Steps, Instants  oracle.Tally
		Wrong            []string
	}
}

// runLoad ignores the exit code, since whether the limits hold depends on the machine.
func runLoad(t *testing.T, dir string, flags ...string) (out string, report loadReport) {
	path := filepath.Join(t.TempDir(), "report")
	out, _ = harness.Run(t, append(lab("load", "--dir", dir, "--out", path), flags...)...)
	return out, readLoadReport(t, path, out)
}

// readLoadReport shows what the load printed, if it has left no report.
func readLoadReport(t *testing.T, path, out string) (report loadReport) {
	text, err := os.ReadFile(path + ".json")
	require.NoError(t, err, out)
	require.NoError(t, json.Unmarshal(text, &report))
	return report
}

func TestLoadFromColdThroughAFaultAndARestart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	harness.MustRun(t, lab("seed", "--dir", dir, "--stores", "3", "--history", "1h", "--short-history", "1m")...)
	c := harness.UpIn(t, dir)
	kept := filepath.Join(c.Node("query-0").Data, "kept")
	require.NoError(t, os.WriteFile(kept, nil, 0o644))

	out, report := runLoad(t, dir, "--mix", "day", "--rate", "10", "--rule-rate", "5", "--writes", "long",
		"--no-late-region", "--cold", "--duration", "8s", "--heal-at", "6s", "--restart", "4s", "--checks", "20")
	require.NoFileExists(t, kept, "a cold query node has nothing on its disk")
	require.Regexp(t, `(?s)the fault begins.*the fault ends`, out)
	require.Positive(t, report.Healed[1].Count)
	require.NotNil(t, report.Restart)
	require.Positive(t, report.Checks.Answers)
	require.Empty(t, report.Checks.Wrong)
}

func TestLoadFromPairsSeesOnlyTheLeadersSamples(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	harness.MustRun(t, lab("seed", "--dir", dir, "--stores", "3", "--history", "1h", "--short-history", "1m", "--pairs")...)
	c := harness.UpIn(t, dir)
	began := time.Now()
	_, report := runLoad(t, dir, "--mix", "day", "--rate", "10", "--rule-rate", "5", "--writes", "long",
		"--no-late-region", "--fault", "none", "--warm-up", "1s", "--duration", "5s", "--checks", "20")
	require.Positive(t, report.Checks.Answers)
	require.Empty(t, report.Checks.Wrong)
	live := fmt.Sprintf(`count by (__replica__) (timestamp(http_requests_total{__replica__=~".+"}) > %d)`, began.Unix())
	require.Len(t, c.Strong().Query(live, time.Now()).Vector(), 2)
}

// slowLink passes each write on after a delay, and loses the answer to one in five.
func slowLink(t *testing.T, to string, delay time.Duration) string {
	target, err := url.Parse(to)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var writes atomic.Int64
	proxy.ModifyResponse = func(reply *http.Response) error {
		if writes.Add(1)%5 == 0 {
			reply.StatusCode = http.StatusBadGateway
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-time.After(delay):
			proxy.ServeHTTP(w, r)
		case <-t.Context().Done():
			w.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// The empty caches fill with steps that lack the sender's last minutes. Each later answer must
// have what was acknowledged 30 s before it, so the run is longer than that.
func TestAColdStartBesideALaggingSenderGivesNoWrongStep(t *testing.T) {
	t.Parallel()
	dir, sender := t.TempDir(), harness.FreeAddress(t)
	harness.MustRun(t, lab("seed", "--dir", dir, "--stores", "3", "--history", "2h", "--short-history", "1m", "--late-region", "--end=-5m")...)
	c := harness.UpIn(t, dir)
	link := slowLink(t, c.Node("query-0").URL(), 3*time.Second)
	harness.Start(t, lab("write", "--dir", dir, "--url", link, "--late-region", "--listen", sender)...)
	harness.Eventually(t, func() error { return harness.NewClient(t, "http://"+sender).Get("/").Err() })

	out, report := runLoad(t, dir, "--mix", "people", "--rate", "20", "--rule-rate", "5", "--cold", "--fresh", "--begin", "+1s", "--duration", "45s",
		"--fault", "none", "--writes", "external", "--sender", "http://"+sender, "--checks", "40")
	checks := report.Checks
	t.Logf("%+v, %+v", report.Writes, checks)
	require.Empty(t, checks.Wrong)
	require.Greater(t, report.Writes.MaxLag, 60.0, out)
	require.Positive(t, report.Writes.SamplesPerSecond, out)
	require.Positive(t, min(checks.Steps.Exact, checks.Steps.Bounded, checks.Instants.Exact+checks.Instants.Bounded, checks.Lookups), out)
}

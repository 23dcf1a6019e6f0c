package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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

func TestLoadFromColdThroughAFaultAndARestart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	harness.MustRun(t, lab("seed", "--dir", dir, "--stores", "3", "--history", "1h", "--short-history", "1m")...)
	c := harness.UpIn(t, dir)
	kept := filepath.Join(c.Node("query-0").Data, "kept")
	require.NoError(t, os.WriteFile(kept, nil, 0o644))

	// Whether the limits hold depends on the machine, so the exit code does not count.
	path := filepath.Join(t.TempDir(), "report")
	out, _ := harness.Run(t, lab("load", "--dir", dir, "--out", path, "--mix", "day", "--rate", "10", "--rule-rate", "5", "--writes", "long",
		"--no-late-region", "--cold", "--duration", "8s", "--heal-at", "6s", "--restart", "4s", "--checks", "20")...)
	text, err := os.ReadFile(path + ".json")
	require.NoError(t, err, out)
	var report struct {
		Healed  []struct{ Count int }
		Restart *struct{}
		Checks  struct {
			Answers int
			Wrong   []string
		}
	}
	require.NoError(t, json.Unmarshal(text, &report))
	require.NoFileExists(t, kept, "a cold query node has nothing on its disk")
	require.Regexp(t, `(?s)the fault begins.*the fault ends`, out)
	require.Positive(t, report.Healed[1].Count)
	require.NotNil(t, report.Restart)
	require.Positive(t, report.Checks.Answers)
	require.Empty(t, report.Checks.Wrong)
}

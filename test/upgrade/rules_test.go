package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestTheRulesOfFilesGoOnThroughAnUpgradeFromVersion3(t *testing.T) {
	t.Parallel()
	checkRulesOfFiles(t, harness.Version3)
}

func TestTheRulesOfFilesGoOnThroughAnUpgradeFromVersion4(t *testing.T) {
	t.Parallel()
	checkRulesOfFiles(t, harness.Version4)
}

// Each release takes groups over from the other. At the end only the record has their text.
func checkRulesOfFiles(t *testing.T, from harness.Release) {
	const groups = 8
	text, path := "groups:\n", filepath.Join(t.TempDir(), "rules.yml")
	for i := range groups {
		text += fmt.Sprintf("- {name: g%d, interval: 1s, query_offset: 0s, labels: {g: '%[1]d'}, rules: [{record: beat, expr: vector(1)}, {alert: A, expr: vector(1), for: 1h}]}\n", i)
	}
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	old, next := from.Program(t), harness.Program("fanout-quick")
	c := harness.UpInstalled(t, old, t.TempDir(), "--stores=3", "--rule-files", path)
	m := &team{Client: c.Client, t: t}
	goOn := func() {
		since := harness.Seconds(time.Now().Add(time.Second))
		harness.Eventually(t, func() error {
			if n := m.ask("count(timestamp(ALERTS_FOR_STATE) > " + since + ")"); n != groups {
				return fmt.Errorf("%g groups have gone on", n)
			}
			return nil
		})
	}
	goOn()
	activeAt := m.ask("ALERTS_FOR_STATE")
	for _, step := range []struct{ program, store, query string }{
		{next, "store-0", "query-0"}, {old, "store-0", "query-0"}, {next, "store-0", "query-1"}, {next, "store-1", "query-0"}, {next, "store-2", "query-1"},
	} {
		replace(c, step.program, step.store, step.query)
		goOn()
	}
	harness.MustRun(t, next, "upgrade", "--url", c.URL, "--finish")
	goOn()
	require.NoError(t, os.WriteFile(path, []byte("groups: ["), 0o600))
	replace(c, next, "query-0", "query-1")
	goOn()

	require.Equal(t, activeAt, m.ask("ALERTS_FOR_STATE"))
	for _, metric := range []string{"beat", "ALERTS"} {
		const whole = "count(count_over_time(%s[10m]) == max_over_time(timestamp(%[1]s)[10m:1s]) - min_over_time(timestamp(%[1]s)[10m:1s]) + 1)"
		require.EqualValues(t, groups, m.ask(fmt.Sprintf(whole, metric)), "the series of %s that have no gap", metric)
	}
}

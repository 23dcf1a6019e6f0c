package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/faults"
	"github.com/fanoutdb/fanout/test/harness"
)

// awaitBeat waits for an evaluation of the rule that records beat.
func awaitBeat(t *testing.T, c harness.Client) {
	t.Helper()
	awaitValue(t, c, fmt.Sprintf("count(timestamp(beat) > %d)", time.Now().Unix()+2), 1)
}

func TestADeletionReachesTheStateOfRules(t *testing.T) {
	t.Parallel()
	const secret = "leaked-hunter2"
	dir := t.TempDir()
	c := harness.UpIn(t, dir, "--stores", "3", "--web.enable-admin-api", noOffset, "--rule-files", file(t, `groups: [{name: g, interval: 1s, rules: [
		{alert: Pending, expr: logins > 0, for: 1h}, {alert: Fires, expr: logins > 0}, {alert: Masks, expr: logins > 0, labels: {password: masked}},
		{record: shared, expr: logins > 0}, {record: shared, expr: none}, {record: beat, expr: vector(1)}]}]`))
	for _, value := range []float64{1, 0} {
		c.Write(harness.Sample(time.Now(), value, "logins", "password", secret)).OK()
		awaitValue(t, c.Client, "count(ALERTS) or vector(0)", 3*value)
	}
	c.Stop()
	c = harness.UpIn(t, dir, "--web.enable-admin-api")
	deleteSeries(t, c.Client, "match[]", `{password=~"leaked.*"}`)
	c.Post(cleanPath).OK()
	require.Empty(t, faults.FilesWith(c.Node("store-0").Data, secret))
}

func TestAlertsOutlastSwitchingTenantsOn(t *testing.T) {
	t.Parallel()
	const namesakes = `{name: g, interval: 1s, rules: [{alert: %[1]s, expr: 'up{i="0"}', for: 1h}, {alert: %[1]s, expr: 'up{i="1"}', for: 1h}]}`
	dir, path := t.TempDir(), filepath.Join(t.TempDir(), "anonymous", "rules.yml")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, os.Rename(file(t, "groups: ["+namesakes+"]", "FromFile"), path))
	flags := []string{"--enable-rules-api", noOffset, "--rule-files", path}
	c := harness.UpIn(t, dir, append(flags, "--stores", "3")...)
	c.Write(harness.Sample(time.Now(), 1, "up", "i", "0"), harness.Sample(time.Now(), 1, "up", "i", "1")).OK()
	postGroup(c.Client, "alerts", fmt.Sprintf(namesakes, "Loaded")).OK()
	postGroup(c.Client, "beat", "{name: g, interval: 1s, rules: [{record: beat, expr: vector(1)}]}").OK()
	awaitValue(t, c.Client, "count(ALERTS_FOR_STATE)", 4)
	awaitBeat(t, c.Client)
	began := c.Strong().Query("sum(ALERTS_FOR_STATE)", time.Now()).OK().Vector()[0].Value
	c.Stop()

	heir := of(harness.UpIn(t, dir, append(flags, "--tenants")...).Client, "anonymous")
	awaitBeat(t, heir)
	awaitBeat(t, heir)
	require.Equal(t, began, heir.Query("sum(ALERTS_FOR_STATE)", time.Now()).OK().Vector()[0].Value)
}

func TestATenantsLastGroupEndsThoughTheNodesRestart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := harness.UpIn(t, dir, "--stores", "3", "--tenants", "--enable-rules-api", noOffset)
	postGroup(of(c.Client, "a"), "main", "{name: g, interval: 2s, rules: [{record: beat, expr: vector(1)}, {alert: A, expr: beat}]}").OK()
	const live = `count({__name__=~"beat|ALERTS"}) or vector(0)`
	awaitValue(t, of(c.Client, "a"), live, 2)
	awaitBeat(t, of(c.Client, "a"))
	of(c.Client, "a").Do("DELETE", rulesAt("main"), nil).OK()
	c.Stop()
	awaitValue(t, of(harness.UpIn(t, dir, "--tenants").Client, "a"), live, 0)
}

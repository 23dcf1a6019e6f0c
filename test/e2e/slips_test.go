package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

func TestAnAdminsSlipsAreUnderstoodOrChangeNothing(t *testing.T) {
	t.Parallel()
	c, now := small(t, "--tenants", "--web.enable-admin-api", "--enable-rules-api"), time.Now().Truncate(time.Second)
	a, yesterday := of(c.Client, "a").Strong(), now.Add(-24*time.Hour)
	a.Write(harness.Sample(now, 1, "m", "i", "a;b")).OK()
	for cause, end := range map[string]any{"milliseconds": yesterday.UnixMilli(), "nanoseconds": yesterday.UnixNano(), "empty": ""} {
		requireRefusal(t, a.Post(deletePath, "match[]", "m", "end", fmt.Sprint(end)), http.StatusBadRequest, cause)
	}
	require.Len(t, a.Query("m", now).Vector(), 1)
	a.With("Content-Type", "application/x-www-form-urlencoded").Do(http.MethodPut, deletePath, []byte(`match[]=m{i="a;b"}&start=0&end=9999999999999`)).OK()
	require.Empty(t, a.Query("m", now).Vector())

	const name = "on call \U0001F468\u200d\U0001F692"
	const group = "name: " + name + "\nrules:\n- alert: A\n  expr: up\n  annotations:\n    steps: >\n      * one\n        and more\n      * two\n---\n"
	postGroup(a, "n", group).OK()
	requireRefusal(t, postGroup(a, "n", "# to do"), http.StatusBadRequest, "it is empty")
	require.Equal(t, fromYAML[rulefmt.RuleGroup](t, group), fromYAML[rulefmt.RuleGroup](t, a.Get(rulesAt("n", name)).OK().Body))

	failsWith(t, "--all-tenants", fanout("settings", "--url", c.URL, "--tenant", "*", "--max-series", "5k")...)
	failsWith(t, "it is empty", fanout("spread", "--url", c.URL, "--topology", file(t, ""))...)
}

func TestANewStoreNeedsAPlainNameAndItsOwnAddress(t *testing.T) {
	t.Parallel()
	path := file(t, "%s", harness.MustRun(t, fanout("topology", "--store", "m1", "--store", "m2", "--store", "m3", "--query", "m1")...))
	for store, cause := range map[string]string{"new,a,m1": "store-0 and new would both listen", "new,a,m4,m1:9190": "query-0 and new", `"new",a,m4`: "quote"} {
		failsWith(t, cause, fanout("rebalance", "--topology", path, "--add", store)...)
	}
	failsWith(t, "x and y", fanout("rebalance", "--topology", path, "--add", "x,a,m4", "--add", "y,b,m4")...)
	require.Equal(t, 1, loadTopology(t, path).Version)
	harness.MustRun(t, fanout("rebalance", "--topology", path, "--add", "new,a,m1", "--retire", "store-0")...)
}

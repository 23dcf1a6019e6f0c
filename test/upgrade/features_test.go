package upgrade

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/test/harness"
)

const (
	seriesOfATarget = 40
	rulesPath       = "/prometheus/config/v1/rules/team"
)

// A team is a tenant with an HA pair and a recording rule.
type team struct {
	harness.Client
	t       *testing.T
	value   float64 // of its samples
	scrapes int
}

func (m *team) target(at time.Time, name string, more ...string) (series []prompb.TimeSeries) {
	for i := range seriesOfATarget {
		series = append(series, harness.Sample(at, m.value, name, append([]string{"i", fmt.Sprint(i)}, more...)...))
	}
	return series
}

func (m *team) scrape() {
	began := time.Now()
	for i, sender := range []string{"first", "second"} {
		at, target := began.Add(time.Duration(i)*time.Millisecond), []string{"job", "node", "instance", "host", "cluster", "prod", "__replica__", sender}
		series := append(m.target(at, "paired", target...), harness.Sample(at, 1, "up", target...))
		harness.Eventually(m.t, func() error { return m.Write(series...).Err() })
	}
	m.scrapes++
}

func (m *team) ask(query string) (value float64) {
	var reply harness.Response
	harness.Eventually(m.t, func() error {
		reply = m.Strong().Query(query, time.Now())
		return reply.Err()
	})
	for _, s := range reply.Vector() {
		value += float64(s.Value)
	}
	return value
}

func (m *team) check(step string) {
	require.EqualValues(m.t, seriesOfATarget, m.ask("count(last_over_time(paired[1h]))"), step)
	require.Equal(m.t, float64(seriesOfATarget*m.scrapes)*m.value, m.ask("sum_over_time(paired[1h])"), step)
	harness.Eventually(m.t, func() error { return m.Get(rulesPath + "/totals").Err() })
}

func TestPairsTenantsRulesDeletionsAndSplitsOutlastAnUpgradeFromVersion3(t *testing.T) {
	t.Parallel()
	checkFeatures(t, harness.Version3)
}

func TestPairsTenantsRulesDeletionsAndSplitsOutlastAnUpgradeFromVersion4(t *testing.T) {
	t.Parallel()
	checkFeatures(t, harness.Version4)
}

func checkFeatures(t *testing.T, from harness.Release) {
	old, next := from.Program(t), harness.Program("fanout-quick")
	c := harness.UpInstalled(t, old, t.TempDir(), "--stores=3", "--tenants", "--enable-rules-api", "--web.enable-admin-api")
	teams := []*team{
		{Client: c.Via("query-0").With("X-Scope-OrgID", "a"), t: t, value: 1},
		{Client: c.Via("query-1").With("X-Scope-OrgID", "b"), t: t, value: 1000},
	}
	for _, m := range teams {
		m.Do(http.MethodPost, rulesPath, []byte("{name: totals, interval: 1s, query_offset: 1s, rules: [{record: total, expr: sum(paired)}]}")).OK()
	}
	steps := 0
	use := func(step string) { // Both teams write the same series, of which the first deletes its own, and then a shard splits.
		steps++
		for _, m := range teams {
			m.scrape()
			series := m.target(time.Now(), "doomed", "step", step)
			harness.Eventually(t, func() error { return m.Write(series...).Err() })
		}
		harness.Eventually(t, func() error {
			return teams[0].Post("/api/v1/admin/tsdb/delete_series", "match[]", fmt.Sprintf("doomed{step=%q}", step)).Err()
		})
		splitTo(t, c, 3+steps)
		for i, m := range teams {
			m.check(step)
			require.EqualValues(t, i*steps*seriesOfATarget, m.ask("count_over_time(doomed[1h])"), step)
		}
	}

	use("the last release")
	replace(c, next, "store-0", "query-0")
	use("one zone")
	replace(c, old, "store-0", "query-0")
	use("back")
	replace(c, next, "store-0")
	replace(c, next, "store-1", "query-1")
	use("two zones")
	replace(c, next, "store-2", "query-0")
	use("all zones")
	scraped := time.Now()
	harness.MustRun(t, next, "upgrade", "--url", c.URL, "--finish")
	time.Sleep(time.Until(scraped.Add(pairs.Spacing * time.Millisecond))) // or the next scrape would be too close to the last to show
	use("finished")
	replace(c, next, "store-0", "store-1", "store-2", "query-0", "query-1")
	restarted := time.Now()
	use("restarted")
	for _, m := range teams {
		harness.Eventually(t, func() error {
			if total := m.ask("total and timestamp(total) > " + harness.Seconds(restarted)); total != seriesOfATarget*m.value {
				return fmt.Errorf("the rule has recorded %g", total)
			}
			return nil
		})
	}
	for _, n := range c.Role(topology.Store) {
		require.NotRegexp(t, `(?m)^fanout_shard_disagreements_total\S* [1-9]`, c.Via(n.Name).Get("/metrics").OK().Body)
	}
}

func splitTo(t *testing.T, c *harness.Cluster, shards int) {
	path := filepath.Join(c.Dir, launch.TopologyFile)
	before, err := topology.Load(path)
	require.NoError(t, err)
	after, err := before.SplitTo(shards)
	require.NoError(t, err)
	require.NoError(t, after.Save(path))
	harness.Eventually(t, func() error {
		status, _ := harness.Run(t, c.Node("query-0").Argv[0], "status", "--url", c.URL)
		if !strings.Contains(status, fmt.Sprintf("All %d shards have a leader and 3 replicas", shards)) {
			return fmt.Errorf("the split has not ended: %s", status)
		}
		return nil
	})
}

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/rules"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/test/harness"
)

// noOffset is for tests that would otherwise wait 30 s for each change.
const noOffset = "--rule-query-offset=0s"

func ruleGroups(c harness.Client, params ...string) ([]rules.GroupStatus, error) {
	var reply struct {
		Data struct{ Groups []rules.GroupStatus }
	}
	r := c.Get("/api/v1/rules", params...)
	if r.Err() != nil {
		return nil, r.Err()
	}
	return reply.Data.Groups, json.Unmarshal([]byte(r.Body), &reply)
}

// awaitGroup waits until the cluster's one group has been evaluated, and passes a check.
func awaitGroup(t *testing.T, c harness.Client, ok func(rules.GroupStatus) bool) (g rules.GroupStatus) {
	t.Helper()
	harness.Eventually(t, func() error {
		groups, err := ruleGroups(c)
		if len(groups) != 1 || groups[0].LastEvaluation.IsZero() || !ok(groups[0]) {
			return fmt.Errorf("the groups are %+v, with the error %v", groups, err)
		}
		g = groups[0]
		return nil
	})
	return g
}

func otherQueryNode(name string) string {
	return map[string]string{"query-0": "query-1", "query-1": "query-0"}[name]
}

const chainedRules = `
groups:
- name: shop
  interval: 1s
  labels: {team: shop}
  rules:
  - {record: "earlier:total", expr: 'sum(total) or vector(-1)'}
  - {record: "pod:doubled", expr: 2 * load}
  - {record: total, expr: 'sum(pod:doubled)'}
  - {record: "pod:busy", expr: 'pod:doubled > 10'}
  - {alert: Busy, expr: 'pod:busy', for: 4s, labels: {pod_was: "{{ $labels.pod }}"}}
  - {alert: Sticky, expr: load > 8, for: 1s, keep_firing_for: 6s}
  - {alert: Busy, expr: load > 9, labels: {severity: page}}
  - {record: "first:load", expr: 'sum(load{pod="1"})'}
  - {record: "second:load", expr: 'sum(load{pod="2"}) > 5'}
  - {record: "alerts:count", expr: 'count by (alertname, alertstate) (ALERTS)'}
`

// Prometheus's manager evaluates the same file over the same samples, one rule after another, and never fails.
// In the cluster, the group's node is killed, and later comes back and takes the group again.
func TestRulesGiveWhatPrometheusGives(t *testing.T) {
	t.Parallel()
	path := file(t, chainedRules)
	c := harness.Up(t, "--stores", "3", "--queries", "2", noOffset, "--rule-files", path)
	reference := teststorage.New(t)

	// The samples lie ahead, so they are in place before any evaluation that reads them. Pods are out of phase, so that
	// at every second some alerts are pending, some firing and some only kept firing.
	const seconds, pods = 8 * 60, 20
	from := time.Now().Add(20 * time.Second).Truncate(time.Second)
	var input []prompb.TimeSeries
	appender := reference.Appender(t.Context())
	for pod := range pods {
		load := func(i int) float64 { return math.Round(6 + 5*math.Sin(float64(i+pod)*2*math.Pi/float64(pods+pod%3))) }
		input = append(input, harness.Series(from, time.Second, seconds, load, "load", "pod", fmt.Sprint(pod)))
		for _, s := range input[pod].Samples {
			_, err := appender.Append(0, labels.FromStrings("__name__", "load", "pod", fmt.Sprint(pod)), s.Timestamp, s.Value)
			require.NoError(t, err)
		}
	}
	require.NoError(t, appender.Commit())
	c.Write(input...).OK()

	evaluatedFor := func(node string, since time.Time) func(rules.GroupStatus) bool {
		return func(g rules.GroupStatus) bool {
			return (node == "" || g.Node == node) && g.LastEvaluation.Sub(since) > 10*time.Second
		}
	}
	first := awaitGroup(t, c.Client, evaluatedFor("", from)).Node
	second := otherQueryNode(first)
	survivor := c.Via(second)
	c.Signal(syscall.SIGKILL, first)
	awaitGroup(t, survivor, evaluatedFor(second, time.Now()))
	c.Restart(first)
	awaitGroup(t, survivor, evaluatedFor(first, time.Now()))
	until := time.Now().Truncate(time.Second)
	harness.Eventually(t, func() error {
		if v := survivor.Strong().Query("max(timestamp(alerts:count))", time.Now()).OK().Vector(); len(v) == 0 || int64(v[0].Value) <= until.Unix() {
			return fmt.Errorf("the last rule has recorded until %v", v)
		}
		return nil
	})

	require.Contains(t, survivor.Get("/metrics").Body, `fanout_rule_fusions_total{outcome="fused"}`)

	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Minute})
	manager := prom.NewManager(&prom.ManagerOptions{
		QueryFunc: prom.EngineQueryFunc(engine, reference), AppendableV2: reference, Queryable: reference,
		NotifyFunc: func(context.Context, string, ...*prom.Alert) {},
	})
	groups, errs := manager.LoadGroups(time.Minute, labels.EmptyLabels(), "", nil, false, path)
	require.Empty(t, errs)
	for _, g := range groups {
		for _, rule := range g.AlertingRules() {
			rule.SetRestored(true)
		}
		for at := from.Add(-2 * time.Second); !at.After(until); at = at.Add(time.Second) {
			g.Eval(t.Context(), at)
		}
	}

	// A gap would hide behind the lookback, so the times of the samples are compared too.
	selectors := []string{`{team="shop"}`}
	for _, name := range []string{"earlier:total", "pod:doubled", "total", "pod:busy", "first:load", "second:load", "alerts:count", "ALERTS", "ALERTS_FOR_STATE"} {
		selectors = append(selectors, "timestamp("+name+")")
	}
	for _, text := range selectors {
		query, err := engine.NewRangeQuery(t.Context(), reference, nil, text, from, until, time.Second)
		require.NoError(t, err)
		matrix, err := query.Exec(t.Context()).Matrix()
		require.NoError(t, err)
		require.NotEmpty(t, matrix, text)
		want, got := map[string][]model.SamplePair{}, map[string][]model.SamplePair{}
		for _, s := range matrix {
			name := fmt.Sprint(s.Metric.Map())
			for _, p := range s.Floats {
				want[name] = append(want[name], model.SamplePair{Timestamp: model.Time(p.T), Value: model.SampleValue(p.F)})
			}
		}
		for _, s := range survivor.Strong().QueryRange(text, from, until, time.Second).OK().Matrix() {
			got[fmt.Sprint(map[model.LabelName]model.LabelValue(s.Metric))] = s.Values
		}
		require.Equal(t, want, got, text)
	}
}

func TestAnAlertStaysFiringInAlertmanager(t *testing.T) {
	t.Parallel()
	addr := harness.FreeAddress(t)
	harness.Start(t, harness.Need(t, "prometheus-alertmanager"), "--config.file", file(t, "{route: {receiver: nobody}, receivers: [{name: nobody}]}"),
		"--storage.path", t.TempDir(), "--web.listen-address", addr, "--cluster.listen-address", "")
	manager := harness.NewClient(t, "http://"+addr)
	harness.Eventually(t, func() error { return manager.Get("/-/ready").Err() })
	path := file(t, `groups: [{name: disks, interval: 1s, rules: [
		{alert: DiskFull, expr: 'full * on (disk) disk_info == 1', for: 3s, annotations: {summary: "{{ $labels.disk }} is full"}}]}]`)
	c := harness.Up(t, "--stores", "3", "--queries", "2", noOffset, "--rule-files", path, "--alertmanager-url", manager.URL, "--web.external-url", "https://fanout.example")
	require.Contains(t, c.Get("/api/v1/alertmanagers").OK().Body, manager.URL+"/api/v2/alerts")

	type alert struct {
		Annotations                 map[string]string
		StartsAt, EndsAt, UpdatedAt time.Time
		GeneratorURL                string
	}
	firing := func() (alerts []alert) {
		require.NoError(t, json.Unmarshal([]byte(manager.Get("/api/v2/alerts").OK().Body), &alerts))
		return alerts
	}
	c.Write(harness.Sample(time.Now(), 1, "full", "disk", "sda"), harness.Sample(time.Now(), 1, "disk_info", "disk", "sda")).OK()
	require.Eventually(t, func() bool { return len(firing()) == 1 }, harness.Patience, 50*time.Millisecond)
	before := firing()[0]
	require.Equal(t, "sda is full", before.Annotations["summary"])
	require.Contains(t, before.GeneratorURL, "https://fanout.example/graph?g0.expr=")

	// renewed waits for Alertmanager to hear of the alert again, and requires that it fires throughout.
	renewed := func() {
		t.Helper()
		since := time.Now()
		harness.Eventually(t, func() error {
			now := firing()
			require.Len(t, now, 1)
			require.Equal(t, before.StartsAt, now[0].StartsAt)
			if now[0].UpdatedAt.Before(since) || now[0].EndsAt.Before(since.Add(3*time.Minute)) {
				return fmt.Errorf("the alert is still %+v", now[0])
			}
			return nil
		})
	}
	owner := awaitGroup(t, c.Client, func(rules.GroupStatus) bool { return true })
	activeAt := func(c harness.Client) time.Time {
		var data struct{ Alerts []rules.Alert }
		c.Get("/api/v1/alerts").OK().Data(&data)
		require.Len(t, data.Alerts, 1)
		require.Equal(t, "firing", data.Alerts[0].State)
		return data.Alerts[0].ActiveAt
	}
	survivor := c.Via(otherQueryNode(owner.Node))
	began := activeAt(survivor)
	c.Signal(syscall.SIGKILL, owner.Node)
	renewed()
	awaitGroup(t, survivor, func(g rules.GroupStatus) bool { return g.Node != owner.Node })
	require.Equal(t, began, activeAt(survivor))

	// The rule fails, first on its data and then for want of stores.
	duplicate := func(at time.Time, v float64) {
		harness.Eventually(t, func() error {
			return survivor.Write(harness.Sample(at, v, "disk_info", "disk", "sda", "copy", "2")).Err()
		})
	}
	failing := func(with string) func(rules.GroupStatus) bool {
		return func(g rules.GroupStatus) bool { return strings.Contains(g.Rules[0].LastError, with) }
	}
	duplicate(time.Now(), 1)
	awaitGroup(t, survivor, failing("duplicate series"))
	renewed()
	stores := []string{"store-0", "store-1", "store-2"}
	c.Signal(syscall.SIGKILL, stores...)
	awaitGroup(t, survivor, failing("shard"))
	renewed()

	c.Restart(stores...)
	duplicate(time.Now(), math.Float64frombits(0x7ff0000000000002)) // a stale marker
	awaitGroup(t, survivor, func(g rules.GroupStatus) bool { return g.Rules[0].Health == "ok" })
	require.Equal(t, began, activeAt(survivor))
	survivor.Write(harness.Sample(time.Now(), 0, "full", "disk", "sda")).OK()
	require.Eventually(t, func() bool { return len(firing()) == 0 }, harness.Patience, 50*time.Millisecond)
}

// A receiver stands in for Alertmanager.
type receiver struct {
	URL string

	mu       sync.Mutex
	heard    map[string]time.Time // when each alert's name was last sent
	resolved []string             // the alerts that had ended by the time that they were sent
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{heard: map[string]time.Time{}}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var alerts []model.Alert
		_ = json.NewDecoder(request.Body).Decode(&alerts) // A node that is stopping may send half a message.
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, a := range alerts {
			if r.heard[a.Name()] = time.Now(); a.Resolved() {
				r.resolved = append(r.resolved, a.String())
			}
		}
	}))
	t.Cleanup(server.Close)
	r.URL = server.URL
	return r
}

// awaitFiring waits until an alert is sent again, and requires that none has ever been resolved.
func (r *receiver) awaitFiring(t *testing.T, name string, since time.Time) {
	t.Helper()
	harness.Eventually(t, func() error {
		r.mu.Lock()
		defer r.mu.Unlock()
		require.Empty(t, r.resolved)
		if r.heard[name].Before(since) {
			return fmt.Errorf("%s was last sent at %v", name, r.heard[name])
		}
		return nil
	})
}

// A sender holds its samples back while the cluster is out, and tries again only 5 s after it is back.
func TestRulesWaitForTheSendersBacklog(t *testing.T) {
	t.Parallel()
	for name, out := range map[string][]string{"the query node": {"query-0"}, "a quorum": {"store-1", "store-2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			manager, path := newReceiver(t), filepath.Join(t.TempDir(), "rules.yml")
			c := harness.Up(t, "--stores", "3", "--queries", "1", noOffset, "--rule-files", path, "--alertmanager-url", manager.URL)
			next := time.Now().Add(-time.Minute).Truncate(time.Second)
			sendUntil := func(end time.Time) {
				n := int(end.Sub(next) / time.Second)
				harness.Eventually(t, func() error {
					return c.Write(harness.Series(next, time.Second, n, func(int) float64 { return 1 }, "x")).Err()
				})
				next = next.Add(time.Duration(n) * time.Second)
			}
			sendUntil(time.Now())
			require.NoError(t, os.Rename(file(t, `groups: [{name: g, interval: 1s, rules: [
				{record: seen, expr: 'count(last_over_time(x[12s])) or vector(0)'}, {alert: Steady, expr: 'last_over_time(x[12s])'}]}]`), path))
			manager.awaitFiring(t, "Steady", time.Now())
			began := time.Now().Truncate(time.Second)
			sendUntil(time.Now().Add(2 * time.Second))

			c.Signal(syscall.SIGKILL, out...)
			time.Sleep(18 * time.Second)
			c.Restart(out...)
			time.Sleep(5 * time.Second)
			ended := time.Now().Truncate(time.Second)
			sendUntil(ended.Add(5 * time.Minute))

			awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(seen) > %d)", ended.Unix()), 1)
			seconds := int(ended.Sub(began) / time.Second)
			sum := c.Strong().Query(fmt.Sprintf("sum_over_time(seen[%ds])", seconds), ended).OK().Vector()
			require.EqualValues(t, seconds, sum[0].Value)
			manager.awaitFiring(t, "Steady", began)
		})
	}
}

func TestRulesOutlastJumpsOfWallClocks(t *testing.T) {
	t.Parallel()
	manager := newReceiver(t)
	c := harness.UpShifted(t, "--stores", "3", "--queries", "1", "--alertmanager-url", manager.URL, noOffset, "--rule-files", file(t, `groups: [{name: g, interval: 1s, rules: [
		{record: seen, expr: 'count(x) or vector(0)'}, {alert: Steady, expr: x}]}]`))
	// x is within the lookback for the next five minutes, so an evaluation beyond them records 0 and resolves the alert.
	c.Write(harness.Sample(time.Now(), 1, "x")).OK()
	manager.awaitFiring(t, "Steady", time.Now())
	began := time.Now()

	all := []string{"query-0", "store-0", "store-1", "store-2"}
	for _, jump := range []struct {
		by    time.Duration
		nodes []string
		stops bool // whether the rules fail meanwhile
	}{
		{6 * time.Minute, all, false},
		{8760 * time.Hour, all, false},
		{-10 * time.Minute, all, true},
		{6 * time.Minute, all[:1], true},
	} {
		c.ShiftClocks(jump.by, jump.nodes...)
		harness.Eventually(t, func() error {
			if body := c.Get("/api/v1/rules").Body; !strings.Contains(body, "rules go by the earlier") {
				return fmt.Errorf("nothing warns of a jump by %v: %s", jump.by, body)
			}
			return nil
		})
		since := time.Now()
		if jump.stops {
			awaitGroup(t, c.Client, func(g rules.GroupStatus) bool { return strings.Contains(g.Rules[1].LastError, "clock") })
			manager.awaitFiring(t, "Steady", time.Now())
		} else {
			awaitGroup(t, c.Client, func(g rules.GroupStatus) bool { return g.LastEvaluation.After(since) && g.Rules[1].Health == "ok" })
		}
		c.ShiftClocks(0, jump.nodes...)
		awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(seen) > %d)", time.Now().Unix()+1), 1)
	}

	manager.awaitFiring(t, "Steady", began)
	for _, s := range c.Strong().Query("seen[2h]", time.Now().Add(time.Hour)).OK().Matrix()[0].Values {
		require.True(t, s.Timestamp.Time().Before(time.Now()), "%v is in the future", s)
		require.True(t, s.Value == 1 || s.Timestamp.Time().Before(began), "%v is wrong", s)
	}
}

// RX5. The sender writes at the time to which the clocks have been set back.
func TestANewAlertFiresAfterACorrectionBackwards(t *testing.T) {
	t.Parallel()
	const back = 20 * time.Minute
	manager := newReceiver(t)
	c := harness.UpShifted(t, "--stores", "3", "--queries", "1", "--alertmanager-url", manager.URL,
		noOffset, "--rule-files", file(t, `groups: [{name: g, interval: 1s, rules: [{alert: Steady, expr: vector(1)}, {alert: New, expr: x, for: 2s}]}]`))
	manager.awaitFiring(t, "Steady", time.Now())
	c.ShiftClocks(-back, "query-0", "store-0", "store-1", "store-2")
	harness.Eventually(t, func() error {
		_ = c.Write(harness.Sample(time.Now().Add(-back), 1, "x")).Err() // Another follows.
		if body := c.Get("/api/v1/alerts").Body; strings.Count(body, `"firing"`) < 2 {
			return fmt.Errorf("the alerts are %s", body)
		}
		return nil
	})
	manager.awaitFiring(t, "New", time.Now().Add(-time.Minute))
}

// Each flood fits in the node's memory, but all of them do not.
func TestAlertsBeyondTheBudgetFailTheirRule(t *testing.T) {
	t.Parallel()
	const floods, targets = 12, 3000
	text := "groups:\n- {name: small, interval: 1s, rules: [{alert: Few, expr: count(up == 0)}]}\n"
	for i := range floods {
		text += fmt.Sprintf("- {name: flood%d, interval: 5s, rules: [{alert: Down%[1]d, expr: up == 0}]}\n", i)
	}
	manager := newReceiver(t)
	c := harness.Up(t, "--stores", "3", "--queries", "1", "--query-memory-limit", "128MiB", noOffset, "--rule-files", file(t, "%s", text), "--alertmanager-url", manager.URL)
	setUp := func(up float64) {
		series, now := make([]prompb.TimeSeries, targets), time.Now()
		for i := range series {
			series[i] = harness.Sample(now, up, "up", "instance", fmt.Sprint(i))
		}
		harness.Eventually(t, func() error { return c.Write(series...).Err() })
	}
	awaitRules := func(ok func(firing, refused, healthy int) bool) {
		t.Helper()
		harness.Eventually(t, func() error {
			groups, err := ruleGroups(c.Client, "exclude_alerts", "true")
			var firing, refused, healthy int
			for _, g := range groups {
				switch rule := g.Rules[0]; {
				case strings.Contains(rule.LastError, "alerts and series need"):
					refused++
				case rule.Health == "ok" && rule.State == "firing":
					firing++
				case rule.Health == "ok":
					healthy++
				}
			}
			if !ok(firing, refused, healthy) {
				return fmt.Errorf("%d groups fire, %d are refused and %d are quiet: %v", firing, refused, healthy, err)
			}
			return nil
		})
	}
	began := time.Now()
	setUp(0)
	awaitRules(func(firing, refused, _ int) bool { return firing >= 2 && refused > 0 && firing+refused == floods+1 })
	awaitValue(t, c.Client, `count(ALERTS{alertname="Few"})`, 1)
	manager.awaitFiring(t, "Few", began)

	setUp(1)
	awaitRules(func(_, _, healthy int) bool { return healthy == floods+1 })
}

// The stored series say that another node left more alerts firing than this one has room for, and their cause lasts for a while.
func TestAlertsThatCannotBeTakenOverStayFiring(t *testing.T) {
	t.Parallel()
	manager, path := newReceiver(t), filepath.Join(t.TempDir(), "rules.yml")
	c := harness.Up(t, "--stores", "3", "--queries", "1", "--query-memory-limit", "128MiB", noOffset, "--rule-files", path, "--alertmanager-url", manager.URL)
	left := time.Now().Add(-time.Minute).Truncate(time.Second)
	forAll := func(at time.Time, value float64, metric string, labels ...string) {
		for batch := range 8 {
			var series []prompb.TimeSeries
			for i := range 500 {
				series = append(series, harness.Sample(at, value, metric, append(labels, "instance", fmt.Sprintf("%d-%01000d", batch, i))...))
			}
			c.Write(series...).OK()
		}
	}
	forAll(left, 0, "up")
	forAll(left, 1, "ALERTS", "alertname", "Down", "alertstate", "firing")
	forAll(left, float64(left.Unix()), "ALERTS_FOR_STATE", "alertname", "Down")
	require.NoError(t, os.Rename(file(t, "groups: [{name: g, interval: 1s, rules: [{alert: Down, expr: up == 0}, {record: other, expr: vector(1)}]}]"), path))
	awaitGroup(t, c.Client, func(g rules.GroupStatus) bool {
		return strings.Contains(g.Rules[0].LastError, "alerts and series need")
	})
	manager.awaitFiring(t, "Down", time.Now())
	awaitValue(t, c.Client, "other", 1)
	awaitValue(t, c.Client, "count(ALERTS)", 4000)

	forAll(time.Now(), 1, "up")
	awaitGroup(t, c.Client, func(g rules.GroupStatus) bool { return g.Rules[0].Health == "ok" })
	awaitValue(t, c.Client, "count(ALERTS) or vector(0)", 0)
}

// The node starts again while the shards have no quorum, so it can neither resume its groups nor evaluate them.
func TestAlertsAreRecalledFromOneReplica(t *testing.T) {
	t.Parallel()
	manager := newReceiver(t)
	c := harness.Up(t, "--stores", "3", "--queries", "1", "--alertmanager-url", manager.URL,
		noOffset, "--rule-files", file(t, `groups: [{name: g, interval: 1s, rules: [{alert: Steady, expr: vector(1) unless nothing}]}]`))
	awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(ALERTS) > %d)", time.Now().Unix()+2), 1)
	c.Signal(syscall.SIGKILL, "store-1", "store-2", "query-0")
	c.Restart("query-0")
	manager.awaitFiring(t, "Steady", time.Now())
	require.Contains(t, c.Get("/api/v1/alerts").OK().Body, `"firing"`)
}

// Having heard from no store, the node is not ready, and has only its own disk.
func TestAlertsOutlastARestartWhileAllStoresAreDown(t *testing.T) {
	t.Parallel()
	manager := newReceiver(t)
	c := harness.Up(t, "--stores", "3", "--queries", "1", "--alertmanager-url", manager.URL,
		noOffset, "--rule-files", file(t, `groups: [{name: g, interval: 1s, rules: [{alert: Steady, expr: vector(1) unless nothing}]}]`))
	awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(ALERTS) > %d)", time.Now().Unix()+2), 1)
	c.Signal(syscall.SIGKILL, "store-0", "store-1", "store-2", "query-0")
	c.Start("query-0")
	manager.awaitFiring(t, "Steady", time.Now())
	c.Restart("store-0", "store-1", "store-2")
	awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(ALERTS) > %d)", time.Now().Unix()-2), 1)
}

func TestRulesOutlastARenamingARefusalAndARestart(t *testing.T) {
	t.Parallel()
	const text = `groups:
- {name: %s, interval: 30s, rules: [{record: errors, expr: vector(1)}]}
- {name: alerts, interval: 1s, rules: [{alert: Errors, expr: errors}]}
- {name: chained, interval: 1s, rules: [{alert: First, expr: vector(1)}, {alert: Second, expr: 'ALERTS{alertname="First"}', for: 2s}]}
- {name: refused, interval: 1s, rules: [{record: part, expr: 'label_join(label_replace(vector(1), "long", "%s", "", ""), "longer", "", "long", "long") or brief > 0'}]}
`
	manager, long := newReceiver(t), strings.Repeat("x", 1<<17)
	path := file(t, text, "old", long)
	c := harness.Up(t, "--stores", "3", "--queries", "1", noOffset, "--rule-files", path, "--alertmanager-url", manager.URL)

	t.Run("a series ends though another of its rule is refused", func(t *testing.T) {
		c.Write(harness.Sample(time.Now(), 1, "brief", "of", "one")).OK()
		awaitValue(t, c.Client, "count(part)", 1)
		c.Write(harness.Sample(time.Now(), 0, "brief", "of", "one")).OK()
		harness.Eventually(t, func() error {
			if v := c.Query("part", time.Now()).OK().Vector(); len(v) > 0 {
				return fmt.Errorf("%v has not ended", v)
			}
			return nil
		})
	})
	t.Run("an alert outlasts the renaming of the group that it reads", func(t *testing.T) {
		manager.awaitFiring(t, "Errors", time.Time{}.Add(1))
		require.NoError(t, os.Rename(file(t, text, "new", long), path))
		time.Sleep(4 * time.Second)
		require.Len(t, c.Strong().Query(`ALERTS{alertname="Errors"}`, time.Now()).OK().Vector(), 1)
		manager.awaitFiring(t, "Errors", time.Time{}.Add(1))
	})
	t.Run("an alert on ALERTS outlasts its node", func(t *testing.T) {
		const activeAt = `ALERTS_FOR_STATE{alertname="Second"}`
		before := c.Query(activeAt, time.Now()).OK().Vector()[0].Value
		c.Signal(syscall.SIGKILL, "query-0")
		c.Restart("query-0")
		harness.Eventually(t, func() error { return c.Query("1", time.Now()).Err() })
		awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(%s) > %d)", activeAt, time.Now().Unix()), 1)
		require.Equal(t, before, c.Query(activeAt, time.Now()).OK().Vector()[0].Value)
	})
}

func TestNoClientSeesOrWritesTheStateOfRules(t *testing.T) {
	t.Parallel()
	c := small(t, noOffset, "--rule-files", file(t, `groups: [{name: g, interval: 1s, rules: [{alert: Alive, expr: vector(1)}, {record: x, expr: vector(1)}]}]`))
	awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(x) > %d)", time.Now().Unix()+1), 1)
	now, all := time.Now(), `{__name__=~".+"}`
	for _, selector := range []string{all, `{__name__=~"__fan.*"}`, `{__part__!=""}`} {
		for _, r := range []harness.Response{
			c.Query(selector, now), c.Query(selector+"[1m]", now), c.QueryRange("count by (__name__) ("+selector+")", now.Add(-time.Minute), now, time.Second),
			c.Get("/api/v1/series", "match[]", selector), c.Get("/api/v1/labels", "match[]", selector), c.Get("/federate", "match[]", selector),
			c.Get("/api/v1/labels"), c.Get("/api/v1/label/__name__/values"), c.Get("/api/v1/label/__part__/values"), c.Get("/api/v1/status/tsdb"),
		} {
			require.NotRegexp(t, "__fanout|__rule__|listing", r.OK().Body)
		}
	}
	require.Len(t, c.Query(all, now).OK().Vector(), 3)
	require.ErrorContains(t, c.Write(harness.Sample(now, 1, samples.RuleState)).Err(), "reserved")
	require.ErrorContains(t, c.Backfill(harness.Sample(now, 1, samples.RuleState)).Err(), "reserved")
}

func TestRuleFilesAreFollowed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	save := func(text string) {
		require.NoError(t, os.WriteFile(filepath.Join(dir, "new"), []byte(text), 0o600))
		require.NoError(t, os.Rename(filepath.Join(dir, "new"), filepath.Join(dir, "a.yml")))
	}
	const bad = "groups:\n- name: one\n  rules:\n  - record: x\n    expr: sum(\n"
	flags := []string{noOffset, "--rule-files", filepath.Join(dir, "*.yml"), "--rule-interval", "1s", "--rule-files", filepath.Join(dir, "*.yaml")}
	// This file is bad from the start, and holds up neither the nodes nor the other file.
	require.NoError(t, os.WriteFile(filepath.Join(dir, "b.yaml"), []byte(bad), 0o600))

	var many strings.Builder
	for i := range 20 {
		fmt.Fprintf(&many, "- {name: g%02d, rules: [{record: n, expr: vector(%[1]d), labels: {i: '%[1]d'}}]}\n", i)
	}
	const one = "groups:\n- {name: one, rules: [{record: x, expr: vector(%d)}, {alert: Always, expr: vector(1)}]}\n"
	save(fmt.Sprintf(one, 1) + many.String())
	c := harness.Up(t, append(flags, "--stores", "3", "--queries", "2")...)
	awaitValue(t, c.Client, "x + count(n)", 21)
	require.Contains(t, c.Get("/api/v1/rules").OK().Body, "b.yaml: 5:11")
	harness.Eventually(t, func() error {
		groups, err := ruleGroups(c.Via("query-1"), "type", "record")
		nodes := map[string]bool{}
		for _, g := range groups {
			nodes[g.Node] = true
		}
		if len(groups) != 21 || len(nodes) != 2 {
			return fmt.Errorf("%d groups are on %v: %v", len(groups), nodes, err)
		}
		return nil
	})
	var page struct {
		Groups         []rules.GroupStatus
		GroupNextToken string
	}
	c.Get("/api/v1/rules", "group_limit", "20").OK().Data(&page)
	c.Get("/api/v1/rules", "group_limit", "20", "group_next_token", page.GroupNextToken, "type", "alert").Data(&page)
	require.Len(t, page.Groups, 1)
	require.Equal(t, "Always", page.Groups[0].Rules[0].Name)

	save(bad)
	harness.Eventually(t, func() error {
		if body := c.Get("/api/v1/rules").OK().Body; strings.Count(body, "a.yml: 5:11") != 2 {
			return fmt.Errorf("not both nodes warn: %s", body)
		}
		return nil
	})
	awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(n) > %d)", time.Now().Unix()), 20)

	// A changed rule takes effect, an unchanged alert goes on, and the series of groups that are gone end soon.
	awaitValue(t, c.Client, "count(ALERTS_FOR_STATE)", 1)
	began := c.Query("ALERTS_FOR_STATE", time.Now()).OK().Vector()[0].Value
	save(fmt.Sprintf(one, 2))
	awaitValue(t, c.Client, "x + on () absent(n)", 3)
	awaitValue(t, c.Client, "ALERTS_FOR_STATE", float64(began))
}

func TestPageShowsRules(t *testing.T) {
	t.Parallel()
	harness.Need(t, "chromium")
	c := small(t, noOffset, "--rule-files", file(t, `groups: [{name: watchdog, interval: 1s, rules: [{alert: Alive, expr: vector(1), labels: {to: "<b>"}}]}]`))
	b := newBrowser(t, c.URL)
	b.do(chromedp.Navigate(c.URL + "/?" + url.Values{"g0.expr": {"1"}}.Encode()))
	b.follow("#tabs", "Rules and alerts")
	b.sees("#view tr", `firingAliveto="<b>"`)
	b.follow("#views", "Groups")
	b.sees("#view tr", "watchdog")
	b.sees("#view tr", "1 firing1query-0")
}

package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/harness"
)

const defaultOffset = 30 * time.Second

// scrapeWaveringTargets starts a Prometheus that spreads each scrape of 50 targets over four queues.
func scrapeWaveringTargets(t *testing.T, prometheus, writeTo string) {
	began := time.Now()
	targets := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		seconds := time.Since(began).Seconds()
		fmt.Fprintf(w, "latency_count %f\nlatency_bucket{le=\"+Inf\"} %[1]f\n", 2*seconds+math.Sin(seconds))
	}))
	t.Cleanup(targets.Close)
	var list strings.Builder
	for i := range 50 {
		fmt.Fprintf(&list, "{targets: [%q], labels: {pod: p%d}},", targets.Listener.Addr(), i)
	}
	settings := file(t, `{global: {scrape_interval: 1s}, scrape_configs: [{job_name: shop, static_configs: [%s]}],
  remote_write: [{url: "%s/api/v1/write", queue_config: {min_shards: 4, max_shards: 4, max_samples_per_send: 70}}]}`, &list, writeTo)
	harness.Start(t, prometheus, "--config.file", settings, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", harness.FreeAddress(t))
}

// Each rule is a group of its own, so those that read others wait for them across nodes.
func TestEachRecordedValueIsWhatItsQueryGivesLater(t *testing.T) {
	t.Parallel()
	prometheus := harness.Need(t, "prometheus")
	queries := map[string]string{
		"total":    `sum(rate(latency_count[1m]))`,
		"ratio":    `sum(rate(latency_bucket[1m])) / sum(rate(latency_count[1m]))`,
		"one":      `sum(rate(latency_count{pod="p1"}[1m]))`,
		"two":      `sum(rate(latency_count{pod="p2"}[1m]))`,
		"share":    `one / total`,
		"percent":  `100 * share`,
		"newest":   `sum(tardy)`,
		"smoothed": `sum_over_time(sum(tardy)[20s:1s])`,
	}
	text := "groups:\n"
	for name, query := range queries {
		text += fmt.Sprintf("- {name: %s, interval: 1s, rules: [{record: %[1]s, expr: '%s'}]}\n", name, query)
	}
	c := harness.Up(t, "--stores", "3", "--queries", "2", "--rule-files", file(t, "%s", text))
	scrapeWaveringTargets(t, prometheus, c.URL)

	// A second sender delivers each sample just before the evaluation that reads it. If a write is slow, it is over 30 s late.
	const seconds = 20
	from := time.Now().Add(10 * time.Second).Truncate(time.Second)
	until, inTime := from.Add(seconds*time.Second), map[model.Time]bool{}
	for at := from; !at.After(until); at = at.Add(time.Second) {
		time.Sleep(time.Until(at.Add(defaultOffset - 600*time.Millisecond)))
		c.Write(harness.Sample(at, 1+at.Sub(from).Seconds(), "tardy")).OK()
		inTime[model.Time(at.UnixMilli())] = time.Since(at) < defaultOffset
	}
	for name, query := range queries {
		awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(%s) > %d)", name, until.Unix()), 1)
		recorded := c.Strong().QueryRange(name, from, until, time.Second).OK().Matrix()[0].Values
		later := map[model.Time]model.SampleValue{}
		for _, p := range c.Strong().QueryRange(query, from, until, time.Second).OK().Matrix()[0].Values {
			later[p.Timestamp] = p.Value
		}
		var compared int
		for _, p := range recorded {
			if inTime[p.Timestamp] || !strings.Contains(query, "tardy") {
				require.InEpsilon(t, float64(later[p.Timestamp]), float64(p.Value), 1e-9, "%s at %v", name, p.Timestamp)
				compared++
			}
		}
		require.GreaterOrEqual(t, compared, seconds/2, name)
	}
}

func TestARuleRecordsNegativeZero(t *testing.T) {
	t.Parallel()
	c := small(t, "--late-window", "30s", "--rule-files", file(t, `groups: [{name: g, interval: 1s, rules: [{record: drift, expr: ceil(vector(-0.3))}]}]`))
	awaitValue(t, c.Client, "1 / drift", math.Inf(-1))
}

const linkingAlert = `groups: [{name: g, interval: 1s, rules: [{alert: Alive, expr: vector(1), annotations: {
  variable: '{{ $externalURL }}/x', function: '{{ externalURL }}{{ graphLink "up" }}', prefix: '{{ pathPrefix }}/x'}}]}]`

func TestAnAlertsLinksFollowTheExternalURL(t *testing.T) {
	t.Parallel()
	var heard atomic.Pointer[model.Alert]
	manager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []*model.Alert
		if json.NewDecoder(r.Body).Decode(&alerts) == nil {
			heard.Store(alerts[0])
		}
	}))
	t.Cleanup(manager.Close)
	const page = "https://metrics.example/prom"
	small(t, "--rule-files", file(t, linkingAlert), "--alertmanager-url", manager.URL, "--web.external-url", page+"/")
	require.Eventually(t, func() bool { return heard.Load() != nil }, harness.Patience, 50*time.Millisecond)
	require.Equal(t, page+"/graph?g0.expr="+url.QueryEscape("vector(1)")+"&g0.tab=1", heard.Load().GeneratorURL)
	require.Equal(t, model.LabelSet{"variable": page + "/x", "function": page + "/graph?g0.expr=up&g0.tab=0", "prefix": "/prom/x"}, heard.Load().Annotations)
}

// Only one query node has the group, and both must tell of it. A restart is no less safe for that, so the command succeeds.
func TestAlertsThatReachNobodyShowInTheStatusAndTheLog(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		flags       []string
		status, log string
	}{
		"no Alertmanager":  {nil, "alerts go nowhere", "alerts go nowhere"},
		"a bad file":       {[]string{"--rule-files", file(t, "groups: [")}, "a rule file is refused", "a rule file is refused"},
		"one that is down": {[]string{"--alertmanager-url", "http://" + harness.FreeAddress(t)}, "alerts do not reach Alertmanager", "alerts could not be sent"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			cluster := harness.UpIn(t, dir, append(c.flags, "--stores", "3", "--queries", "2", "--rule-files", file(t, linkingAlert))...)
			var logs []byte
			for _, node := range []string{"query-0", "query-1"} {
				harness.Eventually(t, func() error {
					if out, err := harness.Run(t, fanout("status", "--url", cluster.Node(node).URL())...); err != nil || !strings.Contains(out, c.status) {
						return fmt.Errorf("the status is %s, with the error %v", out, err)
					}
					return nil
				})
				log, err := os.ReadFile(filepath.Join(dir, "logs", node+".log"))
				require.NoError(t, err)
				logs = append(logs, log...)
			}
			require.Contains(t, string(logs), c.log)
		})
	}
}

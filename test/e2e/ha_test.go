package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cli/launch"
	"github.com/fanoutdb/fanout/test/harness"
	"github.com/fanoutdb/fanout/test/suite"
)

// A scraper is a real Prometheus that scrapes every second, and writes to a cluster.
type scraper struct {
	harness.Client
	*launch.Process
	argv []string
}

func startScraper(t *testing.T, target, externalLabels, url string) *scraper {
	return startScraperOf(t, fmt.Sprintf("{targets: [%s]}", target), externalLabels, url)
}

func startScraperOf(t *testing.T, staticConfigs, externalLabels, url string) *scraper {
	addr := harness.FreeAddress(t)
	settings := file(t, `
global: {scrape_interval: 1s, external_labels: {%s}}
scrape_configs: [{job_name: shop, static_configs: [%s]}]
remote_write: [{url: %s/api/v1/write, queue_config: {batch_send_deadline: 1s}}]
`, externalLabels, staticConfigs, url)
	argv := []string{harness.Need(t, "prometheus"), "--config.file", settings, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", addr}
	return &scraper{harness.NewClient(t, "http://"+addr), harness.Start(t, argv...), argv}
}

// startCounters returns the address of a target whose counters rise between any two scrapes.
func startCounters(t *testing.T) string {
	began := time.Now()
	target := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for i := range 12 {
			fmt.Fprintf(w, "work_total{worker=\"%d\"} %d\n", i, time.Since(began).Microseconds()*int64(i+1))
		}
	}))
	t.Cleanup(target.Close)
	return target.Listener.Addr().String()
}

// awaitCounter waits until a counter of a node is above 0.
func awaitCounter(t *testing.T, node harness.Client, name string) {
	t.Helper()
	harness.Eventually(t, func() error {
		if r := node.Get("/metrics"); !strings.Contains(r.Body, "\n"+name+" ") || strings.Contains(r.Body, "\n"+name+" 0\n") {
			return fmt.Errorf("%s has not moved", name)
		}
		return nil
	})
}

func TestHAPairOfPrometheusServers(t *testing.T) {
	t.Parallel()
	harness.Need(t, "prometheus")
	c, target := small(t), startCounters(t)
	awaitSamplesAfter := func(since time.Time) {
		awaitValue(t, c.Client, fmt.Sprintf("count(timestamp(work_total) > %s)", harness.Seconds(since)), 12)
	}
	first := startScraper(t, target, "cluster: shop, __replica__: first", c.URL)
	awaitSamplesAfter(time.Now())
	second := startScraper(t, target, "cluster: shop, __replica__: second", c.URL)
	awaitValue(t, c.Client, `count(work_total{__replica__="second"})`, 12)
	awaitValue(t, c.Client, "count(count_over_time(work_total[1h]) >= 10)", 12) // A newer sender may pause for a minute.
	awaitSamplesAfter(time.Now().Add(3 * time.Second))

	killed := time.Now()
	first.Stop(0)
	awaitSamplesAfter(killed.Add(20 * time.Second)) // A leader that returns sooner may keep the lead.
	first.Process = harness.Start(t, first.argv...)
	awaitValue(t, first.Client, fmt.Sprintf("count(timestamp(work_total) > %s)", harness.Seconds(time.Now())), 12)

	// The second server's copy has all that it scraped. Nothing is handed back until it dies too.
	returned := time.Now()
	awaitValue(t, c.Client, fmt.Sprintf(`count(timestamp(work_total{__replica__=~".+"}) > %s)`, harness.Seconds(returned)), 24)
	require.Equal(t, second.Query(`work_total{worker="0"}[1h]`, returned).Matrix()[0].Values,
		c.Strong().Query(`work_total{worker="0", __replica__="second"}[1h]`, returned).Matrix()[0].Values)
	require.NotRegexp(t, `(?m)^prometheus_remote_storage_\w+_(failed|dropped)_total\S* [^0]`, second.Get("/metrics").OK().Body)
	second.Stop(0)
	end := time.Now().Add(15 * time.Second) // after the second takeover
	awaitSamplesAfter(end)

	// Each series is the first server's up to its death, the second's from the takeover on, and the first's again after the second's death.
	const raw = "work_total[1h]"
	twin, kept := suite.NewPrometheus(t), c.Strong().Query(raw, end).Matrix()
	defer twin.Close()
	require.Len(t, kept, 12)
	for _, series := range kept {
		of := func(from harness.Client, replica string) []model.SamplePair {
			return from.Query(fmt.Sprintf("work_total{worker=%q, __replica__=%q}[1h]", series.Metric["worker"], replica), end).Matrix()[0].Values
		}
		values, firsts, seconds := series.Values, of(first.Client, ""), of(c.Strong(), "second")
		cut := slices.IndexFunc(values, func(p model.SamplePair) bool { return p.Timestamp.Time().After(killed.Add(time.Second)) })
		require.Equal(t, firsts[:cut], values[:cut])
		back := cut + slices.IndexFunc(values[cut:], func(p model.SamplePair) bool { return slices.Contains(firsts, p) })
		require.Greater(t, back, cut)
		require.True(t, values[back].Timestamp.Time().After(returned), "the first server took the lead back")
		from := slices.Index(seconds, values[cut])
		require.GreaterOrEqual(t, from, 0)
		require.Equal(t, seconds[from:from+back-cut], values[cut:back])
		require.Equal(t, firsts[len(firsts)-len(values[back:]):], values[back:])
		require.LessOrEqual(t, values[back].Timestamp.Sub(values[back-1].Timestamp), 31*time.Second)
		require.LessOrEqual(t, values[cut].Timestamp.Sub(values[cut-1].Timestamp), 31*time.Second)
		require.NotContains(t, series.Metric, model.LabelName("__replica__"))
		for _, p := range values {
			twin.Load([]promql.Sample{{Metric: labels.FromStrings("__name__", "work_total", "worker", string(series.Metric["worker"])), T: int64(p.Timestamp), F: float64(p.Value)}})
		}
	}
	require.EqualValues(t, 0, c.Query("sum(resets(work_total[1h]))", end).Vector()[0].Value)
	for _, query := range []string{"sum(rate(work_total[1m]))", "sum(count_over_time(work_total[40s]))", "max(work_total)"} {
		for _, p := range c.QueryRange(query, killed, end, time.Second).Matrix()[0].Values {
			want, err := twin.Query(suite.Query{Text: query, Start: int64(p.Timestamp), End: int64(p.Timestamp)})
			require.NoError(t, err)
			require.InEpsilon(t, want.Value.(promql.Vector)[0].F, float64(p.Value), 1e-9, "%s at %s", query, p.Timestamp)
		}
	}
}

// Two sites are one group. Each has a target of its own, and an exporter with the same address as the other's.
func TestUnrelatedPrometheusServersThatShareAnUp(t *testing.T) {
	t.Parallel()
	harness.Need(t, "prometheus")
	c, sites := small(t), map[string]*scraper{}
	for _, site := range []string{"east", "west"} {
		local := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "memory_bytes 1\ndisk_bytes{device=%q} 2\n", site)
		}))
		t.Cleanup(local.Close)
		targets := fmt.Sprintf(`{targets: [%s], labels: {instance: "localhost:9100"}}, {targets: [%s], labels: {instance: %s}}`, local.Listener.Addr(), startCounters(t), site)
		sites[site] = startScraperOf(t, targets, "cluster: shop, __replica__: "+site, c.URL)
	}
	awaitValue(t, c.Client, "count(count_over_time(disk_bytes[1h]) > 30)", 2)
	end := time.Now()
	for site, server := range sites {
		for _, own := range []string{`disk_bytes{device=%q}[1h]`, `up{instance=%q}[1h]`, `work_total{instance=%q, worker="0"}[1h]`} {
			harness.Eventually(t, func() error {
				query := fmt.Sprintf(own, site)
				scraped, stored := server.Query(query, end).Matrix(), c.Strong().Query(query, end).Matrix()
				if len(stored) != 1 || !slices.Equal(scraped[0].Values, stored[0].Values) {
					return fmt.Errorf("%s is %v, and in its sender %v", query, stored, scraped)
				}
				return nil
			})
		}
	}
	require.LessOrEqual(t, float64(c.Query("count_over_time(memory_bytes[20s])", end).Vector()[0].Value), 21.0)

	// Both have memory_bytes of localhost:9100, so one site's is hidden.
	harness.Eventually(t, func() error {
		if !regexp.MustCompile(`fanout_ingest_ha_sender_collides\{group="shop",.*\} 1`).MatchString(c.Get("/metrics").Body) {
			return errors.New("no metric says that the senders collide")
		}
		return nil
	})
}

func TestHAGroupsAreListed(t *testing.T) {
	t.Parallel()
	c, now := harness.Up(t, "--stores", "3", "--queries", "2"), time.Now()
	member := func(metric, group, sender string) prompb.TimeSeries {
		return harness.Sample(now, 1, metric, "cluster", group, "__replica__", sender)
	}
	require.Equal(t, http.StatusNoContent, c.Write(member("x", "eu", "a"), member("x", "logs", "a")).Code)
	require.Equal(t, http.StatusNoContent, c.Via("query-1").Write(member("x", "eu", "b")).Code)
	require.Equal(t, http.StatusNoContent, c.Via("query-1").Write(member("x", "logs", "c")).Code)
	require.Equal(t, http.StatusNoContent, c.Write(member("y", "logs", "c")).Code)
	require.Equal(t, http.StatusBadRequest, c.Write(harness.Sample(now.Add(time.Hour), 1, "x", "cluster", "us", "__replica__", "a")).Code)
	require.Regexp(t, `^GROUP .*
eu +a +elected, and in another group too +20.*
eu +b +standby +20.*
logs +a +elected, and in another group too +20.*
logs +c +standby +20.*
us +a +refused +20.*
$`, harness.MustRun(t, fanout("ha", "--url", c.URL)...))
}

// Prometheus adds its external labels to each remote read.
func TestAnHASenderReadsItsOwnSamplesBack(t *testing.T) {
	t.Parallel()
	program, c, addr, at := harness.Need(t, "prometheus"), small(t), harness.FreeAddress(t), time.Now().Add(-10*time.Second)
	c.Write(harness.Sample(at, 7, "load", "prometheus", "monitoring/k8s", "prometheus_replica", "prometheus-k8s-0")).OK()
	settings := file(t, `
global: {external_labels: {prometheus: monitoring/k8s, prometheus_replica: prometheus-k8s-0}}
remote_read: [{url: %s/api/v1/read, read_recent: true}]
`, c.URL)
	harness.Start(t, program, "--config.file", settings, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", addr)
	awaitValue(t, harness.NewClient(t, "http://"+addr), "load", 7)
}

func TestTwoSendersWithoutAReplicaLabelAreReported(t *testing.T) {
	t.Parallel()
	c, start := small(t), time.Now().Add(-5*time.Minute)
	for i := range 4 {
		for _, offset := range []time.Duration{0, 4 * time.Second} {
			c.Write(harness.Sample(start.Add(time.Duration(i)*15*time.Second+offset), 1, "up", "job", "twice")).OK()
		}
	}
	awaitCounter(t, c.Via("store-0"), "fanout_shard_interleaved_series_total")
	log, err := os.ReadFile(c.Node("store-0").Log)
	require.NoError(t, err)
	require.Regexp(t, `two senders .* --ha-replica-label .*twice`, string(log))
}

package load

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/usage"
	"github.com/fanoutdb/fanout/internal/lab/workload"
	"github.com/fanoutdb/fanout/internal/lab/writer"
)

const seededAgo = 90 * time.Second

// play runs a short load against a server that answers from the oracle, with the
// seeded samples only. For each request, meddle gives the status and a factor for every value.
func play(t *testing.T, meddle func(request int64) (status int, factor float64), changes ...func(*Config)) *Report {
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 1, End: time.Now().Add(-seededAgo).UnixMilli(), History: time.Hour.Milliseconds()})
	require.NoError(t, err)
	l := &ledger.Ledger{Spec: fleet.Spec(), Seeded: ledger.At(fleet.Spec().End)}
	require.NoError(t, l.Create(t.TempDir()))
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ms := func(name string) int64 {
			seconds, _ := strconv.ParseFloat(r.FormValue(name), 64)
			return int64(math.Round(1000 * seconds))
		}
		q := client.Query{Text: r.FormValue("query"), Start: ms("start") + ms("time"), End: ms("end") + ms("time"), Step: ms("step")}
		status, factor := http.StatusOK, 1.0
		if selector := r.FormValue("match[]"); selector != "" {
			values := labelValues(t, fleet, selector, path.Base(path.Dir(r.URL.Path)), q.Start)
			assert.NoError(t, json.NewEncoder(w).Encode(map[string]any{"data": values}))
		}
		if q.Text == "" {
			return
		} else if q.Text != "vector(1)" {
			status, factor = meddle(requests.Add(1))
		}
		answer, err := oracle.New(fleet, io.Discard).Answer(r.Context(), q, l.Seeded)
		if !assert.NoError(t, err) {
			return
		}
		for _, s := range answer.Series {
			for i := range s.Floats {
				s.Floats[i].F *= factor
			}
		}
		w.WriteHeader(status)
		assert.NoError(t, json.NewEncoder(w).Encode(map[string]any{"data": map[string]any{"resultType": "matrix", "result": answer.Series}}))
	}))
	defer server.Close()
	c := Config{
		Config: workload.Config{Mix: "week", Seed: 1, Rate: 30, RuleRate: 10, Duration: time.Second},
		Ledger: l, Fleet: fleet, URLs: []string{server.URL}, Meter: &usage.Meter{},
		Writes: "none", Fault: "none", Timeout: 5 * time.Minute, Checks: 20,
		Progress: io.Discard, Logger: slog.New(slog.DiscardHandler),
	}
	for _, change := range changes {
		change(&c)
	}
	report, err := Run(t.Context(), c)
	require.NoError(t, err)
	require.Greater(t, report.Dashboards.Count, 10)
	return report
}

// labelValues returns a label's values among the seeded samples from some time on.
func labelValues(t *testing.T, fleet *dataset.Fleet, selector, label string, start int64) (values []string) {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
	assert.NoError(t, err)
	for s := range fleet.Select(start, fleet.Spec().End, matchers...) {
		if s.Target.Sampled(start, fleet.Spec().End) {
			values = append(values, s.Labels().Get(label))
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func TestAnHonestServer(t *testing.T) {
	report := play(t, func(int64) (int, float64) { return http.StatusOK, 1 })
	require.Empty(t, report.Checks.Wrong)
	require.Empty(t, report.Failures)
	require.Greater(t, report.Checks.Steps.Exact, 1000)
	require.Contains(t, report.Text(), "lighter than the promise: the dataset is small")
	require.NoError(t, xml.Unmarshal([]byte(report.SVG()), new(struct{})))
}

func TestATripledSumFailsTheRun(t *testing.T) {
	report := play(t, func(int64) (int, float64) { return http.StatusOK, 3 })
	require.NotEmpty(t, report.Checks.Wrong)
	report.Dashboards.P99, report.Rules.P99 = 0, 0
	require.False(t, report.Holds())
}

// sender has a writer elsewhere continue the fleet, and get one status for every write.
func sender(t *testing.T, status int) func(*Config) {
	return func(c *Config) {
		sink := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(status)
		}))
		t.Cleanup(sink.Close)
		w := writer.New(writer.Config{Fleet: c.Fleet, Client: client.New(sink.URL), From: ledger.Settled(c.Ledger.Seeded), LongOnly: true, Logger: c.Logger})
		go w.Run(t.Context())
		require.Eventually(t, func() bool { s := w.Status(); return s.Retries > 0 || s.Lag < seededAgo/3 }, 5*time.Minute, 10*time.Millisecond)
		published := httptest.NewServer(w)
		t.Cleanup(published.Close)
		c.Mix, c.Writes, c.Senders = "day", "external", []string{published.URL}
	}
}

func TestAnswersAreHeldToWhatAnExternalSenderHadAcknowledged(t *testing.T) {
	for name, c := range map[string]struct {
		write  int
		factor float64
		wrong  bool
	}{
		"a stalled sender's samples may lack": {http.StatusServiceUnavailable, 1, false},
		"but that excuses no wrong value":     {http.StatusServiceUnavailable, 1.001, true},
		"acknowledged samples may not lack":   {http.StatusNoContent, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := play(t, func(int64) (int, float64) { return http.StatusOK, c.factor }, sender(t, c.write))
			require.Equal(t, c.wrong, len(report.Checks.Wrong) > 0, report.Checks.Wrong)
			if c.write != http.StatusNoContent {
				require.Contains(t, report.Text(), "the writes fell")
			}
		})
	}
}

func TestARefusalIsInfinitelySlow(t *testing.T) {
	report := play(t, func(request int64) (int, float64) {
		return []int{http.StatusOK, http.StatusTooManyRequests}[request%2], 1
	})
	require.Equal(t, Failed, report.Dashboards.P99)
	require.False(t, report.Holds())
	text, err := json.Marshal(report)
	require.NoError(t, err)
	require.Contains(t, string(text), `"p99":"failed"`)
}

// A closed loop would send one request into the stall, and see the rest as fast.
func TestAStallDelaysEveryRequestDueInIt(t *testing.T) {
	var stallEnds atomic.Int64
	report := play(t, func(int64) (int, float64) {
		stallEnds.CompareAndSwap(0, time.Now().Add(3*time.Second).UnixNano())
		time.Sleep(time.Until(time.Unix(0, stallEnds.Load())))
		return http.StatusOK, 1
	})
	require.Greater(t, report.Dashboards.P50, dashboardLimit)
	require.False(t, report.Holds())
}

func TestTheVerdict(t *testing.T) {
	good, slow := Row{Summary: Summary{Count: 10_000, Failed: 9, P99: ruleLimit - 1}}, Row{Summary: Summary{Count: 10_000, P99: dashboardLimit}}
	failing := good
	failing.Failed++
	largest := Setup{Incident: "largest"}
	writing := func(p99, lag time.Duration) (r Report) {
		r.Writes.Latency, r.Writes.MaxLag = Summary{Count: 1000, P99: Latency(p99)}, Latency(lag)
		return r
	}
	for name, c := range map[string]struct {
		Report
		holds bool
	}{
		"within the limits":         {Report{Dashboards: good, Rules: good, Wounded: []Row{good, good}}, true},
		"one in 1,000 fails":        {Report{Dashboards: good, Rules: failing}, false},
		"timely writes":             {writing(499*time.Millisecond, 9*time.Second), true},
		"slow writes":               {writing(500*time.Millisecond, time.Second), false},
		"a sender behind":           {writing(time.Millisecond, 11*time.Second), false},
		"slow while wounded":        {Report{Dashboards: good, Rules: good, Wounded: []Row{slow, good}}, false},
		"a slow incident":           {Report{Setup: Setup{Incident: "median"}, Dashboards: slow, Bystanders: []Row{good, good}}, false},
		"slow on the largest job":   {Report{Setup: largest, Dashboards: slow, Bystanders: []Row{good, good}}, true},
		"which slows everyone else": {Report{Setup: largest, Dashboards: good, Bystanders: []Row{slow, good}}, false},
	} {
		require.Equal(t, c.holds, c.Holds(), name)
	}
}

// recorded returns a run of two minutes in which fate said what became of each request. Its writes were
// behind by the time that remained until caughtUpAt.
func recorded(t *testing.T, c Config, caughtUpAt time.Duration, fate func(workload.Request) (took time.Duration, failure string)) *Report {
	fleet, err := dataset.New(dataset.Spec{Size: "small"})
	require.NoError(t, err)
	c.Mix, c.Seed, c.Rate, c.RuleRate, c.Duration, c.Fleet, c.Fault = "week", 1, 100, 50, 2*time.Minute, fleet, "none"
	r := &run{Config: c, began: time.Now(), requests: workload.Schedule(fleet, c.Config), writes: &writes{}}
	for at := time.Duration(0); at < c.Duration; at += snapshotPeriod {
		r.writes.snapshots = append(r.writes.snapshots, snapshot{at: r.began.Add(at), lag: max(0, caughtUpAt-at)})
	}
	for _, request := range r.requests {
		took, failure := fate(request)
		r.outcomes = append(r.outcomes, outcome{Sent: request.Due, Done: request.Due + took, Failure: failure})
	}
	r.summarize()
	require.LessOrEqual(t, len(r.report.Brief()), briefLength)
	return &r.report
}

func TestASurge(t *testing.T) {
	const quick = 10 * time.Millisecond
	var c Config
	c.Bursts = []workload.Burst{{Class: workload.Surge, Rate: 100, At: 30 * time.Second, Length: 30 * time.Second}}
	for _, server := range []struct {
		excess        time.Duration // what four in five of the surge's requests take
		failure       string
		rulesSlowTill time.Duration // from the surge's start
		misses        []string
	}{
		{time.Second, refused, 0, nil},
		{3 * time.Second, refused, 0, []string{"429s in surge 100"}},
		{time.Second, unavailable, 0, []string{"429s in surge 100"}},
		{11 * time.Second, "", 0, []string{"429s in surge 100"}},
		{time.Second, refused, 70 * time.Second, []string{"rules in surge 100"}},
		{time.Second, refused, 72 * time.Second, []string{"rules in surge 100", "recovery in surge 100"}},
	} {
		asked := 0
		report := recorded(t, c, 0, func(r workload.Request) (time.Duration, string) {
			if r.Class == workload.Rule && r.Due >= 30*time.Second && r.Due < server.rulesSlowTill {
				return time.Second, ""
			}
			if r.Class == workload.Surge {
				if asked++; asked%5 != 1 {
					return server.excess, server.failure
				}
			}
			return quick, ""
		})
		require.Equal(t, server.misses, report.Misses(), server)
		require.Contains(t, report.Brief(), "goodput 20.0/s [20 20 20 20 20 20]")
		require.Empty(t, report.Failures)
	}
}

func TestWhenAColdClusterHolds(t *testing.T) {
	report := recorded(t, Config{Cold: true}, 25*time.Second, func(r workload.Request) (time.Duration, string) {
		// The rules relapse.
		if r.Class == workload.Rule && r.Due/time.Second == 60 || r.Class.Dashboard() && r.Due < 40*time.Second {
			return 0, refused
		}
		return time.Millisecond, ""
	})
	require.Contains(t, report.Brief(), "rules hold from 61s, writes 20s, dash 40s")
	require.Equal(t, []string{"rules from cold", "writes from cold"}, report.Misses())
}

func TestOnlyAnOldSampleMayTakeLongToShow(t *testing.T) {
	r := &run{Config: Config{Fault: "none"}, began: time.UnixMilli(1e12), writes: &writes{}}
	for at := r.began; at.Before(r.began.Add(time.Minute)); at = at.Add(time.Second) {
		r.writes.snapshots = append(r.writes.snapshots, snapshot{at: at, Progress: ledger.Settled(ledger.At(at.UnixMilli()).Delayed())})
	}
	asked := outcome{Sent: 40 * time.Second, Done: 41 * time.Second}
	must := r.seen(asked).Acknowledged
	require.EqualValues(t, 1e12+35_000, must[0])
	require.EqualValues(t, 1e12+15_000, must[ledger.LateRegion]+ledger.Lateness.Milliseconds())
	for i, s := range r.writes.snapshots {
		r.writes.snapshots[i].Acknowledged[1] = s.at.Add(-58 * time.Second).UnixMilli()
		r.writes.snapshots[i].Acknowledged[2] = s.at.Add(-61 * time.Second).UnixMilli()
	}
	require.EqualValues(t, 1e12+35_000-58_000, r.seen(asked).Acknowledged[1])
	require.EqualValues(t, 1e12+15_000-61_000, r.seen(asked).Acknowledged[2])
	r.Bursts = []workload.Burst{{At: 30 * time.Second, Length: time.Second}}
	require.EqualValues(t, 1e12+10_000, r.seen(asked).Acknowledged[0])
	r.Bursts[0].At -= time.Second
	require.EqualValues(t, 1e12+35_000, r.seen(asked).Acknowledged[0], "the cluster has had its time to recover")
	r.Incident, r.Duration = "largest", 10*time.Minute
	require.EqualValues(t, 1e12+35_000, r.seen(asked).Acknowledged[0], "the incident has not begun")
	r.Duration = 3 * time.Minute
	require.EqualValues(t, 1e12+10_000, r.seen(asked).Acknowledged[0])
}

func TestGeneratorsShareARun(t *testing.T) {
	var requests atomic.Int64
	other := make(chan error, 1)
	report := play(t, func(int64) (int, float64) { requests.Add(1); return http.StatusServiceUnavailable, 1 }, func(c *Config) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		c.Begin = time.Now().Round(0)
		second := *c
		second.Share, second.Listener = ledger.Share{Index: 1, Of: 2}, listener
		c.Share, c.Peers = ledger.Share{Of: 2}, []string{"http://" + listener.Addr().String()}
		go func() { _, err := Run(t.Context(), second); other <- err }()
	})
	require.NoError(t, <-other)
	require.Equal(t, report.Dashboards.Count, report.Dashboards.Failed)
	require.EqualValues(t, requests.Load(), report.Failures[unavailable].Count)
}

func TestALighterRunSaysSo(t *testing.T) {
	t.Parallel()
	text := play(t, func(int64) (int, float64) { return http.StatusOK, 1 }, func(c *Config) {
		c.Mix, c.Without, c.Incident, c.Cold, c.GivenSeed, c.Checks = "day", workload.Parts, "none", true, true, 0
		c.Fault, c.HealAt = "external", c.Duration
	}).Text()
	for _, way := range []string{"plain aggregation", "no rule has a range", "no scripts", "no incident", "called cold", "seed was given", "heals 0s before", "no answer is checked"} {
		require.Regexp(t, "lighter than the promise: .*"+way, text)
	}
}

func TestQuantiles(t *testing.T) {
	for failures, p99 := range map[int]Latency{0: 990, 10: 990, 11: Failed} {
		latencies := make([]Latency, 1000)
		for i := range latencies {
			if latencies[i] = Latency(1000 - i); i < failures {
				latencies[i] = Failed
			}
		}
		s := summarize(latencies)
		require.Equal(t, []any{Latency(500), p99, failures}, []any{s.P50, s.P99, s.Failed}, fmt.Sprint(failures, " failures"))
	}
}

func TestALagStandsUntilTheNextNewsOfTheSenders(t *testing.T) {
	began := time.Now()
	r := &run{began: began, writes: &writes{snapshots: []snapshot{{}, {at: began.Add(-time.Second), lag: time.Minute}, {at: began.Add(2 * time.Second)}}}}
	require.Equal(t, Latency(time.Minute), r.writeLag(0, time.Second))
	require.Zero(t, r.writeLag(time.Second, 3*time.Second))
}

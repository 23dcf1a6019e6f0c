package load

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/dataset"
	"github.com/fanoutdb/fanout/internal/lab/ledger"
	"github.com/fanoutdb/fanout/internal/lab/oracle"
	"github.com/fanoutdb/fanout/internal/lab/workload"
	"github.com/fanoutdb/fanout/internal/lab/writer"
)

func TestTheTarget(t *testing.T) {
	row := func(name string, p99 Latency) Row { return Row{Name: name, Summary: Summary{Count: 1000, P99: p99}} }
	quick, slow := row("", weekTarget-1), row("", ordinaryTarget)
	for name, c := range map[string]struct {
		mix    string
		change func(*Report)
		want   []string
	}{
		"all is well": {"week", func(r *Report) { r.Rules, r.SlowestFleetNew, r.Setup.Writes = quick, 1, "all" },
			[]string{"week met", "new fleet-wide week met", "rules met", "writes met"}},
		"slow as the zone returns": {"week", func(r *Report) { r.Wounded, r.Returning, r.Healed = []Row{quick}, []Row{slow}, []Row{quick} },
			[]string{"week MISSED"}},
		"a slow new week":       {"week", func(r *Report) { r.SlowestFleetNew = fleetNewTarget }, []string{"week met", "new fleet-wide week MISSED"}},
		"warm in time":          {"week", func(r *Report) { r.Cold = &Recovery{Dashboards: coldTarget} }, []string{"week from cold met"}},
		"warm too late":         {"week", func(r *Report) { r.Cold = &Recovery{Dashboards: coldTarget + 1} }, []string{"week from cold MISSED"}},
		"one refusal from cold": {"week", func(r *Report) { r.Cold, r.Dashboards.Failed = &Recovery{}, 1 }, []string{"week from cold MISSED"}},
		"a slow incident":       {"day", func(r *Report) { r.Setup.Incident, r.Dashboards = "median", slow }, []string{"day MISSED"}},
		"no incident":           {"day", func(*Report) {}, nil},
		"one rule refused":      {"day", func(r *Report) { r.Rules.Count, r.Rules.Failed = 1e6, 1 }, []string{"rules MISSED"}},
		"one rule missed": {"day", func(r *Report) {
			r.Counters = map[string]float64{"fanout_rule_evaluations_total": 9, "fanout_rule_evaluations_missed_total": 1}
		}, []string{"rules MISSED"}},
		"a sender behind":   {"day", func(r *Report) { r.Setup.Writes, r.Writes.MaxLag = "all", lagTarget+1 }, []string{"writes MISSED"}},
		"slow people":       {workload.PeopleWeek, func(r *Report) { r.Dashboards = slow }, []string{"people-week MISSED"}},
		"as slow in outage": {workload.PeopleOutage, func(r *Report) { r.Dashboards = slow }, []string{"people-outage met"}},
		"one slow class":    {workload.People, func(r *Report) { r.Classes = []Row{row("look-ups", dashboardLimit)} }, []string{"people MISSED"}},
		"a new month":       {workload.PeopleSLO, func(r *Report) { r.Classes = []Row{row("new month", dashboardLimit)} }, []string{"people-slo met"}},
		"a young fleet":     {workload.People, func(r *Report) { r.Setup.Dataset.Aged = false }, nil},
	} {
		r := &Report{Setup: Setup{Mix: c.mix, Writes: "none", Dataset: dataset.Spec{Aged: true}}, Dashboards: quick}
		c.change(r)
		var got []string
		for _, g := range r.goals() {
			got = append(got, g.verdict())
		}
		require.Equal(t, c.want, got, name)
	}
}

func TestAPageTakesItsSlowestMenuAndThenItsSlowestPanel(t *testing.T) {
	r := &run{}
	add := func(due, took time.Duration, class workload.Class, failure string) {
		r.requests = append(r.requests, workload.Request{Due: due, Question: &workload.Question{Class: class}})
		r.outcomes = append(r.outcomes, outcome{Done: due + took, Failure: failure})
	}
	add(1, 3, workload.Lookup, "")
	add(1, 4, workload.Lookup, "")
	add(1, 20, workload.NewRange, "")
	add(1, 10, workload.NewRange, "")
	add(2, 1, workload.Cached, "")
	add(2, 1, workload.Cached, refused)
	add(3, 1, workload.Typed, "")
	pages := r.pages(0, 10)
	require.Equal(t, Summary{Count: 2, Failed: 1, P50: 24, P99: Failed, P999: Failed, Max: Failed}, pages[0].Summary)
	require.Equal(t, Summary{Count: 1, P50: 24, P99: 24, P999: 24, Max: 24}, pages[1].Summary)
}

func TestALaggingSendersReceiptsCount(t *testing.T) {
	const end = 1_800_000_000_000
	fleet, err := dataset.New(dataset.Spec{Size: "small", Seed: 1, End: end})
	require.NoError(t, err)
	r := &run{Config: Config{Fleet: fleet, Cold: true}, began: time.UnixMilli(end).Add(2 * time.Minute)}
	// One request, with the first slot's series, has been acknowledged. No frontier has moved.
	news := writer.News{Receipts: []ledger.Receipt{{Began: r.began, Answered: r.began.Add(time.Second), Share: ledger.Whole, Families: dataset.Families, Last: 1<<48 - 1, Through: end + 60_000}}}
	news.Progress = ledger.Progress{Acknowledged: ledger.At(end), Sent: ledger.At(end + 60_000)}
	news.RegionLags[2] = 2 * time.Minute
	r.writes = &writes{snapshots: []snapshot{{Progress: news.Progress}}, ask: func() (writer.News, error) { return news, nil }}
	require.NoError(t, r.writes.snapshot())
	r.writes.snapshots[1].at = r.began.Add(time.Second)

	q := client.Instant("container_memory_working_set_bytes", r.began.UnixMilli())
	stale, err := oracle.New(fleet, io.Discard).Answer(t.Context(), q, ledger.At(end))
	require.NoError(t, err)
	body, err := json.Marshal(map[string]any{"data": map[string]any{"resultType": "matrix", "result": stale.Series}})
	require.NoError(t, err)
	askedAt := func(at time.Duration) error {
		_, err := r.verify(t.Context(), q, outcome{Sent: at, Done: at, Check: 1, Reply: &client.Reply{Status: http.StatusOK, Raw: body}})
		return err
	}
	require.NoError(t, askedAt(31*time.Second-time.Millisecond))
	require.ErrorIs(t, askedAt(31*time.Second+time.Millisecond), oracle.ErrWrong)

	require.Equal(t, Latency(time.Second), r.writeLatency(0, time.Minute).P99)
	lags := r.senderLags(0, time.Minute)
	require.Equal(t, []Latency{0, Latency(2 * time.Minute)}, []Latency{lags[dataset.Region(1)], lags[dataset.Region(2)]})
}

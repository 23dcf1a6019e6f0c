package audit

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/lab/client"
	"github.com/fanoutdb/fanout/internal/lab/witness"
)

const began = int64(1_800_000_000_000)

// honest returns a short story in which every promise is kept.
func honest(t *testing.T) *story {
	st := &story{fleet: newFleet(began), ended: began + 3*minute, outcomes: map[string]outcome{}}
	st.jobs = slices.DeleteFunc(st.jobs, func(j *job) bool { return j.name != "pair-1" })
	st.shortened, st.deletions[0] = change{From: began, To: began + second}, deletion{change{From: began + minute, To: began + minute}, "red", "doomed-0"}
	for _, j := range st.jobs {
		j.series = slices.DeleteFunc(j.series, func(s *series) bool {
			return !slices.Contains([]string{"host-0", "host-1", "doomed-0"}, s.labels.Get("instance"))
		})
		var o outcome
		for sender := range j.sent {
			j.sent[sender] = []delivery{{through: began, acked: began}}
		}
		for _, s := range j.series {
			s.shown = st.ledWith(s)
			if points := st.samples(s, st.ended, st.ended, 0, never, true); len(points) > 0 {
				o.fleet = append(o.fleet, promql.Series{Metric: s.labels, Floats: slices.Clone(points)})
				o.standby = append(o.standby, promql.Series{Metric: s.labels, Floats: st.scraped(s, 1, 0, st.ended)})
			}
		}
		recorded, err := st.expect(j.tenant, client.Query{Text: ruleText, Start: began, End: st.ended, Step: ruleInterval}, st.ended, st.ended, true)
		require.NoError(t, err)
		var firing []promql.FPoint
		for at := began + ruleInterval; at <= st.ended; at += ruleInterval {
			firing = append(firing, promql.FPoint{T: at, F: 1})
		}
		o.rules = promql.Matrix{
			{Metric: labels.FromStrings("job", j.name), Floats: recorded[`{job="pair-1"}`]},
			{Metric: labels.FromStrings("alertstate", "firing"), Floats: firing},
			{Metric: labels.FromStrings("alertstate", "pending"), Floats: []promql.FPoint{{T: began, F: 1}}},
		}
		st.outcomes[j.tenant] = o
	}
	return st
}

// answer adds a dashboard's reading that was sent at one time, and has what was right at another.
func (st *story) answer(t *testing.T, sent, asOf int64) {
	q := client.Query{Text: `sum(count_over_time(work_total[1h]))`, Start: began - 3*day, End: sent, Step: 3*day - hour}
	expected, err := st.expect("red", q, asOf, asOf, true)
	require.NoError(t, err)
	var values [][]any
	for _, p := range expected["{}"] {
		values = append(values, []any{p.T / second, strconv.FormatFloat(p.F, 'g', -1, 64)})
	}
	result, err := json.Marshal(values)
	require.NoError(t, err)
	body := `{"status":"success","data":{"resultType":"matrix","result":[{"metric":{},"values":` + string(result) + `}]}}`
	read := &witness.Read{Exchange: witness.Exchange{Sent: sent, Done: sent, Reply: client.Reply{Status: http.StatusOK, Raw: []byte(body)}}}
	read.Query, read.Reach = q, hour
	st.readings = append(st.readings, reading{read, "red"})
}

func TestTheJudgeCatches(t *testing.T) {
	const soon, later = began + 40*second, began + 2*minute
	without := func(s *promql.Series, i int) { s.Floats = slices.Delete(s.Floats, i, i+1) }
	for name, c := range map[string]struct {
		forge  func(t *testing.T, st *story, red outcome)
		broken []witness.Rule
	}{
		"nothing in an honest story": {func(t *testing.T, st *story, _ outcome) { st.answer(t, soon, soon); st.answer(t, later, later) }, nil},
		"a lost sample":              {func(_ *testing.T, _ *story, red outcome) { without(&red.fleet[0], 100) }, []witness.Rule{kept}},
		"a standby's sample":         {func(_ *testing.T, _ *story, red outcome) { red.fleet[0].Floats[100] = red.standby[0].Floats[100] }, []witness.Rule{kept}},
		"another tenant's series":    {func(_ *testing.T, st *story, red outcome) { red.fleet[1] = st.outcomes["blue"].fleet[1] }, []witness.Rule{kept}},
		"an expired sample": {func(_ *testing.T, st *story, red outcome) {
			red.fleet[2].Floats = st.jobs[0].series[2].shown
		}, []witness.Rule{kept}},
		"a deleted series": {func(_ *testing.T, st *story, red outcome) {
			doomed := st.jobs[0].series[4]
			red.fleet = append(red.fleet, promql.Series{Metric: doomed.labels, Floats: doomed.shown})
			st.outcomes["red"] = red
		}, []witness.Rule{kept}},
		"thinning before the seal":       {func(_ *testing.T, _ *story, red outcome) { without(&red.standby[1], len(red.standby[1].Floats)-1) }, []witness.Rule{thinned}},
		"a missed evaluation":            {func(_ *testing.T, _ *story, red outcome) { without(&red.rules[0], 5) }, []witness.Rule{recorded}},
		"an alert that pauses":           {func(_ *testing.T, _ *story, red outcome) { without(&red.rules[1], 5) }, []witness.Rule{recorded}},
		"a cache from before a deletion": {func(t *testing.T, st *story, _ outcome) { st.answer(t, later, soon) }, []witness.Rule{panel}},
		"a cache from before an expiry":  {func(t *testing.T, st *story, _ outcome) { st.answer(t, soon, began-second) }, []witness.Rule{panel}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			st := honest(t)
			c.forge(t, st, st.outcomes["red"])
			v := witness.Judge(&witness.Record{})
			st.judge(v)
			delete(v.Violations, witness.Exercised)
			require.ElementsMatch(t, c.broken, slices.Collect(maps.Keys(v.Violations)), v.Examples)
		})
	}
}

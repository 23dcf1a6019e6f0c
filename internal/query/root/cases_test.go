package root_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/querytest"
	"github.com/fanoutdb/fanout/test/suite"
)

// TestCases runs the files in testdata; -rewrite updates their answers. An answer
// must be the same on clusters of several sizes, however time is cut and whatever
// is cached, and must be one that Prometheus gives. The commands are:
//
//	load [every=1m]                        replaces the data; series as in promtool's tests
//	query at=T | to=T [from=0] [step=1m]   with lookback=D if wanted
func TestCases(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var clusters []*querytest.Cluster
		var j judge
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "query" {
				return runCase(t, d, clusters, j)
			}
			require.Equal(t, "load", d.Cmd)
			samples := parseSamples(t, d.Input, duration(t, d, "every", time.Minute))
			clusters, j = nil, newJudge(t, samples)
			for _, shards := range []int{1, 2, 3, 16} {
				c := querytest.New(t, shards, uint64(shards))
				c.Load(samples)
				clusters = append(clusters, c)
			}
			return ""
		})
	})
}

func duration(t *testing.T, d *datadriven.TestData, key string, otherwise time.Duration) int64 {
	var text string
	if !d.MaybeScanArgs(t, key, &text) {
		return otherwise.Milliseconds()
	}
	parsed, err := time.ParseDuration(text)
	require.NoError(t, err)
	return parsed.Milliseconds()
}

func parseSamples(t testing.TB, text string, every int64) (samples []promql.Sample) {
	for line := range strings.Lines(text) {
		series, values, err := plan.AllFeatures.Parser().ParseSeriesDesc(strings.TrimSpace(line))
		require.NoError(t, err)
		for i, v := range values {
			if !v.Omitted {
				samples = append(samples, promql.Sample{Metric: series, T: int64(i) * every, F: v.Value, H: v.Histogram})
			}
		}
	}
	return samples
}

func runCase(t *testing.T, d *datadriven.TestData, clusters []*querytest.Cluster, j judge) string {
	q := suite.Query{Text: d.Input, Start: duration(t, d, "from", 0), End: duration(t, d, "to", 0), Step: duration(t, d, "step", time.Minute)}
	if d.HasArg("at") {
		at := duration(t, d, "at", 0)
		q.Start, q.End, q.Step = at, at, 0
	}
	lookback := time.Duration(duration(t, d, "lookback", 0)) * time.Millisecond
	j.lookback = lookback

	var outputs []string
	for _, c := range slices.Repeat(clusters, 4) {
		c.Limits.Thresholds = lowThresholds(c.Rand)
		c.Options.Lookback = lookback
		answer, err := c.Query(q)
		if outputs = append(outputs, show(q, answer, err)); len(outputs) == 1 {
			v, problem := j.check(q, answer, err)
			require.NoError(t, problem, d.Pos)
			require.NotEqual(t, anotherError, v, d.Pos)
		}
		require.Equal(t, outputs[0], outputs[len(outputs)-1], "%s: on %d shards", d.Pos, len(c.Shards))
	}
	return outputs[0]
}

// show prints a series a line, with _ for a step that has no sample.
func show(q suite.Query, a suite.Answer, err error) string {
	if err != nil {
		return "error: " + err.Error()
	}
	text := func(s promql.Sample) string {
		if s.H != nil {
			return s.H.TestExpression()
		}
		return fmt.Sprint(s.F)
	}
	var lines []string
	switch v := a.Value.(type) {
	case promql.Vector:
		for _, s := range v {
			lines = append(lines, s.Metric.String()+" "+text(s))
		}
	case promql.Matrix:
		points := outcomeOf(false, a, nil).points
		for _, s := range v {
			if q.Step == 0 {
				lines = append(lines, strings.ReplaceAll(s.String(), "\n", " "))
				continue
			}
			line := s.Metric.String()
			for t := q.Start; t <= q.End; t += q.Step {
				if point, ok := points[t][s.Metric.String()]; ok {
					line += " " + text(point)
				} else {
					line += " _"
				}
			}
			lines = append(lines, line)
		}
	default:
		lines = append(lines, v.String())
	}
	return strings.Join(slices.Concat(lines, a.Warnings, a.Infos), "\n")
}

func TestPrometheusSuite(t *testing.T) {
	var opened uint64
	suite.Run(t, func(t testing.TB) suite.Target {
		opened++
		return querytest.New(t, 3+int(opened%4), opened)
	})
}

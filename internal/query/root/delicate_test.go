package root_test

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// delicateSamples are gauges that move little beside their level, scraped so often that windows have
// hundreds of samples. They come in pairs of opposite sign, which nearly cancel in a sum.
func (g generator) delicateSamples() (all []promql.Sample) {
	for job, level := range []float64{1.7e9, 8e9, 100, 0.1} {
		noise, whole := level*pick(g, 1e-11, 1e-8, 1e-5), level == 8e9
		for instance, sign := range []float64{1, -1} {
			series := labels.FromStrings("__name__", "x", "instance", fmt.Sprint(instance), "job", fmt.Sprint(job))
			for t := g.Int64N(1000); t <= dataSpan; t += 1000 {
				v := sign*level + noise*float64(g.IntN(3))
				if whole {
					v = math.Round(v)
				}
				all = append(all, promql.Sample{Metric: series, T: g.origin + t, F: v})
			}
		}
	}
	return all
}

// delicateVector puts operators that magnify an error, and ones that do not, above long windows.
func (g generator) delicateVector(depth int) string {
	if depth <= 0 {
		window := pick(g, "x[2m]", "x[5m]", "x[5m]", "x[5m] offset 1s", "x[4m:2s]")
		return fmt.Sprintf(pick(g, "avg_over_time(%s)", "avg_over_time(%s)", "sum_over_time(%s)", "stddev_over_time(%s)",
			"stdvar_over_time(%s)", "deriv(%s)", "predict_linear(%s, 60)"), window)
	}
	operand := g.delicateVector(depth - 1)
	if g.oneIn(2) {
		op := pick(g, "-", "-", "+", ">", "<= bool", "==", "%", "*", "/", "or", "and")
		return fmt.Sprintf("(%s) %s (%s)", operand, op, pick(g, "x", "x", "-x", g.delicateVector(depth-1)))
	}
	return fmt.Sprintf(pick(g, "sum by (job) (%s)", "max by (job) (%s)", "max by (job) (%s) - 1.7e9", "sum(abs(%s))", "(%s) > 0",
		"(%s) %% 0.001", "sin(%s)", `count_values("value", %s)`, "delta((%s)[1m:20s])", "max_over_time((%s)[1m:20s])"), operand)
}

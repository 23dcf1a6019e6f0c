package witness

import (
	"fmt"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/promql"
)

// Recordable returns an expression for a recording rule whose interval is whole seconds.
// Each of its values spells out which samples of one slot the rule counted, so long before it was due.
func Recordable(lag time.Duration) string {
	return fmt.Sprintf(`sum by (group) (sum_over_time(probe{kind=%q}[%dms] offset %dms))`, onTime, slot, lag.Milliseconds())
}

// CheckRecorded judges what a rule has recorded from Recordable(lag). No value may count a sample that
// was not sent, or count one twice. At each of the times in evaluated, every sample must count that was
// acknowledged before the evaluation was due, which is later by the rule's query offset. It returns how many were.
func (r *Record) CheckRecorded(lag, offset time.Duration, recorded promql.Matrix, evaluated []int64) (due int, err error) {
	acked := map[Cell]int64{} // of all that were sent
	for _, w := range r.Writes {
		for _, s := range w.Samples {
			if s.Kind != onTime {
				continue
			}
			if _, sent := acked[s.Cell]; !sent {
				acked[s.Cell] = never
			}
			if w.ok() {
				acked[s.Cell] = min(acked[s.Cell], w.Done)
			}
		}
	}
	counted := map[Cell]bool{}
	for _, series := range recorded {
		group, _ := strconv.Atoi(series.Metric.Get("group"))
		for _, p := range series.Floats {
			rest := p.F
			for digit := uint8(digits); digit > 0; digit-- {
				c := Cell{p.T - lag.Milliseconds(), int32(group), onTime, digit - 1}
				if _, sent := acked[c]; sent && rest >= c.sample().value() {
					rest, counted[c] = rest-c.sample().value(), true
				}
			}
			if rest != 0 {
				return 0, fmt.Errorf("%s is %v at %s, which is no sum of the samples that were sent", series.Metric, p.F, clock(p.T))
			}
		}
	}
	wasEvaluated := map[int64]bool{}
	for _, t := range evaluated {
		wasEvaluated[t] = true
	}
	for c, since := range acked {
		at := c.T + lag.Milliseconds()
		if !wasEvaluated[at] || since >= at+offset.Milliseconds() {
			continue
		}
		if due++; !counted[c] {
			return 0, fmt.Errorf("the evaluation at %s missed %s, which was acknowledged at %s", clock(at), c, clock(since))
		}
	}
	return due, nil
}

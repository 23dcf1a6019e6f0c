package rules

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// A retirement ends the series of a group that is gone, or of rules that have left it for another.
//
// A group that was renamed writes the same series under its new name, at other times. So, as in Prometheus,
// the series are left alone for two intervals. Those that nothing has written by then are marked as stale.
type retirement struct {
	ruler    *Ruler
	series   seriesSet
	last     time.Time // the sample time of the group's last evaluation
	at       time.Time // the sample time at which they end
	patience time.Duration
}

func (g *group) retirement(rules []*rule) retirement {
	now, _ := g.ruler.cluster.Clocks()
	last := g.due.Add(-g.interval - g.offset)
	t := retirement{
		ruler: g.ruler, series: seriesSet{}, last: last, at: latest(now.Add(-g.offset), last.Add(time.Millisecond)),
		patience: 2*g.interval + g.offset + deadAfter, // Another node may load the files a little later.
	}
	for _, r := range rules {
		t.series.add(r.series)
	}
	t.series.add(g.orphans)
	return t
}

func (t retirement) run(ctx context.Context) {
	// Time counts only while rules run, since the successor waits for the same things.
	for waited := time.Duration(0); len(t.series) > 0 && sleep(ctx, helloPeriod); {
		now, _ := t.ruler.cluster.Clocks()
		if horizon, _ := t.ruler.horizon(); horizon.Before(now) {
			continue
		}
		if waited += helloPeriod; waited >= t.patience && !outOfReach(t.mark(ctx, now)) {
			return
		}
	}
}

func (t retirement) mark(ctx context.Context, now time.Time) error {
	var names []string
	for _, series := range t.series {
		names = append(names, regexp.QuoteMeta(series.Get(model.MetricNameLabel)))
	}
	slices.Sort(names)
	account := t.ruler.config.Pool.Open()
	defer account.Close()
	written, err := t.ruler.cluster.samples(ctx, t.last.Add(time.Millisecond), now, true, account,
		labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, strings.Join(slices.Compact(names), "|")))
	if err != nil {
		return err // Unmarked series end with the lookback.
	}
	for _, s := range written {
		if len(s.Floats)+len(s.Histograms) > 0 {
			delete(t.series, string(s.Metric.Bytes(nil)))
		}
	}
	unsealed := timeOf(t.ruler.cluster.View().Seal).Add(handover)
	return t.ruler.record(ctx, t.series.staleMarkers(latest(t.at, unsealed)))
}

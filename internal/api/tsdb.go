package api

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// headWindow is the default window of status/tsdb. Prometheus reports on its head block, which holds
// about this much.
const headWindow = 2 * time.Hour

// tsdbStatus lists the metrics, jobs and labels that have the most series in a window.
func (s *server) tsdbStatus(c *call) error {
	const usual, most = 10, 10_000 // as in Prometheus
	limit := c.limit()
	if limit == math.MaxInt {
		limit = usual
	} else if limit > most {
		c.reject("limit must not exceed %d", most)
	}
	l, err := s.lookupParams(c)
	c.check("match[]", err)
	endAt := func(now time.Time) {
		l.MaxT = c.timeOr("end", now.UnixMilli())
		l.MinT = c.timeOr("start", l.MaxT-headWindow.Milliseconds())
	}
	endAt(s.Now())
	l.Limit = 2*limit + 200 // at least, from each shard, so that one near the end of the list is not missed
	options := c.options()
	return s.read(c, "", func(ctx context.Context) (query.Stats, error) {
		if c.Form.Get("end") == "" {
			now, err := s.Query.Now(ctx)
			if err != nil {
				return query.Stats{}, err
			}
			endAt(now)
		}
		read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, options, c.account)
		if err != nil {
			return query.Stats{}, err
		}
		tally, err := root.Tally(ctx, l, read, c.account)
		if err != nil {
			return read.Stats(), err
		}
		values, estimated := tally.ValuesByLabel()
		var pairs int64
		for _, n := range values {
			pairs += n
		}
		status := object{
			"headStats":                   object{"numSeries": tally.Series, "numLabelPairs": pairs, "chunkCount": 0, "minTime": l.MinT, "maxTime": l.MaxT},
			"seriesCountByMetricName":     tally.Metrics.Top(limit),
			"seriesCountByJob":            tally.Jobs.Top(limit),
			"seriesCountByLabelValuePair": tally.Pairs.Top(limit),
			"labelValueCountByLabelName":  values.Top(limit),
			"memoryInBytesByLabelName":    tally.BytesByLabel.Top(limit),
		}
		return read.Stats(), c.reply(func(e *encoder) { e.marshal(status) }, tallyWarnings(estimated, tally.LacksLabels), nil)
	})
}

// tallyWarnings says which numbers are not exact.
func tallyWarnings(estimated []string, lacksLabels bool) (warnings []string) {
	const named, remedy = 10, "select fewer series with match[], or raise --memory-limit"
	if len(estimated) > 0 {
		names := fmt.Sprintf("%.100q", estimated[:min(len(estimated), named)])
		if len(estimated) > named {
			names += fmt.Sprintf(" and %d more", len(estimated)-named)
		}
		warnings = append(warnings, fmt.Sprintf("the values of the labels %s do not fit the query's memory, so their number is an estimate, and the series of each may be counted too low: %s", names, remedy))
	}
	if lacksLabels {
		warnings = append(warnings, "the labels' names do not fit the query's memory, so rare ones are missing or counted too low: "+remedy)
	}
	return warnings
}

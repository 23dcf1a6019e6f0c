package api

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/plan"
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
	options := c.options()
	return s.read(c, "", func(ctx context.Context) (query.Stats, error) {
		if c.Form.Get("end") == "" {
			now, err := s.Query.Now(ctx)
			if err != nil {
				return query.Stats{}, err
			}
			endAt(now)
		}
		tally, stats, err := s.tally(ctx, c, l, limit, options)
		if err != nil {
			return stats, err
		}
		values, estimated := tally.ValuesByLabel()
		status := object{
			"headStats":                   object{"numSeries": tally.Series, "numLabelPairs": sum(values), "chunkCount": 0, "minTime": l.MinT, "maxTime": l.MaxT},
			"seriesCountByMetricName":     tally.Metrics.Top(limit),
			"seriesCountByJob":            tally.Jobs.Top(limit),
			"seriesCountByLabelValuePair": tally.Pairs.Top(limit),
			"labelValueCountByLabelName":  values.Top(limit),
			"memoryInBytesByLabelName":    tally.BytesByLabel.Top(limit),
		}
		return stats, c.reply(func(e *response.Encoder) { e.Marshal(status) }, tallyWarnings(estimated, tally.LacksLabels), nil)
	})
}

// tally counts the labels of a look-up's series, for lists of some length.
func (s *server) tally(ctx context.Context, c *call, l plan.Lookup, limit int, options query.Options) (*cardinality.Tally, query.Stats, error) {
	l.Limit = 2*limit + 200 // at least, from each shard, so that one near the end of the list is not missed
	read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, options, c.account)
	if err != nil {
		return nil, query.Stats{}, err
	}
	tally, err := root.Tally(ctx, l, read, c.account)
	return tally, read.Stats(), err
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

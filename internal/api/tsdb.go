package api

import (
	"context"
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
	l.Limit = 2*limit + 200 // from each shard, so that one near the end of the list is not missed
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
		values, pairs := tally.ValuesByLabel(), int64(0)
		for _, n := range values {
			pairs += n
		}
		return read.Stats(), c.replyWith(object{
			"headStats":                   object{"numSeries": tally.Series, "numLabelPairs": pairs, "chunkCount": 0, "minTime": l.MinT, "maxTime": l.MaxT},
			"seriesCountByMetricName":     tally.Metrics.Top(limit),
			"seriesCountByJob":            tally.Jobs.Top(limit),
			"seriesCountByLabelValuePair": tally.Pairs.Top(limit),
			"labelValueCountByLabelName":  values.Top(limit),
			"memoryInBytesByLabelName":    tally.BytesByLabel.Top(limit),
		})
	})
}

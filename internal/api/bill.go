package api

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/readership"
)

const (
	methodReads = "metrics-read"
	// billedWindow is how lately a series must have had a sample to be on the bill.
	billedWindow = 10 * time.Minute
)

// A Bill is the data of /api/v1/status/bill: what a tenant's series and queries cost, and which metrics nobody reads.
type Bill struct {
	Series     int64   `json:"series"`
	CPUSeconds float64 `json:"cpuSeconds"` // of its queries on the stores, in the last hour
	// Since is the Unix time from which reads are known, and UnreadSeries counts those of the listed metrics that have had none.
	Since        int64 `json:"since"`
	UnreadSeries int64 `json:"unreadSeries"`
	// LastUnnamedRead is that of a selector which names no metric. It counts for none.
	LastUnnamedRead int64          `json:"lastUnnamedRead,omitempty"`
	Metrics         []BilledMetric `json:"metrics"` // the largest first
}

// A BilledMetric is one line of a Bill.
type BilledMetric struct {
	Name     string `json:"name"`
	Series   int64  `json:"series"`
	LastRead int64  `json:"lastRead,omitempty"`
	// CPUSeconds has an equal share of each of the costliest queries that names it.
	CPUSeconds float64 `json:"cpuSeconds"`
}

func (s *server) bill(c *call) error {
	const usual, most, replyBytes = 1000, 10_000, 1 << 20
	limit := c.limit()
	if limit == math.MaxInt {
		limit = usual
	} else if limit > most {
		c.reject("limit must not exceed %d", most)
	}
	l, err := s.lookupParams(c)
	c.check("match[]", err)
	options := c.options()
	return s.read(c, "", func(ctx context.Context) (stats query.Stats, _ error) {
		now, err := s.Query.Now(ctx)
		if err != nil {
			return stats, err
		}
		l.MinT, l.MaxT = now.Add(-billedWindow).UnixMilli(), now.UnixMilli()
		tally, stats, err := s.tally(ctx, c, l, limit, options)
		if err != nil {
			return stats, err
		}
		costs, warnings, err := s.allCosts(c)
		if err != nil {
			return stats, err
		}
		logs, silent, err := gather(s, c, methodReads, "reads", replyBytes, s.Query.Readership.Of)
		if err != nil {
			return stats, err
		}
		var reads readership.Reads
		for _, log := range logs {
			reads.Add(log)
		}
		if len(silent) > 0 { // That node may have read anything.
			reads.Since = now.Unix()
		}
		b := Bill{Series: tally.Series, Since: reads.Since, LastUnnamedRead: reads.Unnamed, Metrics: []BilledMetric{}}
		shares := s.sharesOf(costs.Queries)
		for _, cost := range costs.Clients {
			b.CPUSeconds += cost.CPUSeconds
		}
		for _, metric := range tally.Metrics.Top(limit) {
			b.Metrics = append(b.Metrics, BilledMetric{metric.Name, metric.Value, reads.Names[metric.Name], shares[metric.Name]})
		}
		if err := b.settle(ctx, reads.Patterns); err != nil {
			return stats, err
		}
		return stats, c.reply(func(e *response.Encoder) { e.Marshal(b) }, append(warnings, silent...), nil)
	})
}

// settle adds the reads by patterns, and counts the series that are left unread.
func (b *Bill) settle(ctx context.Context, patterns map[string]int64) error {
	for text, at := range patterns {
		m, err := labels.NewMatcher(labels.MatchRegexp, model.MetricNameLabel, text)
		if err != nil {
			return fmt.Errorf("a pattern that was read: %w", err)
		}
		for i := range b.Metrics {
			if err := ctx.Err(); err != nil {
				return err
			}
			if line := &b.Metrics[i]; line.LastRead < at && m.Matches(line.Name) {
				line.LastRead = at
			}
		}
	}
	for _, line := range b.Metrics {
		if line.LastRead == 0 {
			b.UnreadSeries += line.Series
		}
	}
	return nil
}

// sharesOf divides each query's cost among its selectors, and adds that up by metric. A text that was cut short is left out.
func (s *server) sharesOf(queries costTable) map[string]float64 {
	shares := map[string]float64{}
	for _, cost := range queries.costliest(mostCosts) {
		expr, err := s.Parser.ParseExpr(cost.Name)
		if err != nil {
			continue
		}
		selectors := parser.ExtractSelectors(expr)
		for _, selector := range selectors {
			if m := readership.NameMatcher(selector); m != nil && m.Type == labels.MatchEqual {
				shares[m.Value] += cost.CPUSeconds / float64(len(selectors))
			}
		}
	}
	return shares
}

// noteRead records a read of raw samples. Package query records those of PromQL.
func (s *server) noteRead(c *call, l plan.Lookup) {
	s.Query.Readership.Note(time.Now(), c.tenants, l.Matchers)
}

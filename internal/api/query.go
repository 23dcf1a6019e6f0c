package api

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
)

const truncatedWarning = "results truncated due to limit"

func (s *server) instantQuery(c *call) error {
	return s.query(c, c.limit(), s.instantRequest(c))
}

func (s *server) rangeQuery(c *call) error {
	return s.query(c, c.limit(), rangeRequest(c))
}

func (s *server) instantRequest(c *call) query.Request {
	at := c.timeOr("time", s.Now().UnixMilli()) // a read does not trust this clock, and asks again
	return query.Request{Text: c.Form.Get("query"), Start: at, End: at, Lookback: c.lookback(), Options: c.options()}
}

func rangeRequest(c *call) query.Request {
	start, end, step, finer := c.grid()
	return query.Request{Text: c.Form.Get("query"), Start: start, End: end, Step: step, Finer: finer, Lookback: c.lookback(), Options: c.options()}
}

func (s *server) query(c *call, limit int, r query.Request) error {
	length := time.Duration(min(uint64(r.End-r.Start), math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
	if c.err == nil {
		c.err = s.checkOverrides(c, overrides.Read{Query: r.Text, Length: length})
	}
	return s.read(c, r.Text, func(ctx context.Context) (query.Stats, error) {
		began := time.Now()
		if r.Step == 0 && c.Form.Get("time") == "" {
			now, err := s.Query.Now(ctx)
			if err != nil {
				return query.Stats{}, err
			}
			r.Start, r.End = now.UnixMilli(), now.UnixMilli()
		}
		if err := s.Query.AwaitStart(ctx, r, c.sent); err != nil {
			return query.Stats{}, err
		}
		result, err := s.Query.Query(ctx, r, c.account)
		if err != nil {
			return query.Stats{}, blameQuery(err)
		}
		if r.Step > 0 && !isSmall(result.Table) {
			done, err := s.Query.AwaitCore(ctx, r.Options)
			if err != nil {
				return result.Stats, err
			}
			defer done()
		}
		c.setSealed(result.SealedThrough)
		return result.Stats, c.replyResult(result, limit, time.Since(began))
	})
}

// isSmall reports whether a table, which may be nil, takes about as long to encode as the rest of a cached query. It would
// cost more to have it wait for a core, or to refuse it once its work is done. A flood of those is held up where reads begin.
func isSmall(t *steps.Table) bool {
	const mostPoints, labelPoints = 32 << 10, 16 // A row's labels cost about as much as so many points.
	return t != nil && len(t.Rows)*(t.Grid.Len+labelPoints) <= mostPoints && !slices.ContainsFunc(t.Rows, func(r steps.Row) bool { return r.Histograms != nil })
}

// blameQuery words a bad request as Prometheus's error about the parameter "query", the only one that
// is checked below this package.
func blameQuery(err error) error {
	if failure.KindOf(err) == failure.BadData {
		return fmt.Errorf(`invalid parameter "query": %w`, err)
	}
	return err
}

func (c *call) replyResult(result *query.Result, limit int, took time.Duration) error {
	warnings := slices.Clip(result.Warnings) // The result is shared.
	value := result.Value
	var rows []steps.Row
	var truncated bool
	switch v := value.(type) {
	case promql.Vector:
		value, truncated = truncate(v, limit)
	case promql.Matrix:
		value, truncated = truncate(v, limit)
	case nil:
		if result.Runs != nil {
			truncated = result.Runs.Len() > limit
		} else {
			rows, truncated = truncate(slices.DeleteFunc(slices.Clone(result.Table.Rows), steps.Row.Empty), limit)
		}
	}
	if truncated {
		warnings = append(warnings, truncatedWarning)
	}
	stats := c.Form.Get("stats")
	if stats != "" && stats != "true" && stats != "all" {
		warnings = append(warnings, fmt.Sprintf(`value %q for parameter "stats" is deprecated and will be rejected in the next major release, use "true" or "all"`, stats))
	}

	return c.reply(func(e *response.Encoder) {
		switch {
		case result.Runs != nil && result.Runs.Grid.Step == 0:
			e.Raw(`{"resultType":"vector","result":`)
			e.Runs(result.Runs, true, limit)
		case result.Runs != nil:
			e.Raw(`{"resultType":"matrix","result":`)
			e.Runs(result.Runs, false, limit)
		case value == nil:
			e.Raw(`{"resultType":"matrix","result":`)
			e.Table(result.Table.Grid, rows)
		default:
			e.Raw(`{"resultType":"` + string(value.Type()) + `","result":`)
			e.Value(value)
		}
		if stats != "" {
			e.Raw(`,"stats":`)
			e.Marshal(map[string]any{
				"timings": map[string]float64{"evalTotalTime": took.Seconds(), "execTotalTime": took.Seconds()},
				"fanout":  result.Stats,
			})
		}
		e.Raw("}")
	}, warnings, result.Infos)
}

func truncate[S ~[]E, E any](items S, limit int) (kept S, truncated bool) {
	return items[:min(len(items), limit)], len(items) > limit
}

// An Explanation is the data of /api/v1/explain.
type Explanation struct {
	Query  string            `json:"query"`
	Steps  int               `json:"steps"`
	Shards int               `json:"shards"`
	Plan   *plan.ExplainNode `json:"plan"`
	Text   string            `json:"text"` // Plan, as an indented tree
	// Cost is left out if the stores cannot be asked in costPatience.
	Cost *root.Estimate `json:"cost,omitempty"`
}

const costPatience = time.Second

func (s *server) explain(c *call) error {
	var r query.Request
	if c.Form.Has("start") || c.Form.Has("end") || c.Form.Has("step") {
		r = rangeRequest(c)
	} else {
		r = s.instantRequest(c)
	}
	if c.err != nil {
		return c.err
	}
	p, err := s.Query.Plan(r)
	if err != nil {
		return blameQuery(err)
	}
	root := p.Explain()
	e := Explanation{Query: r.Text, Steps: p.Grid.Len, Shards: s.Query.Layout().Len(), Plan: root, Text: root.String()}
	// No limit counts it, since it comes beside the query that it explains.
	ctx, cancel := context.WithTimeout(s.list(c, ""), costPatience)
	defer cancel()
	payer := c.payer
	defer payer.Leave(nil, func(time.Duration) { s.charge(payer.Description, 1, payer.TakeCost()) })
	if cost, err := s.Query.Estimate(ctx, p, r.Options, c.account); err == nil {
		e.Cost = &cost
	}
	return c.replyWith(e)
}

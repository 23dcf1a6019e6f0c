package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// This file has Mimir's API for cardinality. Its replies have no envelope.

// A cardinalityRequest has the parameters that its endpoints share.
type cardinalityRequest struct {
	selector []*labels.Matcher
	window   time.Duration // up to the present
	limit    int
}

func (s *server) cardinalityParams(c *call) cardinalityRequest {
	const usual, most, longestSelector = 20, 500, 16 << 10 // the first two as in Mimir
	r := cardinalityRequest{window: headWindow, limit: c.limit()}
	if r.limit == math.MaxInt {
		r.limit = usual
	} else if r.limit > most {
		c.reject("limit must not exceed %d", most)
	}
	switch method := c.Form.Get("count_method"); method {
	case "", "inmemory":
	case "active":
		r.window = s.activeWindow()
	default:
		c.reject("count_method is %.100q: use inmemory or active", method)
	}
	r.selector = []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, "")}
	if texts := c.Form["selector"]; len(texts) > 1 || len(c.Form.Get("selector")) > longestSelector {
		c.reject("give one selector, of at most %d bytes", longestSelector)
	} else if c.Form.Get("selector") != "" {
		selectors, err := s.Parser.ParseMetricSelectors(texts)
		if c.check("selector", err); err == nil {
			r.selector = append(r.selector, selectors[0]...)
		}
	}
	return r
}

// activeWindow is how long a series is active after a sample.
func (s *server) activeWindow() time.Duration {
	return cmp.Or(s.Query.Settings().SeriesIdleAfter, s.Lookback)
}

func (r cardinalityRequest) lookup(now time.Time) plan.Lookup {
	return plan.Lookup{Matchers: [][]*labels.Matcher{r.selector}, MinT: now.Add(-r.window).UnixMilli() + 1, MaxT: now.UnixMilli()}
}

func (c *call) replyBare(data object) error {
	c.header.Set("Content-Type", "application/json")
	return c.compress(func(w io.Writer) error { return json.MarshalWrite(w, data, json.Deterministic(true)) })
}

// activeSeries has an envelope all the same, in which Mimir's clients find the data.
func (s *server) activeSeries(c *call) error {
	r := s.cardinalityParams(c)
	if r.window = s.activeWindow(); c.Form.Get("selector") == "" {
		c.reject("the parameter selector is required")
	}
	return s.lookUp(c, plan.SendSeries, r.lookup(s.Now()), func(e *response.Encoder, row steps.Row) { e.Labels(row.Labels) })
}

// labelNamesCardinality lists the labels that have the most values.
func (s *server) labelNamesCardinality(c *call) error {
	r, options := s.cardinalityParams(c), c.options()
	return s.read(c, c.Form.Get("selector"), func(ctx context.Context) (query.Stats, error) {
		now, err := s.Query.Now(ctx)
		if err != nil {
			return query.Stats{}, err
		}
		tally, stats, err := s.tally(ctx, c, r.lookup(now), r.limit, options)
		if err != nil {
			return stats, err
		}
		values, estimated := tally.ValuesByLabel()
		reply := object{"label_values_count_total": sum(values), "label_names_count": len(values), "cardinality": ranking(values, r.limit, "label_name", "label_values_count")}
		if warnings := tallyWarnings(estimated, tally.LacksLabels); warnings != nil {
			reply["warnings"] = warnings
		}
		return stats, c.replyBare(reply)
	})
}

// labelValuesCardinality lists, for each of some labels, the values that have the most series.
func (s *server) labelValuesCardinality(c *call) error {
	const mostNames = 100 // as in Mimir
	r, options := s.cardinalityParams(c), c.options()
	names := slices.Compact(slices.Sorted(slices.Values(c.Form["label_names[]"])))
	if len(names) == 0 || len(names) > mostNames {
		c.reject("give from 1 to %d label_names[]", mostNames)
	}
	if i := slices.IndexFunc(names, func(name string) bool { return !model.UTF8Validation.IsValidLabelName(name) }); i >= 0 {
		c.reject("invalid label name: %.200q", names[i])
	}
	return s.read(c, c.Form.Get("selector"), func(ctx context.Context) (stats query.Stats, _ error) {
		now, err := s.Query.Now(ctx)
		if err != nil {
			return stats, err
		}
		options.NoStore, options.CountsSeries = true, true
		count := func(r cardinalityRequest, by string) (cardinality.Counts, error) {
			result, err := s.Query.Query(ctx, query.Request{Text: r.countBy(by), Start: now.UnixMilli(), End: now.UnixMilli(), Options: options}, c.account)
			if err != nil {
				return nil, err
			}
			stats = result.Stats
			return countsIn(c, result.Result, by)
		}
		total, all := int64(0), []object{}
		if len(r.selector) > 1 { // As in Mimir, the total is of all series.
			series, err := count(cardinalityRequest{selector: r.selector[:1], window: r.window}, model.JobLabel)
			if total = sum(series); err != nil {
				return stats, err
			}
		}
		for _, name := range names {
			series, err := count(r, name)
			if err != nil {
				return stats, err
			}
			total = max(total, sum(series))
			if delete(series, ""); len(series) > 0 {
				all = append(all, object{
					"label_name": name, "label_values_count": len(series), "series_count": sum(series), "cardinality": ranking(series, r.limit, "label_value", "series_count"),
				})
			}
		}
		slices.SortStableFunc(all, func(a, b object) int { return cmp.Compare(b["series_count"].(int64), a["series_count"].(int64)) })
		return stats, c.replyBare(object{"series_count_total": total, "labels": all})
	})
}

// countBy returns the query that counts the series by a label. last_over_time keeps their names, so none of them clash.
func (r cardinalityRequest) countBy(name string) string {
	var matchers []string
	for _, m := range r.selector {
		matchers = append(matchers, m.String())
	}
	return fmt.Sprintf("count by (%q) (last_over_time({%s}[%s]))", name, strings.Join(matchers, ","), model.Duration(r.window))
}

// countsIn reads the answer to countBy.
func countsIn(c *call, result root.Result, name string) (cardinality.Counts, error) {
	const entryBytes = 64
	counts := cardinality.Counts{}
	add := func(series labels.Labels, n float64) error {
		counts[strings.Clone(series.Get(name))] = int64(n)
		return c.account.Reserve(entryBytes + int64(series.ByteSize()))
	}
	vector, _ := result.Value.(promql.Vector)
	for _, sample := range vector {
		if err := add(sample.Metric, sample.F); err != nil {
			return nil, err
		}
	}
	if result.Runs != nil {
		for row, err := range result.Runs.All() {
			if err == nil && !row.Empty() {
				err = add(row.Labels, row.Floats[0])
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return counts, nil
}

func sum(counts cardinality.Counts) (total int64) {
	for _, n := range counts {
		total += n
	}
	return total
}

// ranking lists the largest counts, each under two keys.
func ranking(counts cardinality.Counts, limit int, nameKey, countKey string) []object {
	list := []object{}
	for _, r := range counts.Top(limit) {
		list = append(list, object{nameKey: r.Name, countKey: r.Value})
	}
	return list
}

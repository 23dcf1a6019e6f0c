package api

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
)

func (s *server) series(c *call) error {
	if !c.Form.Has("match[]") {
		c.reject("no match[] parameter provided")
	}
	l, err := s.lookupParams(c)
	c.check("match[]", err)
	return s.lookUp(c, plan.SendSeries, l, func(e *response.Encoder, row steps.Row) { e.Labels(row.Labels) })
}

func (s *server) labelNames(c *call) error { return s.lookUpStrings(c, "", plan.SendLabelNames) }

func (s *server) labelValues(c *call) error {
	name := c.PathValue("name")
	if strings.HasPrefix(name, "U__") {
		name = model.UnescapeName(name, model.ValueEncodingEscaping)
	}
	if !model.UTF8Validation.IsValidLabelName(name) {
		c.reject("invalid label name: %q", name)
	}
	return s.lookUpStrings(c, name, plan.SendLabelValues)
}

func (s *server) lookUpStrings(c *call, name string, output plan.Output) error {
	l, err := s.lookupParams(c)
	if err != nil {
		c.reject("%w", err)
	}
	l.Name = name
	return s.lookUp(c, output, l, func(e *response.Encoder, row steps.Row) { e.Text(root.Text(row)) })
}

// lookupParams returns the error of match[], which each endpoint words in its own way.
func (s *server) lookupParams(c *call) (l plan.Lookup, err error) {
	if limit := c.limit(); limit != math.MaxInt {
		l.Limit = limit
	}
	l.MinT, l.MaxT = c.timeOr("start", minTime), c.timeOr("end", maxTime)
	l.Matchers, err = s.parseSelectors(c.Form["match[]"])
	return l, err
}

func (s *server) parseSelectors(texts []string) ([][]*labels.Matcher, error) {
	selectors, err := s.Parser.ParseMetricSelectors(texts)
	if err != nil {
		return nil, err
	}
	for _, selector := range selectors {
		if !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m != nil && !m.Matches("") }) {
			return nil, errors.New("match[] must contain at least one non-empty matcher")
		}
	}
	return selectors, nil
}

func (s *server) lookUp(c *call, output plan.Output, l plan.Lookup, write func(*response.Encoder, steps.Row)) error {
	options := c.options()
	return s.read(c, strings.Join(c.Form["match[]"], " "), func(ctx context.Context) (query.Stats, error) {
		if err := s.Query.AwaitStart(ctx, query.Request{Options: options}, c.sent); err != nil {
			return query.Stats{}, err
		}
		read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, options, c.account)
		if err != nil {
			return query.Stats{}, err
		}
		found, err := root.LookUp(ctx, output, l, s.Query.Sources(read), c.account)
		if err != nil {
			return read.Stats(), err
		}
		warnings := read.View.Warnings(l.MinT)
		if found.Truncated {
			warnings = append(warnings, truncatedWarning)
		}
		c.setSealed(read.SealedThrough())
		return read.Stats(), c.reply(func(e *response.Encoder) { response.List(e, found.Rows, func(row steps.Row) { write(e, row) }) }, warnings, nil)
	})
}

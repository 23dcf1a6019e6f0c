package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// An Answer is a query's result, as floats. A vector is a matrix with one point
// in each series, a scalar is one series without labels, and a series of native
// histograms is one series for each Part.
type Answer struct {
	Series   promql.Matrix
	Warnings []string
	Found    []string // by a look-up, in place of Series
}

// Answer asks the next server, and decodes its reply.
func (c *Client) Answer(ctx context.Context, q Query) (*Answer, error) {
	reply, err := c.Query(ctx, q)
	if err != nil {
		return nil, err
	}
	return reply.Answer()
}

// Answer decodes the reply to a query.
func (r *Reply) Answer() (*Answer, error) {
	if err := r.Err(); err != nil {
		return nil, err
	}
	body, err := r.Body()
	if err != nil {
		return nil, err
	}
	answer, err := decodeAnswer(body)
	if err != nil {
		return nil, fmt.Errorf("%s sent a malformed answer: %w", r.Server, err)
	}
	return answer, nil
}

// Found decodes the reply to a look-up. Series come in the form that Labels.String gives.
func (r *Reply) Found() (*Answer, error) {
	body, err := r.Body()
	if err := cmp.Or(r.Err(), err); err != nil {
		return nil, err
	}
	var texts struct{ Data []string }
	if json.Unmarshal(body, &texts) == nil {
		return &Answer{Found: texts.Data}, nil
	}
	var series struct{ Data []labels.Labels }
	if err := json.Unmarshal(body, &series); err != nil {
		return nil, fmt.Errorf("%s sent a malformed answer: %w", r.Server, err)
	}
	answer := &Answer{}
	for _, ls := range series.Data {
		answer.Found = append(answer.Found, ls.String())
	}
	return answer, nil
}

func decodeAnswer(body []byte) (*Answer, error) {
	var envelope struct {
		Warnings []string
		Data     struct {
			ResultType string
			Result     json.RawMessage
		}
	}
	err := json.Unmarshal(body, &envelope)
	if err != nil {
		return nil, err
	}
	result := make([]struct {
		Metric labels.Labels
		Value  *point
		Values []point

		Histogram  *model.SampleHistogramPair
		Histograms []model.SampleHistogramPair
	}, 1)
	switch envelope.Data.ResultType {
	case "matrix", "vector":
		err = json.Unmarshal(envelope.Data.Result, &result)
	case "scalar":
		err = json.Unmarshal(envelope.Data.Result, &result[0].Value)
	default:
		err = fmt.Errorf("result type %q", envelope.Data.ResultType)
	}
	answer := &Answer{Warnings: envelope.Warnings}
	for _, s := range result {
		if s.Value != nil {
			s.Values = append(s.Values, *s.Value)
		}
		if s.Histogram != nil {
			s.Histograms = append(s.Histograms, *s.Histogram)
		}
		if answer.addParts(s.Metric, s.Histograms); len(s.Histograms) > 0 && len(s.Values) == 0 {
			continue
		}
		series := promql.Series{Metric: s.Metric, Floats: make([]promql.FPoint, len(s.Values))}
		for i, p := range s.Values {
			series.Floats[i] = promql.FPoint(p)
		}
		answer.Series = append(answer.Series, series)
	}
	return answer, err
}

type point promql.FPoint

// UnmarshalJSON reads [seconds, "value"].
func (p *point) UnmarshalJSON(text []byte) error {
	const padding = "[]\" \t\r\n"
	at, value, _ := bytes.Cut(text, []byte(","))
	seconds, err := strconv.ParseFloat(string(bytes.Trim(at, padding)), 64)
	if err != nil {
		return err
	}
	p.T = int64(math.Round(seconds * 1000))
	p.F, err = strconv.ParseFloat(string(bytes.Trim(value, padding)), 64)
	return err
}

// Stats is what Fanout says about the work that a query took.
type Stats struct {
	Fragments, Hedges, CachedSteps int64
	CPUSeconds                     float64 // the price of its work on the stores
	CaughtUp                       bool    // it lacks no sample that was acknowledged, or in a reply, before it was asked

	Stages []Stage
}

// A Stage is one part of a query's work.
type Stage struct {
	Fragment string
}

// Stats finds the statistics in a reply without decoding its result. It
// returns nil if there are none.
func (r *Reply) Stats() *Stats {
	const key = `"fanout":`
	body, _ := r.Body()
	var stats Stats
	if at := bytes.LastIndex(body, []byte(key)); at < 0 || json.NewDecoder(bytes.NewReader(body[at+len(key):])).Decode(&stats) != nil {
		return nil
	}
	return &stats
}

// Metrics reads the next server's /metrics. The keys include the labels.
func (c *Client) Metrics(ctx context.Context) (map[string]float64, error) {
	reply, err := c.Get(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	body, err := reply.Body()
	metrics := map[string]float64{}
	for line := range strings.Lines(string(body)) {
		if end := strings.LastIndexByte(line, ' '); end > 0 && line[0] != '#' {
			metrics[line[:end]], _ = strconv.ParseFloat(strings.TrimSpace(line[end:]), 64)
		}
	}
	return metrics, cmp.Or(reply.Err(), err)
}

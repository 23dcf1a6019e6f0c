package client

import (
	"fmt"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// Part is the label that names a part of a histogram: "sum", "count", or a bucket's bounds.
const Part = "__part__"

// AddHistograms adds the parts of an engine's histograms, as if a server had sent them.
func (a *Answer) AddHistograms(metric labels.Labels, points ...promql.HPoint) error {
	pairs := make([]model.SampleHistogramPair, len(points))
	for i, p := range points {
		text, err := p.MarshalJSON()
		if err == nil {
			err = pairs[i].UnmarshalJSON(text)
		}
		if err != nil {
			return err
		}
	}
	a.addParts(metric, pairs)
	return nil
}

func (a *Answer) addParts(metric labels.Labels, pairs []model.SampleHistogramPair) {
	places := map[string]int{}
	for _, pair := range pairs {
		add := func(part string, value model.FloatString) {
			if _, ok := places[part]; !ok {
				places[part] = len(a.Series)
				a.Series = append(a.Series, promql.Series{Metric: labels.NewBuilder(metric).Set(Part, part).Labels()})
			}
			s := &a.Series[places[part]]
			s.Floats = append(s.Floats, promql.FPoint{T: int64(pair.Timestamp), F: float64(value)})
		}
		add("sum", pair.Histogram.Sum)
		add("count", pair.Histogram.Count)
		for _, b := range pair.Histogram.Buckets {
			add(fmt.Sprintf("%v to %v, rule %d", b.Lower, b.Upper, b.Boundaries), b.Count)
		}
	}
}

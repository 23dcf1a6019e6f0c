package operator

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
)

// An enricher is the function info, which gives rows the labels of their targets' info series. It runs
// only on the root, since it selects those series by the targets that its rows have.
type enricher struct {
	*base
	names, data []*labels.Matcher // of the info series: for the metric's name, and for other labels
	stoppable   []pattern.Matcher // names
	metrics     map[target][]*infoMetric
	builder     *labels.Builder
}

// A target is the values of the labels that identify one.
type target struct{ instance, job string }

func targetOf(series labels.Labels) target { return target{series.Get("instance"), series.Get("job")} }

// An infoMetric is the series that one target has of one name. At each step, the newest counts.
type infoMetric struct {
	name   string
	series []labels.Labels // by step; empty where there is none
	times  []int64         // of their samples
}

func (s *base) info(call *parser.Call) (operator, error) {
	e := &enricher{base: s, metrics: map[target][]*infoMetric{}, builder: labels.NewBuilder(labels.EmptyLabels())}
	if len(call.Args) > 1 {
		for _, m := range call.Args[1].(*parser.VectorSelector).LabelMatchers {
			if m.Name == model.MetricNameLabel {
				e.names = append(e.names, m)
			} else {
				e.data = append(e.data, m)
			}
		}
	}
	if len(e.names) == 0 {
		e.names = append(e.names, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info"))
	} else if !slices.ContainsFunc(e.names, func(m *labels.Matcher) bool { return m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp }) {
		e.names = append(e.names, labels.MustNewMatcher(labels.MatchRegexp, model.MetricNameLabel, ".+_info"))
	}
	for _, m := range e.names {
		e.stoppable = append(e.stoppable, pattern.Matcher{Matcher: m})
	}
	in, err := s.vectorOf(call.Args[0])
	return batchwise{s, in, e.enrich}, err
}

// isInfo reports whether a series is itself an info series, and so stays as it is.
func (e *enricher) isInfo(series labels.Labels) (bool, error) {
	for i := range e.stoppable {
		if matches, err := e.stoppable[i].Match(e.account, series.Get(model.MetricNameLabel)); !matches || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (e *enricher) enrich(rows []row) (_ []row, err error) {
	isInfo := make([]bool, len(rows))
	for i := range rows {
		if isInfo[i], err = e.isInfo(rows[i].Labels); err != nil {
			return nil, err
		}
	}
	for _, matchers := range e.selectors(rows, isInfo) {
		found, err := e.fetch(e.ctx, slices.Concat(matchers, e.data, e.names), e.grid.Start-e.node.InfoOffset-e.lookback.Milliseconds()+1, e.grid.End()-e.node.InfoOffset)
		for i := 0; i < len(found) && err == nil; i++ {
			err = e.addSeries(found[i], rows)
		}
		if err != nil {
			return nil, err
		}
	}
	for i := range rows {
		if isInfo[i] {
			e.emit(&rows[i])
		} else if err := e.enrichRow(&rows[i]); err != nil {
			return nil, err
		}
	}
	return e.distinct(e.out)
}

// selectors returns matchers for the targets that have only a job, for those with only an instance,
// and for those with both.
func (e *enricher) selectors(rows []row, isInfo []bool) (lists [][]*labels.Matcher) {
	var instances, jobs [4][]string // by which of the two a target has
	for i, r := range rows {
		if t := targetOf(r.Labels); !isInfo[i] {
			kind := 2*min(len(t.instance), 1) + min(len(t.job), 1)
			instances[kind], jobs[kind] = append(instances[kind], t.instance), append(jobs[kind], t.job)
		}
	}
	anyOf := func(name string, values []string) *labels.Matcher {
		quoted := map[string]bool{}
		for _, v := range values {
			quoted[regexp.QuoteMeta(v)] = true
		}
		return labels.MustNewMatcher(labels.MatchRegexp, name, strings.Join(slices.Sorted(maps.Keys(quoted)), "|"))
	}
	for kind := 1; kind < len(jobs); kind++ {
		if len(jobs[kind]) > 0 {
			lists = append(lists, []*labels.Matcher{anyOf("instance", instances[kind]), anyOf("job", jobs[kind])})
		}
	}
	return lists
}

// addSeries takes in an info series at each step at which a selector would see it.
func (e *enricher) addSeries(s promql.Series, rows []row) error {
	t, name := targetOf(s.Metric), s.Metric.Get(model.MetricNameLabel)
	i := slices.IndexFunc(e.metrics[t], func(m *infoMetric) bool { return m.name == name })
	if i < 0 {
		if err := e.keep(rowBytes + 24*e.grid.Len); err != nil {
			return err
		}
		i, e.metrics[t] = len(e.metrics[t]), append(e.metrics[t], &infoMetric{name, make([]labels.Labels, e.grid.Len), make([]int64, e.grid.Len)})
	}
	m, floats, histograms := e.metrics[t][i], 0, 0 // the samples up to a step
	for step := range e.grid.Len {
		if err := e.account.Err(); err != nil {
			return err
		}
		now := e.grid.At(step) - e.node.InfoOffset
		for floats < len(s.Floats) && s.Floats[floats].T <= now {
			floats++
		}
		for histograms < len(s.Histograms) && s.Histograms[histograms].T <= now {
			histograms++
		}
		newest, isHistogram := promql.FPoint{F: steps.Absent}, false
		if floats > 0 {
			newest = s.Floats[floats-1]
		}
		if histograms > 0 && (floats == 0 || s.Histograms[histograms-1].T > newest.T) {
			newest, isHistogram = promql.FPoint{T: s.Histograms[histograms-1].T, F: s.Histograms[histograms-1].H.Sum}, true
		}
		switch other := m.series[step]; {
		case value.IsStaleNaN(newest.F) || newest.T <= now-max(e.lookback.Milliseconds(), 1):
		case isHistogram:
			return upstream.Errorf("this should be an info metric, with float samples: %s", s.Metric)
		case other.IsEmpty() || m.times[step] < newest.T:
			m.series[step], m.times[step] = s.Metric, newest.T
		case m.times[step] == newest.T && slices.ContainsFunc(rows, func(r row) bool { return r.has(step) }):
			return upstream.Errorf("found duplicate series for info metric: existing %s @ %d, new %s @ %d", other, newest.T, s.Metric, newest.T)
		}
	}
	return nil
}

// enrichRow emits a row for each set of labels that r gets at some step.
func (e *enricher) enrichRow(r *row) error {
	metrics, first := e.metrics[targetOf(r.Labels)], len(e.out)
	last, out := -1, -1 // the last step that had a sample, and where in e.out that went
	for step := r.from; step < r.to; step++ {
		if !r.Has(step) {
			continue
		}
		if err := e.account.Err(); err != nil {
			return err
		}
		if last < 0 || slices.ContainsFunc(metrics, func(m *infoMetric) bool { return m.series[step] != m.series[last] }) {
			series, ok, err := e.labelsAt(r.Labels, metrics, step)
			if out = -1; ok && err == nil {
				out, err = e.rowFor(series, first)
			}
			if err != nil {
				return err
			}
		}
		if last = step; out >= 0 {
			if err := e.copySample(&e.out[out], r, step); err != nil {
				return err
			}
		}
	}
	return nil
}

// rowFor returns the index of the row in e.out, from first on, that has these labels. It makes one if there is none.
func (e *enricher) rowFor(series labels.Labels, first int) (int, error) {
	if i := slices.IndexFunc(e.out[first:], func(r row) bool { return r.Labels == series }); i >= 0 {
		return first + i, nil
	}
	r, err := e.blank(series, 0, noClass)
	e.out = append(e.out, r)
	return len(e.out) - 1, cmp.Or(err, e.hold(int(series.ByteSize())))
}

// labelsAt returns a series' labels at a step, and whether it is kept. Without an info series it is
// dropped, if a matcher asks for a label.
func (e *enricher) labelsAt(series labels.Labels, metrics []*infoMetric, step int) (_ labels.Labels, kept bool, err error) {
	kept = !slices.ContainsFunc(e.data, func(m *labels.Matcher) bool { return !m.Matches("") })
	e.builder.Reset(series)
	for _, m := range metrics {
		kept = kept || !m.series[step].IsEmpty()
		m.series[step].Range(func(l labels.Label) {
			wanted := len(e.data) == 0 || slices.ContainsFunc(e.data, func(m *labels.Matcher) bool { return m.Name == l.Name })
			if !wanted || schema.IsMetadataLabel(l.Name) || series.Has(l.Name) {
				return
			}
			if other := e.builder.Get(l.Name); other != "" && other != l.Value && err == nil {
				err = upstream.Errorf("conflicting label: %s", l.Name)
			}
			e.builder.Set(l.Name, l.Value)
		})
	}
	return e.builder.Labels(), kept, err
}

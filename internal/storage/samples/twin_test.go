package samples

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// A twin is what a DB promises, with no care for cost. It holds samples as text.
type twin struct {
	series map[ID]*twinSeries
	next   ID

	hidden, deleted int64
}

type twinSeries struct {
	labels  labels.Labels
	samples map[int64]string
}

func newTwin() *twin {
	return &twin{series: map[ID]*twinSeries{}, hidden: math.MinInt64, deleted: math.MinInt64}
}

// clone returns what a checkpoint keeps, which is not what is hidden.
func (w *twin) clone() *twin {
	c := &twin{map[ID]*twinSeries{}, w.next, w.deleted, w.deleted}
	for id, s := range w.series {
		c.series[id] = &twinSeries{s.labels, maps.Clone(s.samples)}
	}
	return c
}

func (w *twin) create(ls labels.Labels, limit int) (ID, bool) {
	for id, s := range w.series {
		if labels.Equal(s.labels, ls) {
			return id, true
		}
	}
	if len(w.series) >= limit {
		return 0, false
	}
	w.series[w.next] = &twinSeries{ls, map[int64]string{}}
	w.next++
	return w.next - 1, true
}

func (w *twin) append(id ID, t int64, text string) Outcome {
	s := w.series[id]
	switch {
	case t < w.hidden:
		return Expired
	case s == nil:
		return Unknown
	case s.samples[t] == text:
		return Duplicate
	case s.samples[t] != "":
		return Conflict
	}
	s.samples[t] = text
	return Stored
}

func (w *twin) expire(hide, floor int64) {
	if w.hidden = max(hide, floor, w.deleted); floor <= w.deleted {
		return
	}
	w.deleted = floor
	for id, s := range w.series {
		maps.DeleteFunc(s.samples, func(t int64, _ string) bool { return t < floor })
		if len(s.samples) == 0 {
			delete(w.series, id)
		}
	}
}

func (w *twin) match(ms []*labels.Matcher) (ids []ID) {
	for _, id := range slices.Sorted(maps.Keys(w.series)) {
		if !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(w.series[id].labels.Get(m.Name)) }) {
			ids = append(ids, id)
		}
	}
	return ids
}

type sample struct {
	T    int64
	Text string
}

func floatText(v float64) string { return fmt.Sprintf("%x", math.Float64bits(v)) }

func (s *twinSeries) between(mint, maxt int64) (all []sample) {
	for _, t := range slices.Sorted(maps.Keys(s.samples)) {
		if mint <= t && t <= maxt {
			all = append(all, sample{t, s.samples[t]})
		}
	}
	return all
}

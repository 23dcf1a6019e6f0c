package rules

import (
	"maps"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// A series is one that a rule has written.
type series struct {
	labels labels.Labels
	last   int64 // the time of its latest sample
}

// A seriesSet holds series by their encoded labels.
type seriesSet map[string]series

func (set seriesSet) note(own labels.Labels, last time.Time) {
	key := string(own.Bytes(nil))
	set[key] = series{own, max(set[key].last, last.UnixMilli())}
}

func (set seriesSet) noteAll(vector promql.Vector) {
	for _, s := range vector {
		set.note(s.Metric, timeOf(s.T))
	}
}

func (set seriesSet) add(other seriesSet) {
	for key, s := range other {
		set[key] = series{s.labels, max(set[key].last, s.last)}
	}
}

func (set seriesSet) remove(other seriesSet) {
	maps.DeleteFunc(set, func(key string, _ series) bool { return other.has(key) })
}

func (set seriesSet) has(key string) bool {
	_, ok := set[key]
	return ok
}

// before returns the series that have no sample from a time on. Only those can end then. The others were written
// by a node that was ahead, or with a smaller query offset.
func (set seriesSet) before(at time.Time) seriesSet {
	earlier := seriesSet{}
	for key, s := range set {
		if s.last < at.UnixMilli() {
			earlier[key] = s
		}
	}
	return earlier
}

// staleMarkers returns a sample that ends each series at a time, or after its last sample if that is later.
func (set seriesSet) staleMarkers(at time.Time) (markers promql.Vector) {
	for _, s := range set {
		markers = append(markers, promql.Sample{Metric: s.labels, T: max(at.UnixMilli(), s.last+1), F: math.Float64frombits(value.StaleNaN)})
	}
	return markers
}

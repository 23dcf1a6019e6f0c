package store_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"github.com/fanoutdb/fanout/internal/storage/pairs/pairstest"
)

// This file draws what some HA groups send. Times are Unix milliseconds.

const (
	second, minute = pairstest.Second, pairstest.Minute
	mostTargets    = 4
)

// A haDrawing is the samples of an hour and a half at most.
type haDrawing struct {
	*rand.Rand
	start, end, interval int64
	trouble              int // one scrape in so many has some
	sent                 []haSample
}

type haSample struct {
	pairstest.Sent
	due int64 // it is delivered in the order of these times
}

func drawHA(seed uint64, now int64) *haDrawing {
	d := &haDrawing{Rand: rand.New(rand.NewPCG(seed, 70))}
	d.interval, d.trouble = []int64{5, 15, 15, 30, 60, 120}[d.IntN(6)]*second, []int{15, 60, 1000}[d.IntN(3)]
	d.end = now - d.Int64N(2)*d.Int64N(20*minute)
	d.start = d.end - min(90*minute, 160*d.interval)
	groups := [][]string{
		{"cluster=east __replica__=a", "cluster=east __replica__=b", "cluster=east __replica__=c"},
		{"prometheus=k8s prometheus_replica=k8s-0", "prometheus=k8s prometheus_replica=k8s-1", "prometheus=k8s prometheus_replica=k8s-shard-1-0"},
	}
	for _, senders := range groups[:1+d.IntN(2)] {
		begins, targets := d.start, 1+d.IntN(mostTargets)
		if d.IntN(3) == 0 { // The series have a history without a sender, as from an older release.
			begins += d.Int64N((d.end - d.start) / 2)
			d.send(strings.Fields(senders[0])[0], targets, d.start, begins+d.Int64N(2)*d.Int64N(5*d.interval))
		}
		for _, sender := range senders[:2+d.IntN(4)/3] {
			d.send(sender, targets, begins+d.Int64N(2*d.interval), d.end)
		}
	}
	spread := []int64{second, minute, 10 * minute, d.end - d.start}[d.IntN(4)]
	for i := range d.sent {
		d.sent[i].due += d.Int64N(spread)
	}
	slices.SortStableFunc(d.sent, func(a, b haSample) int { return cmp.Compare(a.due, b.due) })
	return d
}

// send has a sender scrape some targets between two times, with a few outages.
func (d *haDrawing) send(sender string, targets int, from, to int64) {
	var outages [][2]int64
	for range d.IntN(3) {
		begins := from + d.Int64N(max(1, to-from))
		outages = append(outages, [2]int64{begins, begins + d.Int64N([]int64{3 * d.interval, 20 * d.interval, d.end - d.start}[d.IntN(3)])})
	}
	lag, jitter, dottedFrom := d.Int64N(2)*d.Int64N(20*minute), 1+d.Int64N(2)*d.Int64N(d.interval/10), []int64{from, to, (from + to) / 2}[d.IntN(3)]
	for target := range targets {
		var before []string
		failsUntil, hasOwn := int64(0), d.IntN(3) == 0
		for scheduled := from + d.Int64N(d.interval); scheduled < to-jitter; scheduled += d.interval {
			t := scheduled + d.Int64N(jitter)
			if slices.ContainsFunc(outages, func(o [2]int64) bool { return o[0] <= t && t < o[1] }) {
				before = nil
				continue
			}
			if d.IntN(d.trouble) == 0 {
				failsUntil = t + d.Int64N(6*d.interval)
			}
			one := map[bool]string{false: "1", true: "1.0"}[t >= dottedFrom]
			large := map[bool]string{false: "1800000", true: "1.8e+06"}[t >= dottedFrom]
			now := []string{"up", "m", "h", "b le=" + one, "b le=" + large, "b le=+Inf", "q quantile=" + one, "job:m", fmt.Sprint("state v=", (t-d.start)/((2+5*int64(target))*d.interval)%4)}
			if hasOwn {
				now = append(now, fmt.Sprint("m own=", sender[len(sender)-1]), "ALERTS alertstate="+[]string{"pending", "firing"}[t/(9*d.interval)%2])
			}
			if t < failsUntil {
				now = now[:1]
			}
			for _, series := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(now, before)))) {
				s := pairstest.Sample{T: t, V: float64((t-d.start)/second*int64(1+target)*4 + int64(sender[len(sender)-1]%4))}
				switch {
				case !slices.Contains(now, series):
					s = pairstest.Marker(t)
				case series == "up":
					s.V = float64(min(len(now)-1, 1))
				}
				if d.IntN(10*d.trouble) > 0 { // or else its request is lost
					d.sent = append(d.sent, haSample{pairstest.Sent{Sample: s, Labels: parseSeries(fmt.Sprint(series, " id=", target, " ", sender))}, t + lag})
				}
			}
			before = now
		}
		// Some series are slower than the rule's windows.
		pace, series := []int64{31, 18, 6}[target%3]*minute, []string{"m slow=1", "b slow=1 le=" + []string{"1", "1.00"}[d.IntN(2)]}[d.IntN(2)]
		for t := from + d.Int64N(pace); t < to && d.IntN(8) > 0; t += pace {
			s := pairstest.Sample{T: t, V: float64((t - d.start) / second)}
			d.sent = append(d.sent, haSample{pairstest.Sent{Sample: s, Labels: parseSeries(fmt.Sprint(series, " id=", target, " ", sender))}, t + lag})
		}
	}
}

// parseSeries reads a metric's name and some labels, as in "up id=1".
func parseSeries(text string) labels.Labels {
	pairs := strings.Fields(strings.ReplaceAll("__name__ "+text, "=", " "))
	return labels.FromStrings(pairs...)
}

// histogramOf returns what stands for a sample of the metric h.
func histogramOf(series labels.Labels, s pairstest.Sample) *histogram.Histogram {
	if series.Get("__name__") != "h" || s.Ends() {
		return nil
	}
	return &histogram.Histogram{Count: uint64(s.V), Sum: s.V, PositiveSpans: []histogram.Span{{Length: 1}}, PositiveBuckets: []int64{int64(s.V)}}
}

func (s haSample) timeSeries() prompb.TimeSeries {
	series := prompb.TimeSeries{Labels: prompb.FromLabels(s.Labels, nil)}
	if h := histogramOf(s.Labels, s.Sample); h != nil {
		series.Histograms = append(series.Histograms, prompb.FromIntHistogram(s.T, h))
	} else {
		series.Samples = append(series.Samples, prompb.Sample{Timestamp: s.T, Value: s.V})
	}
	return series
}

// queryable has Prometheus's engine read some histories, by the text of their labels.
func queryable(series map[string]labels.Labels, histories map[string]pairstest.History) storage.Queryable {
	var all []storage.Series
	for _, name := range slices.Sorted(maps.Keys(histories)) {
		var samples []chunks.Sample
		for _, s := range histories[name] {
			samples = append(samples, modelSample{s, histogramOf(series[name], s)})
		}
		all = append(all, storage.NewListSeries(series[name], samples))
	}
	return &storage.MockQueryable{MockQuerier: &storage.MockQuerier{
		SelectMockFunction: func(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
			return &seriesList{SeriesSet: storage.EmptySeriesSet(), rest: slices.DeleteFunc(slices.Clone(all), func(s storage.Series) bool {
				return slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(s.Labels().Get(m.Name)) })
			})}
		},
	}}
}

type seriesList struct {
	storage.SeriesSet
	at   storage.Series
	rest []storage.Series
}

func (l *seriesList) At() storage.Series { return l.at }

func (l *seriesList) Next() bool {
	if len(l.rest) == 0 {
		return false
	}
	l.at, l.rest = l.rest[0], l.rest[1:]
	return true
}

type modelSample struct {
	sample pairstest.Sample
	h      *histogram.Histogram
}

func (s modelSample) T() int64                      { return s.sample.T }
func (s modelSample) ST() int64                     { return 0 }
func (s modelSample) F() float64                    { return s.sample.V }
func (s modelSample) H() *histogram.Histogram       { return s.h }
func (s modelSample) FH() *histogram.FloatHistogram { return s.h.ToFloat(nil) }
func (s modelSample) Copy() chunks.Sample           { return s }

func (s modelSample) Type() chunkenc.ValueType {
	if s.h != nil {
		return chunkenc.ValHistogram
	}
	return chunkenc.ValFloat
}

package dataset

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

var staleMarker = math.Float64frombits(value.StaleNaN)

// Append adds the series' samples in [mint, maxt], stale markers included, to
// ts and vs, which must be equally long. Of a native histogram it gives the sum.
func (s Series) Append(ts []int64, vs []float64, mint, maxt int64) ([]int64, []float64) {
	return s.appendColumn(ts, vs, mint, maxt, s.fill)
}

// appendColumn is Append with the values that fill gives.
func (s Series) appendColumn(ts []int64, vs []float64, mint, maxt int64, fill func(run)) ([]int64, []float64) {
	t := s.Target
	first, last := t.samplesIn(max(mint, t.fleet.Start(s.Family)), maxt)
	if first > last {
		return ts, vs
	}
	had, n := len(ts), int(last-first+1)
	ts, vs = slices.Grow(ts, n)[:had+n], slices.Grow(vs, n)[:had+n]
	times, values := ts[had:], vs[had:]
	if t.Pushes() {
		t.fillPushes(times, values, first, fill)
		return ts, vs
	}
	t.fillScrapes(values, first, fill)
	onFailure := staleMarker
	if s.Family == Up {
		onFailure = 0
	}
	for i := range times {
		k := first + int64(i)
		luck := t.luck(k)
		times[i] = k*Interval + t.offset + t.timing.jitter(luck)
		if fails(luck) {
			values[i] = onFailure
		}
	}
	if last == t.ended {
		values[n-1] = staleMarker
	}
	return ts, vs
}

// fillScrapes sets the values of the scrapes from first on, one run at a time.
func (t *Target) fillScrapes(values []float64, first int64, fill func(run)) {
	clear(values)
	for k, end := first, first+int64(len(values)); k < end; {
		next := min(t.restarts.after(k), end)
		fill(run{t, values[k-first : next-first], k, t.runningSince(k)})
		k = next
	}
}

// fillPushes sets the pushes from first on. Each carries the value that a scrape
// would have seen in the same Interval.
func (t *Target) fillPushes(times []int64, values []float64, first int64, fill func(run)) {
	for i := range times {
		times[i] = t.timeOf(first + int64(i))
	}
	from, to := floorDiv(times[0], Interval), floorDiv(times[len(times)-1], Interval)
	scraped := make([]float64, to-from+1)
	t.fillScrapes(scraped, from, fill)
	for i, at := range times {
		values[i] = scraped[floorDiv(at, Interval)-from]
	}
}

// A run is a stretch of one series' scrapes with no restart inside it.
type run struct {
	target   *Target
	dst      []float64 // for scrapes k, k+1, ...; zero to begin with
	k, since int64
}

func (s Series) fill(r run) {
	number := int64(s.Family)<<16 | int64(s.index)
	// What a series is like goes with its slot, and what happens to it with its target.
	traits, key := hash(s.Target.slotKey^saltSeries, number), hash(s.Target.key^saltSeries, number)
	switch s.Family {
	case Requests:
		r.count(classFor(int(s.index)%len(statuses), traits), key, 1)
	case Durations:
		r.durations(int(s.index))
	case CPU:
		r.cpuSeconds(traits, key)
	case Memory:
		r.memoryBytes(traits, key)
	case PodInfo, Up:
		r.constant(1)
	case RPCs:
		r.observedSeconds()
	case Shipments:
		r.count(classFor(below(traits>>32, len(statuses)), traits), key, 1)
	case Apps:
		r.app(int(s.metric), traits, key)
	}
}

// classFor draws the rate of a counter that is as busy as the given status.
func classFor(status int, traits uint64) rateClass {
	classes := [len(statuses)]struct{ from, to int }{{28, 40}, {0, 20}, {10, 34}, {0, 10}, {0, 8}}[status]
	return rateClass(classes.from + below(traits, classes.to-classes.from+1))
}

// count adds a counter of events that are worth weight each.
func (r run) count(class rateClass, key uint64, weight float64) {
	steady, bursty := r.target.fleet.tables.streams(class, r.target.Region, key)
	steady.addTo(r.dst, r.k, r.since, weight)
	bursty.addTo(r.dst, r.k, r.since, weight)
}

func (r run) constant(v float64) {
	for i := range r.dst {
		r.dst[i] = v
	}
}

// durations fills a bucket, the sum or the count. All are made of the same
// twelve counters, so they agree with each other at every scrape.
func (r run) durations(index int) {
	edges := [len(bucketNames) + 1]float64{0.001, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30}
	typical := 1 + below(r.target.job.key, 5)
	peak := 24 + below(r.target.slotKey, 15)
	for b := range min(index+1, len(bucketNames)) {
		key, weight := hash(r.target.key^saltNoise, int64(b)), 1.0
		if index == len(bucketNames) {
			weight = edges[b] + float64(unit(key)*(edges[b+1]-edges[b]))
		}
		r.count(rateClass(peak-6*max(b-typical, typical-b)), key, weight)
	}
}

// cpuSeconds counts whole nanoseconds, as a cgroup does.
func (r run) cpuSeconds(traits, key uint64) {
	const idle = 5_000_000 // nanoseconds a scrape; the noise stays below it, so the counter never falls
	r.count(rateClass(25+below(traits, 16)), key, float64(10_000_000+below(traits>>32, 40_000_000)))
	for i := range r.dst {
		k := r.k + int64(i)
		r.dst[i] = (r.dst[i] + float64((k-r.since)*idle+int64(below(hash(key^saltNoise, k), idle)))) / 1e9
	}
}

// memoryBytes counts whole pages: a level that drifts, and garbage on top.
func (r run) memoryBytes(traits, key uint64) {
	const drift = hour / Interval // scrapes between two turns
	pages := 10_000 << below(traits, 6)
	pages += below(traits>>32, pages)
	key = hash(key, r.since)
	for i := range r.dst {
		k := r.k + int64(i)
		turn := floorDiv(k, drift)
		from, to := below(hash(key, turn), pages/2), below(hash(key, turn+1), pages/2)
		level := from + (to-from)*int(k-turn*drift)/drift
		r.dst[i] = float64(4096 * (pages + level + below(hash(key^saltNoise, k), pages/50)))
	}
}

// app fills one of the app metrics: half are counters, and the rest three sorts of gauge.
func (r run) app(metric int, traits, key uint64) {
	switch metric % 6 {
	case 0, 2, 4:
		r.count(classFor(below(traits>>32, len(statuses)), traits), key, 1)
	case 1: // a queue's length
		for i := range r.dst {
			r.dst[i] = float64(below(hash(key, r.k+int64(i)), 2<<below(traits, 8)))
		}
	case 3: // a setting, read at start
		r.constant(float64(below(hash(key, r.since), 1000)))
	case 5: // a ratio
		for i := range r.dst {
			r.dst[i] = unit(hash(key, r.k+int64(i)))
		}
	}
}

package importer

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
)

type sample struct {
	time      int64
	value     float64 // of a histogram, its sum
	histogram *histogram.FloatHistogram
	stored    bool // it was read from the cluster
}

func (s sample) stale() bool { return value.IsStaleNaN(s.value) }

// lookback is PromQL's. A longer step between two samples is a hole, unless the series' other steps are as long.
const lookback = int64(5 * time.Minute / time.Millisecond)

// never is a time before all samples, which can be subtracted from any.
const never = int64(math.MinInt64 / 2)

// usualStep returns the median of the steps between some samples, or a day if there are none.
func usualStep(samples []sample) int64 {
	const most = 31
	steps := make([]int64, 0, most)
	for i := 1; i < len(samples); i += 1 + len(samples)/most {
		steps = append(steps, samples[i].time-samples[i-1].time)
	}
	if len(steps) == 0 {
		return day
	}
	slices.Sort(steps)
	return steps[(len(steps)-1)/2]
}

// hasAt reports whether there is a sample at a time.
func hasAt(samples []sample, t int64) bool { return len(span{t, t + 1}.of(samples)) > 0 }

// fill returns one replica's samples of a series, with those of a standby in its holes.
//
// A standby's sample is taken if the other has none within the standby's own interval, on either
// side. So a healthy pair reads as the first alone, and copies that have the same timestamps give their union.
// Each choice depends only on nearby samples, so it is the same wherever an import cuts time.
func fill(first, standby []sample) []sample {
	if len(first) == 0 {
		return standby
	}
	return fillIf(first, standby, max(lookback, usualStep(first)), slackBeside(first), func(int, int64) bool { return true })
}

// slackBeside returns by how many percent of an interval a sample may come too close to some others. The cluster
// may have this very replica's scrape before or after it, and scrapes jitter.
func slackBeside(samples []sample) int64 {
	if len(samples) > 0 && samples[0].stored {
		return 10
	}
	return 0
}

// fillIf is fill for those of the standby's samples that allowed passes. That gets the sample's index, and the time of
// the sample that it would follow, which is never if there is none or if that is a stale marker. No interval counts as over longest.
func fillIf(first, standby []sample, longest, slack int64, allowed func(i int, after int64) bool) []sample {
	merged := make([]sample, 0, len(first))
	lastLive := never // the time of first's latest sample, stale markers aside
	for i, s := range standby {
		for len(first) > 0 && first[0].time < s.time {
			if !first[0].stale() {
				lastLive = first[0].time
			}
			merged, first = append(merged, first[0]), first[1:]
		}
		interval := min(longest, intervalAt(standby, i))
		room := interval - interval*slack/100
		if s.time-lastLive < room {
			continue
		}
		next := first
		if len(next) > 0 && outlasts(standby[i:], next[0], interval) && allowed(i, never) {
			next = next[1:]
		}
		if len(next) > 0 && next[0].time-s.time < room {
			continue
		}
		last, after := len(merged)-1, never
		if last >= 0 && !merged[last].stale() {
			after = merged[last].time
		}
		if !allowed(i, after) {
			continue
		}
		if last >= 0 && merged[last].stale() {
			if s.stale() {
				continue
			}
			if i > 0 && outlasts(standby[i-1:], merged[last], interval) {
				merged = merged[:last]
			}
		}
		merged = append(merged, s)
	}
	return append(merged, first...)
}

// outlasts reports whether the standby's first two scrapes saw a series which a stale marker, not yet stored, says has ended.
// Only the other replica has lost sight of it then.
func outlasts(standby []sample, marker sample, interval int64) bool {
	return marker.stale() && !marker.stored && marker.time > standby[0].time &&
		len(standby) > 1 && !standby[0].stale() && !standby[1].stale() && standby[1].time-standby[0].time < 2*interval
}

// intervalAt is the shorter of the steps around a sample.
func intervalAt(samples []sample, i int) int64 {
	interval := int64(math.MaxInt64)
	if i > 0 {
		interval = min(interval, samples[i].time-samples[i-1].time)
	}
	if i+1 < len(samples) {
		interval = min(interval, samples[i+1].time-samples[i].time)
	}
	return interval
}

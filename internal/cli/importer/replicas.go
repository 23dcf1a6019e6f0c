package importer

import (
	"math"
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

// maxInterval is the longest scrape interval that is recognised. It is PromQL's lookback, beyond which a series has holes anyway.
const maxInterval = int64(5 * time.Minute / time.Millisecond)

// fill returns one replica's samples of a series, with those of a standby in its holes.
//
// A standby's sample is taken if the other has none within the standby's own interval, on either
// side. So a healthy pair reads as the first alone, and copies that have the same timestamps give their union.
// Each choice depends only on nearby samples, so it is the same wherever an import cuts time.
func fill(first, standby []sample) []sample {
	if len(first) == 0 {
		return standby
	}
	merged := make([]sample, 0, len(first))
	lastLive := int64(math.MinInt64 / 2) // the time of first's latest sample, stale markers aside
	var slack int64                      // in percent
	if first[0].stored {
		slack = 10 // The cluster may have this very replica's scrape before or after these, and scrapes jitter.
	}
	for i, s := range standby {
		for len(first) > 0 && first[0].time < s.time {
			if !first[0].stale() {
				lastLive = first[0].time
			}
			merged, first = append(merged, first[0]), first[1:]
		}
		interval := intervalAt(standby, i)
		room := interval - interval*slack/100
		if s.time-lastLive < room || len(first) > 0 && first[0].time-s.time < room {
			continue
		}
		if last := len(merged) - 1; last >= 0 && merged[last].stale() {
			if s.stale() {
				continue
			}
			// If the standby saw the series on both sides of the marker, only the other's scrape had failed.
			if marker := merged[last]; !marker.stored && i > 0 && !standby[i-1].stale() && s.time-standby[i-1].time < 2*interval {
				merged = merged[:last]
			}
		}
		merged = append(merged, s)
	}
	return append(merged, first...)
}

// intervalAt is the shorter of the steps around a sample.
func intervalAt(samples []sample, i int) int64 {
	interval := maxInterval
	if i > 0 {
		interval = min(interval, samples[i].time-samples[i-1].time)
	}
	if i+1 < len(samples) {
		interval = min(interval, samples[i+1].time-samples[i].time)
	}
	return interval
}

package samples

import "math"

// A timeRange is the sample times from one to another, both included. It is empty if from > to.
type timeRange struct{ from, to int64 }

func (i timeRange) isEmpty() bool { return i.from > i.to }

func (i timeRange) overlaps(other timeRange) bool { return !i.clip(other).isEmpty() }

// clip returns the times that both have.
func (i timeRange) clip(other timeRange) timeRange {
	return timeRange{max(i.from, other.from), min(i.to, other.to)}
}

// cover returns the times from the earlier start to the later end.
func (i timeRange) cover(other timeRange) timeRange {
	return timeRange{min(i.from, other.from), max(i.to, other.to)}
}

// without returns the longer of the two parts that are before and after some other times.
func (i timeRange) without(other timeRange) timeRange {
	switch {
	case !other.overlaps(i):
	case other.from-i.from > i.to-other.to:
		i.to = other.from - 1
	default:
		i.from = other.to + 1
	}
	return i
}

// widened stops at the ends of time.
func (i timeRange) widened(before, after int64) timeRange {
	return timeRange{max(i.from, math.MinInt64+before) - before, min(i.to, math.MaxInt64-after) + after}
}

func (i timeRange) millis() float64 { return max(float64(i.to)-float64(i.from)+1, 0) }

package chunk

import (
	"math"
	"math/bits"
	"slices"
)

// A Level is a stretch of samples with one value, which lasts until the next level begins.
type Level struct {
	From int64 // how many samples come before it
	V    float64
}

const (
	// levelSpacing is the fewest samples to a level, on average, for which finding levels beats decoding.
	levelSpacing = 24
	// spareLevels is how many levels may be found beyond that.
	spareLevels = 8
)

// Levels appends the samples in [mint, maxt] as levels, stale markers aside. Neighbouring levels may
// be equal. It looks only at the bit planes that say where a value changes, so a series such as `up`
// costs next to nothing. It gives up, and says so, if the value changes often.
func (s *Series) Levels(mint, maxt int64, levels []Level) (_ []Level, ok bool) {
	var r run
	var count int64
	floor := max(mint, s.Floor)
	for c := (cursor{chunks: s.Chunks}); c.next(&r, floor, maxt); {
		from, to := r.slotAt(floor-1)+1, r.slotAt(maxt)+1
		if from >= to {
			continue
		}
		count -= r.samplesBefore(from)
		if levels, ok = r.appendLevels(levels, from, to, count); !ok {
			return levels, false
		}
		count += r.samplesBefore(to)
	}
	i, _ := slices.BinarySearch(s.T, mint)
	for ; i < len(s.T) && s.T[i] <= maxt; i++ {
		if isStale(s.V[i]) {
			continue
		}
		if len(levels) == 0 || math.Float64bits(s.V[i]) != math.Float64bits(levels[len(levels)-1].V) {
			if levels = append(levels, Level{count, s.V[i]}); crowded(len(levels), count) {
				return levels, false
			}
		}
		count++
	}
	return levels, true
}

func crowded(levels int, samples int64) bool {
	return int64(levels) > spareLevels+max(samples, 0)/levelSpacing
}

// appendLevels does Levels' work for the slots from one up to, but not including, another. r's first
// sample has the given rank. A hole repeats the value before it, so no level begins at one.
func (r *run) appendLevels(levels []Level, from, to int, rank int64) (_ []Level, ok bool) {
	if from, _ = r.skipHoles(from, 1, false); from >= to {
		return levels, true
	}
	levels = append(levels, Level{rank + r.samplesBefore(from), r.value(from)})
	if len(r.values.planes) == 0 && r.values.anchors.width == 0 {
		return levels, true
	}
	for f := from >> frameShift; f<<frameShift < to; f++ {
		first := f << frameShift
		anchor, planes, bias := r.values.frame(f)
		if v := toFloat(anchor, r.divisor); first > from && math.Float64bits(v) != math.Float64bits(levels[len(levels)-1].V) {
			levels = append(levels, Level{rank + r.samplesBefore(first), v})
		}
		var moves uint64 // bit j says that item j+1 differs from item j
		for p := 0; p < len(planes); p += 8 {
			moves |= le.Uint64(planes[p:]) ^ -(uint64(bias) >> (p / 8) & 1)
		}
		moves &= lowBits[min(to-first, frameLen)-1] &^ lowBits[max(from-first, 0)]
		if crowded(len(levels)+bits.OnesCount64(moves), rank+int64(first)) {
			return levels, false
		}
		for ; moves != 0; moves &= moves - 1 {
			j := bits.TrailingZeros64(moves) + 1
			levels = append(levels, Level{rank + r.samplesBefore(first+j), toFloat(anchor+sumBefore(planes, j)-bias*int64(j), r.divisor)})
		}
	}
	return levels, true
}

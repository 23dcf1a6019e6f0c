package samples

import "slices"

// A Flush describes one that a live DB would have made. From a list of them, in
// time order, a Builder works out where compaction would have left the files' edges.
type Flush struct {
	MinT, MaxT int64 // of its samples
	Samples    int64
	Series     int // that have those samples
	NewSeries  int
}

// typicalQuietFlushes is the middle of the range from which a DB draws its quietFlushes.
const typicalQuietFlushes = 16

// blockEnds returns the last time of each block that is left after the flushes.
// It runs compaction's own choices on blocks that have nothing but their sizes.
func blockEnds(flushes []Flush) (ends []int64) {
	var blocks []*block
	n := 0
	for _, f := range flushes {
		n += countsAs(f.Samples, f.Series)
		for from := f.MinT; from <= f.MaxT; {
			day := floorTo(from, dayMillis)
			to := min(f.MaxT, day+dayMillis-1)
			share := max(1, f.Samples*(to-from+1)/(f.MaxT-f.MinT+1))
			blocks = append(blocks, &block{blockHeader: blockHeader{day, from, to, share}, series: f.Series, flush: n})
			from = to + 1
		}
		for inputs := pickMerge(blocks, n-typicalQuietFlushes); inputs != nil; inputs = pickMerge(blocks, n-typicalQuietFlushes) {
			merged := inputs[len(inputs)-1]
			for _, b := range inputs[:len(inputs)-1] {
				merged.samples, merged.series = merged.samples+b.samples, max(merged.series, b.series)
			}
			first := slices.Index(blocks, inputs[0])
			blocks = slices.Delete(blocks, first, first+len(inputs)-1)
		}
	}
	for _, b := range blocks {
		ends = append(ends, b.maxT)
	}
	return ends
}

// segmentEnds returns the first id after each index segment that is left after
// the flushes. It follows pickSegments, for series of which none is forgotten.
func segmentEnds(flushes []Flush) (ends []ID) {
	var next ID
	for _, f := range flushes {
		if f.NewSeries == 0 {
			continue
		}
		next += ID(f.NewSeries)
		var start ID
		for i, end := range ends {
			if end-start <= 4*(next-end) {
				ends = ends[:i]
				break
			}
			start = end
		}
		ends = append(ends, next)
	}
	return ends
}

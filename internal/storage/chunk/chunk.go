// Package chunk stores the float samples of one series so that a reader pays for the samples
// that it asks for, and not for those in between.
//
// Every timestamp and every bit of every value comes back as it went in. The encoder's guesses
// (the scrape interval, the number of decimals) decide only how small a chunk is and
// how fast it reads. The package checks nothing: whoever stores a chunk keeps its checksum.
//
// A chunk is a sequence of runs, and a run is a grid of slots, one for each scrape. The slot of a
// time is one division away, and the value in a slot a few population counts.
// FORMAT.md draws the bytes.
package chunk

import (
	"math"
	"slices"
)

// Version names this encoding in the files that hold it.
const Version = 3

// Slack is how much capacity a chunk's slice needs beyond its length for the fastest reads, which
// load whole cache lines.
const Slack = 128

// A Chunk is the output of one call to Encode, with its first and last timestamps.
type Chunk struct {
	MinT, MaxT int64
	Data       []byte
}

// Series is one series' samples as a reader sees them: chunks in time order that do not overlap,
// and then samples that are not encoded.
type Series struct {
	Chunks []Chunk
	T      []int64
	V      []float64
	Floor  int64 // samples in Chunks that are older than this are hidden
	// Tables stand for more samples, and only a Seeker reads them: see TableEncoder. They are in time order, overlap no chunk, and come
	// before T. They have Slack. Floor does not hide their samples.
	Tables []Chunk
}

// Decode appends the samples in [mint, maxt] to ts and vs, stale markers included.
func Decode(data []byte, mint, maxt int64, ts []int64, vs []float64) ([]int64, []float64) {
	return cursor{rest: data}.decode(mint, maxt, true, ts, vs)
}

// Decode appends the samples in [mint, maxt] to ts and vs. Stale markers are left out.
func (s *Series) Decode(mint, maxt int64, ts []int64, vs []float64) ([]int64, []float64) {
	ts, vs = cursor{chunks: s.Chunks}.decode(max(mint, s.Floor), maxt, false, ts, vs)
	from, _ := slices.BinarySearch(s.T, mint)
	n, found := slices.BinarySearch(s.T[from:], maxt)
	if found {
		n++
	}
	return appendLive(ts, vs, s.T[from:from+n], s.V[from:from+n])
}

// appendLive appends those of some samples that are not stale markers.
func appendLive(ts []int64, vs []float64, moreTs []int64, moreVs []float64) ([]int64, []float64) {
	for at := 0; at < len(moreVs); at++ {
		if n := untilStale(moreVs[at:]); n > 0 {
			ts, vs, at = append(ts, moreTs[at:at+n]...), append(vs, moreVs[at:at+n]...), at+n
		}
	}
	return ts, vs
}

// Bounds returns the first and the last timestamp, hidden ones included, if there are any.
func (s *Series) Bounds() (mint, maxt int64, ok bool) {
	mint, maxt = math.MaxInt64, math.MinInt64
	if n := len(s.T); n > 0 {
		mint, maxt = s.T[0], s.T[n-1]
	}
	if n := len(s.Chunks); n > 0 {
		mint, maxt = s.Chunks[0].MinT, max(maxt, s.Chunks[n-1].MaxT)
	}
	if n := len(s.Tables); n > 0 {
		mint, maxt = min(mint, s.Tables[0].MinT), max(maxt, s.Tables[n-1].MaxT)
	}
	if mint > maxt {
		return 0, 0, false
	}
	return mint, maxt, true
}

// MostWithin bounds the samples that lie in any window of this width. It decodes none.
func (s *Series) MostWithin(width int64) (most int) {
	var newest, oldest run
	ahead, behind, within := cursor{chunks: s.Chunks}, cursor{chunks: s.Chunks}, 0
	behind.next(&oldest, math.MinInt64, math.MaxInt64)
	for ahead.next(&newest, math.MinInt64, math.MaxInt64) {
		for oldest.maxT <= newest.minT-width {
			within -= oldest.slots
			behind.next(&oldest, math.MinInt64, math.MaxInt64)
		}
		within += newest.slots
		most = max(most, within)
	}
	return most + len(s.T)
}

// A cursor visits the runs of a series in order.
type cursor struct {
	chunks []Chunk
	rest   []byte // of the chunk being read
}

// next opens the next run that overlaps [mint, maxt], and reports whether there was one.
func (c *cursor) next(r *run, mint, maxt int64) bool {
	for {
		for len(c.rest) == 0 {
			if len(c.chunks) == 0 || c.chunks[0].MinT > maxt {
				return false
			}
			if c.chunks[0].MaxT >= mint {
				c.rest = c.chunks[0].Data
			}
			c.chunks = c.chunks[1:]
		}
		var body []byte
		r.minT, r.maxT, body, c.rest = splitRun(c.rest)
		if r.minT > maxt {
			return false
		}
		if r.maxT >= mint {
			r.open(body)
			return true
		}
	}
}

func (c cursor) decode(mint, maxt int64, markers bool, ts []int64, vs []float64) ([]int64, []float64) {
	var r run
	for c.next(&r, mint, maxt) {
		ts, vs = r.decode(mint, maxt, markers, ts, vs)
	}
	return ts, vs
}

// staleBits is Prometheus's stale marker.
const staleBits = 0x7ff0000000000002

func isStale(v float64) bool { return math.Float64bits(v) == staleBits }

func stale() float64 { return math.Float64frombits(staleBits) }

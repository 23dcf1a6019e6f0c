package chunk

import (
	"math"
	"slices"
)

// Ends holds the first and the last sample of one window, for each of a batch of series. It is
// what a Seeker finds for one series and many windows, turned on its side: where there are only a
// few steps, the batch shares the cost of getting started.
//
// A series' samples are added in pieces, in any order, of which no two have the same time.
type Ends struct {
	// A series with no sample has a Last.Rank of -1, and a Last.T of math.MinInt64.
	First, Last Samples
	// Skipped marks the series whose ends do not tell enough. They must be read one by one.
	Skipped []bool

	need Need
	run  run
}

// A Need says what a function needs of a window besides its first and last samples and their count.
type Need uint8

const (
	NeedNothing Need = iota
	NeedRising       // no sample is below the one before it; any other series is skipped
	NeedLatest       // only the last sample counts, and it may be a stale marker
)

// Reset starts a batch of n series with no samples.
func (e *Ends) Reset(n int, need Need) {
	for _, m := range []*Samples{&e.First, &e.Last} {
		m.T, m.V, m.Rank = resize(m.T, n), resize(m.V, n), resize(m.Rank, n)
	}
	e.Skipped, e.need = resize(e.Skipped, n), need
	clear(e.Skipped)
	clear(e.First.Rank)
	for i := range n {
		e.Last.T[i], e.Last.Rank[i] = math.MinInt64, -1
	}
}

// Skip marks a series that has something other than floats.
func (e *Ends) Skip(i int) { e.Skipped[i] = true }

// A Piece is some samples of one series that are inside the window. Unless the latest is needed, none is a stale marker.
type Piece struct {
	FirstT, LastT int64
	FirstV, LastV float64
	Len           int
}

// Add adds a piece to series i. rises promises that no value in it is below the one before.
func (e *Ends) Add(i int, p Piece, rises bool) {
	empty := e.Last.Rank[i] < 0
	e.Last.Rank[i] += int64(p.Len)
	if e.need == NeedRising && !(rises && (empty || e.continuedBy(i, p))) {
		e.Skipped[i] = true
	}
	if empty || p.FirstT < e.First.T[i] {
		e.First.T[i], e.First.V[i] = p.FirstT, p.FirstV
	}
	if p.LastT >= e.Last.T[i] {
		e.Last.T[i], e.Last.V[i] = p.LastT, p.LastV
	}
}

// continuedBy reports whether a piece lies wholly after or before what series i has so far, with no drop in between.
func (e *Ends) continuedBy(i int, p Piece) bool {
	return p.FirstT > e.Last.T[i] && p.FirstV >= e.Last.V[i] || p.LastT < e.First.T[i] && p.LastV <= e.First.V[i]
}

// AddChunk adds a chunk's samples in [mint, maxt] to series i.
func (e *Ends) AddChunk(i int, data []byte, mint, maxt int64) {
	for c := (cursor{rest: data}); c.next(&e.run, mint, maxt); {
		e.addRun(i, &e.run, mint, maxt)
	}
}

func (e *Ends) addRun(i int, r *run, mint, maxt int64) {
	from, to, markers := 0, r.slotAt(maxt), e.need == NeedLatest
	if mint > r.minT {
		from = r.slotAt(mint-1) + 1
	}
	holes, marker := 0, false
	if r.holeCount() > 0 {
		from, _ = r.skipHoles(from, 1, markers)
		to, marker = r.skipHoles(to, -1, markers)
		holes = r.holesBefore(to) - r.holesBefore(from)
	}
	switch {
	case from > to:
	case markers:
		t, v := r.time(to), stale()
		if !marker {
			v = r.value(to)
		}
		e.Add(i, Piece{t, t, v, v, 1}, true)
	default:
		e.Add(i, Piece{r.time(from), r.time(to), r.value(from), r.value(to), to - from + 1 - holes}, r.flags&rising != 0)
	}
}

// AddSamples adds to series i those of some samples that are in [mint, maxt]. It may change them.
func (e *Ends) AddSamples(i int, ts []int64, vs []float64, mint, maxt int64) {
	if e.need != NeedLatest {
		ts, vs = appendLive(ts[:0], vs[:0], ts, vs)
	}
	from, _ := slices.BinarySearch(ts, mint)
	to, found := slices.BinarySearch(ts, maxt)
	if found {
		to++
	}
	if from >= to {
		return
	}
	rises := true
	for j := from + 1; j < to && rises; j++ {
		rises = vs[j] >= vs[j-1]
	}
	e.Add(i, Piece{ts[from], ts[to-1], vs[from], vs[to-1], to - from}, rises)
}

// Prefetch asks the processor to load b, which is not empty, and does not wait for it.
func Prefetch(b []byte) { prefetch(b) }

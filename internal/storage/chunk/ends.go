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

// add takes a piece of n samples, which rise if that is needed.
func (e *Ends) add(i int, firstT, lastT int64, firstV, lastV float64, n int) {
	empty := e.Last.Rank[i] < 0
	e.Last.Rank[i] += int64(n)
	if !empty && e.need == NeedRising {
		after := firstT > e.Last.T[i] && firstV >= e.Last.V[i]
		if !after && !(lastT < e.First.T[i] && lastV <= e.First.V[i]) {
			e.Skipped[i] = true // it drops, or the pieces interleave and it may
		}
	}
	if empty || firstT < e.First.T[i] {
		e.First.T[i], e.First.V[i] = firstT, firstV
	}
	if lastT >= e.Last.T[i] {
		e.Last.T[i], e.Last.V[i] = lastT, lastV
	}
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
	case marker:
		e.add(i, r.time(to), r.time(to), stale(), stale(), 1)
	case markers:
		t, v := r.time(to), r.value(to)
		e.add(i, t, t, v, v, 1)
	case e.need == NeedRising && r.flags&rising == 0:
		e.Skipped[i] = true
	default:
		e.add(i, r.time(from), r.time(to), r.value(from), r.value(to), to-from+1-holes)
	}
}

// AddStretch adds to series i some values inside the window, given the times of the first and the
// last. It adds nothing, and returns false, if it needs the other times: AddSamples takes those.
func (e *Ends) AddStretch(i int, firstT, lastT int64, vs []float64) bool {
	if e.need != NeedLatest && !ascending(vs) {
		if untilStale(vs) < len(vs) {
			return false
		}
		e.Skipped[i] = e.Skipped[i] || e.need == NeedRising
	}
	e.add(i, firstT, lastT, vs[0], vs[len(vs)-1], len(vs))
	return true
}

// ascending reports whether no value is below the one before it, and none is a NaN.
func ascending(vs []float64) bool {
	prev := math.Inf(-1)
	for _, v := range vs {
		if !(v >= prev) {
			return false
		}
		prev = v
	}
	return true
}

// AddSamples adds to series i those of some samples that are in [mint, maxt]. It may change them.
func (e *Ends) AddSamples(i int, ts []int64, vs []float64, mint, maxt int64) {
	if e.need != NeedLatest {
		ts, vs = DropStale(ts, vs)
	}
	from, _ := slices.BinarySearch(ts, mint)
	to, found := slices.BinarySearch(ts, maxt)
	if found {
		to++
	}
	if from < to {
		e.AddStretch(i, ts[from], ts[to-1], vs[from:to])
	}
}

// Prefetch asks the processor to load b, which is not empty, and does not wait for it.
func Prefetch(b []byte) { prefetch(b) }

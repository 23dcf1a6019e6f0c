package chunk

import (
	"math"
	"slices"
)

// Ends holds the first and the last sample of one window, for each of a batch of series. A Seeker
// finds the same for many windows of one series. Ends is quicker where a query has only a few steps,
// since the batch shares the cost of setting up.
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

// Add adds a piece to series i: n samples inside the window, given the first and the last. Unless the latest
// is needed, none is a stale marker. rises promises that no value is below the one before it.
func (e *Ends) Add(i, n int, firstT, lastT int64, firstV, lastV float64, rises bool) {
	gaps := e.Last.Rank[i]
	e.Last.Rank[i] = gaps + int64(n)
	switch {
	case gaps < 0:
		e.First.T[i], e.First.V[i], e.Last.T[i], e.Last.V[i] = firstT, firstV, lastT, lastV
	case firstT > e.Last.T[i]:
		rises = rises && firstV >= e.Last.V[i]
		e.Last.T[i], e.Last.V[i] = lastT, lastV
	default: // it came late
		rises = rises && lastT < e.First.T[i] && lastV <= e.First.V[i]
		if firstT < e.First.T[i] {
			e.First.T[i], e.First.V[i] = firstT, firstV
		}
		if lastT > e.Last.T[i] {
			e.Last.T[i], e.Last.V[i] = lastT, lastV
		}
	}
	if !rises && e.need == NeedRising {
		e.Skipped[i] = true
	}
}

// AddChunk adds a chunk's samples in [mint, maxt] to series i.
func (e *Ends) AddChunk(i int, data []byte, mint, maxt int64) {
	for r := &e.run; len(data) > 0; {
		var body []byte
		if r.minT, r.maxT, body, data = splitRun(data); r.minT <= maxt && mint <= r.maxT && !e.addPlainRun(i, body, mint, maxt) {
			r.open(body)
			e.addRun(i, r, mint, maxt)
		}
	}
}

// addPlainRun is addRun for what most series have in a young block: one frame of rising whole
// numbers, all on time. It reads the header in place, and reports whether the run was of that kind.
func (e *Ends) addPlainRun(i int, body []byte, mint, maxt int64) bool {
	h := (*[headerSize]byte)(body)
	slots, interval := le.Uint16(h[atSlots:]), le.Uint32(h[atInterval:])
	odd := le.Uint16(h[atHoles:]) | uint16(h[atFlags]&(someLate|allLate|signed)|h[atDecimals]|h[atTwos])
	if odd != 0 || slots > frameLen || interval == 0 {
		return false
	}
	origin, anchor := e.run.minT, int64(le.Uint64(h[atBase:]))
	planes := body[headerSize+(2*int(h[atStartWidth])+7)/8:]
	from, to, first, last := uint32(0), uint32(slots-1), anchor, int64(le.Uint64(h[atLast:]))
	if mint > origin {
		from = uint32(mint-1-origin)/interval + 1
		first += sumBefore(planes, int(from))
	}
	if maxt < e.run.maxT {
		to = uint32(maxt-origin) / interval
		last = anchor + sumBefore(planes, int(to))
	}
	if from <= to {
		e.Add(i, int(to-from+1), origin+int64(from*interval), origin+int64(to*interval), float64(first), float64(last), h[atFlags]&rising != 0)
	}
	return true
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
		e.Add(i, 1, t, t, v, v, true)
	default:
		e.Add(i, to-from+1-holes, r.time(from), r.time(to), r.value(from), r.value(to), r.flags&rising != 0)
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
	e.Add(i, to-from, ts[from], ts[to-1], vs[from], vs[to-1], rises)
}

// Prefetch asks the processor to load b, which is not empty, and does not wait for it.
func Prefetch(b []byte) { prefetch(b) }

// PrefetchEnds is Prefetch for the header of a chunk and for its newest samples.
func PrefetchEnds(chunk []byte) {
	const each = 128
	if prefetch(chunk[:min(len(chunk), each)]); len(chunk) > each {
		prefetch(chunk[len(chunk)-each:])
	}
}

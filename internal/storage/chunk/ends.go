package chunk

import (
	"math"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// Ends holds the first and the last sample of a few windows, for each of a batch of series. A Seeker
// finds the same for many windows of one series. Ends is quicker where a query has only a few steps,
// since the batch shares the cost of setting up.
//
// A series' samples are added in pieces, in any order, of which no two have the same time.
type Ends struct {
	// First and Last have the first series' windows, then the second's, and so on. Their times count from
	// the window's end. A window with no sample has a Last.Rank of -1.
	First, Last Samples
	// Skipped marks the series whose ends do not tell enough. They must be read one by one.
	Skipped []bool
	// Resets are, where rising values are needed, the drops from one piece to the next. Those of a window are in time order.
	Resets []Reset
	Grid   steps.Grid // of the windows' ends
	Width  int64

	windows []window
	need    Need
	run     run
	ts      []int64 // of a run that is decoded
	vs      []float64
	watch
}

// A Reset is a drop inside a window.
type Reset struct {
	Window int     // in First and Last
	From   float64 // the value before it
}

// A window is the times from mint to maxt, which is its end.
type window struct{ mint, maxt int64 }

// A Need says what a function needs of a window besides its first and last samples and their count.
type Need uint8

const (
	NeedNothing Need = iota
	NeedRising       // no sample is below the one before it, but for Resets; any other series is skipped
	NeedLatest       // only the last sample counts, and it may be a stale marker
)

// Reset starts a batch of n series with no samples in the windows (t-width, t] at the steps t of g.
// Samples before floor will be left out.
func (e *Ends) Reset(n int, g steps.Grid, width, floor int64, need Need) {
	for _, m := range []*Samples{&e.First, &e.Last} {
		m.T, m.V, m.Rank = resize(m.T, n*g.Len), resize(m.V, n*g.Len), resize(m.Rank, n*g.Len)
	}
	e.Skipped, e.windows, e.Grid, e.Width, e.need = resize(e.Skipped, n), resize(e.windows, g.Len), g, width, need
	for step := range e.windows {
		e.windows[step] = window{max(g.At(step)-width+1, floor), g.At(step)}
	}
	e.Resets, e.watches = e.Resets[:0], false
	clear(e.Skipped)
	clear(e.First.Rank)
	ranks := e.Last.Rank
	for i := range ranks {
		ranks[i] = -1
	}
}

// NeedsLatest reports whether that is what e was Reset for.
func (e *Ends) NeedsLatest() bool { return e.need == NeedLatest }

// Size returns roughly the bytes that e holds.
func (e *Ends) Size() int {
	return 48*cap(e.Last.T) + 16*cap(e.Resets) + 8*(cap(e.ts)+cap(e.vs)) + 48*cap(e.watched) + e.evenness.Size()
}

// Bounds returns the start of the first window and the end of the last, or the times that are watched.
func (e *Ends) Bounds() (mint, maxt int64) {
	if e.watches {
		return e.evenness.mint, e.evenness.maxt
	}
	return e.windows[0].mint, e.windows[len(e.windows)-1].maxt
}

// Overlaps reports whether any window has a part of [mint, maxt], or any of that is watched.
func (e *Ends) Overlaps(mint, maxt int64) bool {
	if e.watches {
		return e.evenness.mint <= maxt && mint <= e.evenness.maxt
	}
	for _, w := range e.windows {
		if w.maxt >= mint {
			return w.mint <= maxt
		}
	}
	return false
}

// Window returns the first and the last millisecond of a step's window. It is empty if mint > maxt.
func (e *Ends) Window(step int) (mint, maxt int64) { return e.windows[step].mint, e.windows[step].maxt }

// Precedes reports whether all that has been added to series i is earlier than t.
func (e *Ends) Precedes(i int, t int64) bool {
	if e.watches {
		return e.watched[i].newest < t
	}
	for step, w := range e.windows {
		if at := i*len(e.windows) + step; e.Last.Rank[at] >= 0 && w.maxt+e.Last.T[at] >= t {
			return false
		}
	}
	return true
}

// Skip marks a series that has something other than floats.
func (e *Ends) Skip(i int) { e.Skipped[i] = true }

// Add adds a piece to a window of series i: n samples inside it, given the first and the last. Unless the latest
// is needed, none is a stale marker. rises promises that no value is below the one before it.
func (e *Ends) Add(i, step, n int, firstT, lastT int64, firstV, lastV float64, rises bool) {
	at, end := i*len(e.windows)+step, e.windows[step].maxt
	firstT, lastT = firstT-end, lastT-end
	gaps := e.Last.Rank[at]
	e.Last.Rank[at] = gaps + int64(n)
	switch {
	case gaps < 0:
		e.First.T[at], e.First.V[at], e.Last.T[at], e.Last.V[at] = firstT, firstV, lastT, lastV
	case firstT > e.Last.T[at]:
		if before := e.Last.V[at]; !(firstV >= before) {
			rises = rises && e.noteReset(at, before, firstV)
		}
		e.Last.T[at], e.Last.V[at] = lastT, lastV
	default: // it came late
		rises = rises && lastT < e.First.T[at] && lastV <= e.First.V[at]
		if firstT < e.First.T[at] {
			e.First.T[at], e.First.V[at] = firstT, firstV
		}
		if lastT > e.Last.T[at] {
			e.Last.T[at], e.Last.V[at] = lastT, lastV
		}
	}
	if !rises && e.need == NeedRising {
		e.Skipped[i] = true
	}
}

// noteReset reports whether it could note a drop. A chunk's runs end at a counter's resets, so most drops come here.
func (e *Ends) noteReset(window int, before, after float64) bool {
	const most = 32 // for each window, on average
	if e.need != NeedRising || !(after < before) || len(e.Resets) >= most*len(e.Last.V) {
		return false
	}
	e.Resets = append(e.Resets, Reset{window, before})
	return true
}

// AddChunk adds a chunk's samples to series i.
func (e *Ends) AddChunk(i int, data []byte) {
	mint, maxt := e.windows[0].mint, e.windows[len(e.windows)-1].maxt
	for r := &e.run; len(data) > 0; {
		var body []byte
		r.minT, r.maxT, body, data = splitRun(data)
		if e.watches && e.Overlaps(r.minT, r.maxT) {
			e.watchRun(i, body)
		}
		switch from, to := max(mint, r.minT), min(maxt, r.maxT); {
		case from > to:
		case e.crowds(to-from, int64(le.Uint32(body[atInterval:]))):
			r.open(body)
			e.addDecoded(i, r, from, to)
		case !e.addPlainRun(i, body):
			r.open(body)
			e.addRun(i, r)
		}
	}
}

// Common returns the times that all windows have. There are none if mint > maxt.
func (e *Ends) Common() (mint, maxt int64) {
	return e.windows[len(e.windows)-1].mint, e.windows[0].maxt
}

// EndsReach is what AddTable needs of a table. The samples from a boundary on are those of a window with a lead of one millisecond.
const EndsReach = WholeCells + 1

// AddTable adds to series i a table's samples from a boundary on, which must all be Common. The table has Slack, and the latest is not needed.
func (e *Ends) AddTable(i int, data []byte, from int64) {
	var t table
	first, last := t.open(data, 0)
	if last.t < from {
		return
	}
	if first.t < from {
		boundary := t.boundary(from)
		first = t.firstAround(boundary, 1, t.integerBy(boundary))
		first.rank += t.rankBy(boundary)
	}
	drops := t.drops()
	for len(drops) > 0 && (e.need != NeedRising || t.minT+int64(drops[0].t) <= first.t) {
		drops = drops[1:]
	}
	for step, w := range e.windows {
		at := i*len(e.windows) + step
		inOrder := e.Last.Rank[at] < 0 || e.Last.T[at] < first.t-w.maxt // as Resets must be
		e.Add(i, step, int(last.rank-first.rank+1), first.t, last.t, first.v, last.v, inOrder || len(drops) == 0)
		for _, d := range drops {
			if !e.noteReset(at, d.from, math.Inf(-1)) {
				e.Skip(i)
			}
		}
	}
}

// crowds reports whether the windows' edges are so many, beside the scrapes of a length of time, that
// decoding all of those is quicker than seeking each edge.
func (e *Ends) crowds(length, interval int64) bool {
	const fewestSteps, samplesPerStep = 3, 16
	return len(e.windows) >= fewestSteps && length < samplesPerStep*int64(len(e.windows))*interval
}

// addDecoded is addRun for a run that has an interval, and overlaps the windows from mint to maxt.
func (e *Ends) addDecoded(i int, r *run, mint, maxt int64) {
	if r.flags&(someLate|allLate) != 0 || len(r.holes) > 0 {
		e.ts, e.vs = r.decode(mint, maxt, true, e.ts[:0], e.vs[:0])
		e.addSamples(i, e.ts, e.vs)
		return
	}
	// Every slot has a punctual sample, so times need no decoding.
	interval := uint32(r.interval)
	skipped := uint32(mint-r.minT) / interval
	origin := r.due(int(skipped))
	e.vs = resize(e.vs, int(uint32(maxt-origin)/interval)+1)
	vs, rises := e.vs, r.flags&rising != 0
	r.readValues(int(skipped), vs)
	if !rises && e.need == NeedRising {
		e.Skip(i)
		return
	}
	at := i * len(e.windows)
	ranks := e.Last.Rank[at:][:len(e.windows)]
	firstT, firstV, lastT, lastV := e.First.T[at:][:len(ranks)], e.First.V[at:][:len(ranks)], e.Last.T[at:][:len(ranks)], e.Last.V[at:][:len(ranks)]
	for step, w := range e.windows {
		if w.maxt < mint || w.mint > maxt {
			continue
		}
		from, to := uint32(0), uint32(min(w.maxt, maxt)-origin)/interval
		if w.mint > origin {
			from = uint32(w.mint-1-origin)/interval + 1
		}
		switch fromT, toT := origin+int64(from)*r.interval, origin+int64(to)*r.interval; {
		case from > to:
		case ranks[step] >= 0:
			e.Add(i, step, int(to-from+1), fromT, toT, vs[from], vs[to], rises)
		default: // as Add would
			ranks[step], firstT[step], firstV[step], lastT[step], lastV[step] = int64(to-from), fromT-w.maxt, vs[from], toT-w.maxt, vs[to]
		}
	}
}

// addPlainRun is addRun for what most series have: rising whole numbers, all on time. It reads
// the header in place, and reports whether the run was of that kind.
func (e *Ends) addPlainRun(i int, body []byte) bool {
	h := (*[headerSize]byte)(body)
	slots, interval := uint32(le.Uint16(h[atSlots:])), le.Uint32(h[atInterval:])
	odd := le.Uint16(h[atHoles:]) | uint16(h[atFlags]&(someLate|allLate|signed)|h[atDecimals]|h[atTwos])
	if odd != 0 || interval == 0 || cap(body)-len(body) < 8 {
		return false
	}
	var c plainColumn // set field by field: a copy would wait for those stores
	c.body, c.base, c.anchorWidth, c.startWidth = body[:len(body)+8], int64(le.Uint64(h[atBase:])), uint(h[atAnchorWidth]), uint(h[atStartWidth])
	frames := uint(frameCount(int(slots)))
	c.starts = headerSize + (frames*c.anchorWidth+7)/8
	c.planes = c.starts + ((frames+1)*c.startWidth+7)/8

	origin, end := e.run.minT, e.run.maxT
	for step, w := range e.windows {
		if w.maxt < origin || w.mint > end {
			continue
		}
		from, to, last := uint32(0), slots-1, int64(le.Uint64(h[atLast:]))
		first := c.base // the least anchor is the first, since they rise
		if w.mint > origin {
			from = uint32(w.mint-1-origin)/interval + 1
			if e.need != NeedLatest {
				first = c.at(from)
			}
		}
		if w.maxt < end {
			to = uint32(w.maxt-origin) / interval
			last = c.at(to)
		}
		if from <= to {
			e.Add(i, step, int(to-from+1), origin+int64(from*interval), origin+int64(to*interval), float64(first), float64(last), h[atFlags]&rising != 0)
		}
	}
	return true
}

// A plainColumn is the column of a plain run, as places in its body, after which 8 more bytes can be read.
type plainColumn struct {
	body                    []byte
	base                    int64
	starts, planes          uint
	anchorWidth, startWidth uint
}

func (c *plainColumn) at(slot uint32) int64 {
	f := uint(slot >> frameShift)
	anchorBit, startBit, mask := f*c.anchorWidth, f*c.startWidth, lowBits[uint8(c.startWidth)]
	anchor := le.Uint64(c.body[headerSize+anchorBit>>3:]) >> (anchorBit & 7) & lowBits[uint8(c.anchorWidth)]
	both := le.Uint64(c.body[c.starts+startBit>>3:]) >> (startBit & 7)
	from, to := uint(both&mask), uint(both>>(c.startWidth&63)&mask)
	return c.base + int64(anchor) + sumBefore(c.body[c.planes+8*from:c.planes+8*to], int(slot%frameLen))
}

func (e *Ends) addRun(i int, r *run) {
	for step, w := range e.windows {
		if w.maxt < r.minT || w.mint > r.maxT {
			continue
		}
		from, to, markers := 0, r.slotAt(w.maxt), e.need == NeedLatest
		if w.mint > r.minT {
			from = r.slotAt(w.mint-1) + 1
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
			e.Add(i, step, 1, t, t, v, v, true)
		default:
			e.Add(i, step, to-from+1-holes, r.time(from), r.time(to), r.value(from), r.value(to), r.flags&rising != 0)
		}
	}
}

// AddSamples adds some samples to series i. It may change them.
func (e *Ends) AddSamples(i int, ts []int64, vs []float64) {
	if e.watches {
		e.watchSamples(i, ts, vs)
	}
	e.addSamples(i, ts, vs)
}

func (e *Ends) addSamples(i int, ts []int64, vs []float64) {
	if e.need != NeedLatest && untilStale(vs) < len(vs) {
		ts, vs = appendLive(ts[:0], vs[:0], ts, vs)
	}
	if len(ts) > 0 && (e.need != NeedRising || risingValues(vs) == len(vs)-1) {
		e.addAlike(i, ts, vs)
		return
	}
	from, to, rose, before := 0, 0, 0, math.Inf(-1) // the samples from number rose up to number to never drop
	for step, w := range e.windows {
		for ; to < len(ts) && ts[to] <= w.maxt; to++ {
			if !(vs[to] >= before) {
				rose = to
			}
			before = vs[to]
		}
		for from < to && ts[from] < w.mint {
			from++
		}
		if from < to {
			e.Add(i, step, to-from, ts[from], ts[to-1], vs[from], vs[to-1], rose <= from)
		}
	}
}

// addAlike is addSamples for some that have no drop which matters. Mostly they are a window's first piece, or follow all others.
func (e *Ends) addAlike(i int, ts []int64, vs []float64) {
	at, vs, from, to := i*len(e.windows), vs[:len(ts)], 0, 0
	ranks := e.Last.Rank[at:][:len(e.windows)]
	lastT, lastV := e.Last.T[at:][:len(ranks)], e.Last.V[at:][:len(ranks)]
	for step, w := range e.windows {
		for to < len(ts) && ts[to] <= w.maxt {
			to++
		}
		for from < to && ts[from] < w.mint {
			from++
		}
		switch {
		case from == to:
			continue
		case ranks[step] < 0: // as Add would
			e.First.T[at+step], e.First.V[at+step] = ts[from]-w.maxt, vs[from]
		case ts[from]-w.maxt <= lastT[step] || !(vs[from] >= lastV[step]):
			e.Add(i, step, to-from, ts[from], ts[to-1], vs[from], vs[to-1], true)
			continue
		}
		ranks[step], lastT[step], lastV[step] = ranks[step]+int64(to-from), ts[to-1]-w.maxt, vs[to-1]
	}
}

// Prefetch asks the processor to load b, which is not empty, and does not wait for it.
func Prefetch(b []byte) { prefetch(b) }

// PrefetchEach is Prefetch for the first byte of some items of a list, each of which takes so many sixteenths of a byte. Any place will do.
func PrefetchEach(list []byte, places []int32, sixteenths int) {
	prefetchEach(unsafe.SliceData(list), places, sixteenths)
}

// PrefetchedWhole is the size up to which a chunk is prefetched whole.
const PrefetchedWhole = 384

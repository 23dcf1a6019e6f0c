package chunk

import (
	"math"
	"unsafe"
)

// An Even is consecutive samples at about equal intervals. A single stale marker may take the place of one, but for the first and the last.
type Even struct {
	First, Last    int64 // the times of the first and the last
	MinGap, MaxGap int64 // bound the time from each to the next
}

func isEven(minGap, maxGap int64) bool { return maxGap-minGap <= minGap/3 }

// An Evenness finds the parts of a series that are even. Chunks and tables mostly say so in their headers. It may find
// fewer or shorter parts than there are, depending on how the series is encoded. The zero value needs a Reset.
type Evenness struct {
	// Found has the parts of at least two samples, in order. One that goes on beyond the window is cut a gap short of its end.
	Found []Even

	mint, maxt int64
	open       Even // the part that the next sample may continue
	state      evenState
	ts         []int64 // of a run that is decoded
	vs         []float64
}

type evenState uint8

const (
	noSample   evenState = iota // open is void
	oneSample                   // it has no gap yet
	evenListed                  // it is the last of Found
)

// mostEvens bounds the memory for a series that is even nowhere for long.
const mostEvens = 1024

// Reset begins a series, of which only the samples in [mint, maxt] count. They must be added in order.
func (e *Evenness) Reset(mint, maxt int64) {
	e.Found, e.mint, e.maxt, e.state = e.Found[:0], mint, maxt, noSample
}

// Size returns roughly the bytes that e holds.
func (e *Evenness) Size() int { return 32*cap(e.Found) + 16*cap(e.ts) }

// EndsEven reports whether nothing has come after the last part that was Found.
func (e *Evenness) EndsEven() bool { return e.state == evenListed }

// Break ends the present part, as a stale marker does.
func (e *Evenness) Break() { e.state = noSample }

// add takes the next samples. If that is only one, its MinGap is the greatest and its MaxGap 0.
func (e *Evenness) add(next Even) {
	gap := next.First - e.open.Last
	joined := Even{e.open.First, next.Last, min(e.open.MinGap, gap, next.MinGap), max(e.open.MaxGap, gap, next.MaxGap)}
	if e.state == noSample || gap <= 0 || !isEven(joined.MinGap, joined.MaxGap) {
		joined, e.state = next, oneSample
	}
	e.open = joined
	switch {
	case e.state == evenListed:
		e.Found[len(e.Found)-1] = joined
	case joined.MaxGap > 0 && len(e.Found) < mostEvens:
		e.Found, e.state = append(e.Found, joined), evenListed
	}
}

// AddSamples takes some that are all in the window.
func (e *Evenness) AddSamples(ts []int64, vs []float64) {
	for i := 0; i < len(ts); i++ {
		if isStale(vs[i]) {
			if !e.passesMarker(ts, vs, i) {
				e.Break()
				continue
			}
			e.add(Even{ts[i], ts[i], math.MaxInt64, 0})
			i++
		}
		e.add(Even{ts[i], ts[i], math.MaxInt64, 0})
		if e.state != evenListed {
			continue
		}
		for least, most := e.open.MinGap, e.open.MaxGap; i+1 < len(ts); i++ {
			if gap := ts[i+1] - ts[i]; gap < least || gap > most || isStale(vs[i+1]) {
				break
			}
		}
		e.open.Last, e.Found[len(e.Found)-1].Last = ts[i], ts[i]
	}
}

// passesMarker reports whether the present part goes on through a marker, to the sample after it.
func (e *Evenness) passesMarker(ts []int64, vs []float64, i int) bool {
	if e.state == noSample || i+1 == len(ts) || isStale(vs[i+1]) {
		return false
	}
	before, after := ts[i]-e.open.Last, ts[i+1]-ts[i]
	return before > 0 && isEven(min(e.open.MinGap, before, after), max(e.open.MaxGap, before, after))
}

// AddSeries takes all of one.
func (e *Evenness) AddSeries(s *Series) {
	var r run
	tables := s.Tables
	for c := (cursor{chunks: s.Chunks}); c.next(&r, e.mint, e.maxt); {
		for ; len(tables) > 0 && tables[0].MinT < r.minT; tables = tables[1:] {
			e.addTable(&tables[0])
		}
		e.addRun(&r)
	}
	for i := range tables {
		e.addTable(&tables[i])
	}
	e.AddSamples(s.T, s.V)
}

func (e *Evenness) addRun(r *run) {
	minGap, maxGap := r.interval, r.interval
	if r.flags&(someLate|allLate) != 0 {
		minGap, maxGap = minGap-r.maxLate, maxGap+r.maxLate
	}
	if minGap <= 0 || !isEven(minGap, maxGap) {
		e.ts, e.vs = r.decode(e.mint, e.maxt, true, e.ts[:0], e.vs[:0])
		e.AddSamples(e.ts, e.vs)
		return
	}
	if r.holeCount() == 0 && r.slots > 1 {
		e.addWithin(Even{r.minT, r.maxT, minGap, maxGap})
		return
	}
	from, end := r.slotAt(max(e.mint, r.minT)-1)+1, r.slotAt(e.maxt)+1
	for i := r.holesBefore(from); from < end; i++ {
		to := end
		for ; i < r.holeCount(); i++ {
			h := r.hole(i)
			if h.missing() || h.slot() == from || h.slot()+1 >= end || i+1 < r.holeCount() && r.hole(i+1).slot() == h.slot()+1 {
				to = min(to, h.slot())
				break
			}
		}
		if from < to {
			e.add(Even{r.time(from), r.time(to - 1), minGap, maxGap})
		}
		if from = to + 1; to < end {
			e.Break()
		}
	}
}

// addWithin adds as much of a part as is surely in the window.
func (e *Evenness) addWithin(part Even) {
	if part.First < e.mint {
		part.First = e.mint + part.MaxGap
	}
	if part.Last > e.maxt {
		part.Last = e.maxt - part.MaxGap
	}
	if part.First < part.Last {
		e.add(part)
	} else {
		e.Break()
	}
}

// A tableEven is an Even whose times count from its table's minT.
type tableEven struct{ first, last, minGap, maxGap uint32 }

// evens returns those that a table lists.
func (h *tableHeader) evens() []tableEven {
	if h.evensAt == 0 {
		return nil
	}
	count := unsafe.Add(unsafe.Pointer(h), h.evensAt)
	return unsafe.Slice((*tableEven)(unsafe.Add(count, 4)), *(*uint32)(count))
}

func (e *Evenness) addTable(c *Chunk) {
	last := c.MinT - 1
	for _, listed := range headerOf(c.Data).evens() {
		if listed.first > 0 { // A sample or a marker that is in no part may come before it.
			e.Break()
		}
		part := Even{c.MinT + int64(listed.first), c.MinT + int64(listed.last), int64(listed.minGap), int64(listed.maxGap)}
		e.addWithin(part)
		last = part.Last
	}
	if last < c.MaxT {
		e.Break()
	}
}

// AppendEvens adds a list of its series' even parts to a table that a TableEncoder has just made, if that has room. Some
// bytes may then follow, which Carried returns.
func AppendEvens(table []byte, e *Evenness, carried []byte) []byte {
	at, minT := len(table)+-len(table)&3, headerOf(table).minT
	if at+4+len(e.Found)*int(unsafe.Sizeof(tableEven{})) > math.MaxUint16 {
		return table
	}
	table = le.AppendUint32(append(table, make([]byte, at-len(table))...), uint32(len(e.Found)))
	for _, part := range e.Found {
		table = append(table, bytesOf([]tableEven{{uint32(part.First - minT), uint32(part.Last - minT), uint32(part.MinGap), uint32(part.MaxGap)}})...)
	}
	if headerOf(table).evensAt = uint16(at); len(carried) > 0 {
		table = append(append(table, make([]byte, -len(table)&7)...), carried...)
	}
	return table
}

// Carried returns what follows the list of a table's even parts. That includes any padding of the table.
func (c *Chunk) Carried() []byte {
	h := headerOf(c.Data)
	if h.evensAt == 0 {
		return nil
	}
	end := int(h.evensAt) + 4 + len(h.evens())*int(unsafe.Sizeof(tableEven{}))
	return c.Data[min(end+-end&7, len(c.Data)):]
}

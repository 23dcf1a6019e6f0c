package chunk

import (
	"math"
	"slices"
	"unsafe"
)

const (
	// These bound a strip. A series that passes one is left to a Seeker.
	maxStripSpan     = 1 << 30 // milliseconds, so that they fit in 32 bits
	maxStripInterval = 1 << 22 // likewise for a lateness and the bits before it in its byte
	maxStripSlots    = 1 << 16
	maxStripPieces   = 48
	maxStripGap      = 64 // slots between two samples

	// stripLanes is how many items the vector code of strips takes at once. It finishes its last vector.
	stripLanes = 16
	// permuteReach is how many items that code may load to pick a vector from them.
	permuteReach = 192
)

// A strip lays all runs of a series, and the samples that are not encoded, on one grid, as if they were one run.
// So no window has a seam, however often the series was flushed.
//
// The slots are 1 to n. Slot i has the time origin + i*interval + late[i], where 0 <= late[i] <= spread < interval.
type strip struct {
	origin, interval, spread int64
	n                        int
	late                     []int32 // only after readLate
	pieces                   []piece
	loose                    []loosePiece
	holes                    []int // slots with no sample, or with a stale marker; ascending
	markers                  []int // those with a stale marker
	drops                    []stripDrop

	lateItems []int32 // scratch
}

// A piece is the slots of a run from up to, but not including, to. The run's slot i is the strip's slot i+shift.
type piece struct {
	run
	from, to, shift int
}

// A loosePiece is samples that are not encoded, and have consecutive slots from one on. It shares the series' lists.
type loosePiece struct {
	slot int
	ts   []int64
	vs   []float64
}

func (c *loosePiece) end() int { return c.slot + len(c.vs) }

// A stripDrop says that the first sample from a slot on is below the one before it, which has this value.
type stripDrop struct {
	slot int
	from float64
}

func (p *strip) size() int {
	return cap(p.pieces)*int(unsafe.Sizeof(piece{})) + cap(p.loose)*int(unsafe.Sizeof(loosePiece{})) + 16*cap(p.drops) +
		8*(cap(p.holes)+cap(p.markers)) + 4*(cap(p.late)+cap(p.lateItems))
}

func (p *strip) due(slot int) int64 { return p.origin + int64(slot)*p.interval }

func (p *strip) time(slot int) int64 {
	if p.spread == 0 {
		return p.due(slot)
	}
	for i := range p.pieces {
		if c := &p.pieces[i]; c.from <= slot-c.shift && slot-c.shift < c.to {
			return c.time(slot - c.shift)
		}
	}
	for _, c := range p.loose {
		if c.slot <= slot && slot < c.end() {
			return c.ts[slot-c.slot]
		}
	}
	return p.due(slot)
}

// slotAt returns the last slot whose time is at most t, or 0.
func (p *strip) slotAt(t int64) int {
	slot := int(min(max(t-p.origin, 0)/p.interval, int64(p.n)))
	if slot > 0 && t-p.due(slot) < p.spread && p.time(slot) > t {
		slot--
	}
	return slot
}

// value is the value in a slot that is not a hole.
func (p *strip) value(slot int) float64 {
	for i := range p.pieces {
		if c := &p.pieces[i]; slot-c.shift < c.to {
			return c.value(slot - c.shift)
		}
	}
	c := &p.loose[slices.IndexFunc(p.loose, func(c loosePiece) bool { return slot < c.end() })]
	return c.vs[slot-c.slot]
}

// open finds the runs of s in [mint, maxt], and takes the interval of the longest. It reports whether that may suit a strip.
func (p *strip) open(s *Series, mint, maxt int64) bool {
	mint = max(mint, s.Floor)
	p.pieces, p.interval = p.pieces[:0], 0
	longest := 0
	for runs := (cursor{chunks: s.Chunks}); len(p.pieces) < maxStripPieces; {
		n := len(p.pieces)
		p.pieces = slices.Grow(p.pieces, 1)
		c := &p.pieces[:n+1][n]
		if !runs.next(&c.run, mint, maxt) {
			return 0 < p.interval && p.interval <= maxStripInterval
		}
		if c.from, c.to = c.slotAt(mint-1)+1, c.slotAt(maxt)+1; c.from >= c.to {
			continue
		}
		p.pieces = p.pieces[:n+1]
		if c.to-c.from > longest {
			longest, p.interval = c.to-c.from, c.interval
		}
	}
	return false
}

// lay gives slots to the open runs, and to some samples that follow them. It reports whether all keep to one grid.
func (p *strip) lay(ts []int64, vs []float64) bool {
	interval, slot := p.interval, 0
	previous := p.pieces[0].due(p.pieces[0].from) - interval
	p.origin = previous
	var earliest, latest int64 // of all samples, against their due times
	for i := range p.pieces {
		c := &p.pieces[i]
		first, last := c.due(c.from), c.due(c.to-1)
		if slot = slotAfter(slot, first-previous, interval); slot < 0 {
			return false
		}
		c.shift = slot - c.from
		slot, previous = c.to-1+c.shift, last
		first, last = first-p.due(c.from+c.shift), last-p.due(slot)
		earliest, latest = min(earliest, first, last), max(latest, max(first, last)+c.maxLate)
	}
	p.loose = p.loose[:0]
	for i := 0; i < len(ts); {
		first := slotAfter(slot, ts[i]-previous, interval)
		if first < 0 {
			return false
		}
		if i == 0 || first > slot+1 {
			p.loose = append(p.loose, loosePiece{first, ts[i:i], vs[i:i]})
		}
		earliest, latest = min(earliest, ts[i]-p.due(first)), max(latest, ts[i]-p.due(first))
		n := 1
		if i+1 < len(ts) && ts[i+1]-ts[i] == interval {
			n += punctual(ts[i:], interval)
		}
		c := &p.loose[len(p.loose)-1]
		c.ts, c.vs = c.ts[:len(c.ts)+n], c.vs[:len(c.vs)+n]
		i, slot, previous = i+n, first+n-1, ts[i+n-1]
	}
	p.n, p.origin, p.spread = slot, p.origin+earliest, latest-earliest
	return p.spread < interval && p.n <= maxStripSlots
}

// slotAfter returns the slot of a sample that is so long after that of another slot, or -1 if it is too far.
func slotAfter(slot int, gap, interval int64) int {
	switch {
	case 2*gap < 3*interval:
		return slot + 1
	case gap > maxStripGap*interval:
		return -1
	}
	return slot + int((gap+interval/2)/interval)
}

// findFlaws lists the holes, and the drops if asked to. Then it fails for what is no counter: a run that drops, or is below zero.
func (p *strip) findFlaws(drops bool) bool {
	p.holes, p.markers, p.drops = p.holes[:0], p.markers[:0], p.drops[:0]
	next, previous := 1, math.Inf(-1)
	for i := range p.pieces {
		c := &p.pieces[i]
		p.skip(next, c.from+c.shift)
		next = c.to + c.shift
		samples := c.to - c.from
		for h := c.holesBefore(c.from); h < c.holeCount() && c.hole(h).slot() < c.to; h++ {
			p.addHole(c.hole(h).slot()+c.shift, !c.hole(h).missing())
			samples--
		}
		if !drops || samples == 0 {
			continue
		}
		if c.flags&rising == 0 || c.values.base < 0 {
			return false
		}
		// A hole at either end of a run repeats the nearest sample.
		if i > 0 && toFloat(c.values.at(0), c.divisor) < previous {
			p.drops = append(p.drops, stripDrop{c.from + c.shift, previous})
		}
		previous = toFloat(c.last, c.divisor)
	}
	for _, c := range p.loose {
		p.skip(next, c.slot)
		next = c.end()
		for i := 0; i < len(c.vs); i++ {
			if isStale(c.vs[i]) {
				p.addHole(c.slot+i, true)
				continue
			}
			if drops && c.vs[i] < previous {
				p.drops = append(p.drops, stripDrop{c.slot + i, previous})
			}
			i += untilChange(c.vs[i:], !drops) - 1
			previous = c.vs[i]
		}
	}
	return true
}

// skip makes holes of the slots from one up to, but not including, another.
func (p *strip) skip(from, to int) {
	for ; from < to; from++ {
		p.holes = append(p.holes, from)
	}
}

func (p *strip) addHole(slot int, marker bool) {
	if p.holes = append(p.holes, slot); marker {
		p.markers = append(p.markers, slot)
	}
}

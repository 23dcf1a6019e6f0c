package chunk

import (
	"math"
	"slices"
	"sync"
)

var cellEncoders = sync.Pool{New: func() any { return new(cellEncoder) }}

// A cellEncoder has the table that is under way. Its lists have an item for each boundary.
type cellEncoder struct {
	minT, maxT int64
	reach      int64     // of the chunk so far
	values     []float64 // two: behind and ahead
	edges      []Edge
	counts     []uint16 // of the cell that ends there

	integers, heights, bridges []int64 // scratch
}

// Reset leaves no tables, and keeps their memory.
func (t *Tables) Reset() { t.Data, t.Reach = t.Data[:0], 0 }

// Encode makes the tables of a chunk that has these samples: under 65,536, over at most a day.
// It makes none unless they look like a counter that is scraped at least about once a minute.
func (t *Tables) Encode(ts []int64, vs []float64) {
	t.Reset()
	const cellsPerTable, farthest = 24, 1 << 62
	first, last := ts[0], ts[len(ts)-1]
	if first < -farthest || last > farthest {
		return
	}
	e := cellEncoders.Get().(*cellEncoder)
	defer cellEncoders.Put(e)
	e.reach = MaxLead
	allowed := 2 + (last-first)/(cellsPerTable*CellMillis)
	for at := 0; at < len(ts); {
		if isStale(vs[at]) {
			at++
			continue
		}
		at += e.take(ts[at:], vs[at:])
		if allowed--; allowed < 0 || slices.ContainsFunc(e.values, noCounterHas) {
			t.Reset()
			return
		}
		t.Data, t.Reach = e.append(t.Data, first), uint16(e.reach)
	}
}

// noCounterHas reports whether v has a sign, or is not finite.
func noCounterHas(v float64) bool { return math.Float64bits(v) >= math.Float64bits(math.Inf(1)) }

// take starts a table at the first sample, and returns how many it has used.
func (e *cellEncoder) take(ts []int64, vs []float64) (used int) {
	e.minT = ts[0]
	e.values, e.edges, e.counts = append(e.values[:0], vs[0], vs[0]), append(e.edges[:0], Edge{}), append(e.counts[:0], 0)
	for end := boundaryBefore(ts[0]) + CellMillis; ; end += CellMillis {
		n, count := untilEnd(ts[used:], vs[used:], end)
		last := lastLive(vs[:used+n])
		if before := lastLive(vs[:last]); before >= 0 {
			e.reach = min(e.reach, end-ts[before])
		}
		for used += n; used < len(vs) && isStale(vs[used]); {
			used++
		}
		e.maxT, e.counts = ts[last], append(e.counts, uint16(count))
		behind := end - ts[last]
		if used == len(vs) || !(vs[used] >= vs[last]) || max(behind, ts[used]-end) > MaxLead {
			e.values, e.edges = append(e.values, vs[last], vs[last]), append(e.edges, Edge{Behind: uint16(min(behind, MaxLead))})
			return used
		}
		e.values, e.edges = append(e.values, vs[last], vs[used]), append(e.edges, Edge{uint16(behind), uint16(ts[used] - end)})
	}
}

// untilEnd takes samples of which the first is no stale marker, and is by end. It returns how many
// there are before a later one or a drop, with and without stale markers.
func untilEnd(ts []int64, vs []float64, end int64) (n, live int) {
	prev, markers := vs[0], 0
	vs = vs[:len(ts)]
	for n = 1; n < len(ts) && ts[n] <= end; n++ {
		if v := vs[n]; v >= prev {
			prev = v
		} else if isStale(v) {
			markers++
		} else {
			break
		}
	}
	return n, n - markers
}

// lastLive returns the place of the last value that is no stale marker, or -1.
func lastLive(vs []float64) int {
	i := len(vs) - 1
	for i >= 0 && isStale(vs[i]) {
		i--
	}
	return i
}

// append encodes the table, in a chunk that begins at mint.
func (e *cellEncoder) append(dst []byte, mint int64) []byte {
	var h [cellsHeaderSize]byte
	start := len(dst)
	le.PutUint32(h[cellsStart:], uint32(e.minT-mint))
	le.PutUint32(h[cellsLength:], uint32(e.maxT-e.minT))
	dst = e.appendEdges(append(dst, h[:]...), &h)
	dst = e.appendCounts(dst, &h)
	dst = e.appendValues(dst, &h)
	copy(dst[start:], h[:])
	return dst
}

func (e *cellEncoder) appendEdges(dst []byte, h *[cellsHeaderSize]byte) []byte {
	last := len(e.edges) - 1
	usual := majority(e.edges[1:last])
	e.edges[0], e.edges[last].Ahead = usual, usual.Ahead
	appendEdge(h[:cellsUsual], usual)

	start, odd := len(dst), 0
	for boundary, edge := range e.edges {
		if edge != usual {
			dst, odd = appendEdge(le.AppendUint16(dst, uint16(boundary)), edge), odd+1
		}
	}
	if 3*odd > len(e.edges) {
		dst, odd = dst[:start], unpunctual
		for _, edge := range e.edges {
			dst = appendEdge(dst, edge)
		}
	}
	le.PutUint16(h[cellsOddEdges:], uint16(odd))
	return dst
}

func appendEdge(dst []byte, e Edge) []byte {
	return le.AppendUint16(le.AppendUint16(dst, e.Behind), e.Ahead)
}

func (e *cellEncoder) appendCounts(dst []byte, h *[cellsHeaderSize]byte) []byte {
	usual := majority(e.counts[1:])
	var soFar, odd uint16
	for cell, count := range e.counts[1:] {
		if soFar += count; count != usual {
			dst, odd = le.AppendUint16(le.AppendUint16(dst, uint16(cell+1)), soFar), odd+1
		}
	}
	le.PutUint16(h[cellsUsualCount:], usual)
	le.PutUint16(h[cellsFullest:], slices.Max(e.counts))
	le.PutUint16(h[cellsOddCounts:], odd)
	return dst
}

// appendValues keeps each value behind a boundary as its height above a line, so that any is one
// load away, and each value ahead as its bridge: the step from the one behind.
func (e *cellEncoder) appendValues(dst []byte, h *[cellsHeaderSize]byte) []byte {
	e.integers = resize(e.integers, len(e.values))
	decimals, twos := toIntegers(e.integers, e.values)
	xs, cells := e.integers, len(e.values)/2-1
	for i := range xs {
		xs[i] <<= twos
	}
	slope := (xs[2*cells] - xs[0]) / int64(cells)
	e.heights, e.bridges = resize(e.heights, cells+1), resize(e.bridges, cells+1)
	for b := range e.heights {
		e.heights[b], e.bridges[b] = xs[2*b]-slope*int64(b), xs[2*b+1]-xs[2*b]
	}
	base := slices.Min(e.heights)
	heightWidth, bridgeWidth := widthOf(uint64(slices.Max(e.heights)-base)), widthOf(uint64(slices.Max(e.bridges)))
	for b := range e.heights {
		e.heights[b] -= base
	}
	le.PutUint64(h[cellsBase:], uint64(base))
	le.PutUint64(h[cellsSlope:], uint64(slope))
	h[cellsDecimals], h[cellsHeightWidth], h[cellsBridgeWidth] = byte(decimals), byte(heightWidth), byte(bridgeWidth)
	return appendPacked(appendPacked(dst, e.heights, heightWidth), e.bridges[:cells], bridgeWidth)
}

// majority returns the item that is over half of a list, if there is one (Boyer and Moore).
func majority[T comparable](list []T) (leader T) {
	votes := 0
	for _, item := range list {
		switch {
		case votes == 0:
			leader, votes = item, 1
		case item == leader:
			votes++
		default:
			votes--
		}
	}
	return leader
}

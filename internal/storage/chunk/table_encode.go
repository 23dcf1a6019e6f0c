package chunk

import (
	"math"
	"slices"
)

const (
	// cellSamples is the fewest samples for each cell, on average, for which a table is worth its bytes.
	cellSamples = 3
	// dropCells is the fewest cells for each drop, on average, of a series that is taken to be a counter.
	dropCells = 24
)

// patchBits is what a patch of each column is taken to cost. One of the rises also takes a reader as long as a hundred items do.
var patchBits = [columnCount]int{behinds: 32, rises: 160, markers: 18, aheads: 32, bridges: 48, counts: 20}

// A TableEncoder makes one table after another. The zero value is ready.
type TableEncoder struct {
	tally
	values   []float64 // of the first sample; then behind and ahead of each boundary
	drops    []byte    // as many as a counter may have
	columns  [columnCount][]int64
	integers []int64
	list     patchedEncoder
}

// A tally is what a TableEncoder has seen of its series.
type tally struct {
	begun      bool
	minT, maxT int64
	firstT     int64
	lastT      int64
	earlierT   int64 // of the sample before the last
	last       float64
	samples    int64
	dropCount  int

	end       int64 // of the open cell
	before    int64 // samples in the cells before it
	awaiting  int   // the first boundary that has no sample ahead yet
	shortfall int64 // of the greatest lead that the table can serve, from MaxLead
}

// mostDrops bounds the memory for those of a gauge.
const mostDrops = 1 << 10

// Add takes the series' next samples. All of a table must lie within 40 days, and not within a cell of the ends of int64.
func (e *TableEncoder) Add(ts []int64, vs []float64) {
	if len(ts) == 0 {
		return
	}
	if !e.begun {
		e.begin(ts[0])
	}
	for at := 0; at < len(ts); {
		for ts[at] > e.end {
			e.endCell()
		}
		n := 1
		if !isStale(vs[at]) {
			n = untilChange(ts[at:], vs[at:], e.end, e.dropCount >= mostDrops)
			e.addAlike(ts[at:at+n], vs[at:at+n])
		}
		at += n
		e.maxT = ts[at-1]
	}
}

func (e *TableEncoder) begin(t int64) {
	e.tally = tally{begun: true, minT: t, end: boundaryFrom(t)}
	e.values, e.drops = append(e.values[:0], stale()), e.drops[:0]
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
}

// untilChange counts the samples before one that is after end or is a stale marker, or that drops, unless they may. The first is none of those.
func untilChange(ts []int64, vs []float64, end int64, mayDrop bool) (n int) {
	vs = vs[:len(ts)]
	if mayDrop {
		for n = 1; n < len(ts) && ts[n] <= end && !isStale(vs[n]); {
			n++
		}
		return n
	}
	for n = 1; n < len(ts) && ts[n] <= end && vs[n] >= vs[n-1]; {
		n++
	}
	return n
}

// addAlike takes what untilChange has counted.
func (e *TableEncoder) addAlike(ts []int64, vs []float64) {
	t, v, n := ts[0], vs[0], len(ts)
	switch {
	case e.samples == 0:
		e.firstT, e.values[0] = t, v
	case v < e.last && e.dropCount < mostDrops:
		e.drops = le.AppendUint64(le.AppendUint32(e.drops, uint32(t-e.minT)), math.Float64bits(e.last))
		e.dropCount++
	}
	for ended := len(e.columns[aheads]); e.awaiting < ended; e.awaiting++ {
		e.columns[aheads][e.awaiting] = t - e.end + int64(ended-e.awaiting)*CellMillis
		e.values[2*e.awaiting+2] = v
	}
	if e.earlierT = e.lastT; n > 1 {
		e.earlierT = ts[n-2]
	}
	e.lastT, e.last, e.samples = ts[n-1], vs[n-1], e.samples+int64(n)
}

// endCell adds a boundary. Until it has a sample ahead, it repeats what is near, which takes the fewest bits.
func (e *TableEncoder) endCell() {
	item, behind := [columnCount]int64{counts: e.samples - e.before}, stale()
	if e.samples > 0 {
		item[behinds], behind = e.end-e.lastT, e.last
	}
	if e.samples == 0 || e.maxT > e.lastT {
		item[markers] = 1
	}
	if e.awaiting > 0 {
		item[aheads] = e.columns[aheads][e.awaiting-1]
	}
	if e.samples > 1 {
		e.shortfall = max(e.shortfall, MaxLead-(e.end-e.earlierT))
	}
	for i, x := range item {
		e.columns[i] = append(e.columns[i], x)
	}
	e.values, e.end, e.before = append(e.values, behind, stale()), e.end+CellMillis, e.samples
}

// Finish appends the table of the samples that were added, and makes e ready for another. It appends nothing, and returns
// NoTable, if they are too sparse. A series that drops as often as a gauge does gets a table that has OnlyLatest.
func (e *TableEncoder) Finish(dst []byte) ([]byte, Reach) {
	if !e.begun {
		return dst, NoTable
	}
	e.endCell()
	e.begun = false
	boundaries := len(e.columns[counts])
	if e.samples < cellSamples*int64(boundaries) {
		return dst, NoTable
	}
	reach, columns, least := WholeCells+Reach(MaxLead-e.shortfall), columnCount, int64(0)
	if e.dropCount >= min(3+boundaries/dropCells, mostDrops) {
		reach, columns, least, e.drops = OnlyLatest, aheads, math.MinInt64, e.drops[:0]
	}

	e.integers = resize(e.integers, len(e.values))
	decimals, twos := toIntegers(e.integers, e.values)
	last := e.integers[0]
	for i := range boundaries {
		behind, ahead := e.integers[2*i+1], e.integers[2*i+2]
		e.columns[rises][i], e.columns[bridges][i], last = behind-last, ahead-behind, behind
	}

	var h [tableHeaderSize]byte
	le.PutUint64(h[tableMinT:], uint64(e.minT))
	le.PutUint64(h[tableFirst:], uint64(e.integers[0]))
	le.PutUint64(h[tableLast:], uint64(last))
	le.PutUint32(h[tableMaxT:], uint32(e.maxT-e.minT))
	le.PutUint32(h[tableFirstT:], uint32(e.firstT-e.minT))
	le.PutUint32(h[tableLastT:], uint32(e.lastT-e.minT))
	le.PutUint32(h[tableSamples:], uint32(e.samples))
	le.PutUint32(h[tableFullest:], uint32(slices.Max(e.columns[counts])))
	le.PutUint16(h[tableDrops:], uint16(len(e.drops)/dropSize))
	h[tableDecimals], h[tableTwos] = byte(decimals), byte(twos)

	start := len(dst)
	dst = append(append(dst, h[:]...), e.drops...)
	for i := range columns {
		dst = e.list.append(dst, columnHeader(&h, i), e.columns[i], least, patchBits[i])
	}
	copy(dst[start:], h[:])
	return dst, reach
}

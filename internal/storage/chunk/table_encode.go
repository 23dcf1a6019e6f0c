package chunk

import (
	"math"
	"slices"
	"unsafe"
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
	through  int64 // see Expect; valid if expects
	expects  bool
	values   []float64   // of the first sample; then behind and ahead of each boundary
	drops    []tableDrop // as many as a counter may have
	columns  [columnCount][]int64
	lows     []low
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
	gaugeDrops int // so many show that it is a gauge
	samples    int64

	end       int64 // of the open cell
	before    int64 // samples in the cells before it
	awaiting  int   // the first boundary that has no sample ahead yet
	shortfall int64 // of the greatest lead that the table can serve, from MaxLead
}

// mostDrops bounds the memory for those of a gauge.
const mostDrops = 1 << 10

// Expect says that the next table has no sample after some time. A gauge is then known for one much sooner.
func (e *TableEncoder) Expect(through int64) { e.through, e.expects = through, true }

// gaugeDrops returns how many drops a series with so many boundaries must have to be taken for a gauge.
func gaugeDrops(boundaries int) int { return min(3+boundaries/dropCells, mostDrops) }

// Add takes the series' next samples. All of a table must lie within 40 days, and not within a cell of the ends of int64.
func (e *TableEncoder) Add(ts []int64, vs []float64) {
	if len(ts) == 0 {
		return
	}
	if !e.begun {
		e.begin(ts[0])
	}
	for at, alike, n := 0, 0, 1; at < len(ts); at += n {
		for ts[at] > e.end {
			e.endCell()
		}
		if isStale(vs[at]) {
			n = 1
		} else {
			if alike <= at {
				alike = at + untilChange(vs[at:], len(e.drops) == e.gaugeDrops)
			}
			n = countThrough(ts[at:alike], e.end, n)
			e.addAlike(ts[at:at+n], vs[at:at+n])
		}
		e.maxT = ts[at+n-1]
	}
}

func (e *TableEncoder) begin(t int64) {
	e.tally = tally{begun: true, minT: t, end: boundaryFrom(t), gaugeDrops: mostDrops}
	if e.expects {
		e.gaugeDrops = gaugeDrops(int((boundaryFrom(e.through)-e.end)/CellMillis) + 1)
	}
	e.values, e.drops = append(e.values[:0], stale()), e.drops[:0]
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
}

// untilChange counts the values before one that is a stale marker, or that drops, unless they may. The first is neither.
func untilChange(vs []float64, mayDrop bool) int {
	if mayDrop {
		return untilStale(vs)
	}
	return 1 + risingValues(vs)
}

// countThrough counts the times up to end, of which the first is one. A cell mostly has as many as the last, which is the guess.
func countThrough(ts []int64, end int64, guess int) (n int) {
	for n = min(guess, len(ts)); ts[n-1] > end; {
		n--
	}
	for n < len(ts) && ts[n] <= end {
		n++
	}
	return n
}

// addAlike takes those that untilChange has counted, as far as they are in the open cell.
func (e *TableEncoder) addAlike(ts []int64, vs []float64) {
	t, v, n := ts[0], vs[0], len(ts)
	switch {
	case e.samples == 0:
		e.firstT, e.values[0] = t, v
	case v < e.last && len(e.drops) < e.gaugeDrops:
		e.drops = append(e.drops, tableDrop{e.last, uint32(t - e.minT), uint16(len(e.columns[aheads])), uint16(e.awaiting)})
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
// NoTable, if they are too sparse, or would take over 64 KiB. A series that drops as often as a gauge does gets a table that has OnlyLatest.
func (e *TableEncoder) Finish(dst []byte) ([]byte, Reach) {
	e.expects = false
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
	if len(e.drops) >= min(gaugeDrops(boundaries), e.gaugeDrops) {
		reach, columns, least, e.drops = OnlyLatest, aheads, math.MinInt64, e.drops[:0]
	}

	e.integers = resize(e.integers, len(e.values))
	decimals, twos := toIntegers(e.integers, e.values)
	last := e.integers[0]
	for i := range boundaries {
		behind, ahead := e.integers[2*i+1], e.integers[2*i+2]
		e.columns[rises][i], e.columns[bridges][i], last = behind-last, ahead-behind, behind
	}

	h := tableHeader{
		minT: e.minT, first: e.integers[0], last: last,
		length: uint32(e.maxT - e.minT), firstT: uint32(e.firstT - e.minT), lastT: uint32(e.lastT - e.minT),
		samples: uint32(e.samples), fullest: uint32(slices.Max(e.columns[counts])), steepest: notWhole,
		dropCount: uint16(len(e.drops)), decimals: uint8(decimals), twos: uint8(twos),
	}
	e.lows = e.lows[:0]
	if reach >= WholeCells && decimals == 0 && twos == 0 && e.addsUpExactly() {
		h.steepest = e.findLows()
		h.lowCount = uint16(len(e.lows))
	}

	start := len(dst)
	dst = append(dst, make([]byte, tableHeaderSize)...)
	dst = append(append(dst, bytesOf(e.drops)...), bytesOf(e.lows)...)
	for i := range columns {
		headerAt := start + int(unsafe.Offsetof(h.columns)) + i*int(unsafe.Sizeof(patched{}))
		dst, h.columns[i] = e.list.append(dst, headerAt, e.columns[i], least, patchBits[i])
	}
	if len(dst)-start > math.MaxUint16 {
		return dst[:start], NoTable
	}
	*headerOf(dst[start:]) = h
	return dst, reach
}

func bytesOf[T any](list []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(list))), len(list)*int(unsafe.Sizeof(*new(T))))
}

// addsUpExactly reports whether the values before the drops are whole numbers, as the integers are, and
// none is negative or so large that a change could round.
func (e *TableEncoder) addsUpExactly() bool {
	all := float64(slices.Max(e.integers))
	for _, d := range e.drops {
		if all += d.from; d.from < 0 || d.from != math.Floor(d.from) {
			return false
		}
	}
	return slices.Min(e.integers) >= 0 && all < 1<<52
}

// findLows fills e.lows, and returns the header's steepest.
func (e *TableEncoder) findLows() uint32 {
	var steepest, bridge int64 // into the cell
	var mean float64           // bounds that of the rises from one sample to the next, in any window
	drops := e.drops
	for cell, count := range e.columns[counts] {
		rise := e.columns[rises][cell]
		for ; len(drops) > 0 && int(drops[0].cell) == cell; drops = drops[1:] {
			if rise += int64(drops[0].from); int(drops[0].bridged) < cell {
				bridge += int64(drops[0].from)
			}
		}
		if count > 0 {
			steepest = max(steepest, rise, -rise, rise-bridge, bridge-rise)
			mean = max(mean, float64(max(rise, rise-bridge))/float64(max(count-1, 1)))
		}
		bridge = e.columns[bridges][cell]
	}
	if steepest > math.MaxInt32 {
		return notWhole
	}
	limit := int64(math.Ceil(1.2 * mean))
	for cell := range e.columns[counts] {
		l := low{uint16(cell), uint16(cell), [2]uint32{notLow, notLow}}
		for side, x := range e.integers[2*cell+1:][:2] {
			if x < limit {
				l.values[side] = uint32(x)
			}
		}
		if l.values == [2]uint32{notLow, notLow} {
			continue
		}
		dropped := slices.ContainsFunc(e.drops, func(d tableDrop) bool { return int(d.cell) == cell })
		if n := len(e.lows) - 1; n >= 0 && e.lows[n].through == l.from-1 && e.lows[n].values == l.values && e.columns[rises][cell] == 0 && !dropped {
			e.lows[n].through++
		} else {
			e.lows = append(e.lows, l)
		}
	}
	return uint32(steepest)
}

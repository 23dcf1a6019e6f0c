package chunk

import (
	"math"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

const (
	// TableVersion names the encoding of tables in the files that hold it.
	TableVersion = 1
	// CellMillis is the length of a cell. Cells begin and end at multiples of it, their boundaries.
	// Like a window, a cell has its end and not its start.
	CellMillis = 5 * 60_000
	// MaxLead is the most by which a window that is read from a table may start before a boundary.
	MaxLead = math.MaxUint16 - int64(WholeCells)
)

// A Reach says which reads a table can serve, or what a read needs. A table serves all reads that need no more than it has.
type Reach uint16

const (
	NoTable    Reach = iota
	OnlyLatest       // Seeker.Latest, at boundaries
	// WholeCells is for windows from one boundary to another. Each step above it is a millisecond of lead, by
	// which a window starts before its boundary. The lead may take in one sample, as that of $__rate_interval does.
	WholeCells
)

// ReachOf returns what some windows need of a table, or NoTable if none can serve them.
func ReachOf(g steps.Grid, width int64, need Need) Reach {
	switch {
	case g.Step == 0 || g.Step%CellMillis != 0 || g.Start%CellMillis != 0:
		return NoTable
	case need == NeedLatest:
		return OnlyLatest
	case width < CellMillis || width%CellMillis > MaxLead:
		return NoTable
	}
	return WholeCells + Reach(width%CellMillis)
}

// A table of cells is derived from a series' samples over hours or days. For each boundary it keeps the
// sample on either side, and the count of samples in the cell that ends there. It also lists all drops. That is all that
// a Seeker needs for edges on boundaries. Stale markers do not count as samples.
//
// Boundary 0 is the first from its first time on, and the last boundary is the first from its last time on.
type table struct {
	*tableHeader
	origin     int64 // the time of boundary 0
	boundaries int
	rank       int64 // of the first sample, in its series
	divisor    float64
}

// A tableHeader is read in place. Its drops, its lows and the data of its columns follow it.
type tableHeader struct {
	minT                  int64  // with stale markers
	first, last           int64  // the integers of those samples
	length, firstT, lastT uint32 // from minT to the last time, and to those samples
	samples               uint32
	fullest               uint32 // the most samples in a cell
	// steepest bounds each rise and bridge, once the values before its drops are added. It is
	// notWhole unless the table can be read as Rises.
	steepest            uint32
	dropCount, lowCount uint16
	decimals, twos      uint8  // as in a run
	evensAt             uint16 // from the header to a list that follows the columns, or 0: see AppendEvens
	columns             [columnCount]patched
}

const notWhole = math.MaxUint32

type tableDrop struct {
	from    float64 // the value before it
	t       uint32  // from minT
	cell    uint16  // the boundary that ends its cell
	bridged uint16  // the first boundary that it is the sample ahead of, or else cell
}

// A low is some boundaries with no rise between them, at which a counter of whole numbers is so near zero that this may
// shorten the extrapolation of a window. That takes a value below 1.1 times the mean rise from one of its samples to the next.
type low struct {
	from, through uint16
	values        [2]uint32 // behind and ahead, or notLow
}

const notLow = math.MaxUint32

// A table's columns have an item for each boundary. Where there is no sample on one side, the items about it mean nothing.
const (
	behinds = iota // milliseconds from the last sample by the boundary to the boundary
	rises          // that sample's integer, less that of the boundary before, or of the first sample
	markers        // 1 if a stale marker follows that sample by the boundary
	// A table that has OnlyLatest lacks the rest.
	aheads  // milliseconds from the boundary to the next sample
	bridges // that sample's integer, less that of the sample before
	counts  // samples in the cell
	columnCount
)

const tableHeaderSize = int(unsafe.Sizeof(tableHeader{}))

// boundaryFrom returns the first boundary that is not earlier than t.
func boundaryFrom(t int64) int64 { return t + (CellMillis-t%CellMillis)%CellMillis }

// TableOf returns the table that a TableEncoder has made.
func TableOf(data []byte) (c Chunk) {
	c.SetTable(data)
	return c
}

// SetTable is TableOf in place. A copy of the result would wait for its stores.
func (c *Chunk) SetTable(data []byte) {
	h := headerOf(data)
	c.MinT, c.MaxT, c.Data = h.minT, h.minT+int64(h.length), data
}

func headerOf(table []byte) *tableHeader {
	return (*tableHeader)(unsafe.Pointer((*[tableHeaderSize]byte)(table)))
}

// open takes a table that has Slack, and the rank of its first sample. It returns that sample and the last.
func (t *table) open(data []byte, rank int64) (first, last sample) {
	h := headerOf(data[:len(data)+Slack])
	t.tableHeader, t.origin, t.rank, t.divisor = h, boundaryFrom(h.minT), rank, divisorOf(h.decimals, h.twos)
	t.boundaries = t.boundary(h.minT+int64(h.length)) + 1
	return sample{h.minT + int64(h.firstT), toFloat(h.first, t.divisor), rank},
		sample{h.minT + int64(h.lastT), toFloat(h.last, t.divisor), rank + int64(h.samples) - 1}
}

func (h *tableHeader) drops() []tableDrop {
	return unsafe.Slice((*tableDrop)(unsafe.Add(unsafe.Pointer(h), tableHeaderSize)), h.dropCount)
}

func (h *tableHeader) lows() []low {
	return unsafe.Slice((*low)(unsafe.Add(unsafe.Pointer(h), tableHeaderSize+int(h.dropCount)*int(unsafe.Sizeof(tableDrop{})))), h.lowCount)
}

// boundary returns the number of the first one from a time on, which is not before minT.
func (t *table) boundary(at int64) int { return int(uint64(at-t.origin+CellMillis-1) / CellMillis) }

func (t *table) time(boundary int) int64 { return t.origin + int64(boundary)*CellMillis }

// rankBy returns that of the last sample by a boundary, or by the one before boundary 0. It counts from the nearer end.
func (t *table) rankBy(boundary int) int64 {
	if 2*boundary < t.boundaries {
		return t.rank - 1 + t.columns[counts].sum(0, boundary+1)
	}
	return t.rank + int64(t.samples) - 1 - t.columns[counts].sum(boundary+1, t.boundaries)
}

// integerBy is rankBy for that sample's integer.
func (t *table) integerBy(boundary int) int64 {
	if 2*boundary < t.boundaries {
		return t.first + t.columns[rises].sum(0, boundary+1)
	}
	return t.last - t.columns[rises].sum(boundary+1, t.boundaries)
}

// firstAround returns the first sample of a window that starts a lead before a boundary, given the integer
// of the sample behind that. Its rank counts from that sample.
func (t *table) firstAround(boundary int, lead, x int64) sample {
	if lead > 0 {
		if behind := t.columns[behinds].at(boundary); behind < lead {
			return sample{t.time(boundary) - behind, toFloat(x, t.divisor), 0}
		}
	}
	return sample{t.time(boundary) + t.columns[aheads].at(boundary), toFloat(x+t.columns[bridges].at(boundary), t.divisor), 1}
}

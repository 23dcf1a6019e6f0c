package chunk

import (
	"math"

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
// Boundary 0 is the first from minT on, and the last boundary is the first from maxT on.
type table struct {
	minT, maxT  int64 // with stale markers
	origin      int64 // the time of boundary 0
	boundaries  int
	first, last sample // ranked from the series' first
	start       int64  // first's integer
	fullest     int64  // the most samples in a cell
	divisor     float64
	drops       []byte
	columns     [columnCount]patched
}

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

// Where each field of a table's header is. Times count from the first.
const (
	tableMinT       = 0  // int64
	tableFirst      = 8  // int64: the first sample's integer
	tableLast       = 16 // int64
	tableMaxT       = 24 // uint32
	tableFirstT     = 28 // uint32
	tableLastT      = 32 // uint32
	tableSamples    = 36 // uint32
	tableFullest    = 40 // uint32
	tableDrops      = 44 // uint16
	tableDecimals   = 46 // as in a run
	tableTwos       = 47
	tableColumns    = 48 // the header of each
	tableHeaderSize = tableColumns + columnCount*patchedHeaderSize

	dropSize = 4 + 8 // its time, and the bits of the value before it
)

// boundaryFrom returns the first boundary that is not earlier than t.
func boundaryFrom(t int64) int64 { return t + (CellMillis-t%CellMillis)%CellMillis }

// TableOf returns the table that a TableEncoder has made.
func TableOf(data []byte) Chunk {
	h := (*[tableHeaderSize]byte)(data)
	mint := int64(le.Uint64(h[tableMinT:]))
	return Chunk{mint, mint + int64(le.Uint32(h[tableMaxT:])), data}
}

// open takes a table that has Slack, and the rank of its first sample.
func (t *table) open(data []byte, rank int64) {
	h, b := (*[tableHeaderSize]byte)(data), data[tableHeaderSize:len(data)+Slack]
	c := TableOf(data)
	t.minT, t.maxT, t.origin = c.MinT, c.MaxT, boundaryFrom(c.MinT)
	t.boundaries = t.boundary(t.maxT) + 1
	t.divisor, t.start, t.fullest = divisorOf(h[tableDecimals], h[tableTwos]), int64(le.Uint64(h[tableFirst:])), int64(le.Uint32(h[tableFullest:]))
	t.first = sample{t.minT + int64(le.Uint32(h[tableFirstT:])), toFloat(t.start, t.divisor), rank}
	rank += int64(le.Uint32(h[tableSamples:])) - 1
	t.last = sample{t.minT + int64(le.Uint32(h[tableLastT:])), toFloat(int64(le.Uint64(h[tableLast:])), t.divisor), rank}

	t.drops = b[:dropSize*int(le.Uint16(h[tableDrops:]))]
	b = b[len(t.drops):]
	for i := range t.columns {
		b = t.columns[i].open(columnHeader(h, i), b, t.boundaries)
	}
}

func columnHeader(h *[tableHeaderSize]byte, column int) *[patchedHeaderSize]byte {
	return (*[patchedHeaderSize]byte)(h[tableColumns+column*patchedHeaderSize:])
}

// boundary returns the number of the first one from a time on, which is not before minT.
func (t *table) boundary(at int64) int { return int(uint64(at-t.origin+CellMillis-1) / CellMillis) }

func (t *table) time(boundary int) int64 { return t.origin + int64(boundary)*CellMillis }

// rankBy returns that of the last sample by a boundary, or by the one before boundary 0. It counts from the nearer end.
func (t *table) rankBy(boundary int) int64 {
	if 2*boundary < t.boundaries {
		return t.first.rank - 1 + t.columns[counts].sum(0, boundary+1)
	}
	return t.last.rank - t.columns[counts].sum(boundary+1, t.boundaries)
}

func (t *table) dropCount() int { return len(t.drops) / dropSize }

func (t *table) drop(i int) Drop {
	b := t.drops[i*dropSize:][:dropSize]
	return Drop{t.minT + int64(le.Uint32(b)), math.Float64frombits(le.Uint64(b[4:]))}
}

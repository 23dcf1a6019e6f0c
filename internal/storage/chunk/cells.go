package chunk

import (
	"slices"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

const (
	// CellMillis is the length of a cell. Cells begin and end at multiples of it, their boundaries.
	// Like a window, a cell has its end and not its start.
	CellMillis = 5 * 60_000
	// MaxLead is the farthest that a table keeps a sample from its boundary.
	MaxLead = 1<<16 - 1
)

// Cells is a table that is derived from a stretch of a chunk in which no value drops. For each
// boundary, it keeps the sample on either side and the count of samples so far. That is all that a
// counter's rate needs of a window that ends on a boundary and starts on one, or up to one scrape
// before one: by its lead. Stale markers do not count as samples.
//
// Boundary 0 is the last before MinT, and boundary Len the first from MaxT on. No cell between them is empty.
type Cells struct {
	MinT, MaxT int64
	Len        int
	Fullest    int64 // the most samples in a cell
	Usual      Edge

	origin           int64 // the time of boundary 0
	punctual         bool  // edges has only the odd ones
	base, slope      int64
	divisor          float64 // as in a run
	heights, bridges packed
	usualCount       int64
	edges, counts    []byte
	edgeAt           int // where the last search ended: windows are visited in order
}

// An Edge is the milliseconds from the last sample by a boundary to that boundary, and from there to the next sample.
type Edge struct{ Behind, Ahead uint16 }

// Where each field of a table's header is.
const (
	cellsStart       = 0  // uint32: from the chunk's first time to the table's
	cellsLength      = 4  // uint32: from its first time to its last
	cellsBase        = 8  // int64
	cellsSlope       = 16 // int64
	cellsUsual       = 24 // an Edge
	cellsUsualCount  = 28 // uint16
	cellsFullest     = 30 // uint16
	cellsOddEdges    = 32 // uint16, or unpunctual
	cellsOddCounts   = 34 // uint16
	cellsDecimals    = 36
	cellsHeightWidth = 37
	cellsBridgeWidth = 38
	cellsHeaderSize  = 39

	unpunctual   = 1<<16 - 1
	edgeSize     = 4
	oddEdgeSize  = 2 + edgeSize // a boundary and its edge
	oddCountSize = 4            // a boundary and the count of samples by then
)

// boundaryBefore returns the last boundary that is earlier than t.
func boundaryBefore(t int64) int64 {
	return t - 1 - ((t-1)%CellMillis+CellMillis)%CellMillis
}

// Tables are the encoded Cells of one chunk, in time order. A chunk may have none.
type Tables struct {
	Data  []byte
	Reach uint16 // the greatest lead that takes in at most one sample of a table, at any boundary
}

// Suit reports whether there are any tables, and they serve for windows with a lead.
func (t Tables) Suit(lead int64) bool { return len(t.Data) > 0 && lead <= int64(t.Reach) }

// Open appends the tables of a chunk that begins at mint. Their data must have Slack.
func (t Tables) Open(dst []Cells, mint int64) []Cells {
	for data := t.Data; len(data) > 0; {
		dst = slices.Grow(dst, 1)[:len(dst)+1]
		data = dst[len(dst)-1].open(data, mint)
	}
	return dst
}

func (c *Cells) open(tables []byte, mint int64) (rest []byte) {
	h, b := (*[cellsHeaderSize]byte)(tables), tables[cellsHeaderSize:len(tables)+Slack]
	c.MinT = mint + int64(le.Uint32(h[cellsStart:]))
	c.MaxT, c.origin = c.MinT+int64(le.Uint32(h[cellsLength:])), boundaryBefore(c.MinT)
	c.Len = c.Boundary(c.MaxT + CellMillis - 1)
	c.base, c.slope = int64(le.Uint64(h[cellsBase:])), int64(le.Uint64(h[cellsSlope:]))
	c.Usual, c.usualCount = edgeOf(h[cellsUsual:]), int64(le.Uint16(h[cellsUsualCount:]))
	c.Fullest = int64(le.Uint16(h[cellsFullest:]))
	c.divisor, c.edgeAt = divisors[h[cellsDecimals]&15], 0

	odd := int(le.Uint16(h[cellsOddEdges:]))
	edgesEnd := odd * oddEdgeSize
	if c.punctual = odd != unpunctual; !c.punctual {
		edgesEnd = (c.Len + 1) * edgeSize
	}
	countsEnd := edgesEnd + oddCountSize*int(le.Uint16(h[cellsOddCounts:]))
	c.edges, c.counts = b[:edgesEnd], b[edgesEnd:countsEnd]
	b = c.heights.open(b[countsEnd:], c.Len+1, uint(h[cellsHeightWidth]))
	b = c.bridges.open(b, c.Len, uint(h[cellsBridgeWidth]))
	return b[:len(b)-Slack]
}

// Boundary returns the number of the one at a time.
func (c *Cells) Boundary(t int64) int { return int(uint64(t-c.origin) / CellMillis) }

func edgeOf(b []byte) Edge {
	both := le.Uint32(b)
	return Edge{uint16(both), uint16(both >> 16)}
}

// integer is that of the last sample by a boundary. For boundary 0 it is that of the first sample.
func (c *Cells) integer(boundary int) int64 {
	return c.base + c.slope*int64(boundary) + c.heights.slackAt(boundary)
}

// Value returns that of the last sample by a boundary, or for boundary 0 that of the first sample.
func (c *Cells) Value(boundary int) float64 { return toFloat(c.integer(boundary), c.divisor) }

// Whole reports whether the values are whole numbers that subtract without rounding.
func (c *Cells) Whole() bool { return c.divisor == 1 && c.integer(c.Len) < 1<<53 }

// Opening returns the time from a window's start to its first sample; and 1 if that sample is
// after the boundary, or else 0.
func (e Edge) Opening(lead int64) (before, ahead int64) {
	before = lead - int64(e.Behind)
	mask := (before - 1) >> 63 // no branch: it would be taken at random where scrapes keep to no grid
	return before + mask&(int64(e.Behind)+int64(e.Ahead)), -mask
}

// First returns the value of the sample that Opening names.
func (c *Cells) First(boundary int, ahead int64) float64 {
	x := c.integer(boundary)
	if ahead != 0 {
		x += c.bridges.slackAt(boundary)
	}
	return toFloat(x, c.divisor)
}

// OddEdges counts the boundaries that lack the Usual edge, in a table that is MostlyUsual.
func (c *Cells) OddEdges() int { return len(c.edges) / oddEdgeSize }

// OddEdge returns one of those. They ascend.
func (c *Cells) OddEdge(i int) (boundary int, e Edge) {
	b := c.edges[i*oddEdgeSize:][:oddEdgeSize]
	return int(le.Uint16(b)), edgeOf(b[2:])
}

// Edge returns the edge at a boundary after the first. At the last boundary only Behind means
// anything, and only if that boundary is within MaxLead of MaxT.
func (c *Cells) Edge(boundary int) Edge {
	if !c.punctual {
		return edgeOf(c.edges[boundary*edgeSize:])
	}
	c.edgeAt = listedBy(c.edges, oddEdgeSize, c.edgeAt, boundary)
	if at := c.edgeAt - oddEdgeSize; at >= 0 && int(le.Uint16(c.edges[at:])) == boundary {
		return edgeOf(c.edges[at+2:])
	}
	return c.Usual
}

// Count returns how many samples there are by a boundary.
func (c *Cells) Count(boundary int) int64 {
	nearerEnd := 0 // most questions are about a table's ends
	if 2*boundary > c.Len {
		nearerEnd = len(c.counts)
	}
	if at := listedBy(c.counts, oddCountSize, nearerEnd, boundary) - oddCountSize; at >= 0 {
		return int64(le.Uint16(c.counts[at+2:])) + c.usualCount*int64(boundary-int(le.Uint16(c.counts[at:])))
	}
	return c.usualCount * int64(boundary)
}

// listedBy takes items that each begin with a boundary, and returns the bytes of those up to a
// given one. It searches from a guess.
func listedBy(list []byte, size, at, boundary int) int {
	for at < len(list) && int(le.Uint16(list[at:])) <= boundary {
		at += size
	}
	for at > 0 && int(le.Uint16(list[at-size:])) > boundary {
		at -= size
	}
	return at
}

// A Stride is some windows inside a table, each of so many cells and a lead.
type Stride struct {
	From, Every int // the boundaries at which they start
	Cells       int
	Lead        int64
}

// risesPortable is Rises on any processor.
func (c *Cells) risesPortable(s Stride, factor float64, out []float64) {
	heights, width, mask := c.heights.bytes, c.heights.width, lowBits[uint8(c.heights.width)]
	from, span, every := uint(s.From)*width, uint(s.Cells)*width, uint(s.Every)*width
	line := c.slope * int64(s.Cells)
	if _, ahead := c.Usual.Opening(s.Lead); ahead == 0 || c.bridges.width == 0 {
		for i := range out {
			out[i] = float64(line+int64(bitsAt(heights, from+span)&mask-bitsAt(heights, from)&mask)) * factor
			from += every
		}
		return
	}
	bridges, bridgeMask := c.bridges.bytes, lowBits[uint8(c.bridges.width)]
	bridge, everyBridge := uint(s.From)*c.bridges.width, uint(s.Every)*c.bridges.width
	for i := range out {
		out[i] = float64(line+int64(bitsAt(heights, from+span)&mask-bitsAt(heights, from)&mask-bitsAt(bridges, bridge)&bridgeMask)) * factor
		from, bridge = from+every, bridge+everyBridge
	}
}

// GapsSuffice reports whether a bound on the gaps between a window's samples is as good to extrapolate by
// as their count. That only decides whether an edge is over 1.1 mean gaps from its sample, and
// if it is not with the most gaps, it is not with fewer.
func GapsSuffice(most, width, before, after int64) bool {
	return 100*max(before, after)*most < 109*(width-before-after)
}

// Window returns the ends of the window of so many cells that starts a lead before a boundary: their
// distances from its edges, and their values. The window must be inside the table: it starts from MinT on,
// and ends by MaxT + MaxLead. gaps is only good for extrapolating: see GapsSuffice.
func (c *Cells) Window(from, cells int, lead int64) (before, after, gaps int64, first, last float64) {
	to := from + cells
	before, ahead := c.Edge(from).Opening(lead)
	after, gaps = int64(c.Edge(to).Behind), int64(cells)*c.Fullest-ahead
	if !GapsSuffice(gaps, int64(cells)*CellMillis+lead, before, after) {
		gaps = c.Count(to) - c.Count(from) - ahead
	}
	return before, after, gaps, c.First(from, ahead), c.Value(to)
}

// Cells fills First and Last with what Window returns for n windows, as if each ended at time 0.
func (k *Seeker) Cells(c *Cells, s Stride, n int) {
	k.first.reset(&k.First, steps.Grid{Len: n})
	k.last.reset(&k.Last, steps.Grid{Len: n})
	k.cellEnds(c, s, n)
}

// endsPortable is the work of Seeker.Cells on any processor.
func (c *Cells) endsPortable(s Stride, first, last *Samples, n int) {
	width := int64(s.Cells)*CellMillis + s.Lead
	for i := range n {
		before, after, gaps, firstV, lastV := c.Window(s.From+i*s.Every, s.Cells, s.Lead)
		first.T[i], first.V[i], first.Rank[i] = before-width, firstV, 0
		last.T[i], last.V[i], last.Rank[i] = -after, lastV, gaps
	}
}

// slackAt is at, for a list that has slack.
func (p *packed) slackAt(i int) int64 {
	return int64(bitsAt(p.bytes, uint(i)*p.width) & lowBits[uint8(p.width)])
}

// bitsAt returns the bits from a place in such a list: at least 57, and from the start of a byte 64.
func bitsAt(list []byte, bit uint) uint64 {
	return le.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(list)), bit>>3))[:]) >> (bit & 7)
}

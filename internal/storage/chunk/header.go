package chunk

import (
	"encoding/binary"
	"math"
)

// Where each field of a run's header is. They have fixed widths, so that opening a run, which is
// much of the cost of a query's newest step, has no branch to mispredict.
const (
	atMinT        = 0  // int64
	atLast        = 8  // int64: the last slot's integer
	atBase        = 16 // int64: the least anchor
	atLength      = 24 // uint32: from the first time to the last
	atInterval    = 28 // uint32
	atSize        = 32 // uint32: of the whole run
	atSlots       = 36 // uint16
	atHoles       = 38 // uint16
	atFlags       = 40
	atDecimals    = 41 // or rawBits
	atTwos        = 42
	atAnchorWidth = 43
	atStartWidth  = 44
	headerSize    = 45
)

// A run's flags.
const (
	rising   = 1 << iota // no value is below the one before it, holes aside
	someLate             // late has an item for each bit set in lateSlots
	allLate              // late has an item for each slot
	signed               // some integer is below the one before it
	narrow               // no frame has more than narrowPlanes
)

// narrowPlanes are enough for a quiet counter, and for half of all counters.
const narrowPlanes = 2

// rawBits, as a number of decimals, says that the values' integers are their IEEE 754 bits.
const rawBits = 13

// divisors are the powers of ten, by number of decimals.
var divisors = [16]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, rawBits: 0}

// divisorOf returns 10^decimals / 2^twos, or 0 for rawBits.
func divisorOf(decimals, twos byte) float64 {
	return divisors[decimals&15] * math.Float64frombits(uint64(1023-int(twos))<<52)
}

var le = binary.LittleEndian

// splitRun takes the first run off a chunk.
func splitRun(chunk []byte) (mint, maxt int64, body, rest []byte) {
	h := (*[headerSize]byte)(chunk)
	mint, size := int64(le.Uint64(h[atMinT:])), le.Uint32(h[atSize:])
	return mint, mint + int64(le.Uint32(h[atLength:])), chunk[:size], chunk[size:]
}

// open reads a run that splitRun returned; minT and maxT are already set.
func (r *run) open(b []byte) {
	h := (*[headerSize]byte)(b)
	r.flags, r.slots, r.interval = h[atFlags], int(le.Uint16(h[atSlots:])), int64(le.Uint32(h[atInterval:]))
	r.last = int64(le.Uint64(h[atLast:]))
	r.divisor = divisorOf(h[atDecimals], h[atTwos])

	holesEnd := headerSize + 2*int(le.Uint16(h[atHoles:]))
	r.holes, b = b[headerSize:holesEnd], b[holesEnd:]
	r.origin, r.maxLate = r.minT, 0
	if r.flags&(someLate|allLate) != 0 {
		b = r.openLate(b)
	}

	c, frames := &r.values, frameCount(r.slots)
	c.base, c.signed = int64(le.Uint64(h[atBase:])), -uint64(r.flags/signed&1)
	b = c.anchors.open(b, frames, uint(h[atAnchorWidth]))
	c.planes = c.starts.open(b, frames+1, uint(h[atStartWidth]))
}

func (r *run) openLate(b []byte) []byte {
	r.origin, r.maxLate, b = r.minT-int64(le.Uint32(b)), int64(le.Uint32(b[4:])), b[8:]
	count := r.slots
	if r.flags&someLate != 0 {
		count, r.lateSlots = int(le.Uint16(b)), b[2:]
		r.countedWords, r.countedLate = 0, 0
		b = r.lateSlots[(r.slots+7)/8:]
	}
	return r.late.open(b, count, widthOf(uint64(r.maxLate)))
}

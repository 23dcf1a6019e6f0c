package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

// A run is up to maxSlots consecutive scrapes. Slot i has the time origin + i*interval + late(i),
// where 0 <= late(i) < interval. Samples that keep to no grid get an interval of zero, and late(i)
// is then all of their time.
//
// A slot that holds a stale marker, or no sample at all, is a hole. The first and the last slot
// always hold a sample or a marker.
type run struct {
	minT, maxT       int64
	origin, interval int64
	slots            int
	flags            byte
	divisor          float64 // a value is its integer over this; 0: the integer is its bits
	holes            []byte  // ascending, 16 bits each
	maxLate          int64
	lateSlots        []byte // with someLate, a bit for each slot that has an item in late
	late             packed
	values           column
}

// A run's flags.
const (
	rising   = 1 << iota // no value is below the one before it, holes aside
	someLate             // late has an item for each bit set in lateSlots
	allLate              // late has an item for each slot
	scaled               // the header has a number of decimals and a power of two
	rawBits              // the values' integers are their IEEE 754 bits
)

// A hole is a slot's number, doubled, plus one if it has no sample rather than a stale marker.
type hole uint16

func (h hole) slot() int     { return int(h >> 1) }
func (h hole) missing() bool { return h&1 != 0 }

// splitRun takes the first run off a chunk.
func splitRun(chunk []byte) (mint, maxt int64, body, rest []byte) {
	first, chunk := uvarint(chunk)
	mint = unzigzag(first)
	length, chunk := uvarint(chunk)
	size, chunk := uvarint(chunk)
	return mint, mint + int64(length), chunk[:size], chunk[size:]
}

// open reads a run's body; minT and maxT are already set.
func (r *run) open(b []byte) {
	r.flags = b[0]
	slots, b := uvarint(b[1:])
	interval, b := uvarint(b)
	holes, b := uvarint(b)
	r.slots, r.interval, r.holes, b = int(slots), int64(interval), b[:2*holes], b[2*holes:]

	r.divisor = 1
	if r.flags&rawBits != 0 {
		r.divisor = 0
	} else if r.flags&scaled != 0 {
		r.divisor, b = powersOfTen[b[0]]/float64(uint64(1)<<b[1]), b[2:]
	}

	r.origin, r.maxLate = r.minT, 0
	if r.flags&(someLate|allLate) != 0 {
		b = r.openLate(b)
	}
	r.values.open(b, r.slots)
}

func (r *run) openLate(b []byte) []byte {
	firstLate, b := uvarint(b)
	maxLate, b := uvarint(b)
	r.origin, r.maxLate = r.minT-int64(firstLate), int64(maxLate)
	count := uint64(r.slots)
	if r.flags&someLate != 0 {
		count, r.lateSlots = uvarint(b)
		b = r.lateSlots[(r.slots+7)/8:]
	}
	return r.late.open(b, int(count), widthOf(maxLate))
}

func (r *run) holeCount() int  { return len(r.holes) / 2 }
func (r *run) hole(i int) hole { return hole(binary.LittleEndian.Uint16(r.holes[2*i:])) }

// holesBefore counts the holes in slots below the given one.
func (r *run) holesBefore(slot int) int {
	lo, hi := 0, r.holeCount()
	switch { // a run's ends are asked about most
	case hi == 0 || slot <= r.hole(0).slot():
		return 0
	case slot > r.hole(hi-1).slot():
		return hi
	}
	for lo < hi {
		if mid := (lo + hi) / 2; r.hole(mid).slot() < slot {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// due is the time of a slot, were it not late.
func (r *run) due(slot int) int64 { return r.origin + int64(slot)*r.interval }

func (r *run) time(slot int) int64 {
	switch {
	case r.flags&allLate != 0:
		return r.due(slot) + int64(r.late.at(slot))
	case r.flags&someLate != 0 && r.isLate(slot):
		return r.due(slot) + int64(r.late.at(r.countLate(0, slot)))
	}
	return r.due(slot)
}

// between is a time after the slot before this one, and before the next.
func (r *run) between(slot int) int64 {
	if r.interval == 0 {
		return r.time(slot)
	}
	return r.due(slot)
}

func (r *run) isLate(slot int) bool { return r.lateSlots[slot>>3]>>(slot&7)&1 != 0 }

// countLate counts the bits of lateSlots from one slot up to another.
func (r *run) countLate(from, to int) int {
	b := r.lateSlots[from>>6*8:]
	n := -bits.OnesCount64(load(b) & lowBits[from&63])
	for range to>>6 - from>>6 {
		n, b = n+bits.OnesCount64(binary.LittleEndian.Uint64(b)), b[8:]
	}
	return n + bits.OnesCount64(load(b)&lowBits[to&63])
}

// value is the value in a slot that is not a hole.
func (r *run) value(slot int) float64 { return toFloat(r.values.at(slot), r.divisor) }

func toFloat(x int64, divisor float64) float64 {
	switch divisor {
	case 1:
		return float64(x)
	case 0:
		return math.Float64frombits(uint64(x))
	}
	return float64(x) / divisor
}

// slotAt returns the last slot whose time is at most t, or -1.
func (r *run) slotAt(t int64) int {
	switch {
	case t < r.minT:
		return -1
	case t >= r.maxT:
		return r.slots - 1
	case r.interval == 0:
		lo, hi := 0, r.slots-1 // time(lo) <= t < time(hi)
		for hi-lo > 1 {
			if mid := (lo + hi) / 2; r.time(mid) <= t {
				lo = mid
			} else {
				hi = mid
			}
		}
		return lo
	}
	slot := int((t - r.origin) / r.interval)
	if t-r.due(slot) < r.maxLate && r.time(slot) > t {
		slot--
	}
	return slot
}

// decode appends the samples in [mint, maxt].
func (r *run) decode(mint, maxt int64, ts []int64, vs []float64) ([]int64, []float64) {
	from, to := 0, r.slotAt(maxt)+1
	if mint > r.minT {
		from = r.slotAt(mint-1) + 1
	}
	n := to - from
	if n <= 0 {
		return ts, vs
	}
	ts, vs = slices.Grow(ts, n), slices.Grow(vs, n)
	newTs, newVs := ts[len(ts):len(ts)+n], vs[len(vs):len(vs)+n]
	r.readTimes(from, newTs)
	r.readValues(from, newVs)

	kept, next := 0, 0 // the slots before next have been moved down to [0, kept)
	for i := r.holesBefore(from); i < r.holeCount() && r.hole(i).slot() < to; i++ {
		at := r.hole(i).slot() - from
		if !r.hole(i).missing() {
			newVs[at] = stale()
			continue
		}
		copy(newTs[kept:], newTs[next:at])
		kept, next = kept+copy(newVs[kept:], newVs[next:at]), at+1
	}
	if next > 0 {
		copy(newTs[kept:], newTs[next:])
		n = kept + copy(newVs[kept:], newVs[next:])
	}
	return ts[:len(ts)+n], vs[:len(vs)+n]
}

func (r *run) readTimes(from int, out []int64) {
	t, interval := r.due(from), r.interval
	for i := range out {
		out[i], t = t, t+interval
	}
	switch {
	case r.flags&allLate != 0:
		for i := range out {
			out[i] += int64(r.late.at(from + i))
		}
	case r.flags&someLate != 0:
		item := r.countLate(0, from)
		for i := range out {
			if r.isLate(from + i) {
				out[i] += int64(r.late.at(item))
				item++
			}
		}
	}
}

func (r *run) readValues(from int, out []float64) {
	xs := unsafe.Slice((*int64)(unsafe.Pointer(&out[0])), len(out)) // converted in place
	r.values.read(from, xs)
	switch divisor := r.divisor; divisor {
	case 0:
	case 1:
		for i, x := range xs {
			out[i] = float64(x)
		}
	default:
		for i, x := range xs {
			out[i] = float64(x) / divisor
		}
	}
}

package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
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
	last             int64   // the last slot's integer
	holes            []byte  // ascending, 16 bits each
	maxLate          int64
	lateSlots        []byte // with someLate, a bit for each slot that has an item in late
	late             packed
	values           column

	countedWords, countedLate int // so many words of lateSlots have so many bits set
}

// slack returns how many bytes may be read past the run.
func (r *run) slack() int { return cap(r.values.planes) - len(r.values.planes) }

// A hole is a slot's number, doubled, plus one if it has no sample rather than a stale marker.
type hole uint16

func (h hole) slot() int     { return int(h >> 1) }
func (h hole) missing() bool { return h&1 != 0 }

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
	case slot == r.slots-1:
		return r.maxT
	case r.flags&allLate != 0:
		return r.due(slot) + int64(r.late.at(slot))
	case r.flags&someLate != 0 && r.isLate(slot):
		return r.due(slot) + int64(r.late.at(r.lateBefore(slot)))
	}
	return r.due(slot)
}

func (r *run) isLate(slot int) bool { return r.lateSlots[slot>>3]>>(slot&7)&1 != 0 }

// lateBefore counts the bits of lateSlots below a slot, from where it last stopped counting.
func (r *run) lateBefore(slot int) int {
	word, n := r.countedWords, r.countedLate
	for ; word < slot>>6; word++ {
		n += bits.OnesCount64(binary.LittleEndian.Uint64(r.lateSlots[8*word:]))
	}
	for ; word > slot>>6; word-- {
		n -= bits.OnesCount64(binary.LittleEndian.Uint64(r.lateSlots[8*word-8:]))
	}
	r.countedWords, r.countedLate = word, n
	return n + bits.OnesCount64(load(r.lateSlots[8*word:])&lowBits[slot&63])
}

// value is the value in a slot that is not a hole.
func (r *run) value(slot int) float64 {
	if slot == r.slots-1 {
		return toFloat(r.last, r.divisor)
	}
	return toFloat(r.values.at(slot), r.divisor)
}

func toFloat(x int64, divisor float64) float64 {
	switch divisor {
	case 1:
		return float64(x)
	case 0:
		return math.Float64frombits(uint64(x))
	}
	return float64(x) / divisor
}

// hasExactInverse reports whether a divisor is a power of two.
func hasExactInverse(divisor float64) bool { return divisor != 0 && math.Float64bits(divisor)<<12 == 0 }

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

// decode appends the samples in [mint, maxt], and the stale markers if asked to.
func (r *run) decode(mint, maxt int64, markers bool, ts []int64, vs []float64) ([]int64, []float64) {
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
	if r.flags&someLate != 0 {
		delaySome(r, from, newTs)
	}
	r.readValues(from, newVs)

	kept, next := 0, 0 // the slots before next have been moved down to [0, kept)
	for i := r.holesBefore(from); i < r.holeCount() && r.hole(i).slot() < to; i++ {
		at := r.hole(i).slot() - from
		if markers && !r.hole(i).missing() {
			newVs[at] = stale()
			continue
		}
		if kept < next {
			copy(newTs[kept:], newTs[next:at])
			copy(newVs[kept:], newVs[next:at])
		}
		kept, next = kept+at-next, at+1
	}
	if next > 0 {
		copy(newTs[kept:], newTs[next:])
		n = kept + copy(newVs[kept:], newVs[next:])
	}
	return ts[:len(ts)+n], vs[:len(vs)+n]
}

// readTimesPortable fills out with the times of slots, as if none of a few late ones were.
func (r *run) readTimesPortable(from int, out []int64) {
	t, interval := r.due(from), r.interval
	if r.flags&allLate != 0 {
		late, bit, mask := r.late, uint(from)*r.late.width, lowBits[uint8(r.late.width)]
		for i := range out {
			out[i] = t + int64(load(late.bytes[bit>>3:])>>(bit&7)&mask)
			t, bit = t+interval, bit+late.width
		}
		return
	}
	for ; len(out) > 4; out, t = out[4:], t+4*interval {
		out[0], out[1], out[2], out[3] = t, t+interval, t+2*interval, t+3*interval
	}
	for i := range out {
		out[i], t = t, t+interval
	}
}

// delaySome completes what readTimes began.
func delaySome[T int32 | int64](r *run, from int, out []T) {
	const stride = 56 // the bits that one load is sure to have
	item := r.lateBefore(from)
	for at := 0; at < len(out); at += stride {
		late := load(r.lateSlots[(from+at)>>3:]) >> ((from + at) & 7) & lowBits[min(stride, len(out)-at)]
		for ; late != 0; late, item = late&(late-1), item+1 {
			out[at+bits.TrailingZeros64(late)] += T(r.late.at(item))
		}
	}
}

func (r *run) readValuesPortable(from int, out []float64) {
	switch divisor := r.divisor; {
	case divisor == 0:
		r.values.read(from, 0, out)
	case hasExactInverse(divisor):
		r.values.read(from, 1/divisor, out)
	default:
		r.values.read(from, 1, out)
		for i := range out {
			out[i] /= divisor
		}
	}
}

package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
)

const (
	// maxGap is the most scrapes in a row that a run lists as missing; a new run costs less.
	maxGap = 16
	// maxInterval keeps a run's length in milliseconds, and its slot numbers, exact in a float64.
	maxInterval = 1 << 32
	// Samples that keep to a grid for fewer than minRegular scrapes go into a run with none,
	// of at most maxIrregular samples, after which the encoder looks for a grid again.
	minRegular   = 16
	maxIrregular = 256
	// A run ends where a counter resets, so that readers need not look for resets inside it.
	// Values that drop more than once in this many samples are taken to be a gauge.
	resetSpacing = 128
)

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// An encoder is scratch space.
type encoder struct {
	// The run being made:
	interval int64
	slotOf   []int32 // by sample
	late     []int64 // by sample

	holes []hole
	items []int64
	body  []byte
}

// Encode appends to dst a chunk with the given samples, whose timestamps must increase.
func Encode(dst []byte, ts []int64, vs []float64) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	for len(ts) > 0 {
		n, flags := untilReset(vs[:min(len(vs), maxSlots)])
		n = e.fitGrid(ts[:n])
		e.encodeRun(vs[:n], flags)

		dst = binary.AppendVarint(dst, ts[0])
		dst = binary.AppendUvarint(dst, uint64(ts[n-1]-ts[0]))
		dst = append(binary.AppendUvarint(dst, uint64(len(e.body))), e.body...)
		ts, vs = ts[n:], vs[n:]
	}
	return dst
}

// untilReset returns how many of vs belong in one run, and the flag rising if they never drop.
func untilReset(vs []float64) (n int, flags byte) {
	n, drops, prev := len(vs), 0, math.Inf(-1)
	for i, v := range vs {
		if v >= prev {
			prev = v
			continue
		}
		if isStale(v) {
			continue
		}
		if v < prev {
			if drops++; drops > 1+len(vs)/resetSpacing {
				return len(vs), 0
			}
			n = min(n, i)
		}
		prev = v
	}
	return n, rising
}

// fitGrid gives slots to as many of ts as fit in one run, and returns how many that is.
func (e *encoder) fitGrid(ts []int64) int {
	e.slotOf, e.late = resize(e.slotOf, len(ts)), resize(e.late, len(ts))
	if guess := typicalGap(ts); guess > 0 {
		n, exact := e.number(ts, guess)
		// A clock that drifts, or an interval that changes a little, fits for a shorter while.
		for ; n >= min(minRegular, len(ts)); n /= 2 {
			e.interval = guess
			if slots := int64(e.slotOf[n-1]); !exact && slots > 0 {
				e.interval = (ts[n-1] - ts[0] + slots/2) / slots
			}
			if e.measureLate(ts[:n]) {
				return n
			}
		}
	}
	ts = ts[:min(len(ts), maxIrregular)]
	e.interval = 0
	for i, t := range ts {
		e.slotOf[i], e.late[i] = int32(i), t-ts[0]
	}
	return len(ts)
}

// typicalGap is the median of the first few gaps, or 0 if that is no use as an interval.
func typicalGap(ts []int64) int64 {
	var gaps [15]int64
	n := min(len(gaps), len(ts)-1)
	for i := range n {
		gaps[i] = ts[i+1] - ts[i]
	}
	slices.Sort(gaps[:n])
	if gap := gaps[(n-1)/2]; gap > 0 && gap <= maxInterval {
		return gap
	}
	return 0
}

// number gives slots to a prefix of ts, and reports whether most gaps were exactly the interval.
func (e *encoder) number(ts []int64, interval int64) (n int, exact bool) {
	slotOf, slot, inexact := e.slotOf[:len(ts)], int64(0), 0
	slotOf[0] = 0
	for n = 1; n < len(ts); n++ {
		slots := int64(1)
		if gap := ts[n] - ts[n-1]; gap != interval {
			if slots = (gap + interval/2) / interval; slots < 1 || slots > maxGap {
				break
			}
			inexact++
		}
		if slot += slots; slot >= maxSlots {
			break
		}
		slotOf[n] = int32(slot)
	}
	return n, inexact < n/2
}

// measureLate fills e.late against the latest grid that no sample is early for, and reports
// whether every sample comes before the next slot is due.
func (e *encoder) measureLate(ts []int64) bool {
	late, slotOf, interval, first := e.late[:len(ts)], e.slotOf[:len(ts)], e.interval, ts[0]
	var lo, hi int64
	for i, t := range ts {
		d := t - first - int64(slotOf[i])*interval
		late[i], lo, hi = d, min(lo, d), max(hi, d)
	}
	if lo < 0 {
		for i := range late {
			late[i] -= lo
		}
	}
	return hi-lo < interval && first+lo <= first
}

// encodeRun fills e.body with the run whose times fitGrid has just fitted.
func (e *encoder) encodeRun(vs []float64, flags byte) {
	slotOf := e.slotOf[:len(vs)]
	slots := int(slotOf[len(vs)-1]) + 1
	e.items = resize(e.items, slots)
	decimals, twos := toIntegers(e.items[:len(vs)], vs)
	e.findHoles(vs)
	e.spread(len(vs))

	b := binary.AppendUvarint(append(e.body[:0], 0), uint64(slots))
	b = binary.AppendUvarint(b, uint64(e.interval))
	b = binary.AppendUvarint(b, uint64(len(e.holes)))
	for _, h := range e.holes {
		b = binary.LittleEndian.AppendUint16(b, uint16(h))
	}
	if decimals < 0 {
		flags |= rawBits
	} else if decimals > 0 || twos > 0 {
		flags |= scaled
		b = append(b, byte(decimals), byte(twos))
	}
	b = appendColumn(b, e.items)
	b, lateFlag := e.appendLate(b, len(vs))
	b[0] = flags | lateFlag
	e.body = b
}

func (e *encoder) findHoles(vs []float64) {
	e.holes = e.holes[:0]
	next := int32(0)
	for i, slot := range e.slotOf[:len(vs)] {
		for ; next < slot; next++ {
			e.holes = append(e.holes, hole(next<<1|1))
		}
		if isStale(vs[i]) {
			e.holes = append(e.holes, hole(slot<<1))
		}
		next++
	}
}

// spread moves the first n items to their slots. A missing slot repeats the item before it.
func (e *encoder) spread(n int) {
	slot := len(e.items) - 1
	for i := n - 1; slot > i; i-- {
		for ; slot >= int(e.slotOf[i]); slot-- {
			e.items[slot] = e.items[i]
		}
	}
}

// appendLate appends how late each of n samples is, in the smaller of two forms, and returns
// that form's flag.
func (e *encoder) appendLate(b []byte, n int) ([]byte, byte) {
	late, slots := e.late[:n], len(e.items)
	count, most := 0, int64(0)
	for _, d := range late {
		if d != 0 {
			count, most = count+1, max(most, d)
		}
	}
	if count == 0 {
		return b, 0
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(late[0])), uint64(most))
	if count > slots/2 {
		copy(e.items, late)
		e.spread(n)
		return appendColumn(binary.AppendUvarint(b, uint64(slots)), e.items), allLate
	}
	var lateSlots [maxSlots / 8]byte
	items := e.items[:0]
	for i, d := range late {
		if slot := e.slotOf[i]; d != 0 {
			lateSlots[slot>>3] |= 1 << (slot & 7)
			items = append(items, d)
		}
	}
	b = appendColumn(binary.AppendUvarint(b, uint64(count)), items)
	return append(b, lateSlots[:(slots+7)/8]...), someLate
}

var powersOfTen = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12}

// toIntegers fills xs so that vs[i] is exactly xs[i] * 2^twos / 10^decimals; or, when decimals is
// negative, so that xs[i] is the bits of vs[i]. A stale marker repeats a neighbour.
func toIntegers(xs []int64, vs []float64) (decimals, twos int) {
	first := 0.0
	if i := slices.IndexFunc(vs, func(v float64) bool { return !isStale(v) }); i >= 0 {
		first = vs[i]
	}
	for decimals, scale := range powersOfTen {
		all, ok := scaleBy(xs, vs, first, scale)
		if !ok {
			continue
		}
		// Sizes come in pages. A few zero bits are likelier to be chance, and not worth a division.
		if twos = bits.TrailingZeros64(uint64(all)); twos < 8 || all == 0 {
			return decimals, 0
		}
		for i := range xs {
			xs[i] >>= twos
		}
		return decimals, twos
	}
	for i, v := range vs {
		if !isStale(v) {
			first = v
		}
		xs[i] = int64(math.Float64bits(first))
	}
	return -1, 0
}

// scaleBy fills xs with vs times scale, if dividing gives every value back, and ORs them together.
// prev stands in for leading stale markers.
func scaleBy(xs []int64, vs []float64, prev, scale float64) (all int64, ok bool) {
	xs = xs[:len(vs)]
	for i, v := range vs {
		if isStale(v) {
			v = prev
		}
		x, back := int64(v), float64(int64(v))
		if scale != 1 {
			x = int64(math.RoundToEven(v * scale))
			back = float64(x) / scale
		}
		// The bound keeps out conversions whose result differs between processors.
		if math.Float64bits(back) != math.Float64bits(v) || uint64(x+1<<62) > 1<<63 {
			return 0, false
		}
		xs[i], all, prev = x, all|x, v
	}
	return all, true
}

// resize returns s with n items, whose contents are unspecified.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

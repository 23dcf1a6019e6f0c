package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
)

// A run ends where a counter resets, so that readers need not look for resets inside it.
// Values that drop more than once in this many samples are taken to be a gauge.
const resetSpacing = 128

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// An encoder is scratch space.
type encoder struct {
	schedule schedule
	column   columnEncoder
	slotted  []float64
	integers []int64
	holes    []byte
	body     []byte
}

// Encode appends to dst a chunk with the given samples, whose timestamps must increase.
func Encode(dst []byte, ts []int64, vs []float64) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	for len(ts) > 0 {
		n, flags := untilReset(vs[:min(len(vs), maxSlots)])
		n = e.schedule.fit(ts[:n])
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

// encodeRun fills e.body with the run whose times e.schedule has just fitted.
func (e *encoder) encodeRun(vs []float64, flags byte) {
	vs = e.intoSlots(vs)
	e.integers = resize(e.integers, len(vs))
	decimals, twos := toIntegers(e.integers, vs)
	e.holes = appendHoles(e.holes[:0], vs, e.schedule.missing)

	b := binary.AppendUvarint(append(e.body[:0], 0), uint64(len(vs)))
	b = binary.AppendUvarint(b, uint64(e.schedule.interval))
	b = append(binary.AppendUvarint(b, uint64(len(e.holes)/2)), e.holes...)
	if decimals < 0 {
		flags |= rawBits
	} else if decimals > 0 || twos > 0 {
		flags |= scaled
		b = append(b, byte(decimals), byte(twos))
	}
	b, lateFlag := e.schedule.appendLate(b)
	b[0] = flags | lateFlag
	e.body = e.column.append(b, e.integers)
}

// intoSlots returns a value for each slot. A missing slot gets a stale marker.
func (e *encoder) intoSlots(vs []float64) []float64 {
	if len(e.schedule.missing) == 0 {
		return vs
	}
	e.slotted = e.slotted[:0]
	for _, slot := range e.schedule.missing {
		n := slot - len(e.slotted)
		e.slotted, vs = append(append(e.slotted, vs[:n]...), stale()), vs[n:]
	}
	e.slotted = append(e.slotted, vs...)
	return e.slotted
}

func appendHoles(dst []byte, slotted []float64, missing []int) []byte {
	for slot := 0; ; slot++ {
		if slot += untilStale(slotted[slot:]); slot == len(slotted) {
			return dst
		}
		h := uint16(slot << 1)
		if len(missing) > 0 && missing[0] == slot {
			h, missing = h|1, missing[1:]
		}
		dst = binary.LittleEndian.AppendUint16(dst, h)
	}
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
// first stands in for leading stale markers.
func scaleBy(xs []int64, vs []float64, first, scale float64) (all int64, ok bool) {
	xs = xs[:len(vs)]
	prev := int64(first*scale + math.Copysign(0.5, first))
	for i, v := range vs {
		x := int64(v)
		back := float64(x)
		if scale != 1 {
			x = int64(v*scale + math.Copysign(0.5, v))
			back = float64(x) / scale
		}
		if math.Float64bits(back) != math.Float64bits(v) {
			if !isStale(v) {
				return 0, false
			}
			x = prev
		}
		xs[i], all, prev = x, all|x, x
	}
	return all, true
}

// resize returns s with n items, whose contents are unspecified.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

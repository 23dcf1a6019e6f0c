package chunk

import (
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

	// These are what toIntegers has made of the next values, if they are not empty.
	integers       []int64
	decimals, twos int
}

// Encode appends to dst a chunk with the given samples, whose timestamps must increase.
func Encode(dst []byte, ts []int64, vs []float64) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	for len(ts) > 0 {
		for alike := e.untilOdd(vs); alike > 0; {
			n, flags := untilReset(vs[:min(alike, maxSlots)])
			n = e.schedule.fit(ts[:n])
			dst = e.appendRun(dst, ts[:n], vs[:n], flags)
			ts, vs, alike = ts[n:], vs[n:], alike-n
		}
	}
	return dst
}

// minScaled is the fewest values for which a scale saves more than the run that it takes.
const minScaled = 64

// untilOdd returns how many of vs should be stored alike: as scaled integers, or as raw bits. So a
// NaN, or a value with all its decimals, does not make its neighbours take eight bytes each.
func (e *encoder) untilOdd(vs []float64) int {
	if len(vs) <= maxSlots { // Nearly always one scale suits all, and they are one run.
		if e.convert(vs); e.decimals != rawBits || len(vs) <= minScaled {
			return len(vs)
		}
	}
	if n := scalable(vs); n >= min(minScaled, len(vs)) {
		return n
	}
	// Where all values are odd, looking ever more seldom keeps this cheap.
	for n := 1; n+minScaled <= len(vs); n += min(n, 4*minScaled) {
		if scalable(vs[n:n+minScaled]) == minScaled {
			return n
		}
	}
	return len(vs)
}

// scalable returns the most values from the start of vs that one scale suits.
func scalable(vs []float64) (most int) {
	for _, scale := range divisors[:rawBits] {
		n := 0
		for ; n < len(vs); n++ {
			if _, ok := toInteger(vs[n], scale); !ok && !isStale(vs[n]) {
				break
			}
		}
		if most = max(most, n); most == len(vs) {
			break
		}
	}
	return most
}

// untilReset returns how many of vs belong in one run, and the flag rising if they never drop.
func untilReset(vs []float64) (n int, flags byte) {
	n, drops, prev := len(vs), 0, math.Inf(-1)
	for i := 0; i < len(vs); i++ {
		v := vs[i]
		if v >= prev {
			i += risingValues(vs[i:])
			prev = vs[i]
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

// appendRun appends the run whose times e.schedule has just fitted.
func (e *encoder) appendRun(dst []byte, ts []int64, vs []float64, flags byte) []byte {
	vs = e.intoSlots(vs)
	if len(e.integers) != len(vs) || len(e.schedule.missing) > 0 {
		e.convert(vs)
	}

	var h [headerSize]byte
	start := len(dst)
	dst = appendHoles(append(dst, h[:]...), vs, e.schedule.missing)
	le.PutUint16(h[atHoles:], uint16((len(dst)-start-headerSize)/2))
	dst, lateFlag := e.schedule.appendLate(dst)
	h[atFlags], h[atDecimals], h[atTwos] = flags|lateFlag, byte(e.decimals), byte(e.twos)
	dst = e.column.append(dst, &h, e.integers)
	e.integers = e.integers[:0]

	le.PutUint64(h[atMinT:], uint64(ts[0]))
	le.PutUint32(h[atLength:], uint32(ts[len(ts)-1]-ts[0]))
	le.PutUint32(h[atInterval:], uint32(e.schedule.interval))
	le.PutUint32(h[atSize:], uint32(len(dst)-start))
	le.PutUint16(h[atSlots:], uint16(len(vs)))
	copy(dst[start:], h[:])
	return dst
}

func (e *encoder) convert(vs []float64) {
	e.integers = resize(e.integers, len(vs))
	e.decimals, e.twos = toIntegers(e.integers, vs)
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
		dst = le.AppendUint16(dst, h)
	}
}

// toIntegers fills xs so that vs[i] is exactly xs[i] * 2^twos / 10^decimals; or, when decimals is
// rawBits, so that xs[i] is the bits of vs[i]. A stale marker repeats a neighbour.
func toIntegers(xs []int64, vs []float64) (decimals, twos int) {
	first := 0.0
	if i := slices.IndexFunc(vs, func(v float64) bool { return !isStale(v) }); i >= 0 {
		first = vs[i]
	}
	for decimals, scale := range divisors[:rawBits] {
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
	return rawBits, 0
}

// scaleBy fills xs with vs times scale, if dividing gives every value back, and ORs them together.
// first stands in for leading stale markers.
func scaleBy(xs []int64, vs []float64, first, scale float64) (all int64, ok bool) {
	prev, _ := toInteger(first, scale)
	for {
		n, some := scaleFirst(xs, vs, scale)
		if all |= some; n == len(vs) {
			return all, true
		}
		if !isStale(vs[n]) {
			return 0, false
		}
		if n > 0 {
			prev = xs[n-1]
		}
		xs[n], all = prev, all|prev
		xs, vs = xs[n+1:], vs[n+1:]
	}
}

// toInteger returns v times scale, and whether dividing that gives back every bit of v.
func toInteger(v, scale float64) (x int64, ok bool) {
	x = int64(v)
	back := float64(x)
	if scale != 1 {
		x = int64(v*scale + math.Copysign(0.5, v))
		back = float64(x) / scale
	}
	return x, math.Float64bits(back) == math.Float64bits(v)
}

// resize returns s with n items, whose contents are unspecified.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

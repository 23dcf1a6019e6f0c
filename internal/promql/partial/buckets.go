package partial

import (
	"encoding/binary"
	"iter"
	"math"
	"math/big"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A bucket's key is its side plus its index, an int32.
const (
	negativeSide = 1 << 33
	positiveSide = 1 << 34
)

func sideOf(key int64) int64 {
	if key < (negativeSide+positiveSide)/2 {
		return negativeSide
	}
	return positiveSide
}

// A stretch is the buckets from one key up to, but not including, another. In a list, they ascend.
type stretch struct{ key, end int64 }

func appendStretches(dst []stretch, key int64, spans []histogram.Span) []stretch {
	for _, span := range spans {
		if key += int64(span.Offset); span.Length > 0 {
			dst = append(dst, stretch{key, key + int64(span.Length)})
		}
		key += int64(span.Length)
	}
	return dst
}

// unite appends the buckets that a or b has, in whole groups of eight up to the key limit. The
// series of a sum differ a little in their buckets, and so it seldom has to grow for one.
func unite(dst, a, b []stretch, limit int64) []stretch {
	const group = 8
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].key < a[0].key {
			a, b = b, a
		}
		next := stretch{a[0].key &^ (group - 1), max(a[0].end, min((a[0].end+group-1)&^(group-1), limit))}
		if last := len(dst) - 1; last >= 0 && next.key <= dst[last].end {
			dst[last].end = max(dst[last].end, next.end)
		} else {
			dst = append(dst, next)
		}
		a = a[1:]
	}
	return dst
}

// The slots of a sum of histograms. Those of the buckets follow.
const (
	countSlot = iota
	sumSlot
	zeroSlot
	bucketSlots
)

// buckets are the exact sums of the numbers in some histograms. Neighbouring buckets have
// neighbouring slots, so a span is added as a row of floats is.
type buckets struct {
	stretches []stretch // read only; no two touch
	sums      exactSums // which start at +0, since an empty bucket is as good as none
}

// covers reports whether b has slots for these buckets.
func (b *buckets) covers(wanted []stretch) bool {
	have := b.stretches
	for _, st := range wanted {
		for len(have) > 0 && have[0].end < st.end {
			have = have[1:]
		}
		if len(have) == 0 || have[0].key > st.key {
			return false
		}
	}
	return true
}

// slots yields the first slot and the length of each of some stretches that b covers.
func (b *buckets) slots(wanted []stretch) iter.Seq2[int, int] {
	return func(yield func(slot, n int) bool) {
		have, slot := b.stretches, int64(bucketSlots)
		for _, st := range wanted {
			for have[0].end < st.end {
				slot, have = slot+have[0].end-have[0].key, have[1:]
			}
			if !yield(int(slot+st.key-have[0].key), int(st.end-st.key)) {
				return
			}
		}
	}
}

// moveTo gives b more stretches, which include its own, and reports whether there was memory for them.
func (b *buckets) moveTo(stretches []stretch) bool {
	n, old := slotCount(stretches), *b
	if !old.sums.meter.take(16 * int64(n-len(old.sums.hi))) {
		return false
	}
	pairs := make([]float64, 2*n)
	b.stretches, b.sums.hi, b.sums.lo = stretches, pairs[:n], pairs[n:]
	if old.sums.hi == nil {
		return true
	}
	if old.sums.spill != nil {
		b.sums.spill = map[int]*big.Float{}
	}
	from := 0
	move := func(to, n int) {
		copy(b.sums.hi[to:to+n], old.sums.hi[from:])
		copy(b.sums.lo[to:to+n], old.sums.lo[from:])
		for i := 0; i < n && old.sums.spill != nil; i++ {
			if spill := old.sums.spill[from+i]; spill != nil {
				b.sums.spill[to+i] = spill
			}
		}
		from += n
	}
	move(0, bucketSlots)
	for slot, n := range b.slots(old.stretches) {
		move(slot, n)
	}
	return true
}

// encode writes every slot, since few are empty. The low parts of a few additions have few bits,
// so they mostly go as float32.
func (b *buckets) encode(e *wire.Encoder) {
	hi, lo := b.sums.hi, b.sums.lo
	wide := slices.ContainsFunc(lo, func(v float64) bool { return float64(float32(v)) != v })
	e.Bool(wide)
	if e.B = append(e.B, floatBytes(hi)...); wide {
		e.B = append(e.B, floatBytes(lo)...)
	} else {
		narrow := slices.Grow(e.B, 4*len(lo))
		for _, v := range lo {
			narrow = binary.LittleEndian.AppendUint32(narrow, math.Float32bits(float32(v)))
		}
		e.B = narrow
	}
	b.sums.encodeSpills(e, 0, len(hi))
}

// merge adds what encode wrote of a sum with other stretches, which b covers.
func (b *buckets) merge(d *decoder, other []stretch) {
	n, wide := slotCount(other), d.Bool()
	values := slices.Grow(d.floats[:0], n)[:n]
	d.floats = values
	for _, wide := range [...]bool{true, wide} { // the high parts, then the low
		if !d.readFloats(values, wide) {
			return
		}
		b.sums.addRow(0, values[:bucketSlots])
		rest := values[bucketSlots:]
		for slot, n := range b.slots(other) {
			b.sums.addRow(slot, rest[:n])
			rest = rest[n:]
		}
	}
	for from := range d.cells(0, n) {
		to, first := from, bucketSlots
		for slot, n := range b.slots(other) {
			if from >= first {
				to = slot + from - first
			}
			first += n
		}
		b.sums.mergeSpill(d, to)
	}
}

// readFloats fills values with floats of 64 bits, or else of 32, and reports whether there were enough.
func (d *decoder) readFloats(values []float64, wide bool) bool {
	if wide {
		copy(floatBytes(values), d.Take(8*len(values)))
	} else {
		b := d.Take(4 * len(values))
		for i := range len(b) / 4 {
			values[i] = float64(math.Float32frombits(binary.LittleEndian.Uint32(b[4*i:])))
		}
	}
	return d.Err() == nil
}

// floatBytes returns floats as they are in memory, which is little-endian as on the wire.
func floatBytes(values []float64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 8*len(values))
}

func slotCount(stretches []stretch) int {
	n := bucketSlots
	for _, st := range stretches {
		n += int(st.end - st.key)
	}
	return n
}

// side returns the buckets of one side that are not empty, with a count from each one's slot.
func (b *buckets) side(side int64, countIn func(slot int) float64) ([]histogram.Span, []float64) {
	// These stay on the stack. The result is a copy that just fits, since it may be cached and a rate leaves most slots empty.
	spans, counts := make([]histogram.Span, 0, 32), make([]float64, 0, 192)
	slot, next := bucketSlots, side // next is the key that would continue the last span
	for _, st := range b.stretches {
		for key := st.key; key < st.end && sideOf(key) == side; key++ {
			i := slot + int(key-st.key)
			if b.sums.hi[i] == 0 && b.sums.lo[i] == 0 && b.sums.spill == nil {
				continue
			}
			count := countIn(i)
			if count == 0 {
				continue
			}
			if len(spans) == 0 || key != next {
				spans = append(spans, histogram.Span{Offset: int32(key - next)})
			}
			spans[len(spans)-1].Length++
			counts, next = append(counts, count), key+1
		}
		slot += int(st.end - st.key)
	}
	return append([]histogram.Span(nil), spans...), append([]float64(nil), counts...)
}

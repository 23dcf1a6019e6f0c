package chunk

import (
	"math/bits"
	"unsafe"
)

// These are the loops in which the encoder spends its time. encode_amd64.go has twins of them.

// punctualPortable counts the gaps at the start of ts that are exactly the interval.
//
//go:noinline // inlined, its loop spills registers and runs at a quarter of the speed
func punctualPortable(ts []int64, interval int64) int {
	for i, t := range ts[1:] {
		if t-ts[i] != interval {
			return i
		}
	}
	return len(ts) - 1
}

// untilStalePortable counts the values before the first stale marker.
//
//go:noinline // inlined, its loop spills registers
func untilStalePortable(vs []float64) int {
	for i, v := range vs {
		if isStale(v) {
			return i
		}
	}
	return len(vs)
}

// risingValuesPortable counts the values after the first that are each at least the one before, up to one that is not.
func risingValuesPortable(vs []float64) (n int) {
	for n+1 < len(vs) && vs[n+1] >= vs[n] {
		n++
	}
	return n
}

// scaleFirstPortable fills xs with vs times scale, for as long as dividing gives each value back. It counts those, and ORs them together.
func scaleFirstPortable(xs []int64, vs []float64, scale float64) (n int, all int64) {
	xs = xs[:len(vs)]
	for i, v := range vs {
		x, ok := toInteger(v, scale)
		if !ok {
			return i, all
		}
		xs[i], all = x, all|x
	}
	return len(vs), all
}

// addFramePortable appends the planes of a frame's items to e.planes, and returns how many they are.
func (e *columnEncoder) addFramePortable(xs []int64, drops bool) (width int) {
	differences := e.differences[:len(xs)-1]
	width = differ(differences, xs, drops)
	for p := 0; p < width; p += 8 {
		e.planes = appendPlanes(e.planes, differences, uint(p), min(8, width-p))
	}
	return width
}

// differ fills ds with a frame's differences, as they are stored, and returns their width.
func differ(ds []uint64, xs []int64, drops bool) (width int) {
	var all uint64
	for j, x := range xs[1:] {
		d := uint64(x - xs[j])
		ds[j], all = d, all|d
	}
	if !drops || all == 0 {
		return bits.Len64(all)
	}
	all = 0
	for _, d := range ds {
		all |= d ^ uint64(int64(d)>>63)
	}
	width = bits.Len64(all) + 1
	for j := range ds {
		ds[j] += 1 << width >> 1
	}
	return width
}

// appendPlanes appends n planes of ds, up to 8, from plane first on.
func appendPlanes(dst []byte, ds []uint64, first uint, n int) []byte {
	var m [8]uint64 // as in a bitMatrix with fields of 8 bits
	bytes := (*[frameLen]byte)(unsafe.Pointer(&m))
	for j, d := range ds {
		bytes[(j&7<<3|j>>3)&(frameLen-1)] = byte(d >> (first & 63))
	}
	transposeBytes(&m)
	end := len(dst) + 8*n
	return append(dst, bytes[:]...)[:end]
}

//go:build !purego

package chunk

import (
	"math/bits"
	"slices"

	"golang.org/x/sys/cpu"
)

// Each function here does what its portable twin in encode_portable.go does, several items at once where the processor can.

func punctual(ts []int64, interval int64) int {
	if hasAVX512 {
		return punctualAVX512(ts, interval)
	}
	n := 0
	if worthAVX2(len(ts)) {
		n = passPunctualAVX2(ts, interval)
	}
	return n + punctualPortable(ts[n:], interval)
}

func untilStale(vs []float64) int {
	if hasAVX512 {
		return untilStaleAVX512(vs)
	}
	n := 0
	if worthAVX2(len(vs)) {
		n = passLiveAVX2(vs)
	}
	return n + untilStalePortable(vs[n:])
}

func risingValues(vs []float64) int {
	if hasAVX512 {
		return risingValuesAVX512(vs)
	}
	n := 0
	if worthAVX2(len(vs)) {
		n = passRisingAVX2(vs)
	}
	return n + risingValuesPortable(vs[n:])
}

func worthAVX2(items int) bool { return items > lanes && cpu.X86.HasAVX2 }

func isSorted(xs []int64) bool {
	if hasAVX512 {
		return risingIntegersAVX512(xs) >= len(xs)-1
	}
	return slices.IsSorted(xs)
}

func scaleFirst(xs []int64, vs []float64, scale float64) (n int, all int64) {
	if hasAVX512 {
		return scaleFirstAVX512(xs[:len(vs)], vs, scale)
	}
	return scaleFirstPortable(xs, vs, scale)
}

func (e *columnEncoder) addFrame(xs []int64, drops bool) (width int) {
	if !hasAVX512 {
		return e.addFramePortable(xs, drops)
	}
	all, magnitudes := differAVX512(&e.differences, xs)
	if all == 0 {
		return 0
	}
	width, bias := bits.Len64(all), uint64(0)
	if drops {
		width = bits.Len64(magnitudes) + 1
		bias = 1 << width >> 1
	}
	end := len(e.planes)
	e.planes = slices.Grow(e.planes, 8*frameLen)[:end+8*width]
	planesAVX512((*[8 * frameLen]byte)(e.planes[end:end+8*frameLen]), &e.differences, len(xs)-1, bias, width)
	return width
}

//go:noescape
func punctualAVX512(ts []int64, interval int64) int

//go:noescape
func untilStaleAVX512(vs []float64) int

//go:noescape
func risingValuesAVX512(vs []float64) int

//go:noescape
func risingIntegersAVX512(xs []int64) int

//go:noescape
func scaleFirstAVX512(xs []int64, vs []float64, scale float64) (n int, all int64)

// differAVX512 fills the rest of ds with zeros. magnitudes is the OR of the differences, less their signs.
//
//go:noescape
func differAVX512(ds *[frameLen]uint64, xs []int64) (all, magnitudes uint64)

// planesAVX512 writes eight planes at a time.
//
//go:noescape
func planesAVX512(planes *[8 * frameLen]byte, ds *[frameLen]uint64, count int, bias uint64, width int)

//go:noescape
func passPunctualAVX2(ts []int64, interval int64) int

//go:noescape
func passLiveAVX2(vs []float64) int

//go:noescape
func passRisingAVX2(vs []float64) int

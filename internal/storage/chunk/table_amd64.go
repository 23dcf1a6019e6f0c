//go:build !purego

package chunk

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// Each function here does what its portable twin does, several items at once where the processor can.

// eights returns how many of n items the code for AVX2 takes.
func eights(n int) int {
	if !cpu.X86.HasAVX2 {
		return 0
	}
	return n &^ 7
}

func (p *packed) unpack(from int, base int64, out []int64) {
	if hasAVX512 {
		unpackAVX512(p, from, base, 0, &out[0], len(out))
		return
	}
	n := eights(len(out))
	if n > 0 {
		unpackAVX2(p, from, base, &out[0], n)
	}
	p.unpackPortable(from+n, base, out[n:])
}

func (p *packed) accumulate(from int, base, sum int64, out []int64) {
	if hasAVX512 {
		accumulateAVX512(p, from, base, sum, &out[0], len(out))
		return
	}
	n := eights(len(out))
	if n > 0 {
		accumulateAVX2(p, from, base, sum, &out[0], n)
		sum = out[n-1]
	}
	p.accumulatePortable(from+n, base, sum, out[n:])
}

func (p *packed) sum(from, to int) (sum int64) {
	if hasAVX512 {
		return sumAVX512(p, from, to-from)
	}
	n := eights(to - from)
	if n > 0 {
		sum = sumAVX2(p, from, n)
	}
	return sum + p.sumPortable(from+n, to)
}

// Scale sets out[i], from one on, to the last value of window From+i less its first, times a factor. It stops at
// a window whose first value is below that difference times least, and returns which, or else len(out).
func (s *Stretch) Scale(from int, factor, least float64, out []float64) int {
	if !hasAVX512 || from == len(out) {
		return s.scalePortable(from, factor, least, out)
	}
	_ = s.lasts[(len(out)-1)*s.every]
	return scaleAVX512(s, from, factor, least, &out[0], len(out))
}

func pick(out, from []int64, every int, l line) {
	if _ = from[(len(out)-1)*every]; hasAVX512 {
		strideAVX512(&out[0], len(out), &from[0], every, &l, 0)
	} else {
		pickPortable(out, from, every, l)
	}
}

func pickValues(out []float64, from []int64, every int, divisor float64) {
	if _ = from[(len(out)-1)*every]; hasAVX512 {
		strideAVX512((*int64)(unsafe.Pointer(&out[0])), len(out), &from[0], every, &line{sign: 1}, divisor)
	} else {
		pickValuesPortable(out, from, every, divisor)
	}
}

func (c *crossing) choose(lead int64, every int) {
	if hasAVX512 {
		chooseAVX512(c, lead)
	} else {
		c.choosePortable(lead, every)
	}
}

// addEvery may add zeros to wideLanes items past out.
func (p *packed) addEvery(out []int32, from, every int, base, sign int32) {
	// Each item must lie in four bytes, and all that are taken at once in two vectors.
	const widest, reach = 32 - 7, 8*(Slack-4) - 7
	switch stride := every * int(p.width); {
	case !hasAVX512 && cpu.X86.HasAVX2 && p.width <= widest && stride <= 32: // four in 16 bytes
		addEveryAVX2(p, &out[0], len(out), from, every, base, sign)
	case !hasAVX512 || p.width > widest || (lanes-1)*stride > reach:
		p.addEveryPortable(out, from, every, base, sign)
	case (wideLanes-1)*stride > reach:
		addEveryAVX512(p, &out[0], len(out), from, every, lanes, base, sign)
	default:
		addEveryAVX512(p, &out[0], len(out), from, every, wideLanes, base, sign)
	}
}

func runningTotals(list []int32) {
	if cpu.X86.HasAVX2 {
		runningTotalsAVX2(&list[0], len(list))
	} else {
		runningTotalsPortable(list)
	}
}

//go:noescape
func addEveryAVX512(p *packed, out *int32, n, from, every, atOnce int, base, sign int32)

//go:noescape
func addEveryAVX2(p *packed, out *int32, n, from, every int, base, sign int32)

//go:noescape
func runningTotalsAVX2(list *int32, n int)

//go:noescape
func sumAVX512(p *packed, from, n int) int64

//go:noescape
func accumulateAVX512(p *packed, from int, base, sum int64, out *int64, n int)

//go:noescape
func scaleAVX512(s *Stretch, from int, factor, least float64, out *float64, n int) (done int)

// strideAVX512 is pickPortable, and then toFloat.
//
//go:noescape
func strideAVX512(out *int64, n int, from *int64, every int, l *line, divisor float64)

//go:noescape
func chooseAVX512(c *crossing, lead int64)

//go:noescape
func unpackAVX2(p *packed, from int, base int64, out *int64, n int)

//go:noescape
func accumulateAVX2(p *packed, from int, base, sum int64, out *int64, n int)

//go:noescape
func sumAVX2(p *packed, from, n int) int64

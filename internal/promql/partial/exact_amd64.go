package partial

import "golang.org/x/sys/cpu"

// addPairs is addPairsPlain, eight or four values at a time.
func addPairs(hi, lo, values []float64) int {
	done := 0
	if n := len(values); n >= 8 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ {
		done = addPairsAVX512(&hi[0], &lo[0], &values[0], n&^7)
	}
	if n := len(values) - done; n >= 4 && cpu.X86.HasAVX2 {
		done += addPairsAVX2(&hi[done], &lo[done], &values[done], n&^3)
	}
	return done + addPairsPlain(hi[done:], lo[done:], values[done:])
}

// addPairsAVX2 stops before the first four that hold a value that it cannot
// add. n is a positive multiple of 4.
//
//go:noescape
func addPairsAVX2(hi, lo, values *float64, n int) (done int)

// addPairsAVX512 is the same for eight.
//
//go:noescape
func addPairsAVX512(hi, lo, values *float64, n int) (done int)

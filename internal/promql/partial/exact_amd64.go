package partial

import "golang.org/x/sys/cpu"

// addPairs is addPairsPlain, four values at a time.
func addPairs(hi, lo, values []float64) int {
	if len(values) < 4 || !cpu.X86.HasAVX2 {
		return addPairsPlain(hi, lo, values)
	}
	done := addPairsAVX2(&hi[0], &lo[0], &values[0], len(values)&^3)
	return done + addPairsPlain(hi[done:], lo[done:], values[done:])
}

// addPairsAVX2 stops before the first four that hold a value that it cannot
// add. n is a positive multiple of 4.
//
//go:noescape
func addPairsAVX2(hi, lo, values *float64, n int) (done int)

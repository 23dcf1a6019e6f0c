package partial

import "golang.org/x/sys/cpu"

// addPairs is addPairsPlain, eight or four values at a time.
func addPairs(hi, lo, values []float64) int {
	done := 0
	switch n := len(values); {
	case n >= 4 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ:
		done = addPairsAVX512(&hi[:n][0], &lo[:n][0], &values[0], n)
	case n >= 4 && cpu.X86.HasAVX2:
		done = addPairsAVX2(&hi[:n][0], &lo[:n][0], &values[0], n&^3)
	}
	if done == len(values) {
		return done
	}
	return done + addPairsPlain(hi[done:], lo[done:], values[done:])
}

// addPairsAVX2 stops before the first four that hold a value that it cannot
// add. n is a positive multiple of 4.
//
//go:noescape
func addPairsAVX2(hi, lo, values *float64, n int) (done int)

// addPairsAVX512 is the same for eight, and for any positive n.
//
//go:noescape
func addPairsAVX512(hi, lo, values *float64, n int) (done int)

// countPresent does the start of counts.add, four values at a time, and returns how many it has done.
func countPresent(c []int64, values []float64) int {
	n := len(values) &^ 3
	if n == 0 || !cpu.X86.HasAVX2 {
		return 0
	}
	countPresentAVX2(&c[:n][0], &values[0], n)
	return n
}

//go:noescape
func countPresentAVX2(c *int64, values *float64, n int)

// keepGreater does the start of extreme.add, four values at a time, and returns how many it has
// done. It stops where a NaN or the sign of a zero must decide.
func keepGreater(best, values []float64, sign float64) int {
	n := len(values) &^ 3
	if n == 0 || !cpu.X86.HasAVX2 {
		return 0
	}
	return keepGreaterAVX2(&best[:n][0], &values[0], sign, n)
}

//go:noescape
func keepGreaterAVX2(best, values *float64, sign float64, n int) (done int)

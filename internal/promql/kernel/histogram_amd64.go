//go:build !purego

package kernel

import "golang.org/x/sys/cpu"

// combineInLanes does what combine does to the first counts, four at a time, and returns how many those are.
func combineInLanes(op bucketOp, counts, others []float64, x float64) int {
	n := len(counts) &^ 3
	if n == 0 || !cpu.X86.HasAVX2 {
		return 0
	}
	combineAVX2(op, &counts[0], &others[0], n, x)
	return n
}

//go:noescape
func combineAVX2(op bucketOp, counts, others *float64, n int, x float64)

//go:build !purego

package kernel

import (
	"github.com/prometheus/prometheus/promql/parser"
	"golang.org/x/sys/cpu"
)

// applyWide is Apply for as many steps as it can do four at a time. It returns how many those are.
func (o Operator) applyWide(out, left, right []float64) int {
	n := len(out) &^ 3
	if n == 0 || !cpu.X86.HasAVX2 {
		return 0
	}
	switch {
	case o.holds != 0:
		var masks [7]uint64
		for i := range 4 {
			masks[i] = -(uint64(o.holds) >> i & 1)
		}
		masks[4], masks[5], masks[6] = o.results()
		compareAVX2(&out[0], &left[0], &right[0], n, &masks)
	case o.op == parser.ADD:
		addAVX2(&out[0], &left[0], &right[0], n)
	case o.op == parser.SUB:
		subtractAVX2(&out[0], &left[0], &right[0], n)
	case o.op == parser.MUL:
		multiplyAVX2(&out[0], &left[0], &right[0], n)
	case o.op == parser.DIV:
		divideAVX2(&out[0], &left[0], &right[0], n)
	default:
		return 0
	}
	return n
}

//go:noescape
func addAVX2(out, left, right *float64, n int)

//go:noescape
func subtractAVX2(out, left, right *float64, n int)

//go:noescape
func multiplyAVX2(out, left, right *float64, n int)

//go:noescape
func divideAVX2(out, left, right *float64, n int)

// compareAVX2 takes a mask for each outcome, which is all ones if it holds, and then what results returns.
//
//go:noescape
func compareAVX2(out, left, right *float64, n int, masks *[7]uint64)

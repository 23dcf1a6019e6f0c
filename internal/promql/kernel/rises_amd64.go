//go:build !purego

package kernel

import (
	"golang.org/x/sys/cpu"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// Each function here does what its portable twin does, eight or four windows at once where the processor can.

func scaleChanges(out []float64, changes []int32, factor float64) {
	switch n := len(out); {
	case hasAVX512:
		scaleChangesAVX512(&out[0], &changes[:n][0], n, factor)
	case hasAVX2 && n >= 8:
		scaleChangesAVX2(&out[0], &changes[:n][0], n, factor)
	default:
		scaleChangesPortable(out, changes, factor)
	}
}

func (x *extrapolation) timeEach(r *chunk.Rises, from int, out []float64) int {
	if n := len(out); hasAVX512 && from < n {
		return timeEachAVX512(x, &r.Changes[:n][0], &r.Befores[:n][0], &r.Afters[:n][0], float64(r.Gaps), &out[0], from, n, float64(r.Before), float64(r.After))
	}
	if n := from + (len(out)-from)&^3; hasAVX2 && cpu.X86.HasFMA && from < n {
		if from = timeEachAVX2(x, &r.Changes[:n][0], &r.Befores[:n][0], &r.Afters[:n][0], float64(r.Gaps), &out[0], from, n, float64(r.Before), float64(r.After)); from < n {
			return from
		}
	}
	return x.timeEachPortable(r, from, out)
}

//go:noescape
func scaleChangesAVX512(out *float64, changes *int32, n int, factor float64)

//go:noescape
func timeEachAVX512(x *extrapolation, changes, befores, afters *int32, mostGaps float64, out *float64, from, n int, before, after float64) (done int)

//go:noescape
func scaleChangesAVX2(out *float64, changes *int32, n int, factor float64)

// timeEachAVX2 takes a multiple of four windows.
//
//go:noescape
func timeEachAVX2(x *extrapolation, changes, befores, afters *int32, mostGaps float64, out *float64, from, n int, before, after float64) (done int)

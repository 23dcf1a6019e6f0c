//go:build !purego

package kernel

import "github.com/fanoutdb/fanout/internal/storage/chunk"

// Each function here does what its portable twin does, eight windows at once where the processor can.

func scaleChanges(out []float64, changes []int32, factor float64) {
	if hasAVX512 {
		scaleChangesAVX512(&out[0], &changes[:len(out)][0], len(out), factor)
	} else {
		scaleChangesPortable(out, changes, factor)
	}
}

func (x *extrapolation) timeEach(r *chunk.Rises, mostGaps int64, from int, out []float64) int {
	if n := len(out); hasAVX512 && from < n {
		return timeEachAVX512(x, &r.Changes[:n][0], &r.Befores[:n][0], &r.Afters[:n][0], float64(mostGaps), &out[0], from, n)
	}
	return x.timeEachPortable(r, mostGaps, from, out)
}

//go:noescape
func scaleChangesAVX512(out *float64, changes *int32, n int, factor float64)

//go:noescape
func timeEachAVX512(x *extrapolation, changes, befores, afters *int32, mostGaps float64, out *float64, from, n int) (done int)

//go:build !amd64 || purego

package kernel

import "github.com/fanoutdb/fanout/internal/storage/chunk"

func scaleChanges(out []float64, changes []int32, factor float64) {
	scaleChangesPortable(out, changes, factor)
}

func (x *extrapolation) timeEach(r *chunk.Rises, from int, out []float64) int {
	return x.timeEachPortable(r, from, out)
}

//go:build !purego

package kernel

import (
	"golang.org/x/sys/cpu"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

var (
	hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasBMI2
	hasAVX2   = cpu.X86.HasAVX2
)

// all is allPortable, eight or four steps at once where the processor can and there are enough of them.
func (x *extrapolation) all(out []float64) {
	switch n := len(out); {
	case hasAVX512 && n >= 3:
		extrapolateAVX512(x, columnsOf(x.first, n), columnsOf(x.last, n), &out[0], n)
	case hasAVX2 && n >= 4:
		extrapolateAVX2(x, columnsOf(x.first, n), columnsOf(x.last, n), &out[0], n)
	default:
		x.allPortable(out)
	}
}

// columns are chunk.Marks, checked for length.
type columns struct {
	t    *int64
	v    *float64
	rank *int64
}

func columnsOf(m *chunk.Samples, n int) columns {
	return columns{&m.T[:n][0], &m.V[:n][0], &m.Rank[:n][0]}
}

//go:noescape
func extrapolateAVX512(x *extrapolation, first, last columns, out *float64, n int)

//go:noescape
func extrapolateAVX2(x *extrapolation, first, last columns, out *float64, n int)

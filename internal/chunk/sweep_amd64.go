//go:build !purego

package chunk

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasBMI2

// sweep is sweepPortable, eight times at once where the processor can.
func (r *run) sweep(x, step, rank int64, ts []int64, vs []float64, ranks []int64) {
	if !hasAVX512 {
		r.sweepPortable(x, step, rank, ts, vs, ranks)
		return
	}
	sweepAVX512(r, x, step, rank, len(ts), &ts[0], &vs[:len(ts)][0], &ranks[:len(ts)][0])
}

//go:noescape
func sweepAVX512(r *run, x, step, rank int64, n int, ts *int64, vs *float64, ranks *int64)

//go:build !purego

package chunk

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI &&
	cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ && cpu.X86.HasBMI2

// sweep is sweepPortable, eight times at once where the processor can.
func (r *run) sweep(x, step, rank int64, ts []int64, vs []float64, ranks []int64) {
	if planes := r.values.planes; !hasAVX512 || cap(planes)-len(planes) < Slack {
		r.sweepPortable(x, step, rank, ts, vs, ranks)
		return
	}
	sweepAVX512(r, x, step, rank, len(ts), &ts[0], &vs[:len(ts)][0], &ranks[:len(ts)][0])
}

//go:noescape
func sweepAVX512(r *run, x, step, rank int64, n int, ts *int64, vs *float64, ranks *int64)

// prefetch asks for b to be brought into the cache, and does not wait.
//
//go:noescape
func prefetch(b []byte)

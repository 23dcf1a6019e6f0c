//go:build !purego

package chunk

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI &&
	cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ && cpu.X86.HasBMI2

// sweep is sweepPortable, eight or four times at once where the processor can.
func (r *run) sweep(x, step, rank int64, ts []int64, vs []float64, ranks []int64) {
	// sweepAVX2 reads up to 32 bytes past the planes, and multiplies by 32 bits of the interval.
	switch n, slack := len(ts), cap(r.values.planes)-len(r.values.planes); {
	case hasAVX512 && slack >= Slack:
		sweepAVX512(r, x, step, rank, n, &ts[0], &vs[:n][0], &ranks[:n][0])
	case cpu.X86.HasAVX2 && slack >= Slack/2 && n >= 4 && r.interval < 1<<32:
		done := n &^ 3
		sweepAVX2(r, x, step, rank, done, &ts[0], &vs[:n][0], &ranks[:n][0])
		if done < n {
			r.sweepPortable(x+int64(done)*step, step, rank, ts[done:], vs[done:], ranks[done:])
		}
	default:
		r.sweepPortable(x, step, rank, ts, vs, ranks)
	}
}

//go:noescape
func sweepAVX2(r *run, x, step, rank int64, n int, ts *int64, vs *float64, ranks *int64)

//go:noescape
func sweepAVX512(r *run, x, step, rank int64, n int, ts *int64, vs *float64, ranks *int64)

// prefetch asks for b to be brought into the cache, and does not wait.
//
//go:noescape
func prefetch(b []byte)

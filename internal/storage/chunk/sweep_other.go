//go:build !amd64 || purego

package chunk

func (r *run) sweep(x, step, rank int64, ts []int64, vs []float64, ranks []int64) {
	r.sweepPortable(x, step, rank, ts, vs, ranks)
}

func prefetch([]byte) {}

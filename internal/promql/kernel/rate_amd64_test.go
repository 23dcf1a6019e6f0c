//go:build !purego

package kernel

// eachExtrapolation calls f with each version of extrapolation.all that the processor can run.
func eachExtrapolation(f func()) {
	defer func(avx512, avx2 bool) { hasAVX512, hasAVX2 = avx512, avx2 }(hasAVX512, hasAVX2)
	for _, has := range []*bool{&hasAVX512, &hasAVX2} {
		if *has {
			f()
			*has = false
		}
	}
	f()
}

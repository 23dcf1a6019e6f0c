//go:build !purego

package kernel

// eachVersion calls f with each version of the extrapolation, and of the folds, that the processor can run.
func eachVersion(f func()) {
	defer func(avx512, avx2 bool) { hasAVX512, hasAVX2 = avx512, avx2 }(hasAVX512, hasAVX2)
	for _, has := range []*bool{&hasAVX512, &hasAVX2} {
		if *has {
			f()
			*has = false
		}
	}
	f()
}

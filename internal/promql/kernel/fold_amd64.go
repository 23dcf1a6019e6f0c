//go:build !purego

package kernel

// foldLanes fills l's results for all its windows, if the processor can, and reports whether it did.
func foldLanes(l *lanes, kind foldKind) bool {
	if !hasAVX512 {
		return false
	}
	switch kind {
	case sums:
		sumAVX512(l)
	case variances:
		varianceAVX512(l)
	case lines:
		lineAVX512(l)
	case smoothings:
		smoothingAVX512(l)
	case maxima:
		maximumAVX512(l)
	}
	return true
}

//go:noescape
func sumAVX512(l *lanes)

//go:noescape
func varianceAVX512(l *lanes)

//go:noescape
func lineAVX512(l *lanes)

//go:noescape
func smoothingAVX512(l *lanes)

//go:noescape
func maximumAVX512(l *lanes)

// lineSums returns the compensated sums of x, y, x*x and x*y, if the processor can make all four at once.
func lineSums(ts []int64, vs []float64, origin int64) (sums [4]float64, ok bool) {
	if hasAVX2 {
		lineSumsAVX2(&sums, &ts[0], &vs[:len(ts)][0], len(ts), origin)
	}
	return sums, hasAVX2
}

//go:noescape
func lineSumsAVX2(sums *[4]float64, ts *int64, vs *float64, n int, origin int64)

// replacesQuickly reports whether passing over all of o, eight keys at once, beats searching it.
func (o ordered) replacesQuickly() bool { return hasAVX512 && len(o) <= 384 }

// replaceInLanes is replaceAll, if that can be done quickly. o's length is a multiple of 8.
func (o ordered) replaceInLanes(leaving, entering []int64) bool {
	if o.replacesQuickly() {
		replaceAVX512(&o[0], len(o), &leaving[0], &entering[:len(leaving)][0], len(leaving))
	}
	return o.replacesQuickly()
}

//go:noescape
func replaceAVX512(keys *int64, room int, leaving, entering *int64, n int)

func findsGreatestQuickly() bool { return hasAVX2 }

// greatest is greatestPortable, eight values at once where the processor can.
func greatest(vs []float64, sign float64) float64 {
	if hasAVX2 && len(vs) >= 8 {
		return greatestAVX2(&vs[0], len(vs), sign)
	}
	return greatestPortable(vs, sign)
}

//go:noescape
func greatestAVX2(vs *float64, n int, sign float64) float64

// prefixSums is prefixSumsPortable, eight values at once where the processor can.
func prefixSums(vs []float64, before []int64) (size int64, ok bool) {
	if hasAVX512 && len(vs) >= 8 {
		before[0] = 0
		return prefixSumsAVX512(&vs[0], &before[1:][:len(vs)][0], len(vs))
	}
	return prefixSumsPortable(vs, before)
}

//go:noescape
func prefixSumsAVX512(vs *float64, sums *int64, n int) (size int64, ok bool)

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

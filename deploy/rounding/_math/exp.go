// This file takes the place of the assembly in Go's package math. See package rounding.

package math

const haveArchExp, haveArchExp2 = true, true

// archExp2 is the portable code, which is what amd64 runs.
func archExp2(x float64) float64 { return exp2(x) }

// archExp goes by Shibata's method, and rounds at the same points as amd64 does with FMA.
// With x = k·ln 2 + 16·r, it sums the series of e^r − 1, doubles the argument four times, and scales by 2^k.
func archExp(x float64) float64 {
	const (
		ln2High = 0.69314718055966295651160180568695068359375
		ln2Low  = Ln2 - ln2High
	)
	k := RoundToEven(x * Log2E)
	switch {
	case IsNaN(x):
		return x
	case k > 1023:
		return Inf(1)
	case k < -1075:
		return 0
	}
	r := FMA(-k, ln2Low, FMA(-k, ln2High, x)) / 16
	series := 0.0
	for _, factorial := range [...]float64{40320, 5040, 720, 120, 24, 6, 2, 1} {
		series = FMA(series, r, 1/factorial)
	}
	lessOne := series * r
	for range 3 {
		lessOne = float64(lessOne * (lessOne + 2))
	}
	return Ldexp(FMA(lessOne, lessOne+2, 1), int(k))
}

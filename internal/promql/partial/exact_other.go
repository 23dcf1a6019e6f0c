//go:build !amd64

package partial

func addPairs(hi, lo, values []float64) int { return addPairsPlain(hi, lo, values) }

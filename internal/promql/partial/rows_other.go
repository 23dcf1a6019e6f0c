//go:build !amd64

package partial

func addPairs(hi, lo, values []float64) int { return addPairsPlain(hi, lo, values) }

func countPresent([]int64, []float64) int       { return 0 }
func keepGreater(_, _ []float64, _ float64) int { return 0 }

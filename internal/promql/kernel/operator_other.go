//go:build !amd64 || purego

package kernel

func (Operator) applyWide(_, _, _ []float64) int { return 0 }

//go:build !amd64

package decimal

// Fill leaves all values to Put.
func (b *Batch) Fill(values []float64) {}

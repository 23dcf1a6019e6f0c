//go:build !amd64 || purego

package chunk

// MostlyUsual reports whether Rises, and a Window for each odd edge, are quicker than Seeker.Cells.
func (c *Cells) MostlyUsual(Stride) bool { return c.punctual }

// Rises fills out with each window's last value less its first, times a factor, as if all edges
// were the Usual one. The table must be Whole.
func (c *Cells) Rises(s Stride, factor float64, out []float64) { c.risesPortable(s, factor, out) }

func (k *Seeker) cellEnds(c *Cells, s Stride, n int) { c.endsPortable(s, &k.First, &k.Last, n) }

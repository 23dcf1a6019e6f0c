//go:build !amd64 || purego

package chunk

func (p *strip) readLateOf(c *piece, r ramp, out []int32) { c.readLatePortable(r, out) }
func (p *strip) locate(x, step int64, after int, s *Side) { p.locatePortable(x, step, after, s) }
func (k *picker) pick(c *piece, first, last, n int)       { k.pickPortable(c, first, last, n) }
func (r ramp) fill(out []int32)                           { r.fillPortable(out) }

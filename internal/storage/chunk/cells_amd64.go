//go:build !purego

package chunk

import "unsafe"

// fitsLanes reports whether the vector code can read a stride of lists whose items are up to so wide:
// eight items must lie in two vectors.
func (s Stride) fitsLanes(width uint) bool {
	return hasAVX512 && 7*uint(s.Every)*width < 8*(Slack-8)
}

// MostlyUsual reports whether Rises, and a Window for each odd edge, are quicker than Seeker.Cells.
func (c *Cells) MostlyUsual(s Stride) bool {
	const few = 8
	return c.punctual && (c.OddEdges() <= few || !s.fitsLanes(8*edgeSize))
}

// Rises fills out with each window's last value less its first, times a factor, as if all edges
// were the Usual one. The table must be Whole.
func (c *Cells) Rises(s Stride, factor float64, out []float64) {
	if !s.fitsLanes(max(c.heights.width, c.bridges.width)) {
		c.risesPortable(s, factor, out)
		return
	}
	_, ahead := c.Usual.Opening(s.Lead)
	risesAVX512(c, &s, ahead, factor, &out[0], len(out))
}

func (k *Seeker) cellEnds(c *Cells, s Stride, n int) {
	first, last := &k.First, &k.Last
	if !s.fitsLanes(max(c.heights.width, c.bridges.width, 8*edgeSize)) {
		c.endsPortable(s, first, last, n)
		return
	}
	edges := unsafe.Pointer(unsafe.SliceData(c.edges))
	if c.punctual {
		k.cellEdges = c.listEdges(k.cellEdges)
		edges = unsafe.Pointer(&k.cellEdges[0])
	}
	_, _, _, _, _, _ = first.T[n-1], first.V[n-1], first.Rank[n-1], last.T[n-1], last.V[n-1], last.Rank[n-1]
	if suffice := endsAVX512(c, &s, edges, first, last, n); suffice {
		return
	}
	for i, most := range last.Rank[:n] {
		if from := s.From + i*s.Every; most < 0 {
			last.Rank[i] = c.Count(from+s.Cells) - c.Count(from)
		}
	}
}

// listEdges returns all the edges of a punctual table, and slack. It reuses a list.
func (c *Cells) listEdges(list []Edge) []Edge {
	const atOnce = 16
	list = resize(list, c.Len+1+Slack/edgeSize)
	usual := [atOnce]Edge{}
	for i := range usual {
		usual[i] = c.Usual
	}
	for i := 0; i <= c.Len; i += atOnce {
		*(*[atOnce]Edge)(list[i:]) = usual
	}
	for i := range c.OddEdges() {
		boundary, edge := c.OddEdge(i)
		list[boundary] = edge
	}
	return list
}

//go:noescape
func risesAVX512(c *Cells, s *Stride, ahead int64, factor float64, out *float64, n int)

// endsAVX512 gives first a rank of 1 if it is ahead of its boundary. Where the most gaps do not suffice, it gives last one of -1.
//
//go:noescape
func endsAVX512(c *Cells, s *Stride, edges unsafe.Pointer, first, last *Samples, n int) (suffice bool)

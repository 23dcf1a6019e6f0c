package route

import (
	"math/bits"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// A ruler is a window laid out for placing many hashes, with no branch that depends on them.
type ruler struct {
	width uint64 // 0 stands for 2^64
	marks []mark // one for each range
}

// A mark says that the offsets into a window from some value on are so far from their places.
type mark struct{ from, shift uint64 }

// rulerOf keeps the marks at the end of a list, and returns that too.
func rulerOf(w placement.Window, list []mark) (r ruler, _ []mark) {
	for _, part := range w {
		list = append(list, mark{r.width, uint64(part.First) - r.width})
		r.width += uint64(part.Last-part.First) + 1
	}
	r.marks = list[len(list)-len(w):]
	return r, list
}

// place is placement.Window.Place.
func (r *ruler) place(hash topology.Hash) topology.Hash {
	if r.width == 0 {
		return hash
	}
	offset, _ := bits.Mul64(uint64(hash), r.width)
	at := 0
	for left := len(r.marks); left > 1; left -= left / 2 {
		_, isBefore := bits.Sub64(offset, r.marks[at+left/2].from, 0)
		at += left / 2 & int(isBefore-1)
	}
	return topology.Hash(offset + r.marks[at].shift)
}

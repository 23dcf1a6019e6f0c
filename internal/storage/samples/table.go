package samples

import (
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// pageIDs is how many consecutive ids share a page of a table: one word of bits.
const pageIDs = index.WordIDs

// A table maps ids to pages that are made on demand and hold no pointers. It
// has one writer and any number of readers. The zero value is empty.
type table[Page any] struct {
	top atomic.Pointer[[]atomic.Pointer[Page]]
}

func (t *table[Page]) slots() []atomic.Pointer[Page] {
	if top := t.top.Load(); top != nil {
		return *top
	}
	return nil
}

// page returns the page of id, or nil.
func (t *table[Page]) page(id ID) *Page {
	if top := t.slots(); int(id/pageIDs) < len(top) {
		return top[id/pageIDs].Load()
	}
	return nil
}

func (t *table[Page]) set(id ID, p *Page) {
	top, i := t.slots(), int(id/pageIDs)
	if i >= len(top) {
		grown := make([]atomic.Pointer[Page], i+i/4+8)
		for j := range top {
			grown[j].Store(top[j].Load())
		}
		t.top.Store(&grown)
		top = grown
	}
	top[i].Store(p)
}

// pages yields each page with its first id, in order.
func (t *table[Page]) pages() iter.Seq2[ID, *Page] {
	return func(yield func(ID, *Page) bool) {
		top := t.slots()
		for i := range top {
			if p := top[i].Load(); p != nil && !yield(ID(i*pageIDs), p) {
				return
			}
		}
	}
}

// bit is an id's place in a word that covers its page.
func bit(id ID) uint64 { return 1 << (id % pageIDs) }

// members yields the ids whose bits are set in the word of the page at base.
func members(base ID, word uint64) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for w := word; w != 0 && yield(base+ID(bits.TrailingZeros64(w))); {
			w &= w - 1
		}
	}
}

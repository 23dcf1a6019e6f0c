package samples

import (
	"iter"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// pageIDs is how many consecutive ids share a page of a table: one word of bits.
const pageIDs = index.WordIDs

// A table maps ids to pages that are made on demand. It takes memory by its pages, and not by the
// greatest id. It has one writer and any number of readers. The zero value is empty.
type table[Page any] struct {
	top atomic.Pointer[[]atomic.Pointer[shelf[Page]]]
}

const (
	shelfPages = 256
	shelfIDs   = shelfPages * pageIDs
)

type shelf[Page any] [shelfPages]atomic.Pointer[Page]

func (t *table[Page]) shelves() []atomic.Pointer[shelf[Page]] {
	if top := t.top.Load(); top != nil {
		return *top
	}
	return nil
}

// end is beyond every id that has a page.
func (t *table[Page]) end() ID { return ID(min(len(t.shelves())*shelfIDs, math.MaxUint32)) }

// page returns the page of id, or nil.
func (t *table[Page]) page(id ID) *Page {
	if top := t.shelves(); int(id/shelfIDs) < len(top) {
		if s := top[id/shelfIDs].Load(); s != nil {
			return s[id%shelfIDs/pageIDs].Load()
		}
	}
	return nil
}

func (t *table[Page]) set(id ID, p *Page) {
	top, i := t.shelves(), int(id/shelfIDs)
	if i >= len(top) {
		grown := make([]atomic.Pointer[shelf[Page]], i+i/4+1)
		for j := range top {
			grown[j].Store(top[j].Load())
		}
		t.top.Store(&grown)
		top = grown
	}
	if top[i].Load() == nil {
		top[i].Store(new(shelf[Page]))
	}
	s := top[i].Load()
	s[id%shelfIDs/pageIDs].Store(p)
	for j := 0; p == nil && s[j].Load() == nil; j++ {
		if j+1 == shelfPages {
			top[i].Store(nil)
			return
		}
	}
}

// pages yields each page with its first id, in order.
func (t *table[Page]) pages() iter.Seq2[ID, *Page] {
	return func(yield func(ID, *Page) bool) {
		top := t.shelves()
		for i := range top {
			s := top[i].Load()
			for j := 0; s != nil && j < shelfPages; j++ {
				if p := s[j].Load(); p != nil && !yield(ID(i*shelfIDs+j*pageIDs), p) {
					return
				}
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

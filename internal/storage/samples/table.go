package samples

import (
	"cmp"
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

// A bitmap is a set of ids. Its words lie side by side, so a pass over many series misses the processor's
// cache far less than if each word lay in its page of a table. It has one writer and any number of readers. The zero value is empty.
type bitmap struct {
	table table[[pageIDs]atomic.Uint64] // by the numbers of words
}

// word returns nil if no id near this one has been added.
func (b *bitmap) word(id ID) *atomic.Uint64 {
	if words := b.table.page(id / pageIDs); words != nil {
		return &words[id/pageIDs%pageIDs]
	}
	return nil
}

// around returns the bits of an id's page.
func (b *bitmap) around(id ID) uint64 {
	if word := b.word(id); word != nil {
		return word.Load()
	}
	return 0
}

func (b *bitmap) has(id ID) bool { return b.around(id)&bit(id) != 0 }

func (b *bitmap) add(id ID) { b.makeWord(id).Or(bit(id)) }

func (b *bitmap) makeWord(id ID) *atomic.Uint64 {
	if b.word(id) == nil {
		b.table.set(id/pageIDs, new([pageIDs]atomic.Uint64))
	}
	return b.word(id)
}

// shrink frees the words near an id if all of them are zero. They must not be written to afterwards.
func (b *bitmap) shrink(id ID) {
	words := b.wordsNear(id)
	for i := range words {
		if words[i].Load() != 0 {
			return
		}
	}
	b.table.set(id/pageIDs, nil)
}

var noWords [pageIDs]atomic.Uint64

// wordsNear returns the words of the pageIDs pages among which is an id's.
func (b *bitmap) wordsNear(id ID) *[pageIDs]atomic.Uint64 {
	return cmp.Or(b.table.page(id/pageIDs), &noWords)
}

// words yields the bits of each page that has any, with its first id.
func (b *bitmap) words(yield func(ID, uint64) bool) bool {
	for first, words := range b.table.pages() {
		for i := range words {
			if word := words[i].Load(); word != 0 && !yield((first+ID(i))*pageIDs, word) {
				return false
			}
		}
	}
	return true
}

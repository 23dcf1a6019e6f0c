// Package exemplars keeps the latest exemplars of some series, in a ring of bounded size.
//
// When a ring is full, the tenant that has most loses those that it sent longest ago. Rings that
// are given the same exemplars and limits, in the same order, keep the same ones.
package exemplars

import (
	"cmp"
	"container/heap"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// An Exemplar is one observation of a series, with labels of its own such as a trace's id.
type Exemplar struct {
	Labels labels.Labels
	T      int64
	Bits   uint64 // of its value, which may be NaN
}

// These are what a ring takes beside the text of labels, with the slack of its maps and lists.
const exemplarBytes, seriesBytes, shelfBytes = 104, 96, 1024

// Size returns the memory that an exemplar takes.
func (e Exemplar) Size() int64 { return exemplarBytes + int64(e.Labels.ByteSize())*9/8 }

// An Item is an exemplar with its series.
type Item struct {
	Series []byte // its key, as it is stored; read only
	Serial uint32 // tells the series from an earlier one with the same labels
	Exemplar
}

// A Ring is safe for concurrent use. Its zero value is empty.
type Ring struct {
	mu      sync.Mutex
	shelves map[string]*shelf // by the value of tenant.StoredLabel
	bySize  largestFirst
	bytes   int64
}

// A shelf is one tenant's part of a ring.
type shelf struct {
	owner string
	rank  int // in Ring.bySize
	contents
	places map[uint64]int32    // in series, by a hash of the key
	has    map[uint64]struct{} // a hash of each entry
	bytes  int64
}

// largestFirst is a heap of shelves. Replicas must agree on which is trimmed, so the owners decide between equals.
type largestFirst []*shelf

func (h largestFirst) Len() int { return len(h) }

func (h largestFirst) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].bytes, h[j].bytes), cmp.Compare(h[i].owner, h[j].owner)) > 0
}

func (h largestFirst) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].rank, h[j].rank = i, j
}

func (h *largestFirst) Push(s any) {
	s.(*shelf).rank = len(*h)
	*h = append(*h, s.(*shelf))
}

func (h *largestFirst) Pop() any {
	s := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return s
}

// contents are only appended to, so a copy can be read without the lock.
type contents struct {
	series  [][]byte
	entries []entry // oldest first
}

type entry struct {
	place  int32 // in series
	serial uint32
	Exemplar
}

func (c contents) item(e entry) Item { return Item{c.series[e.place], e.serial, e.Exemplar} }

var seed = maphash.MakeSeed()

func newShelf(owner string, entries int) *shelf {
	return &shelf{owner: owner, contents: contents{entries: make([]entry, 0, entries)}, places: map[uint64]int32{}, has: make(map[uint64]struct{}, entries), bytes: shelfBytes}
}

// add calls keep for the key of a series that is new to the shelf.
func (s *shelf) add(item Item, keep func([]byte) []byte) {
	hash := maphash.Bytes(seed, item.Series)
	place, known := s.places[hash]
	if !known {
		place = int32(len(s.series))
		s.places[hash], s.series = place, append(s.series, keep(item.Series))
		s.bytes += seriesBytes + int64(len(item.Series))*9/8
	}
	e := entry{place, item.Serial, item.Exemplar}
	hash = maphash.Comparable(seed, e)
	if _, known := s.has[hash]; !known {
		s.has[hash], s.entries = struct{}{}, append(s.entries, e)
		s.bytes += e.Size()
	}
}

// Add keeps an exemplar, unless the ring has the same one, and then trims the ring to limit bytes.
func (r *Ring) Add(item Item, limit int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	owner := samples.KeyValue(item.Series, tenant.StoredLabel)
	s := r.shelves[owner]
	if s == nil {
		s = newShelf(strings.Clone(owner), 0)
		if r.shelves == nil {
			r.shelves = map[string]*shelf{}
		}
		r.shelves[s.owner] = s
		heap.Push(&r.bySize, s)
		r.bytes += s.bytes
	}
	before := s.bytes
	s.add(item, slices.Clone)
	r.bytes += s.bytes - before
	heap.Fix(&r.bySize, s.rank)
	r.trim(limit)
}

// Trim drops exemplars until the ring takes at most limit bytes.
func (r *Ring) Trim(limit int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trim(limit)
}

// trim takes a sixteenth of a shelf at a time, since it must copy the rest.
func (r *Ring) trim(limit int64) {
	for r.bytes > max(limit, 0) {
		s := r.bySize[0]
		r.refill(s.owner, s.entries[len(s.entries)/16+1:])
	}
}

// refill replaces a shelf by one with only some of its entries, so that no memory stays behind uncounted.
func (r *Ring) refill(owner string, kept []entry) {
	old, s := r.shelves[owner], newShelf(owner, len(kept))
	r.bytes -= old.bytes
	heap.Remove(&r.bySize, old.rank)
	if len(kept) == 0 {
		delete(r.shelves, owner)
		return
	}
	for _, e := range kept {
		s.add(old.item(e), slices.Clip)
	}
	r.shelves[owner] = s
	heap.Push(&r.bySize, s)
	r.bytes += s.bytes
}

// Drop removes the exemplars that a function picks.
func (r *Ring) Drop(picks func(Item) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for owner, s := range r.shelves {
		if kept := slices.DeleteFunc(slices.Clone(s.entries), func(e entry) bool { return picks(s.item(e)) }); len(kept) < len(s.entries) {
			r.refill(owner, kept)
		}
	}
}

// Clear empties the ring.
func (r *Ring) Clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shelves, r.bySize, r.bytes = nil, nil, 0
}

// Bytes returns the memory that the ring takes, which is 0 if it is empty.
func (r *Ring) Bytes() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes
}

// All yields the exemplars by tenant, and each tenant's in the order of their arrival. It holds no lock meanwhile.
func (r *Ring) All() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		r.mu.Lock()
		owners := slices.Sorted(maps.Keys(r.shelves))
		r.mu.Unlock()
		for _, owner := range owners {
			c := r.contentsOf(owner)
			for _, e := range c.entries {
				if !yield(c.item(e)) {
					return
				}
			}
		}
	}
}

func (r *Ring) contentsOf(owner string) contents {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := r.shelves[owner]; s != nil {
		return s.contents
	}
	return contents{}
}

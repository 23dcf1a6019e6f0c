package scan

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// An identity stands for a selector, or for a series' hashed labels. Two different ones get one
// identity less often than memory fails, and no client can know which do.
type identity [2]uint64

var identitySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func identify(b []byte) identity {
	return identity{maphash.Bytes(identitySeeds[0], b), maphash.Bytes(identitySeeds[1], b)}
}

// in returns the key of what id stands for in one view's shard and epoch.
func (id identity) in(v *samples.View) identity { return identity{id[0], id[1] + v.Generation().Epoch} }

// A record is a selection, a pairing, a look or the key of a selection, in one allocation without pointers. A store keeps tens of
// thousands, and uses most about once a minute. So they must cost the collector nothing, and a
// look-up few misses in the processor's cache.
//
// It is lists of words, each behind its length.
type record []uint32

// recordSize is the memory of a record with so many words, with its share of the map that keeps it.
func recordSize(words int) int64 { return 80 + 4*int64(words) }

func (r record) size() int64 { return recordSize(cap(r)) }

// newRecord returns one that has room for so many lists, with so many words in all.
func newRecord(lists, words int) record { return slices.Grow(record(nil), lists+words) }

// appendList appends one list, which is some pieces in a row.
func appendList[T any](r record, pieces ...[]T) record {
	head := len(r)
	r = append(r, 0)
	for _, piece := range pieces {
		r = append(r, mapped.Cast[uint32](piece)...)
	}
	r[head] = uint32(len(r) - head - 1)
	return r
}

// withBlank appends a list of zeros, for which a new record has room.
func (r record) withBlank(words int) record {
	return append(r, uint32(words))[:len(r)+1+words]
}

// cutList takes the first list off rest. It is not a copy.
func cutList[T any](rest *record) []T {
	end := 1 + (*rest)[0]
	list := (*rest)[1:end:end]
	*rest = (*rest)[end:]
	return mapped.Cast[T](list)
}

// recordOf returns a record that is not lists, but one value without pointers.
func recordOf[T any](value T) record { return mapped.Cast[uint32]([]T{value}) }

func valueOf[T any](r record) *T { return &mapped.Cast[T](r)[0] }

// Selections remembers which series each selector finds, which of them are one unit, and about how many samples they have. It holds
// no sample, so even a query that may use no cache uses it. It is safe for
// concurrent use, and may serve any number of shards.
type Selections struct {
	mu           sync.RWMutex
	records      map[identity]record
	bytes, limit int64
	derived      *index.Cache // takes up to half of the limit
}

// NewSelections returns one that holds up to limit bytes.
func NewSelections(limit int64) *Selections {
	c := &Selections{records: map[identity]record{}, limit: limit}
	c.derived = index.NewCache(limit/2, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.makeRoom(0)
	})
	return c
}

// Derived returns the cache of tables that are derived from the shards' files. It counts against the same limit.
func (c *Selections) Derived() *index.Cache { return c.derived }

// get returns nil if there is no such record.
func (c *Selections) get(key identity) record {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.records[key]
}

// keep is put for a record that was made from a view. Other scans will believe it without reading the index.
func (c *Selections) keep(v *samples.View, key identity, r record) {
	if v.Verify() == nil { // or else the scan will fail
		c.put(key, r)
	}
}

// put keeps a record in place of any other, unless it is too large.
func (c *Selections) put(key identity, r record) {
	if r.size() > c.limit/2 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(key)
	c.makeRoom(r.size())
	c.records[key] = r
	c.bytes += r.size()
}

// makeRoom evicts at random. Rules come round in a cycle, so if theirs do not all fit, evicting the
// least recently used would leave none of use.
func (c *Selections) makeRoom(bytes int64) {
	for len(c.records) > 0 && c.bytes+c.derived.Bytes()+bytes > c.limit {
		for other := range c.records {
			c.remove(other)
			break
		}
	}
}

func (c *Selections) remove(key identity) {
	if r, ok := c.records[key]; ok {
		c.bytes -= r.size()
		delete(c.records, key)
	}
}

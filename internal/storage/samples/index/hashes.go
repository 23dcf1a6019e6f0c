package index

import (
	"iter"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Hashes yields, in order, each series from an id on, with the hash of its labels.
func (x Index) Hashes(from ID) iter.Seq2[ID, topology.Hash] {
	return func(yield func(ID, topology.Hash) bool) {
		for _, p := range x {
			switch p := p.(type) {
			case *Segment:
				if p.Last() < from {
					continue
				}
				hash := p.hasher(p.Len())
				for row, _ := p.row(max(from, p.first())); int(row) < p.Len(); row++ {
					if !yield(p.id(row), hash(row)) {
						return
					}
				}
			case *Recent:
				keys := p.snapshot()
				for id := max(from, p.base); int(id-p.base) < keys.len(); id++ {
					if !yield(id, keys.hash(int(id-p.base))) {
						return
					}
				}
			}
		}
	}
}

func hashOf(key string) (h topology.Hash) {
	for key != "" {
		var name, value string
		name, value, key = cutPair(key)
		h.Add(name, value)
	}
	return h
}

func (l *keyList) hash(row int) (h topology.Hash) {
	for pair := range l.pairsOf(row) {
		h += hashOf(pair)
	}
	return h
}

// hasher returns a function that hashes about so many rows. A label that many of them share is read about once.
func (s *Segment) hasher(rows int) func(row uint32) topology.Hash {
	const places, placesPerRow = 1 << 16, 8
	type hashed struct {
		after uint32 // 1 + the pair
		hash  topology.Hash
	}
	known := make([]hashed, min(places, placesPerRow*rows, s.pairs.starts.Len()))
	return func(row uint32) (sum topology.Hash) {
		for _, pair := range s.rows.at(row) {
			k := &known[pair%uint32(len(known))]
			if k.after != pair+1 {
				*k = hashed{pair + 1, hashOf(alias(s.pairs.at(pair)))}
			}
			sum += k.hash
		}
		return sum
	}
}

// FindHashes looks among the series that have a label. For each of some hashes, it maps that to a series
// that has it and that takes accepts, if there is one.
func (x Index) FindHashes(name, value string, hashes []topology.Hash, takes func(ID) bool) map[topology.Hash]ID {
	found, sought := map[topology.Hash]ID{}, slices.Compact(slices.Sorted(slices.Values(hashes)))
	for _, p := range slices.Backward(x) {
		switch p := p.(type) {
		case *Segment:
			p.findHashes(name, value, sought, takes, found)
		case *Recent:
			p.findHashes(name, value, sought, takes, found)
		}
		if sought = slices.DeleteFunc(sought, func(h topology.Hash) bool { _, has := found[h]; return has }); len(sought) == 0 {
			break
		}
	}
	return found
}

// A hashTable has some rows of a segment, each under the high half of its hash, in ascending order. It only suggests rows.
type hashTable []uint64

const (
	// hashTableRows keeps a table small enough for any cache, however large a job is.
	hashTableRows = 1 << 15
	hashTime      = 200 * time.Nanosecond // to put one row into a table
)

func (s *Segment) findHashes(name, value string, sought []topology.Hash, takes func(ID) bool, found map[topology.Hash]ID) {
	pair, ok := s.pairOf(s.column(name), value)
	if !ok {
		return
	}
	all, hash := s.postingsOf(pair), s.hasher(len(sought))
	for at := all.at; at < all.end; at += hashTableRows {
		table := s.hashTable(postings{all.items, at, min(at+hashTableRows, all.end)})
		for _, h := range sought {
			if _, has := found[h]; has {
				continue
			}
			for i, _ := slices.BinarySearch(table, uint64(h)>>32<<32); i < len(table) && table[i]>>32 == uint64(h)>>32; i++ {
				if row := uint32(table[i]); takes(s.id(row)) && hash(row) == h {
					found[h] = s.id(row)
					break
				}
			}
		}
	}
}

func (s *Segment) hashTable(rows postings) hashTable {
	n := rows.end - rows.at
	need := Need{Key: CacheKey{hashesTable, s.Serial(), int64(rows.at), int64(rows.end)}, Bytes: 8 * int64(n), Making: time.Duration(n) * hashTime}
	need.Without = need.Making // since there is no other way
	build := func() (*hashTable, int64) {
		table, hash := make(hashTable, 0, n), s.hasher(n)
		for some := rows.next(0); len(some) > 0; some = rows.next(0) {
			for _, row := range some {
				table = append(table, uint64(hash(row))>>32<<32|uint64(row))
			}
		}
		slices.Sort(table)
		return &table, need.Bytes
	}
	table := Fetch(s.cache, need, build)
	if table == nil {
		table, _ = build()
	}
	return *table
}

// findHashes takes sought in ascending order.
func (r *Recent) findHashes(name, value string, sought []topology.Hash, takes func(ID) bool, found map[topology.Hash]ID) {
	var wanted Signature
	wanted.add(name, value)
	keys := r.snapshot()
	signatures := r.signedSoFar()[r.base-r.signed:] // after keys, so that it has all of theirs
	var filter [64]uint64
	for _, h := range sought {
		filter[h/64%64] |= 1 << (h % 64)
	}
	r.hashing.Lock()
	defer r.hashing.Unlock()
	r.hashes = append(r.hashes, make([]topology.Hash, max(keys.len()-len(r.hashes), 0))...)
	for i := range keys.len() {
		if !signatures[i].covers(wanted) {
			continue
		}
		if r.hashes[i] == 0 {
			r.hashes[i] = keys.hash(i)
		}
		h, id := r.hashes[i], r.base+ID(i)
		if filter[h/64%64]>>(h%64)&1 == 0 {
			continue
		}
		if _, has := found[h]; has {
			continue
		}
		if _, isSought := slices.BinarySearch(sought, h); isSought && keys.value(i, name) == value && takes(id) {
			found[h] = id
		}
	}
}

package index

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"strings"
)

// A keyList holds keys as rows of numbers, and the bytes of each distinct pair once. Pairs are numbered
// in the order first seen. It only grows, so a copy of the struct is a snapshot.
type keyList struct {
	pairs lists[byte]
	rows  lists[uint32]
}

func (l *keyList) len() int { return max(l.rows.len(), 0) }

// pairsOf yields the pairs of a key as they are encoded, or none if the list has no such row.
func (l *keyList) pairsOf(row int) iter.Seq[string] {
	return func(yield func(string) bool) {
		if uint(row) >= uint(l.len()) {
			return
		}
		for _, n := range l.rows.at(uint32(row)) {
			if !yield(alias(l.pairs.at(n))) {
				return
			}
		}
	}
}

// value is KeyValue for a row.
func (l *keyList) value(row int, name string) string {
	for pair := range l.pairsOf(row) {
		if own, rest := cutString(pair); own == name {
			value, _ := cutString(rest)
			return value
		}
	}
	return ""
}

// sorted returns the tables that a merge reads, for keys that have these ids.
func (l *keyList) sorted(ids []ID) *tables {
	order := l.order()
	t := &tables{ids: ids, pairs: makeLists[byte](nil, len(order), len(l.pairs.items)), rows: lists[uint32]{l.rows.starts, make([]uint32, len(l.rows.items))}}
	rank := make([]uint32, len(order))
	for i, n := range order {
		rank[n] = uint32(i)
		t.pairs.add(l.pairs.at(n))
	}
	for i, n := range l.rows.items {
		t.rows.items[i] = rank[n]
	}
	return t
}

// order returns the numbers of the pairs, as comparePairs sorts them. It sorts those of each name
// by themselves, and mostly by a word of their values, so that it seldom has to fetch a pair.
func (l *keyList) order() []uint32 {
	type entry struct {
		word   uint64
		number uint32
	}
	byName := map[string][]uint32{}
	for n := range uint32(l.pairs.len()) {
		name, _ := cutString(alias(l.pairs.at(n)))
		byName[name] = append(byName[name], n)
	}
	valueOf := func(n uint32) string {
		_, value, _ := cutPair(alias(l.pairs.at(n)))
		return value
	}
	order := make([]uint32, 0, l.pairs.len())
	var entries []entry
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		numbers := byName[name]
		shared := valueOf(numbers[0]) // All values begin so, and the word follows it.
		for _, n := range numbers {
			shared = commonStart(shared, valueOf(n))
		}
		entries = slices.Grow(entries[:0], len(numbers))
		for _, n := range numbers {
			var word [8]byte
			copy(word[:], valueOf(n)[len(shared):])
			entries = append(entries, entry{binary.BigEndian.Uint64(word[:]), n})
		}
		slices.SortFunc(entries, func(a, b entry) int {
			if a.word != b.word {
				return cmp.Compare(a.word, b.word)
			}
			return strings.Compare(valueOf(a.number), valueOf(b.number))
		})
		for _, e := range entries {
			order = append(order, e.number)
		}
	}
	return order
}

func commonStart(a, b string) string {
	n := 0
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return a[:n]
}

// A keyWriter adds to a keyList. The zero value is empty.
type keyWriter struct {
	keyList
	facts []pairFacts // beside pairs
	slots []uint32    // 1 + a pair, by open addressing; at most half full
	// follows has, by the hash of a name, the pair that last followed it in a key. That spares most searches.
	follows [256]uint32
}

type pairFacts struct {
	hash     uint32
	nameHash uint8
}

// add copies a valid key, and returns its signature.
func (w *keyWriter) add(key string) (signature Signature) {
	if w.rows.starts == nil {
		w.pairs.starts, w.rows.starts = []uint32{0}, []uint32{0}
	}
	row := doubled(w.rows.items, 16)
	for guess := &w.follows[0]; key != ""; {
		var pair []byte
		if int(*guess) < len(w.facts) {
			pair = w.pairs.at(*guess)
		}
		if pair == nil || len(key) < len(pair) || key[:len(pair)] != alias(pair) {
			_, _, rest := cutPair(key)
			*guess = w.number(key[:len(key)-len(rest)])
			pair = w.pairs.at(*guess)
		}
		facts := w.facts[*guess]
		signature.addHash(facts.hash)
		row, key, guess = append(row, *guess), key[len(pair):], &w.follows[facts.nameHash]
	}
	w.rows = lists[uint32]{append(doubled(w.rows.starts, 1), uint32(len(row))), row}
	return signature
}

// number returns that of a pair, which it adds if need be.
func (w *keyWriter) number(pair string) uint32 {
	if 2*len(w.facts) >= len(w.slots) {
		w.slots = make([]uint32, max(2*len(w.slots), 64))
		for n, f := range w.facts {
			*w.slotOf(f.hash, "") = uint32(n) + 1
		}
	}
	hash := hashPair(pair)
	slot := w.slotOf(hash, pair)
	if *slot == 0 {
		w.pairs.items = append(doubled(w.pairs.items, len(pair)), pair...)
		w.pairs.starts = append(doubled(w.pairs.starts, 1), uint32(len(w.pairs.items)))
		name, _ := cutString(pair)
		w.facts = append(doubled(w.facts, 1), pairFacts{hash, uint8(hashPair(name))})
		*slot = uint32(len(w.facts))
	}
	return *slot - 1
}

// slotOf returns the slot of a pair, or else the empty one that it would get.
func (w *keyWriter) slotOf(hash uint32, pair string) *uint32 {
	for i := int(hash) & (len(w.slots) - 1); ; i = (i + 1) & (len(w.slots) - 1) {
		if n := w.slots[i]; n == 0 || w.facts[n-1].hash == hash && alias(w.pairs.at(n-1)) == pair {
			return &w.slots[i]
		}
	}
}

// bytes bounds the memory of the writer, and of what sorted returns.
func (w *keyWriter) bytes() int {
	const pairBytes, rowBytes = 2*(4+8) + 4*4 + 3*4, 2*4 + 4
	return 3*len(w.pairs.items) + pairBytes*len(w.facts) + 3*4*len(w.rows.items) + rowBytes*w.len()
}

// pairSeed is secret, so that no sender can choose pairs that crowd one part of a table.
var pairSeed = maphash.MakeSeed()

func hashPair(pair string) uint32 { return uint32(maphash.String(pairSeed, pair)) }

// doubled is slices.Grow for a list that gets long. Growing by quarters, as append does, would copy it five times over.
func doubled[T any](list []T, n int) []T {
	if len(list)+n <= cap(list) {
		return list
	}
	return append(make([]T, 0, 2*len(list)+n), list...)
}

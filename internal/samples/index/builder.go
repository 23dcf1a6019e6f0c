package index

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A Builder makes one segment. The zero value is ready to use.
type Builder struct {
	ids     []ID
	hashes  []uint64
	rows    lists[uint32]     // of pairs numbered in the order first seen
	pairs   []string          // in that order
	numbers map[string]uint32 // its inverse
	bytes   int               // in pairs
}

// Add copies a series with a valid key. Ids must ascend, and keys must differ.
func (b *Builder) Add(id ID, key []byte) {
	if b.numbers == nil {
		b.numbers, b.rows.starts = map[string]uint32{}, []uint32{0}
	}
	for rest := alias(key); rest != ""; {
		_, _, after := cutPair(rest)
		b.rows.items = append(b.rows.items, b.number(rest[:len(rest)-len(after)]))
		rest = after
	}
	b.rows.starts = append(b.rows.starts, uint32(len(b.rows.items)))
	b.ids, b.hashes = append(b.ids, id), append(b.hashes, xxhash.Sum64(key))
}

func (b *Builder) number(pair string) uint32 {
	n, ok := b.numbers[pair]
	if !ok {
		n, pair = uint32(len(b.pairs)), strings.Clone(pair)
		b.numbers[pair], b.pairs, b.bytes = n, append(b.pairs, pair), b.bytes+len(pair)
	}
	return n
}

func (b *Builder) Len() int { return len(b.ids) }

// Write writes the segment, which must not be empty, and spends the Builder.
func (b *Builder) Write(path string) error {
	if max(b.bytes, len(b.rows.items)) > math.MaxUint32 {
		return errors.New("one shard has over 4 GiB of distinct labels: lower the series limit, or use more shards")
	}
	t := tables{ids: b.ids, rows: b.rows}
	b.sortPairs(&t)
	t.invert()
	t.byKey = make([]uint64, len(b.ids)*3/2+1)
	for row, hash := range b.hashes {
		i := t.home(hash)
		for t.byKey[i] != 0 {
			i = (i + 1) % len(t.byKey)
		}
		t.byKey[i] = hash<<32 | uint64(row+1)
	}
	return t.write(path)
}

// sortPairs fills in pairs and byName, and renumbers the pairs in rows to match.
func (b *Builder) sortPairs(t *tables) {
	slices.SortFunc(b.pairs, func(p, q string) int {
		pName, pValue, _ := cutPair(p)
		qName, qValue, _ := cutPair(q)
		return cmp.Or(strings.Compare(pName, qName), strings.Compare(pValue, qValue))
	})
	t.pairs = lists[byte]{make([]uint32, 1, len(b.pairs)+1), make([]byte, 0, b.bytes)}
	rank := make([]uint32, len(b.pairs))
	for i, text := range b.pairs {
		pair := uint32(i)
		rank[b.numbers[text]] = pair
		t.pairs.items = append(t.pairs.items, text...)
		t.pairs.starts = append(t.pairs.starts, uint32(len(t.pairs.items)))
		if pair == 0 || t.pairName(pair) != t.pairName(pair-1) {
			t.byName = append(t.byName, pair)
		}
	}
	t.byName = append(t.byName, uint32(len(b.pairs)))
	for i, n := range t.rows.items {
		t.rows.items[i] = rank[n]
	}
}

// invert makes postings from rows, by a counting sort.
func (t *tables) invert() {
	starts := make([]uint32, len(t.pairs.starts))
	for _, pair := range t.rows.items {
		starts[pair+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	t.postings = lists[uint32]{starts, make([]uint32, len(t.rows.items))}
	next := slices.Clone(starts)
	for row := range uint32(len(t.ids)) {
		for _, pair := range t.rows.at(row) {
			t.postings.items[next[pair]] = row
			next[pair]++
		}
	}
}

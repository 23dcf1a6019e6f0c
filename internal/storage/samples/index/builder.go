package index

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Builder sorts the pairs of some series, on the heap. The zero value is ready to use.
type Builder struct {
	ids     []ID
	rows    lists[uint32]     // of pairs numbered in the order first seen
	pairs   []string          // in that order
	numbers map[string]uint32 // its inverse
	bytes   int               // in pairs
}

// Add copies a series with a valid key. Ids must ascend, and keys must differ.
func (b *Builder) Add(id ID, key []byte) { b.add(id, alias(key)) }

func (b *Builder) add(id ID, key string) {
	if b.numbers == nil {
		b.numbers, b.rows.starts = map[string]uint32{}, []uint32{0}
	}
	var before []uint32 // The series before is mostly of the same target, and has many of the same pairs.
	if len(b.ids) > 0 {
		before = b.rows.at(uint32(len(b.ids) - 1))
	}
	for i := 0; key != ""; i++ {
		var n uint32
		if i < len(before) && strings.HasPrefix(key, b.pairs[before[i]]) {
			n = before[i]
		} else {
			_, _, rest := cutPair(key)
			n = b.number(key[:len(key)-len(rest)])
		}
		b.rows.items, key = append(b.rows.items, n), key[len(b.pairs[n]):]
	}
	b.rows.starts, b.ids = append(b.rows.starts, uint32(len(b.rows.items))), append(b.ids, id)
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

// Write writes a segment, which must not be empty, and spends the Builder.
func (b *Builder) Write(path string) error {
	t, err := merge(path, []*tables{b.finish()}, func(ID) bool { return true }, nil)
	if t == nil {
		return err
	}
	return mapped.Write(path, SegmentFormat, t.sections()...)
}

// finish spends the Builder, and returns the tables that a merge reads: ids, pairs and rows.
func (b *Builder) finish() *tables {
	slices.SortFunc(b.pairs, comparePairs)
	t := &tables{ids: b.ids, rows: b.rows, pairs: makeLists[byte](nil, len(b.pairs), b.bytes)}
	rank := make([]uint32, len(b.pairs))
	for i, pair := range b.pairs {
		rank[b.numbers[pair]] = uint32(i)
		t.pairs.add([]byte(pair))
	}
	for i, n := range t.rows.items {
		t.rows.items[i] = rank[n]
	}
	*b = Builder{}
	return t
}

func comparePairs(p, q string) int {
	// Most pairs that meet in a sort have the same name, and lengths of one byte.
	if n := 1 + int(p[0]); p[0] < 0x80 && n < len(q) && p[:n] == q[:n] && p[n]|q[n] < 0x80 {
		return strings.Compare(p[n+1:], q[n+1:])
	}
	pName, pValue, _ := cutPair(p)
	qName, qValue, _ := cutPair(q)
	return cmp.Or(strings.Compare(pName, qName), strings.Compare(pValue, qValue))
}

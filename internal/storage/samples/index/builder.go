package index

import (
	"cmp"
	"strings"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A Builder gathers the series of a segment, on the heap. The zero value is ready to use.
type Builder struct {
	ids  []ID
	keys keyWriter
}

// Add copies a series with a valid key. Ids must ascend, and keys must differ.
func (b *Builder) Add(id ID, key []byte) {
	b.ids = append(b.ids, id)
	b.keys.add(alias(key))
}

func (b *Builder) Len() int { return len(b.ids) }

// Write writes a segment, which must not be empty, and spends the Builder.
func (b *Builder) Write(path string) error {
	sorted := b.keys.sorted(b.ids)
	*b = Builder{}
	t, err := merge(path, []*tables{sorted}, func(ID) bool { return true }, nil)
	if t == nil {
		return err
	}
	return mapped.Write(path, SegmentFormat, t.sections()...)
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

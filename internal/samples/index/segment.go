package index

import (
	"iter"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/samples/mapped"
)

const segmentFormat = "fanout index 2"

// A Segment is an immutable part, read in place from its file.
//
// Inside it, a series goes by its row: its position in ids. A pair is a
// distinct name and value, and goes by its position in their sorted order, so
// the pairs of one name are consecutive.
type Segment struct {
	*mapped.File
	tables
}

type tables struct {
	ids      []ID
	pairs    lists[byte]   // by pair: its bytes, as in a key
	postings lists[uint32] // by pair: the rows that have it, ascending
	rows     lists[uint32] // by row: its pairs, ascending
	byName   []uint32      // the first pair of each name, then the number of pairs
	byKey    []keyEntry    // a hash table with linear probing, never full
}

type keyEntry struct {
	digest digest
	after  ID // the series' id + 1, or 0 in an empty entry
}

// lists packs many short lists into two arrays.
type lists[T any] struct {
	starts []uint32 // one more than there are lists
	items  []T
}

func (l lists[T]) at(i uint32) []T { return l.items[l.starts[i]:l.starts[i+1]] }

// between returns lists lo to hi-1 as one.
func (l lists[T]) between(lo, hi uint32) []T { return l.items[l.starts[lo]:l.starts[hi]] }

// OpenSegment maps a segment and verifies all of it: it is small beside the
// samples, and its readers are then free of error paths.
func OpenSegment(path string) (*Segment, error) {
	f, err := mapped.Open(path, segmentFormat, 9)
	if err != nil {
		return nil, err
	}
	if err := f.Verify(); err != nil {
		f.Release()
		return nil, err
	}
	words := func(i int) []uint32 { return mapped.Cast[uint32](f.Section(i)) }
	return &Segment{f, tables{
		ids:      mapped.Cast[ID](f.Section(0)),
		pairs:    lists[byte]{words(1), f.Section(2)},
		postings: lists[uint32]{words(3), words(4)},
		rows:     lists[uint32]{words(5), words(6)},
		byName:   words(7),
		byKey:    mapped.Cast[keyEntry](f.Section(8)),
	}}, nil
}

func (t *tables) write(path string) error {
	bytes := mapped.Cast[byte, uint32]
	return mapped.Write(path, segmentFormat,
		mapped.Cast[byte](t.ids),
		bytes(t.pairs.starts), t.pairs.items,
		bytes(t.postings.starts), bytes(t.postings.items),
		bytes(t.rows.starts), bytes(t.rows.items),
		bytes(t.byName),
		mapped.Cast[byte](t.byKey))
}

// IDs returns the segment's series, in order. There is at least one.
func (s *Segment) IDs() []ID { return s.ids }

func (s *Segment) Series() iter.Seq2[ID, []byte] {
	return func(yield func(ID, []byte) bool) {
		var key []byte
		for row, id := range s.ids {
			if key = s.appendRow(key[:0], uint32(row)); !yield(id, key) {
				return
			}
		}
	}
}

func (s *Segment) first() ID { return s.ids[0] }

// row returns the row of id, or else of the next id after it.
func (s *Segment) row(id ID) (uint32, bool) {
	// Ids ascend by at least one a row, which pins the row down where few are missing.
	n := len(s.ids)
	hi := min(max(int(id)-int(s.ids[0])+1, 0), n)
	lo := min(max(n-1-int(s.ids[n-1])+int(id), 0), hi)
	i, ok := slices.BinarySearch(s.ids[lo:hi], id)
	return uint32(lo + i), ok
}

// find returns the place in byKey that has the digest, or else where it would go.
func (t *tables) find(d digest) *keyEntry {
	i := int(uint64(d[0]) * uint64(len(t.byKey)) >> 32)
	for t.byKey[i].after != 0 && t.byKey[i].digest != d {
		if i++; i == len(t.byKey) {
			i = 0
		}
	}
	return &t.byKey[i]
}

func (s *Segment) lookup(_ []byte, d digest) (ID, bool) {
	e := s.find(d)
	return e.after - 1, e.after != 0
}

func (s *Segment) appendKey(dst []byte, id ID) []byte {
	if row, ok := s.row(id); ok {
		return s.appendRow(dst, row)
	}
	return dst
}

func (s *Segment) appendRow(dst []byte, row uint32) []byte {
	for _, pair := range s.rows.at(row) {
		dst = append(dst, s.pairs.at(pair)...)
	}
	return dst
}

func (t *tables) pairName(pair uint32) string {
	name, _ := cutString(alias(t.pairs.at(pair)))
	return name
}

func (t *tables) pairValue(pair uint32) string {
	_, value, _ := cutPair(alias(t.pairs.at(pair)))
	return value
}

// A column is the pairs of one name: lo to hi-1.
type column struct{ lo, hi uint32 }

func (s *Segment) column(name string) column {
	n := len(s.byName) - 1
	i := sort.Search(n, func(i int) bool { return s.pairName(s.byName[i]) >= name })
	if i == n || s.pairName(s.byName[i]) != name {
		return column{}
	}
	return column{s.byName[i], s.byName[i+1]}
}

// pairIn returns the pair that a row has in a column, or c.hi if it has none.
func (s *Segment) pairIn(c column, row uint32) uint32 {
	for _, pair := range s.rows.at(row) {
		if pair >= c.lo {
			return min(pair, c.hi)
		}
	}
	return c.hi
}

func (s *Segment) value(id ID, name string) string {
	if row, ok := s.row(id); ok {
		for _, pair := range s.rows.at(row) {
			if n, rest := cutString(alias(s.pairs.at(pair))); n == name {
				value, _ := cutString(rest)
				return value
			}
		}
	}
	return ""
}

func (s *Segment) names(keep func(ID) bool, found map[string]struct{}) {
	for i, lo := range s.byName[:len(s.byName)-1] {
		s.prove(s.pairName(lo), s.postings.between(lo, s.byName[i+1]), keep, found)
	}
}

func (s *Segment) values(name string, keep func(ID) bool, found map[string]struct{}) {
	c := s.column(name)
	for pair := c.lo; pair < c.hi; pair++ {
		s.prove(s.pairValue(pair), s.postings.at(pair), keep, found)
	}
}

// prove adds text to found if keep accepts any of the rows.
func (s *Segment) prove(text string, rows []uint32, keep func(ID) bool, found map[string]struct{}) {
	if _, ok := found[text]; !ok && slices.ContainsFunc(rows, func(row uint32) bool { return keep(s.ids[row]) }) {
		found[text] = struct{}{}
	}
}

package index

import (
	"runtime"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

const segmentFormat = "fanout index 3"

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
	ids        []ID
	pairs      lists[byte]   // by pair: its bytes, as in a key
	postings   lists[uint32] // by pair: the rows that have it, ascending
	rows       lists[uint32] // by row: its pairs, ascending
	byName     []uint32      // the first pair of each name, then the number of pairs
	byKey      []uint64      // open addressing; the low half of a digest's hash above its row + 1
	nameRanges []idRange     // beside byName
	digests    []Digest      // by row
}

// An idRange is the first and the last of some series, such as those that have one label name.
type idRange struct{ first, last ID }

// lists packs many short lists into two arrays.
type lists[T any] struct {
	starts []uint32 // one more than there are lists
	items  []T
}

func (l lists[T]) at(i uint32) []T { return l.items[l.starts[i]:l.starts[i+1]] }

func (l lists[T]) len() int { return len(l.starts) - 1 }

func (l *lists[T]) add(list []T) {
	l.items = append(l.items, list...)
	l.starts = append(l.starts, uint32(len(l.items)))
}

// between returns lists lo to hi-1 as one.
func (l lists[T]) between(lo, hi uint32) []T { return l.items[l.starts[lo]:l.starts[hi]] }

// OpenSegment maps a segment and verifies all of it: it is small beside the
// samples, and its readers are then free of error paths.
func OpenSegment(path string) (*Segment, error) {
	f, err := mapped.Open(path, segmentFormat, 11)
	if err != nil {
		return nil, err
	}
	if err := f.Verify(); err != nil {
		f.Release()
		return nil, err
	}
	words := func(i int) []uint32 { return mapped.Cast[uint32](f.Section(i)) }
	return &Segment{f, tables{
		ids:        mapped.Cast[ID](f.Section(0)),
		pairs:      lists[byte]{words(1), f.Section(2)},
		postings:   lists[uint32]{words(3), words(4)},
		rows:       lists[uint32]{words(5), words(6)},
		byName:     words(7),
		byKey:      mapped.Cast[uint64](f.Section(8)),
		nameRanges: mapped.Cast[idRange](f.Section(9)),
		digests:    mapped.Cast[Digest](f.Section(10)),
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
		mapped.Cast[byte](t.byKey),
		mapped.Cast[byte](t.nameRanges),
		mapped.Cast[byte](t.digests))
}

// IDs returns the segment's series, in order. There is at least one.
func (s *Segment) IDs() []ID { return s.ids }

func (s *Segment) sorted() []*tables { return []*tables{&s.tables} }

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

// home is where the search for a hash starts in byKey.
func (t *tables) home(hash uint64) int { return int(hash >> 32 * uint64(len(t.byKey)) >> 32) }

func (s *Segment) lookup(d *Digest) (ID, bool) {
	hash := d.hash()
	for i := s.probe(s.home(hash), hash); s.byKey[i] != 0; i = s.probe(i+1, hash) {
		if row := uint32(s.byKey[i]) - 1; s.digests[row] == *d {
			return s.ids[row], true
		}
	}
	return 0, false
}

// probe returns the first place in byKey, from i on, that has the hash or is empty.
func (s *Segment) probe(i int, hash uint64) int {
	for ; ; i++ {
		if i == len(s.byKey) {
			i = 0
		}
		if e := s.byKey[i]; e == 0 || uint32(e>>32) == uint32(hash) {
			return i
		}
	}
}

// Prefetch makes the coming lookups of these digests cheaper. One lookup is a
// chain of two loads, both of which miss the cache. This takes the first step
// for all the digests before the second, so that their misses overlap.
func (s *Segment) Prefetch(digests []*Digest) {
	var sum uint32
	for _, d := range digests {
		sum += uint32(s.byKey[s.home(d.hash())])
	}
	for _, d := range digests {
		if i := s.probe(s.home(d.hash()), d.hash()); s.byKey[i] != 0 {
			row := uint32(s.byKey[i]) - 1
			sum += uint32(s.ids[row]) + uint32(s.digests[row][0])
		}
	}
	runtime.KeepAlive(sum) // or the loads would be optimised away
}

func (s *Segment) appendKey(dst []byte, id ID) []byte {
	if row, ok := s.row(id); ok {
		return s.appendRow(dst, row)
	}
	return dst
}

func (t *tables) appendRow(dst []byte, row uint32) []byte {
	for _, pair := range t.rows.at(row) {
		dst = append(dst, t.pairs.at(pair)...)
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
	if n, ok := s.nameNumber(name); ok {
		return column{s.byName[n], s.byName[n+1]}
	}
	return column{}
}

// nameNumber returns the place of a name in byName.
func (s *Segment) nameNumber(name string) (n int, ok bool) {
	n = sort.Search(len(s.nameRanges), func(n int) bool { return s.pairName(s.byName[n]) >= name })
	return n, n < len(s.nameRanges) && s.pairName(s.byName[n]) == name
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

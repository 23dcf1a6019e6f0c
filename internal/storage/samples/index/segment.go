package index

import (
	"encoding/binary"
	"iter"
	"runtime"
	"runtime/debug"
	"sort"
	"strings"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// These are what mapped.Open takes for a segment.
const (
	SegmentFormat   = "fanout index 6"
	SegmentSections = 11
)

// A SegmentFile is an immutable part on disk. It looks series up by itself; all else takes a Segment.
//
// Inside it, a series goes by its row: its position in ids. A pair is a
// distinct name and value, and goes by its position in their sorted order, so
// the pairs of one name are consecutive.
type SegmentFile struct {
	*mapped.File
	unverified tables
	span       idRange
	names      map[string]knownName // nil if they are too many to keep
}

type knownName struct {
	number int // its place in byName
	column
}

// A Segment is a SegmentFile as one read sees it. Its methods panic on damage: see mapped.Catch.
type Segment struct {
	*SegmentFile
	ids            mapped.Array[ID]
	pairs          storedLists[byte]
	postings, rows storedLists[uint32]
	byName         mapped.Array[uint32]
	nameRanges     mapped.Array[idRange]
	cache          *Cache
}

type tables struct {
	ids        []ID
	pairs      lists[byte]   // by pair: its bytes, as in a key
	postings   lists[uint32] // by pair: the rows that have it, ascending
	rows       lists[uint32] // by row: its pairs, ascending
	byName     []uint32      // the first pair of each name, then the number of pairs
	byKey      []uint64      // open addressing; the low half of a digest's hash above its row + 1
	nameRanges []idRange     // beside byName
	digests    []Digest      // by row; see bind
	known      []Digest      // by row, if the tables are on the heap and their digests need not be worked out
	salt       uint32        // of the file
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

// storedLists is lists in a file.
type storedLists[T any] struct {
	starts mapped.Array[uint32]
	items  mapped.Array[T]
}

// at returns a short list.
func (l *storedLists[T]) at(i uint32) []T {
	bounds := l.starts.Slice(int(i), int(i)+2)
	return l.items.Slice(int(bounds[0]), int(bounds[1]))
}

// postings are what is left of some ascending rows.
type postings struct {
	items   *mapped.Array[uint32]
	at, end int
}

// next skips the rows below least, and takes some of the others, if there are any.
func (p *postings) next(least uint32) []uint32 {
	for p.at < p.end {
		rows := p.items.Run(p.at, p.end)
		if p.at += len(rows); rows[len(rows)-1] >= least {
			return rows[Gallop(rows, least):]
		}
		p.at += sort.Search(p.end-p.at, func(i int) bool { return p.items.At(p.at+i) >= least })
	}
	return nil
}

// postingsOf returns the rows that have a pair.
func (s *Segment) postingsOf(pair uint32) postings {
	l := &s.postings
	return postings{&l.items, int(l.starts.At(int(pair))), int(l.starts.At(int(pair) + 1))}
}

// size returns the items in lists lo to hi-1, and reads none of them.
func (l *storedLists[T]) size(lo, hi uint32) int {
	return int(l.starts.At(int(hi)) - l.starts.At(int(lo)))
}

// OpenSegment maps a segment. It verifies all of it, so that damage is found before it is needed.
func OpenSegment(path string) (_ *SegmentFile, err error) {
	f, err := mapped.Open(path, SegmentFormat, SegmentSections)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			f.Release()
		}
	}()
	if err := f.Verify(); err != nil {
		return nil, err
	}
	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
	words := func(i int) []uint32 { return mapped.Cast[uint32](f.Section(i)) }
	t := tables{
		salt:    mapped.Salt(path),
		ids:     mapped.Cast[ID](f.Section(0)),
		pairs:   lists[byte]{words(1), f.Section(2)},
		rows:    lists[uint32]{words(5), words(6)},
		byKey:   mapped.Cast[uint64](f.Section(8)),
		digests: mapped.Cast[Digest](f.Section(10)),
	}
	file := &SegmentFile{File: f, unverified: t, span: idRange{mapped.Load(f, &t.ids[0]), mapped.Load(f, &t.ids[len(t.ids)-1])}}
	file.names = file.readNames()
	return file, nil
}

func (f *SegmentFile) readNames() map[string]knownName {
	const mostBytes, entryBytes = 32 << 10, 48
	var lease mapped.Lease
	defer lease.Close()
	s, names, bytes := f.Read(&lease), map[string]knownName{}, 0
	for n := range s.nameRanges.Len() {
		name := s.pairName(s.byName.At(n))
		if bytes += entryBytes + len(name); bytes > mostBytes {
			return nil
		}
		names[strings.Clone(name)] = knownName{n, s.nthColumn(n)}
	}
	return names
}

// ReadWith is Read for a segment that keeps the columns which it reads most in a cache.
func (f *SegmentFile) ReadWith(lease *mapped.Lease, cache *Cache) *Segment {
	s := f.Read(lease)
	s.cache = cache
	return s
}

// Read returns the segment for one read.
func (f *SegmentFile) Read(lease *mapped.Lease) *Segment {
	u := lease.Use(f.File)
	words := func(i int) mapped.Array[uint32] { return mapped.ArrayOf[uint32](u, i) }
	return &Segment{
		SegmentFile: f,
		ids:         mapped.ArrayOf[ID](u, 0),
		pairs:       storedLists[byte]{words(1), mapped.ArrayOf[byte](u, 2)},
		postings:    storedLists[uint32]{words(3), words(4)},
		rows:        storedLists[uint32]{words(5), words(6)},
		byName:      words(7),
		nameRanges:  mapped.ArrayOf[idRange](u, 9),
	}
}

func (t *tables) sections() [][]byte {
	bytes := mapped.Cast[byte, uint32]
	return [][]byte{
		mapped.Cast[byte](t.ids),
		bytes(t.pairs.starts), t.pairs.items,
		bytes(t.postings.starts), bytes(t.postings.items),
		bytes(t.rows.starts), bytes(t.rows.items),
		bytes(t.byName),
		mapped.Cast[byte](t.byKey),
		mapped.Cast[byte](t.nameRanges),
		mapped.Cast[byte](t.digests),
	}
}

// Len returns how many series the segment has. There is at least one.
func (f *SegmentFile) Len() int { return len(f.unverified.ids) }

// Last returns the greatest of their ids.
func (f *SegmentFile) Last() ID { return f.span.last }

func (f *SegmentFile) first() ID { return f.span.first }

// IDs yields the segment's series, in order.
func (s *Segment) IDs() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for ids := range s.ids.Stream(new(mapped.Window), 0, s.Len()) {
			for _, id := range ids {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// home is where the search for a hash starts in byKey.
func (t *tables) home(hash uint64) int { return int(hash >> 32 * uint64(len(t.byKey)) >> 32) }

// bind returns what a segment stores of a digest. Whoever finds it beside that id has thereby verified both, and that they are this file's.
func (t *tables) bind(d Digest, id ID) Digest {
	const odd = 0x9e3779b97f4a7c15 // so that no two flipped bits cancel
	binary.LittleEndian.PutUint64(d[12:], binary.LittleEndian.Uint64(d[12:])^(uint64(t.salt)<<32+uint64(id)+1)*odd)
	return d
}

// hitAt is hit for one row, which may be beyond the last.
func (f *SegmentFile) hitAt(row uint32, d *Digest) (ID, bool) {
	t := &f.unverified
	if int(row) >= len(t.ids) {
		return 0, false
	}
	id := t.ids[row]
	return id, t.digests[row] == t.bind(*d, id)
}

// hit reads unverified bytes. What it finds proves itself, but damage may make it miss.
func (f *SegmentFile) hit(d *Digest) (id ID, row uint32, ok bool) {
	t, hash := &f.unverified, d.hash()
	for i, left := t.home(hash), len(t.byKey); left > 0; i, left = i+1, left-1 {
		if i == len(t.byKey) {
			i = 0
		}
		e := t.byKey[i]
		if e == 0 {
			break
		}
		if row := uint32(e) - 1; uint32(e>>32) == uint32(hash) {
			if id, ok := f.hitAt(row, d); ok {
				return id, row, true
			}
		}
	}
	return 0, 0, false
}

// lookup is hit on verified copies, so that a miss can be believed too.
func (f *SegmentFile) lookup(d *Digest) (ID, bool) {
	t, hash := &f.unverified, d.hash()
	var some [16]uint64
	for i := t.home(hash); ; {
		n := mapped.Copy(some[:], f.File, t.byKey[i:])
		for _, e := range some[:n] {
			if e == 0 {
				return 0, false
			}
			if row := uint32(e) - 1; uint32(e>>32) == uint32(hash) {
				if id := mapped.Load(f.File, &t.ids[row]); mapped.Load(f.File, &t.digests[row]) == t.bind(*d, id) {
					return id, true
				}
			}
		}
		i = (i + n) % len(t.byKey)
	}
}

// Prefetch makes the coming lookups of these digests cheaper. One lookup is a
// chain of two loads, both of which miss the cache. This takes the first step
// for all the digests before the second, so that their misses overlap. It returns
// those that the segment seems to lack, in the same array.
func (f *SegmentFile) Prefetch(digests []*Digest) (others []*Digest) {
	t := &f.unverified
	var sum uint32
	for _, d := range digests {
		sum += uint32(t.byKey[t.home(d.hash())])
	}
	others = digests[:0]
	for _, d := range digests {
		others = append(others, d)
		for _, e := range t.byKey[t.home(d.hash()):] {
			if row := uint32(e) - 1; int(row) >= len(t.ids) { // as that of an empty place is
				break
			} else if uint32(e>>32) == uint32(d.hash()) {
				sum += uint32(t.ids[row]) + uint32(t.digests[row][0]) + uint32(t.digests[row][len(d)-1])
				others = others[:len(others)-1]
				break
			}
		}
	}
	runtime.KeepAlive(sum) // or the loads would be optimised away
	return others
}

func (s *Segment) appendKey(dst []byte, id ID) []byte {
	if row, ok := s.row(id); ok {
		for _, pair := range s.rows.at(row) {
			dst = append(dst, s.pairs.at(pair)...)
		}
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

func (s *Segment) pairName(pair uint32) string {
	name, _ := cutString(alias(s.pairs.at(pair)))
	return name
}

func (s *Segment) pairValue(pair uint32) string {
	_, value, _ := cutPair(alias(s.pairs.at(pair)))
	return value
}

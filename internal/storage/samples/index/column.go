package index

import (
	"encoding/binary"
	"math/bits"
	"sort"
	"time"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A column is the pairs of one name: lo to hi-1. A row's code in it is 0 if the row
// lacks that label, and otherwise the place of its pair, counted from 1.
type column struct{ lo, hi uint32 }

func (c column) values() int { return int(c.hi - c.lo) }

func (c column) codeBits() int { return bits.Len32(c.hi - c.lo) }

func (c column) pair(code uint32) uint32 { return c.lo + code - 1 }

func (s *Segment) column(name string) column {
	if s.names != nil {
		return s.names[name].column
	}
	if n, ok := s.nameNumber(name); ok {
		return s.nthColumn(n)
	}
	return column{}
}

func (s *Segment) nthColumn(n int) column { return column{s.byName.At(n), s.byName.At(n + 1)} }

// columnOf returns the column that has a pair.
func (s *Segment) columnOf(pair uint32) column {
	return s.nthColumn(sort.Search(s.byName.Len(), func(n int) bool { return s.byName.At(n) > pair }) - 1)
}

// nameNumber returns the place of a name in byName.
func (s *Segment) nameNumber(name string) (n int, ok bool) {
	if s.names != nil {
		known, ok := s.names[name]
		return known.number, ok
	}
	n = sort.Search(s.nameRanges.Len(), func(n int) bool { return s.pairName(s.byName.At(n)) >= name })
	return n, n < s.nameRanges.Len() && s.pairName(s.byName.At(n)) == name
}

// code reads a row's code from the file. That takes two sectors, which may lie anywhere.
func (s *Segment) code(c column, row uint32) uint32 {
	for _, pair := range s.rows.at(row) {
		if pair >= c.hi {
			break
		}
		if pair >= c.lo {
			return pair - c.lo + 1
		}
	}
	return 0
}

// packedCodes has every row's code in one column, in as few bits as the greatest takes.
type packedCodes struct {
	bytes []byte // with room to load a word at the last code
	width uint64
}

func (p *packedCodes) at(row uint32) uint32 {
	bit := uint64(row) * p.width
	return uint32(binary.LittleEndian.Uint64(p.bytes[bit/8:]) >> (bit % 8) & (1<<(p.width%64) - 1))
}

// keep keeps, in place, the rows that have one code. No branch waits for a code, so the misses of the processor's cache overlap.
func (p *packedCodes) keep(rows []uint32, code uint32) []uint32 {
	kept := uint64(0)
	for _, row := range rows {
		rows[kept] = row
		kept += (uint64(p.at(row)^code) - 1) >> 63
	}
	return rows[:kept]
}

const (
	rowTime     = 100 * time.Nanosecond // to read a code from the file
	postingTime = 2 * time.Nanosecond   // to pack one
)

// A codeReader gives the codes of one column.
type codeReader struct {
	column
	segment *Segment
	packed  *packedCodes // nil if they are read from the file
}

func (r *codeReader) at(row uint32) uint32 {
	if r.packed != nil {
		return r.packed.at(row)
	}
	return r.segment.code(r.column, row)
}

// codes returns a reader for about so many rows.
func (s *Segment) codes(c column, rows int) codeReader {
	size := s.packedBytes(c)
	need := Need{
		Key:     s.cacheKey(codesTable, c),
		Bytes:   int64(size),
		Making:  time.Duration(s.Len()) * postingTime,
		Without: time.Duration(rows) * rowTime,
	}
	return codeReader{c, s, Fetch(s.cache, need, func() (*packedCodes, int64) { return s.pack(c), int64(size) })}
}

func (s *Segment) packedBytes(c column) int { return s.Len()*c.codeBits()/8 + 8 }

// pack inverts a column's postings, which lie together in the file.
func (s *Segment) pack(c column) *packedCodes {
	p, l := &packedCodes{make([]byte, s.packedBytes(c)), uint64(c.codeBits())}, &s.postings
	code, left := uint32(0), 0 // postings of that code
	for rows := range l.items.Stream(new(mapped.Window), int(l.starts.At(int(c.lo))), int(l.starts.At(int(c.hi)))) {
		for _, row := range rows {
			for left == 0 {
				code++
				left = l.size(c.pair(code), c.pair(code)+1)
			}
			left--
			bit := uint64(row) * p.width
			word := p.bytes[bit/8:]
			binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|uint64(code)<<(bit%8))
		}
	}
	return p
}

func (s *Segment) label(name string) func(ID) string {
	c := s.column(name)
	if c.values() == 0 {
		return func(ID) string { return "" }
	}
	return s.labelBy(s.codes(c, 1))
}

func (s *Segment) labelBy(codes codeReader) func(ID) string {
	return func(id ID) string {
		if row, ok := s.row(id); ok {
			if code := codes.at(row); code != 0 {
				return s.pairValue(codes.pair(code))
			}
		}
		return ""
	}
}

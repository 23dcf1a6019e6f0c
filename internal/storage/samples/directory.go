package samples

import (
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A directory finds a series in a block, whose entries are in the order of their
// metrics and not of their ids. It is a bitmap of ids with ranks, so a search
// takes no longer in a larger block. It also says which series the block has at
// which times, and so the directories together are the shard's index of time.
type directory struct {
	ranking
	firsts mapped.Table[uint32] // each series' first entry, by rank
}

// A ranking numbers the series of a file in the order of their ids.
type ranking struct {
	bases mapped.Table[ID]            // the first id of each page that has a series, ascending
	pages mapped.Table[directoryPage] // beside bases
}

// A finger is where a search of a ranking ended: on a page, or in a gap between two. It answers for
// all ids of either without a look at the file. So series that began after the file's time, or ended before it, cost
// next to nothing. The zero value is ready.
type finger struct {
	from, ids uint64 // that it answers for
	directoryPage
	next int // the first page after those ids
}

type directoryPage struct {
	word       uint64 // a bit for each series of the page
	rank       uint32 // series in the pages before
	minT, maxT uint16 // of their samples, in ticks since the day began
}

// tickShift makes a tick about two seconds, so that a day's fit in 16 bits.
const tickShift = 11

// find returns a series' first entry, or -1.
func (d *directory) find(id ID, f *finger) int {
	if rank := d.rank(id, f); rank >= 0 {
		return int(d.firsts.At(int(rank)))
	}
	return -1
}

// findAll sets firsts to what find returns for each of some series, and reports whether it found any.
func (d *directory) findAll(ids []ID, firsts []int32, f *finger) bool {
	all := int32(-1)
	for i, id := range ids {
		if !f.has(id) {
			d.move(f, id)
		}
		firsts[i] = f.rankOf(id)
		all &= firsts[i]
	}
	if all < 0 {
		return false
	}
	for i, rank := range firsts {
		if rank >= 0 {
			firsts[i] = int32(d.firsts.At(int(rank)))
		}
	}
	return true
}

// rank counts the series before one, or returns -1 if the file lacks it.
func (r *ranking) rank(id ID, f *finger) int32 {
	if !f.has(id) {
		r.move(f, id)
	}
	return f.rankOf(id)
}

func (f *finger) has(id ID) bool { return uint64(id)-f.from < f.ids }

func (f *finger) rankOf(id ID) int32 {
	absent := int32(f.word>>(id%pageIDs)&1) - 1
	return int32(int(f.rank)+bits.OnesCount64(f.word&(bit(id)-1))) | absent
}

// move makes a finger answer for an id.
func (r *ranking) move(f *finger, id ID) {
	base := id &^ (pageIDs - 1)
	if uint64(id) < f.from {
		*f = finger{}
	}
	// The page is at the last of these places, unless pages are missing since the finger.
	from := f.next
	at := min(from+int((uint64(base)-f.from-f.ids)/pageIDs), r.bases.Len())
	if at == r.bases.Len() || r.bases.At(at) != base {
		at = from + sort.Search(at-from, func(i int) bool { return r.bases.At(from+i) >= base })
	}
	switch {
	case at == r.bases.Len():
		*f = finger{from: uint64(base), ids: 1 << 32, next: at}
	case r.bases.At(at) > base:
		*f = finger{from: uint64(base), ids: uint64(r.bases.At(at) - base), next: at}
	default:
		*f = finger{uint64(base), pageIDs, r.pages.At(at), at + 1}
	}
}

// words yields the pages that may have a sample in [mint, maxt], which must overlap the block.
func (b *leasedBlock) words(mint, maxt int64, yield func(ID, uint64) bool) bool {
	from, to := uint16((max(mint, b.minT)-b.day)>>tickShift), uint16((min(maxt, b.maxT)-b.day)>>tickShift)
	for i := range b.pages.Len() {
		if p := b.pages.At(i); p.minT <= to && from <= p.maxT && !yield(b.bases.At(i), p.word) {
			return false
		}
	}
	return true
}

// seriesIn returns the series that may have a sample in [mint, maxt] in any of
// some blocks and heads. It leaves out those from end on.
func seriesIn(blocks []*leasedBlock, heads []*head, mint, maxt int64, end ID) *index.Set {
	return index.NewSet(end, func(yield func(ID, uint64) bool) {
		for _, shared := range blocks {
			if b := *shared; b.overlaps(mint, maxt) && !b.words(mint, maxt, yield) {
				return
			}
		}
		for _, h := range heads {
			if h.overlaps(mint, maxt) && !h.words(yield) {
				return
			}
		}
	})
}

// sortByID sorts by the high halves of some numbers, and may return another list. It is a radix sort, which
// takes a fifth of the time of slices.Sort for the series of a shard.
func sortByID(scratch *mapped.Scratch, list []uint64) []uint64 {
	const digitBits, digits = 11, 1 << 11
	if len(list) < digits {
		slices.Sort(list)
		return list
	}
	sorted := mapped.Make[uint64](scratch, len(list))
	for shift, greatest := 32, slices.Max(list); greatest>>shift != 0; shift += digitBits {
		var places [digits]int
		for _, n := range list {
			places[n>>shift%digits]++
		}
		sum := 0
		for digit, count := range &places {
			places[digit], sum = sum, sum+count
		}
		for _, n := range list {
			place := &places[n>>shift%digits]
			sorted[*place] = n
			*place++
		}
		list, sorted = sorted, list
	}
	return list
}

// newDirectory takes the ids of a file's entries. It gives its pages their times if it has a block's entries.
func newDirectory(scratch *mapped.Scratch, ids []ID, entries []entry) (bases []ID, pages []directoryPage, firsts []uint32) {
	series := mapped.Make[uint64](scratch, len(ids))[:0] // each one's id above its first entry
	for at, id := range ids {
		if at == 0 || id != ids[at-1] {
			series = append(series, uint64(id)<<32|uint64(at))
		}
	}
	series = sortByID(scratch, series)
	firsts = mapped.Make[uint32](scratch, len(series))
	for rank, s := range series {
		id, first := ID(s>>32), uint32(s)
		if base := id &^ (pageIDs - 1); rank == 0 || base != bases[len(bases)-1] {
			bases = mapped.Append(scratch, bases, base)
			pages = mapped.Append(scratch, pages, directoryPage{rank: uint32(rank), minT: math.MaxUint16})
		}
		p := &pages[len(pages)-1]
		p.word, firsts[rank] = p.word|bit(id), first
		for at := int(first); at < len(entries) && ids[at] == id; at++ {
			mint, maxt := entries[at].times(0)
			p.minT, p.maxT = min(p.minT, uint16(mint>>tickShift)), max(p.maxT, uint16(maxt>>tickShift))
		}
	}
	return bases, pages, firsts
}

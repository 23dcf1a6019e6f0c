package samples

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/chunk"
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
	// groups is the file's own, and is made from bases when it is first needed. It takes 16 bytes for up to 4,096 ids.
	groups *atomic.Pointer[[]pageGroup]
}

// A pageGroup says which of 64 consecutive pages a ranking has, so that a page is found without a search of the file.
type pageGroup struct {
	word   uint64
	number uint32 // see groupOf
	before uint32 // pages in earlier groups
}

// groupOf numbers the groups from 1.
func groupOf(id ID) uint32 { return uint32(id/(64*pageIDs)) + 1 }

// A finger remembers the group and the page in which a search of a ranking ended, even if the file lacks them. So series
// that began after the file's time, or ended before it, cost next to nothing. The zero value is ready.
type finger struct {
	group pageGroup
	held  int32 // one more than the place of the page
	page  directoryPage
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

// rank counts the series before one, or returns -1 if the file lacks it.
func (r *ranking) rank(id ID, f *finger) int32 {
	ids, ranks := [...]ID{id}, [1]int32{}
	r.placeAll(ids[:], ranks[:], f)
	r.rankAll(ids[:], ranks[:], f)
	return ranks[0]
}

// placeAll sets where in pages each of some series would be, or -1, and reports whether there is any such page.
func (r *ranking) placeAll(ids []ID, places []int32, f *finger) bool {
	all, places := int32(-1), places[:len(ids)]
	for i, id := range ids {
		if groupOf(id) != f.group.number {
			f.group = r.group(groupOf(id))
		}
		places[i] = rankIn(f.group.word, f.group.before, uint(id/pageIDs))
		all &= places[i]
	}
	return all >= 0
}

// rankAll turns such places into the series' ranks, and reports whether the file has any of those.
func (r *ranking) rankAll(ids []ID, places []int32, f *finger) bool {
	all := int32(-1)
	for i, place := range places[:len(ids)] {
		if place < 0 {
			continue
		}
		if place+1 != f.held {
			f.page, f.held = r.pages.At(int(place)), place+1
		}
		places[i] = rankIn(f.page.word, f.page.rank, uint(ids[i]))
		all &= places[i]
	}
	return all >= 0
}

// rankIn adds to a count the bits of a word below number n%64, or returns -1 if that one is clear.
func rankIn(word uint64, before uint32, n uint) int32 {
	word <<= ^n & 63
	return (int32(before) + int32(bits.OnesCount64(word)) - 1) | ^int32(int64(word)>>63)
}

// group returns an empty one if the file has no such pages.
func (r *ranking) group(number uint32) pageGroup {
	if r.groups.Load() == nil {
		var groups []pageGroup
		for i := range r.bases.Len() {
			base := r.bases.At(i)
			if i == 0 || groups[len(groups)-1].number != groupOf(base) {
				groups = append(groups, pageGroup{number: groupOf(base), before: uint32(i)})
			}
			groups[len(groups)-1].word |= 1 << (base / pageIDs % 64)
		}
		r.groups.Store(new(slices.Clone(groups)))
	}
	groups := *r.groups.Load()
	if len(groups) == 0 {
		return pageGroup{number: number}
	}
	// These two bounds are equal unless groups are missing.
	last := len(groups) - 1
	from, through := max(last+int(number)-int(groups[last].number), 0), min(int(number)-int(groups[0].number), last)
	for from < through {
		if middle := (from + through) / 2; groups[middle].number < number {
			from = middle + 1
		} else {
			through = middle
		}
	}
	if from > through || groups[from].number != number {
		return pageGroup{number: number}
	}
	return groups[from]
}

// prefetchItems has the disk and the processor fetch some items of a table, and their checksums. A place may be -1.
func prefetchItems[T any](ahead *mapped.ReadAhead, t *mapped.Table[T], places []int32) {
	t.Want(ahead, places)
	items, sums := t.Unchecked()
	size := int(unsafe.Sizeof(*new(T)))
	chunk.PrefetchEach(items, places, 16*size)
	chunk.PrefetchEach(sums, places, size)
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
			if h.overlaps(mint, maxt) && !h.written.words(yield) {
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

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
	firstBase ID                          // of bases
	bases     mapped.Table[ID]            // the first id of each page that has a series, ascending
	pages     mapped.Table[directoryPage] // beside bases
	firsts    mapped.Table[uint32]        // each series' first entry, in the order of their ids
}

type directoryPage struct {
	word       uint64 // a bit for each series of the page
	rank       uint32 // series in the pages before
	minT, maxT uint16 // of their samples, in ticks since the day began
}

// tickShift makes a tick about two seconds, so that a day's fit in 16 bits.
const tickShift = 11

// find returns a series' first entry, or -1. page is where the last search ended.
func (d *directory) find(id ID, page *int) int {
	if rank := d.rank(id, page); rank >= 0 {
		return int(d.firsts.At(int(rank)))
	}
	return -1
}

// findAll sets firsts to what find returns for each of some series.
func (d *directory) findAll(ids []ID, firsts []int32, page *int) {
	for i, id := range ids {
		firsts[i] = d.rank(id, page)
	}
	for i, rank := range firsts {
		firsts[i] = int32(d.firsts.At(int(max(rank, 0)))) | rank>>31
	}
}

// rank counts the series before one, or returns -1 if the block lacks it.
func (d *directory) rank(id ID, page *int) int32 {
	base := id &^ (pageIDs - 1)
	at := int((base - d.firstBase) / pageIDs) // which is right unless pages are missing
	if at >= d.bases.Len() || d.bases.At(at) != base {
		if at = *page; d.bases.At(at) != base {
			if at = d.search(base, page); at < 0 {
				return -1
			}
		}
	}
	p := d.pages.At(at)
	absent := int32(p.word>>(id%pageIDs)&1) - 1 // not a branch, which would wait for the page
	return int32(int(p.rank)+bits.OnesCount64(p.word&(bit(id)-1))) | absent
}

// search leaves page at the last one that begins by base, and returns it if it begins there, or else -1.
func (d *directory) search(base ID, page *int) int {
	if d.bases.At(*page) > base {
		*page = 0
	}
	if *page += sort.Search(d.bases.Len()-*page-1, func(i int) bool { return d.bases.At(*page+1+i) > base }); d.bases.At(*page) != base {
		return -1
	}
	return *page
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

// newDirectory takes a block's entries, and their ids.
func newDirectory(scratch *mapped.Scratch, ids []ID, entries []entry) (bases []ID, pages []directoryPage, firsts []uint32) {
	series := mapped.Make[uint64](scratch, len(ids))[:0] // each one's id above its first entry
	for at, id := range ids {
		if at == 0 || id != ids[at-1] {
			series = append(series, uint64(id)<<32|uint64(at))
		}
	}
	slices.Sort(series)
	firsts = mapped.Make[uint32](scratch, len(series))
	for rank, s := range series {
		id, first := ID(s>>32), uint32(s)
		if base := id &^ (pageIDs - 1); rank == 0 || base != bases[len(bases)-1] {
			bases = mapped.Append(scratch, bases, base)
			pages = mapped.Append(scratch, pages, directoryPage{rank: uint32(rank), minT: math.MaxUint16})
		}
		p := &pages[len(pages)-1]
		p.word, firsts[rank] = p.word|bit(id), first
		for at := int(first); at < len(ids) && ids[at] == id; at++ {
			mint, maxt := entries[at].times(0)
			p.minT, p.maxT = min(p.minT, uint16(mint>>tickShift)), max(p.maxT, uint16(maxt>>tickShift))
		}
	}
	return bases, pages, firsts
}

package samples

import (
	"fmt"
	"math"
	"math/bits"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/native"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

var blockFormat = fmt.Sprintf("fanout block 9, chunk %d, histograms %d", chunk.Version, native.Version)

const blockSections = 10

const (
	hourMillis = 60 * 60 * 1000
	dayMillis  = 24 * hourMillis
)

// floorTo rounds t down to a multiple of unit, or to the least time if there is none.
func floorTo(t, unit int64) int64 {
	if floor := t - (t%unit+unit)%unit; floor <= t {
		return floor
	}
	return math.MinInt64
}

// A block is an immutable file of samples from one UTC day. The blocks of a
// day may overlap in time, but no two hold the same sample.
//
// The series of one metric lie side by side. A query nearly always names its
// metric, and so reads one stretch of the file, from the disk or from memory. See inBlockOrder.
type block struct {
	*mapped.File
	blockHeader
	thinned timeRange // in which the standbys' copies have been. It follows the header, unless it is empty
	series  int       // in the directory
	flush   int       // the count of flushes since Open when its newest sample was written

	claimed   bool              // see DB.claim
	purged    uint64            // 1 + the spans.forgetting as of which it has no forgotten series, or 0; only compaction uses it
	hasNoneOf *retention.Floors // that have retired none of its series; likewise

	pageGroups atomic.Pointer[[]pageGroup] // see ranking
	stretches  sync.Map                    // what stretchesFrom has returned
}

// A leasedBlock is a block as one read sees it. Its tables panic on damage: see mapped.Catch.
// They are for one goroutine, so whoever reads those of a View first copies the struct.
type leasedBlock struct {
	*block
	use  *mapped.Use
	data []byte // unverified
	directory
	entries mapped.Table[entry] // a series' are consecutive; its chunks of floats ascend in time, as do its runs of histograms
	ids     mapped.Table[ID]    // beside entries
}

func (b *block) read(lease *mapped.Lease) *leasedBlock {
	u, sums := lease.Use(b.File), b.Section(9)
	l := &leasedBlock{block: b, use: u, data: b.Section(0)}
	l.groups = &b.pageGroups
	l.entries = mapped.TableOf[entry](u, 1, &sums)
	l.bases = mapped.TableOf[ID](u, 2, &sums)
	l.pages = mapped.TableOf[directoryPage](u, 3, &sums)
	l.firsts = mapped.TableOf[uint32](u, 4, &sums)
	l.ids = mapped.TableOf[ID](u, 6, &sums)
	return l
}

type blockHeader struct {
	day, minT, maxT int64 // day is its first millisecond
	samples         int64
}

type entry struct {
	end        uint64 // in data; it starts where the entry before ends
	minT, maxT uint32 // after day, in the low timeBits; above those, minT has a size class and maxT has an offset in that class, and histogramRun
}

const (
	timeBits     = 27
	histogramRun = 1 << 31

	// A series has so many entries in a block only if it is very dense, or its histograms keep being reset.
	manyEntries = 256

	// A chunk ends at so many floats. So it is small when decoded, however densely its series was written.
	chunkFloats = 1<<15 - 1
	floatBytes  = 16 // decoded, with its time
)

// sizeClass rounds the bytes of a decoded entry up to a power of two. It is kept
// beside the times, so that a reader knows the cost before it touches the data.
func sizeClass(bytes int) uint32 { return uint32(bits.Len(uint(bytes))) << timeBits }

func (e entry) decodedBytes() int64 { return 1 << (e.minT >> timeBits) }

// sizeOffset places those bytes in their class, for estimates: 4 bits with a sign, which count
// sixteenths of a doubling from the middle.
func sizeOffset(bytes int) uint32 {
	middle := float64(bits.Len(uint(bytes))) - 0.5
	offset := min(math.Round(16*(math.Log2(float64(bytes))-middle)), 7)
	return uint32(int32(offset)&15) << timeBits
}

// estimatedBytes is within 5% of the decoded size, of which decodedBytes is only a bound.
func (e entry) estimatedBytes() float64 {
	offset := int32(e.maxT<<1) >> (timeBits + 1)
	return float64(e.decodedBytes()) * math.Exp2(float64(offset)/16-0.5)
}

func (e entry) times(day int64) (mint, maxt int64) {
	return day + int64(e.minT%(1<<timeBits)), day + int64(e.maxT%(1<<timeBits))
}

// nextEntry returns the next entry of the same series as number at, or -1.
func (b *leasedBlock) nextEntry(at int) int {
	if at+1 == b.ids.Len() || b.ids.At(at) != b.ids.At(at+1) {
		return -1
	}
	return at + 1
}

// stretchesFrom cuts a series' entries, from number at on, into stretches of one kind, which therefore
// ascend in time. It returns where each ends. They are few, since kinds change only every few MiB.
func (b *leasedBlock) stretchesFrom(at int) (ends []int) {
	if known, ok := b.stretches.Load(at); ok {
		return known.([]int)
	}
	for i := at; i >= 0; i = b.nextEntry(i) {
		if b.nextEntry(i) < 0 || (b.entries.At(i).maxT^b.entries.At(i+1).maxT)&histogramRun != 0 {
			ends = append(ends, i+1)
		}
	}
	b.stretches.Store(at, ends)
	return ends
}

func (h *blockHeader) overlaps(mint, maxt int64) bool { return max(h.minT, mint) <= min(h.maxT, maxt) }

// openBlock verifies the tables, so that damage to them is found before they are needed. The block is then idle.
func openBlock(path string) (_ *block, err error) {
	f, err := mapped.Open(path, blockFormat, blockSections)
	if err != nil {
		return nil, err
	}
	defer func() { idleUnlessFailed(f, err) }()
	for _, i := range [...]int{1, 2, 3, 4, 5, 6, 9} { // the first is data, and 7 and 8 are not read
		if err := f.VerifySection(i); err != nil {
			return nil, err
		}
	}
	defer mapped.Catch(debug.SetPanicOnFault(true), &err)
	thinned := timeRange{1, 0}
	if rest := mapped.Cast[timeRange](f.Section(5)[unsafe.Sizeof(blockHeader{}):]); len(rest) > 0 {
		thinned = mapped.Load(f, &rest[0])
	}
	return &block{
		File:        f,
		thinned:     thinned,
		series:      len(mapped.Cast[uint32](f.Section(4))),
		blockHeader: mapped.Load(f, &mapped.Cast[blockHeader](f.Section(5))[0]),
	}, nil
}

// idleUnlessFailed ends the opening of a file.
func idleUnlessFailed(f *mapped.File, err error) {
	if err != nil {
		f.Release()
	} else {
		f.Idle()
	}
}

// unchecked returns the data of the entries from first to last, which only a mapped.Window may read.
func (b *leasedBlock) unchecked(first, last int) []byte {
	return b.data[b.startOf(first):b.entries.At(last).end]
}

// startOf returns where an entry's data starts.
func (b *leasedBlock) startOf(at int) uint64 {
	if at == 0 {
		return 0
	}
	return b.entries.At(at - 1).end
}

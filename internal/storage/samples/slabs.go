package samples

import (
	"math/bits"
	"os"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

const (
	// smallSlabBytes is the most in a slab of a small head.
	smallSlabBytes = 512 << 10
	// A head that would fill so many huge pages has one for each slab. The samples of a scrape go to slots all over
	// the head, and with small pages each would also wait for the processor to walk its page tables.
	leastHugeSlabs = 4
)

// slabs is the memory of a head's slots and columns, outside the Go heap. Slots are numbered from 0. A value never changes.
type slabs struct {
	shift uint32   // each slab has 1<<shift slots; it is chosen with the first
	list  [][]byte // nil where no slot has been written
}

func (s *slabs) has(n uint32) bool {
	i := int(n >> (s.shift & 31))
	return i < len(s.list) && s.list[i] != nil
}

// slot takes the number of one that s has.
func (s *slabs) slot(n uint32) *slot {
	shift := s.shift & 31 // which spares the compiler's check for longer shifts
	return (*slot)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(s.list[n>>shift])), int(n&(1<<shift-1))*slotSize))
}

// with returns s and the slab of slot n, in a head that expects so many series. It calls makeRoom before it allocates.
func (s *slabs) with(n uint32, expected int, headBytes func() int64, makeRoom func(bytes int) error) (*slabs, error) {
	shift := s.shift
	if len(s.list) == 0 {
		most := smallSlabBytes
		if expected*usualSeriesBytes >= leastHugeSlabs*mapped.HugePage {
			most = mapped.HugePage
		}
		size := max(stepWithin(headBytes, int64(most)), int64(os.Getpagesize()))
		shift = uint32(bits.Len(uint(int(size)/slotSize)) - 1)
	}
	if err := makeRoom(slotSize << shift); err != nil {
		return nil, err
	}
	slab, err := mapped.Allocate(slotSize << shift)
	if err != nil {
		return nil, err
	}
	grown := &slabs{shift, make([][]byte, max(len(s.list), int(n>>shift)+1))}
	copy(grown.list, s.list)
	grown.list[n>>shift] = slab
	return grown, nil
}

func (s *slabs) free() {
	for _, slab := range s.list {
		if slab != nil {
			mapped.Free(slab)
		}
	}
}

package index

import (
	"math/rand/v2"
	"runtime"
)

// A digestTable is a list of digests that can be searched. A digest is a hash already, so this is
// quicker than a map: it hashes nothing, and a miss reads one cache line. The zero value is empty.
type digestTable struct {
	list []Digest
	// slots uses open addressing, and is at most half full. Each has half of a digest's hash, above its place in list + 1.
	slots []uint64
}

// add appends a digest. If the list has it already, find returns the new place from now on.
func (t *digestTable) add(d Digest) {
	if 2*len(t.list) >= len(t.slots) {
		t.grow()
	}
	slot := t.slotOf(&d)
	t.list = append(doubled(t.list, 1), d)
	*slot = d.hash()<<32 | uint64(len(t.list))
}

func (t *digestTable) find(d *Digest) (place uint32, found bool) {
	if len(t.list) == 0 {
		return 0, false
	}
	slot := *t.slotOf(d)
	return uint32(slot) - 1, slot != 0
}

func (t *digestTable) prefetch(digests []*Digest) {
	if len(t.slots) == 0 {
		return
	}
	var sum uint64
	for _, d := range digests {
		sum += t.slots[t.home(uint32(d.hash()))]
	}
	runtime.KeepAlive(sum) // or the loads would be optimised away
}

// slotOf returns the slot of a digest, or else the empty one that it would get.
func (t *digestTable) slotOf(d *Digest) *uint64 {
	half := uint32(d.hash())
	for i := t.home(half); ; i = (i + 1) & (len(t.slots) - 1) {
		if slot := t.slots[i]; slot == 0 || uint32(slot>>32) == half && t.list[uint32(slot)-1] == *d {
			return &t.slots[i]
		}
	}
}

// homeFactor is secret, so that no sender can choose series that crowd one part of a table.
var homeFactor = rand.Uint64() | 1

func (t *digestTable) home(half uint32) int {
	return int(uint64(half) * homeFactor >> 32 * uint64(len(t.slots)) >> 32)
}

func (t *digestTable) grow() {
	old := t.slots
	t.slots = make([]uint64, max(2*len(old), 16))
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		i := t.home(uint32(slot >> 32))
		for t.slots[i] != 0 {
			i = (i + 1) & (len(t.slots) - 1)
		}
		t.slots[i] = slot
	}
}

package route

import (
	"math/rand/v2"
	"sync/atomic"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A hint names a generation of some row. It is kept for a target, or for kin that are an exception within their target.
type hint uint32

const (
	generationBits      = 5
	mixed          hint = 1 << generationBits // the target has exceptions
	hintBits            = generationBits + 1

	// This fails to compile unless a hint can name any generation.
	_ = uint(1<<generationBits - placement.MostGenerations)
)

func (h hint) generation() int { return int(h &^ mixed) }

// hints is a lossy map from hashes to hints, of a fixed size. It takes no lock, and a look-up reads one cache line.
// An entry is a hint below 26 bits of its hash, so about one look-up in 4 million finds another's hint in a full line.
// A full line drops an entry at random. What is still in use then comes back, and the rest fades away.
type hints []hintLine

type hintLine [16]atomic.Uint32

const hintLineBytes = 64

func newHints(bytes int64) hints {
	h := make(hints, max(bytes/hintLineBytes, 1))
	mapped.PreferHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&h[0])), len(h)*hintLineBytes))
	return h
}

// find returns the line of a hash, the slot at which its search begins, and what marks its entry, which is never 0.
func (h hints) find(hash uint64) (line *hintLine, first, mark uint32) {
	return &h[(hash>>32)*uint64(len(h))>>32], uint32(hash), max(uint32(hash)>>hintBits, 1)
}

// touch brings a hash's line into the processor's cache. Nothing waits for that.
func (h hints) touch(hash uint64) {
	line, _, _ := h.find(hash)
	line[0].Load()
}

func (h hints) get(hash uint64) (_ hint, found bool) {
	line, first, mark := h.find(hash)
	for i := range uint32(len(line)) {
		switch entry := line[(first+i)%uint32(len(line))].Load(); {
		case entry>>hintBits == mark:
			return hint(entry % (1 << hintBits)), true
		case entry == 0:
			return 0, false
		}
	}
	return 0, false
}

func (h hints) put(hash uint64, value hint) {
	line, first, mark := h.find(hash)
	slot := &line[rand.IntN(len(line))]
	for i := range uint32(len(line)) {
		if s := &line[(first+i)%uint32(len(line))]; s.Load() == 0 || s.Load()>>hintBits == mark {
			slot = s
			break
		}
	}
	slot.Store(mark<<hintBits | uint32(value))
}

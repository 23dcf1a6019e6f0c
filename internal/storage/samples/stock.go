package samples

import (
	"time"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A stock is the slabs of a large head's successor, which are allocated beside the writer. The first entry after a cut
// writes to nearly all of them, and would otherwise wait for the kernel to find and clear each one (journal 334).
type stock struct {
	slabs
	done chan struct{}
}

// awaitsStock reports whether a cut that is due should wait for its stock, which it orders if need be.
// There is none in a hurry, or if memory is short.
func (db *DB) awaitsStock() bool {
	h := db.writer.head
	if h.stock == nil {
		shift := h.slabs.Load().shift
		count := h.used >> shift
		bytes := int64(count) * mapped.HugePage
		if slotSize<<shift != mapped.HugePage || count < leastHugeSlabs || !h.calm() || !db.options.Memory.Reserve(bytes) {
			return false
		}
		h.charge(bytes)
		h.stock = &stock{slabs{shift, make([][]byte, count)}, make(chan struct{})}
		go h.stock.fill()
	}
	select {
	case <-h.stock.done:
		return false
	default:
		return true
	}
}

func (s *stock) fill() {
	defer close(s.done)
	for i := range s.list {
		s.list[i], _ = mapped.Allocate(mapped.HugePage) // The writer tries again for any that is missing.
	}
}

// passStock gives a successor that has not been written to the stock, if there is one.
func (h *head) passStock(to *head) {
	if s := h.stock; s != nil {
		<-s.done
		h.stock = nil
		bytes := int64(len(s.list)) * mapped.HugePage
		h.charge(-bytes)
		to.charge(bytes)
		to.slabs.Store(&s.slabs)
	}
}

func (s *stock) discard() {
	if s != nil {
		<-s.done
		s.free()
	}
}

// charge notes memory of the head's that has been reserved already.
func (h *head) charge(bytes int64) {
	h.granted += bytes
	h.allocated += bytes
}

func (h *head) calm() bool { return time.Since(h.began) >= calmHeadAge }

package samples

import (
	"errors"
	"math"
	"unsafe"
)

// This file is how the writer adds a float to the end of a series' chain of slots.

const (
	// chainSlots is how many slots a series may have. It needs several if it is scraped more often than most, or if scrapes fail.
	chainSlots = 8
	// So many of those may be begun for the sake of a stale marker, which would otherwise make its slot's column raw.
	markerSlots = 5
)

var errOutOfSlots = errors.New("the shard has too many samples in memory, since they cannot be flushed")

// A tip is the writer's record of a series' last slot, and of the last sample in that.
type tip struct {
	value float64
	span  uint32 // from the slot's first time
	slot  uint32 // its number
}

// addToChain stores a float at the end of a series' slots, and reports whether it could.
func (h *head) addToChain(first *slot, end *tip, t int64, v float64, makeRoom func(bytes int) error) (bool, error) {
	s := h.slabs.Load().slot(end.slot)
	st := s.load()
	if st.len() == 0 {
		h.begin(s, end, t, v)
		return true, nil
	}
	if t <= s.firstT+int64(end.span) {
		return false, nil
	}
	next := h.place(h.slabs.Load(), s, end, t, v)
	if next == 0 {
		slots := 0
		for range h.chain(first) {
			slots++
		}
		if !h.hasRoom(st, uint64(t-s.firstT)) || slots < markerSlots && markerFlag(v) != markerFlag(end.value) {
			if slots == chainSlots {
				return false, nil
			}
			return true, h.continueChain(s, end, t, v, makeRoom)
		}
		if err := h.widen(s, end, t, v, makeRoom); err != nil {
			return false, err
		}
		next = h.place(h.slabs.Load(), s, end, t, v)
	}
	h.show(s, end, next, t, v)
	return true, nil
}

// begin stores the first sample of a slot.
func (h *head) begin(s *slot, end *tip, t int64, v float64) {
	s.firstT, s.firstV, end.span = t, v, 0
	h.show(s, end, s.load()|markerFlag(v)+1, t, v)
}

func (h *head) continueChain(s *slot, end *tip, t int64, v float64, makeRoom func(bytes int) error) error {
	n, err := h.take(1, makeRoom)
	if err != nil {
		return err
	}
	end.slot = n
	h.begin(h.numbered(n+1), end, t, v)
	releaseUint32(&s.next, n+1)
	return nil
}

// hasRoom reports whether a slot that is not empty could take a sample so long after its first, were its columns wide enough.
func (h *head) hasRoom(st slotState, span uint64) bool {
	return st.len() < h.capacity && span <= longestSpan && (st.len() > 1 || span <= longestInterval)
}

// place writes a later sample into a slot's columns, and returns the state that would show it. It returns 0 if the slot is empty, or
// the sample does not fit. Nearly every sample comes this way, so it is one function.
func (h *head) place(slabs *slabs, s *slot, end *tip, t int64, v float64) slotState {
	st, span := s.load(), uint64(t-s.firstT)
	n := st.len()
	if n == 0 || !h.hasRoom(st, span) {
		return 0
	}
	if n == 1 {
		st |= slotState(span) << intervalShift
	}
	// Which way these tests go follows no pattern from one series to the next, so none is a branch.
	values, bits, change := column(s.values.Load()), math.Float64bits(v), int64(v)-int64(end.value)
	w := values.width()
	ifRaw := -oneIf(w == rawWidth)
	if ifRaw|oneIf(bits == math.Float64bits(end.value))|oneIf(w != noWidth)&oneIf(isInteger(v))&oneIf(w.holds(change)) == 0 {
		return 0
	}
	late := int64(span) - int64(end.span) - st.interval()
	if times := column(s.times.Load()); times == 0 && late != 0 || times != 0 && !slabs.items(times).agree(n, late) {
		return 0
	}
	// A column begins as zeros, so half of all samples need not touch theirs. Those add their 0 to the slot, which is at hand.
	item := (bits&ifRaw | uint64(change)&^ifRaw) & w.mask()
	ifAny := -uint32(oneIf(item != 0))
	word, shift := items{unsafe.Pointer(slabs.slot(uint32(values>>widthBits)&ifAny | end.slot&^ifAny)), w}.word(n & int(ifAny))
	*word |= item << shift
	return (st | markerFlag(v) | hasDrop*slotState(oneIf(!(v >= end.value)))) + 1
}

// oneIf compiles to no branch.
func oneIf(is bool) uint64 {
	if is {
		return 1
	}
	return 0
}

// show lets readers see the sample that has just been placed.
func (h *head) show(s *slot, end *tip, st slotState, t int64, v float64) {
	releaseUint32(&s.state, uint32(st))
	end.value, end.span = v, uint32(t-s.firstT)
	h.reached[st&countMask]++
}

// The series of one target have the same times, so they share a column of times for as long as they agree. Its item 0 is
// the number of the last item that any of them has set.

// agree reports whether item n of a column of times is x, which it sets if no series has yet.
func (c items) agree(n int, x int64) bool {
	if int64(n) <= c.at(0) {
		return c.at(n) == x
	}
	if !c.width.holds(x) {
		return false
	}
	c.set(0, int64(n))
	c.set(n, x)
	return true
}

// widen gives a slot that has room the columns into which a sample can be placed.
func (h *head) widen(s *slot, end *tip, t int64, v float64, makeRoom func(bytes int) error) error {
	var f slotFloats
	f.readFrom(h, s)
	if late := t - s.firstT - int64(end.span) - f.interval(); f.len() > 1 && (f.times.width != noWidth || late != 0) {
		if f.times.width == noWidth || !f.times.agree(f.len(), late) {
			c, err := h.timesWith(&f, t, late, makeRoom)
			if err != nil {
				return err
			}
			releaseUint32(&s.times, uint32(c))
		}
	}
	w := valuesWidth(f.values.width, end.value, v)
	if w == f.values.width {
		return nil
	}
	c, values, err := h.newColumn(w, makeRoom)
	if err != nil {
		return err
	}
	if w == rawWidth {
		f.decode(math.MinInt64, math.MaxInt64, h.scratch[:0], itemsOf[float64](values, f.len())[:0])
	} else {
		values.copyFrom(f.values, f.len())
	}
	releaseUint32(&s.values, uint32(c))
	return nil
}

// valuesWidth returns the width that a column of values needs for v to follow last.
func valuesWidth(now width, last, v float64) width {
	switch change := int64(v) - int64(last); {
	case math.Float64bits(v) == math.Float64bits(last):
		return now
	case !isInteger(v) || !isInteger(last) || !int32Width.holds(change):
		return rawWidth
	case now.holds(change):
		return now
	default: // The next changes will be of about that size, and the memory of a column that is replaced is lost until the cut.
		return min(widthFor(change+change/2), int32Width)
	}
}

// timesWith returns a column with a slot's times, and one more item for a sample at t. As a rule, another series
// of the same scrape has just needed the same.
func (h *head) timesWith(f *slotFloats, t, late int64, makeRoom func(bytes int) error) (column, error) {
	n, made := f.len(), &h.madeTimes[uint64(t)%uint64(len(h.madeTimes))]
	other := h.slabs.Load().items(*made)
	same := other.at(0) >= int64(n) && other.at(n) == late
	for i := 1; same && i < n; i++ {
		same = other.at(i) == f.times.at(i)
	}
	if same {
		return *made, nil
	}
	c, times, err := h.newColumn(max(f.times.width, widthFor(late), int8Width), makeRoom)
	if err != nil {
		return 0, err
	}
	times.copyFrom(f.times, n)
	times.agree(n, late)
	*made = c
	return c, nil
}

// copyFrom takes the items of so many samples. Neither column is raw.
func (c items) copyFrom(old items, samples int) {
	for i := 1; i < samples && old.width != noWidth; i++ {
		c.set(i, old.at(i))
	}
}

func (h *head) newColumn(w width, makeRoom func(bytes int) error) (column, items, error) {
	n, err := h.take(w.slotsFor(h.capacity), makeRoom)
	if err != nil {
		return 0, items{}, err
	}
	h.columns[w]++
	c := column(n<<widthBits) | column(w)
	return c, h.slabs.Load().items(c), nil
}

// take gives out and maps so many slots in a row, in a head that has a slab. It returns the number of the first.
func (h *head) take(slots int, makeRoom func(bytes int) error) (uint32, error) {
	n, count, shift := h.reserved, uint32(slots), h.slabs.Load().shift
	if count%2 == 0 {
		n += n % 2 // which begins a cache line
	}
	if last := n + count - 1; n>>shift != last>>shift {
		n = last >> shift << shift
	}
	if n+count > mostSlots {
		return 0, errOutOfSlots
	}
	if err := h.allocate(n, slots, makeRoom); err != nil {
		return 0, err
	}
	h.reserved = n + count
	return n, nil
}

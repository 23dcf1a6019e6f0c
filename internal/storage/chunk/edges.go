package chunk

import (
	"math/bits"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// edges are the starts, or the ends, of all windows. They are evenly spaced times, each of which needs
// the last sample at or before it, or the first one after it. They are resolved in order, run by run,
// in three steps. locate computes the slots of all edges in the run, fetch reads their values, and
// mend looks again at the few whose slot locate could only guess.
type edges struct {
	*Samples
	steps.Grid      // their times
	done       int  // edges settled so far
	markers    bool // stale markers count as samples

	sweep sweep // of the edges from done on that are in the run at hand
}

// minSweep is the fewest edges in a run for which a sweep beats looking each one up.
const minSweep = 3

func (s *edges) reset(m *Samples, times steps.Grid) {
	if n := times.Len; len(m.T) != n {
		m.T, m.V, m.Rank = padded(m.T, n), padded(m.V, n), padded(m.Rank, n)
	}
	s.Samples, s.Grid, s.done = m, times, 0
}

// lanes is how many edges the vector code takes at once. It finishes its last vector, and so may
// write to edges that are not settled yet, or past them all.
const lanes = 8

func padded[T any](s []T, n int) []T { return resize(s, n+lanes)[:n] }

func (s *edges) set(i int, m sample) { s.T[i], s.V[i], s.Rank[i] = m.t, m.v, m.rank }

// fill settles the edges below to with m.
func (s *edges) fill(to int, m sample) {
	for ; s.done < to; s.done++ {
		s.set(s.done, m)
	}
}

// walk settles the edges from the first of some samples to just before the last.
func (s *edges) walk(ts []int64, vs []float64, rank int64) {
	next := 1
	for to := s.Before(ts[len(ts)-1]); s.done < to; s.done++ {
		for edge := s.At(s.done); ts[next] <= edge; {
			next++
		}
		i := next
		if s.sweep.after == 0 {
			i--
		}
		s.set(s.done, sample{ts[i], vs[i], rank + int64(i)})
	}
}

// A sweep is some edges inside one run, from its first sample to just before its last.
type sweep struct {
	x, step int64 // the first edge, counted from the run's origin, and the distance to the next
	after   int64 // 1 if the sample after each edge is wanted, else 0
	rank    int64 // of the run's first sample

	// These are the results, for each edge. Where its bit in doubts is set, the slot is only near.
	slots, ts, ranks []int64
	doubts           []uint64
	lates            []uint64 // scratch: a bit for each edge whose slot is one of a few late ones
}

// locate starts on the edges below to, which lie from r's first sample to just before its last.
func (s *edges) locate(r *run, to int, rank int64) {
	w, n := &s.sweep, to-s.done
	if n < minSweep || r.interval == 0 {
		for w.slots, w.doubts = w.slots[:0], w.doubts[:0]; s.done < to; s.done++ {
			s.lookUp(r, s.done, rank)
		}
		return
	}
	if cap(w.slots) < n+lanes {
		w.slots, w.doubts, w.lates = make([]int64, s.Len+lanes), make([]uint64, s.Len/64+1), make([]uint64, s.Len/64+1)
	}
	w.x, w.step, w.rank = s.At(s.done)-r.origin, s.Step, rank
	w.slots, w.doubts, w.ts, w.ranks = w.slots[:n], w.doubts[:(n+63)/64], s.T[s.done:to], s.Rank[s.done:to]
	r.locate(w)
}

// values returns where the values of the located edges go.
func (s *edges) values() []float64 { return s.V[s.done : s.done+len(s.sweep.slots)] }

// mend finishes the located edges, and leaves no doubts.
func (s *edges) mend(r *run, rank int64) {
	from := s.done
	s.done += len(s.sweep.slots)
	for word, doubts := range s.sweep.doubts {
		for s.sweep.doubts[word] = 0; doubts != 0; doubts &= doubts - 1 {
			if i := from + 64*word + bits.TrailingZeros64(doubts); i < s.done {
				s.lookUp(r, i, rank)
			}
		}
	}
}

// lookUp settles one edge with no assumptions.
func (s *edges) lookUp(r *run, i int, rank int64) {
	if slot := r.slotAt(s.At(i)); s.sweep.after != 0 {
		s.set(i, r.sample(slot+1, 1, rank, false))
	} else {
		s.set(i, r.sample(slot, -1, rank, s.markers))
	}
}

// locatePortable fills w's results. It is in doubt where an edge wants a hole, or may lie between
// the due time and the real time of one of a few late slots.
func (r *run) locatePortable(w *sweep) {
	r.locateDue(w)
	switch {
	case r.flags&allLate != 0:
		r.addAllLate(w)
	case r.flags&someLate != 0:
		r.addSomeLate(w)
	}
	rank, i := w.rank, 0
	for h := range r.holeCount() {
		hole := int64(r.hole(h).slot())
		for i += rankBelow(hole, w.slots[i:], w.ranks[i:], rank); i < len(w.slots) && w.slots[i] == hole; i++ {
			w.ranks[i] = rank + hole
			w.doubt(i)
		}
		if rank--; i == len(w.slots) {
			return
		}
	}
	rankBelow(maxSlots, w.slots[i:], w.ranks[i:], rank)
}

func (w *sweep) doubt(i int) { w.doubts[i/64] |= 1 << (i & 63) }

// locateDue finds slots and times as if every scrape had been punctual.
func (r *run) locateDue(w *sweep) {
	interval, origin, ts := r.interval, r.origin, w.ts
	slot, into := w.x/interval+w.after, w.x%interval
	whole, more := w.step/interval, w.step%interval
	slots := w.slots[:len(ts)]
	for i := range ts {
		slots[i], ts[i] = slot, origin+slot*interval
		into += more - interval
		short := into >> 63 // -1 if the remainders do not add up to a slot
		slot, into = slot+whole+1+short, into+interval&short
	}
}

// addAllLate makes due times real, and takes the slot before where an edge came before its scrape.
func (r *run) addAllLate(w *sweep) {
	edge := r.origin + w.x + w.after*r.interval // ahead of the due time by as much as it is into its slot
	if r.slack() >= 8 {
		w.addAllLate(r, edge)
		return
	}
	for i, due := range w.ts {
		slot := int(w.slots[i])
		if into := edge - due; into < r.maxLate && into < int64(r.late.at(slot-int(w.after))) {
			slot, due = slot-1, due-r.interval
		}
		w.slots[i], w.ts[i], edge = int64(slot), due+int64(r.late.at(slot)), edge+w.step
	}
}

// addAllLate is the run's for one with slack. It has no branch, since a pusher's edges fall on either side at random.
func (w *sweep) addAllLate(r *run, edge int64) {
	list, width, mask, ts := r.late.bytes, r.late.width, lowBits[uint8(r.late.width)], w.ts
	slots, interval, step, after := w.slots[:len(ts)], r.interval, w.step, w.after
	for i, due := range ts {
		slot := slots[i]
		early := (edge - due - int64(bitsAt(list, uint(slot-after)*width)&mask)) >> 63
		slots[i], ts[i] = slot+early, due-interval&early+int64(bitsAt(list, uint(slot+early)*width)&mask)
		edge += step
	}
}

func (r *run) addSomeLate(w *sweep) {
	edge := r.origin + w.x + w.after*r.interval
	for i, due := range w.ts {
		slot := int(w.slots[i])
		if edge-due < r.maxLate && r.isLate(slot-int(w.after)) {
			w.doubt(i)
		} else if r.isLate(slot) {
			w.ts[i] = r.time(slot)
		}
		edge += w.step
	}
}

// rankBelow ranks the slots before the given one, and returns how many there are.
//
//go:noinline // inlined, its loop spills registers
func rankBelow(limit int64, slots, ranks []int64, rank int64) int {
	ranks = ranks[:len(slots)]
	for i, slot := range slots {
		if slot >= limit {
			return i
		}
		ranks[i] = rank + slot
	}
	return len(slots)
}

// fetchPortable fills vs with the values in some slots. It opens a frame once for all the
// neighbours that share it.
func (r *run) fetchPortable(slots []int64, vs []float64) {
	vs = vs[:len(slots)]
	for i := 0; i < len(slots); {
		f := slots[i] >> frameShift
		anchor, planes, bias := r.values.frame(int(f))
		for ; i < len(slots) && slots[i]>>frameShift == f; i++ {
			j := slots[i] & (frameLen - 1)
			vs[i] = toFloat(anchor+sumBefore(planes, int(j))-bias*j, r.divisor)
		}
	}
}

// quickerToDecode reports whether to decode a span of slots, of which some are wanted. Fetching one value takes as
// long as decoding so many slots, plus one for each byte that a slot takes.
func (r *run) quickerToDecode(span, wanted, slotsPerValue int) bool {
	return wanted >= frameLen/2 && span < wanted*(slotsPerValue+len(r.values.planes)/r.slots)
}

// located returns the first and the last slot of the located edges, and how many those are.
func (k *Seeker) located() (from, last, wanted int) {
	from = maxSlots
	for _, slots := range [...][]int64{k.first.sweep.slots, k.last.sweep.slots} {
		if len(slots) > 0 {
			from, last, wanted = min(from, int(slots[0])), max(last, int(slots[len(slots)-1])), wanted+len(slots)
		}
	}
	return from, last, wanted
}

// fetchByDecoding gives the located edges their values, and says so, if it is quicker to decode all
// that lies between them.
func (k *Seeker) fetchByDecoding(r *run, slotsPerValue int) bool {
	from, last, wanted := k.located()
	if !r.quickerToDecode(last-from, wanted, slotsPerValue) {
		return false
	}
	k.vs = resize(k.vs, last+1-from)
	r.readValues(from, k.vs)
	for _, s := range [...]*edges{&k.first, &k.last} {
		vs, decoded := s.values(), k.vs
		for i, slot := range s.sweep.slots[:len(vs)] {
			vs[i] = decoded[int(slot)-from]
		}
	}
	return true
}

// fetchPlain gives the located edges their values, without vector instructions.
func (k *Seeker) fetchPlain(r *run) {
	if !k.fetchByDecoding(r, 3) {
		r.fetchPortable(k.first.sweep.slots, k.first.values())
		r.fetchPortable(k.last.sweep.slots, k.last.values())
	}
}

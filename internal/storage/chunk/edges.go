package chunk

import (
	"encoding/binary"

	"github.com/fanoutdb/fanout/internal/base/steps"
)

// edges are the starts, or the ends, of all windows: evenly spaced times, each of which needs the last sample at
// or before it, or the first one after it. Edges are settled in order, as the pieces go by.
type edges struct {
	*Samples
	steps.Grid      // their times
	done       int  // edges settled so far
	after      bool // the first sample after each edge is wanted
	markers    bool // stale markers count as samples
}

// minSweep is the fewest edges in a run for which a sweep beats looking each one up.
const minSweep = 3

func (s *edges) reset(m *Samples, times steps.Grid) {
	if n := times.Len; len(m.T) != n {
		m.T, m.V, m.Rank = resize(m.T, n), resize(m.V, n), resize(m.Rank, n)
	}
	s.Samples, s.Grid, s.done = m, times, 0
}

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
		if !s.after {
			i--
		}
		s.set(s.done, sample{ts[i], vs[i], rank + int64(i)})
	}
}

// seek settles the edges below to, which lie from r's first sample to just before its last.
// It sweeps them as if every scrape had been punctual, and then mends the few where one was not.
func (s *edges) seek(r *run, to int, rank int64) {
	from := s.done
	s.done = to
	if to-from < minSweep || r.interval == 0 {
		for i := from; i < to; i++ {
			s.lookUp(r, i, rank)
		}
		return
	}
	lead := int64(0) // from an edge to a time in the slot that it wants
	if s.after {
		lead = r.interval
	}
	r.sweep(s.At(from)+lead-r.origin, s.Step, rank, s.T[from:to], s.V[from:to], s.Rank[from:to])
	if r.maxLate > 0 {
		s.mendLate(r, from, to, rank)
	}
	for h := range r.holeCount() {
		due := r.due(r.hole(h).slot()) - lead
		for i := max(from, s.Before(due)); i < to && s.At(i) < due+r.interval; i++ {
			s.lookUp(r, i, rank)
		}
	}
}

// mendLate corrects swept times, and the edges that fell between a slot's due and real times.
func (s *edges) mendLate(r *run, from, to int, rank int64) {
	// An edge is safe if it is past the latest that the slot before it can be.
	safe := r.maxLate
	if s.after {
		safe -= r.interval
	}
	counted, item := 0, 0 // a slot, and how many before it are late
	for i := from; i < to; i++ {
		ts, ranks := s.T[i:to], s.Rank[i:to]
		if r.flags&allLate != 0 {
			i += addLate(ts, ranks, rank, s.At(i)-safe, s.Step, r.late)
		} else {
			i += untilLate(ts, ranks, rank, s.At(i)-safe, s.Step, r.lateSlots)
		}
		switch {
		case i == to:
		case s.At(i)-safe < s.T[i] || r.flags&allLate != 0:
			s.lookUp(r, i, rank)
		default:
			slot := int(s.Rank[i] - rank)
			counted, item = slot, item+r.countLate(counted, slot)
			s.T[i] += int64(r.late.at(item))
		}
	}
}

// addLate makes due times real, until one is after its limit, and returns how many it changed.
//
//go:noinline // inlined, its loop spills registers
func addLate(ts, ranks []int64, rank, limit, step int64, late packed) int {
	ranks, mask := ranks[:len(ts)], lowBits[uint8(late.width)]
	for i, due := range ts {
		bit := uint(ranks[i]-rank) * late.width
		if due > limit || bit>>3+8 > uint(len(late.bytes)) {
			return i
		}
		ts[i], limit = due+int64(binary.LittleEndian.Uint64(late.bytes[bit>>3:bit>>3+8])>>(bit&7)&mask), limit+step
	}
	return len(ts)
}

// untilLate counts the due times before the first that is after its limit, or whose slot is late.
//
//go:noinline // inlined, its loop spills registers
func untilLate(ts, ranks []int64, rank, limit, step int64, lateSlots []byte) int {
	ranks = ranks[:len(ts)]
	for i, due := range ts {
		if slot := uint(ranks[i] - rank); due > limit || lateSlots[slot>>3]&(1<<(slot&7)) != 0 {
			return i
		}
		limit += step
	}
	return len(ts)
}

// lookUp settles one edge with no assumptions.
func (s *edges) lookUp(r *run, i int, rank int64) {
	if slot := r.slotAt(s.At(i)); s.after {
		s.set(i, r.sample(slot+1, 1, rank, false))
	} else {
		s.set(i, r.sample(slot, -1, rank, s.markers))
	}
}

// sweepPortable reports, for the times origin+x, origin+x+step and so on, the slot that was due
// last (or the run's last slot): its due time, its value and its number plus rank.
func (r *run) sweepPortable(x, step, rank int64, ts []int64, vs []float64, ranks []int64) {
	interval, last := r.interval, int64(r.slots-1)
	slot, into := x/interval, x%interval
	slots, more := step/interval, step%interval
	ranks = ranks[:len(ts)]
	for i := range ts {
		at := min(slot, last)
		ts[i], ranks[i] = r.origin+at*interval, rank+at
		into += more - interval
		short := into >> 63 // -1 if the remainders do not add up to a slot
		slot, into = slot+slots+1+short, into+interval&short
	}
	r.valuesAt(ranks, rank, vs)
}

// valuesAt fills vs with the values in some slots, given as their numbers plus rank. It opens a
// frame once for all the neighbours that share it.
func (r *run) valuesAt(ranks []int64, rank int64, vs []float64) {
	vs = vs[:len(ranks)]
	for i := 0; i < len(ranks); {
		f := (ranks[i] - rank) >> frameShift
		anchor, planes, bias := r.values.frame(int(f))
		for first := rank + f<<frameShift; i < len(ranks) && uint64(ranks[i]-first) < frameLen; i++ {
			j := ranks[i] - first
			vs[i] = toFloat(anchor+sumBefore(planes, int(j))-bias*j, r.divisor)
		}
	}
}

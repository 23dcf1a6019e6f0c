package samples

import (
	"iter"
	"math/bits"
)

// A series is active if it has been marked in this period or in the last. The
// writer marks series, and says when a period ends. Marks are part of a
// checkpoint, and only the writer may call the methods of DB in this file.

// marks has a bit for each series of a page. Only series that are alive have one set.
type marks struct{ current, previous uint64 }

func (m marks) active() uint64 { return m.current | m.previous }

// Renew marks a series if it is active. It reports whether the series is idle
// instead: it exists, and only Activate will mark it.
func (db *DB) Renew(id ID) (idle bool) {
	p := db.writer.spans.table.page(id)
	if p == nil {
		return false
	}
	if p.marks.active()&bit(id) != 0 {
		p.marks.current |= bit(id)
		return false
	}
	return p.alive.Load()&bit(id) != 0
}

// Activate marks a series that is idle. A new series is.
func (db *DB) Activate(id ID) {
	s := db.writer.spans
	s.table.page(id).marks.current |= bit(id)
	s.active.Add(1)
}

// EndPeriod makes idle the series that have not been marked since the last call.
func (db *DB) EndPeriod() {
	s := db.writer.spans
	for _, p := range s.table.pages() {
		s.setMarks(p, marks{previous: p.marks.current})
	}
}

func (s *spans) setMarks(p *spanPage, m marks) {
	if change := bits.OnesCount64(m.active()) - bits.OnesCount64(p.marks.active()); change != 0 {
		s.active.Add(int64(change))
	}
	p.marks = m
}

// A Population is a set of series that a limit may apply to.
type Population uint8

const (
	ActiveSeries Population = iota
	StoredSeries            // active or idle
	Populations             // one more than the last
)

func (p Population) String() string { return [...]string{"active", "stored"}[p] }

// Count returns the size of a population.
func (db *DB) Count(of Population) int64 {
	if of == ActiveSeries {
		return db.writer.spans.active.Load()
	}
	return db.writer.spans.count.Load()
}

// Members yields the series of a population, in order.
func (db *DB) Members(of Population) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for base, p := range db.writer.spans.table.pages() {
			word := p.alive.Load()
			if of == ActiveSeries {
				word = p.marks.active()
			}
			for id := range members(base, word) {
				if !yield(id) {
					return
				}
			}
		}
	}
}

// Expiring yields the series that Expire would forget if it deleted the samples before some time.
func (db *DB) Expiring(deleteBefore int64) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		if deleteBefore <= db.writer.deleted {
			return
		}
		for id := range db.Members(StoredSeries) {
			if _, last, _ := db.writer.spans.get(id); last < deleteBefore && !yield(id) {
				return
			}
		}
	}
}

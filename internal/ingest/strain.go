package ingest

import (
	"sync"
	"time"
)

const (
	// Strain is measured over a spell of at least so long, and of so many requests. A spell that takes longer than longestSpell says nothing.
	shortestSpell, spellRequests, longestSpell = 250 * time.Millisecond, 3, 5 * time.Second
	// Writes are starved if one takes longer than slowWrite, while goroutines wait longer than longCoreWait for a core.
	slowWrite, longCoreWait = 500 * time.Millisecond, 5 * time.Millisecond
	// coreWaitsOfAWrite is about how often a request goes through Go's run queue.
	coreWaitsOfAWrite = 32
)

// A strain is how senders' requests have lately fared on one query node.
//
// A request goes through Go's run queue dozens of times, and that queue knows no priorities. Most senders use
// all query nodes in turn, with a bounded number of requests in flight. So one node that is short of cores soon holds
// all of those, and sets everybody's pace (journal 357). Such a node hands requests off, and has its reads give way.
type strain struct {
	took     time.Duration // on average; 0 if the node has had too few to tell
	coreWait time.Duration // the mean time from when a goroutine is ready until it runs, with its part of the wait for a turn (cores.go)
}

// A strainMeter costs nothing while no request comes.
type strainMeter struct {
	coreWaits func() (uint64, time.Duration)

	mu       sync.Mutex
	last     strain
	spell    spell
	underWay int // requests
	waiting  int // those of them that wait for a turn
	notedAt  time.Time
}

type spell struct {
	began  time.Time
	waits  uint64        // before it began
	waited time.Duration // likewise
	events int           // two for each request
	took   time.Duration // the time that all requests have spent in it. So those that are stuck count at once
	queued time.Duration // the part of that in which they have waited for turns
	slow   bool          // a timely request that ended in it took over slowWrite
}

// noteTimely follows a request of timely samples.
func (m *strainMeter) noteTimely(took time.Duration) {
	if took > slowWrite {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.spell.slow = true
	}
}

// noteWaiting changes the number of requests that wait for a turn.
func (m *strainMeter) noteWaiting(change int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advance(time.Now())
	m.waiting += change
}

func (m *strainMeter) advance(now time.Time) {
	m.spell.took += time.Duration(m.underWay) * now.Sub(m.notedAt)
	m.spell.queued += time.Duration(m.waiting) * now.Sub(m.notedAt)
	m.notedAt = now
}

// note changes the number of requests that are under way. If that ends a spell, it also reports whether writes were starved in it.
func (m *strainMeter) note(change int) (ended, starved bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.spell.events++
	m.advance(now)
	m.underWay += change
	s := m.spell
	if s.events < 2*spellRequests || now.Sub(s.began) < shortestSpell {
		return false, false
	}
	waits, waited := m.coreWaits()
	m.spell = spell{began: now, waits: waits, waited: waited}
	if now.Sub(s.began) > longestSpell {
		m.last = strain{}
		return false, false
	}
	inRunQueue, forTurn := (waited-s.waited)/time.Duration(max(waits-s.waits, 1)), 2*s.queued/time.Duration(s.events)
	found := strain{max(2*s.took/time.Duration(s.events), 1), inRunQueue + forTurn/coreWaitsOfAWrite}
	if m.last.took == 0 {
		m.last = found
	}
	m.last = strain{(m.last.took + found.took) / 2, (m.last.coreWait + found.coreWait) / 2}
	return true, s.slow && inRunQueue > longCoreWait
}

func (m *strainMeter) current() strain {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.spell.began) > longestSpell {
		return strain{}
	}
	return m.last
}

// noteStrain is told that a sender's batch has come to this node, or with -1 that it has been answered.
func (r *Router) noteStrain(change int) {
	ended, starved := r.strain.note(change)
	if starved && r.starved != nil {
		r.starved()
	}
	if ended && r.handoff != nil {
		go r.handoff.review(r.strain.current())
	}
}

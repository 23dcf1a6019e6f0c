// Package backlogs decides whether the seal must wait for a backlog that it would otherwise overtake: one that is
// older than the late window and gains on the clock, or one that its tenant's rate holds back.
//
// Only query nodes see whole requests, so they judge that. The shards take each piece of evidence as they take a 503.
// All times are in milliseconds.
package backlogs

import (
	"maps"
	"sync"
	"time"
)

const (
	// These bound how far behind the late window the seal waits, for each of the two kinds.
	mostLagForGaining  = 24 * 3_600_000
	mostLagForHeldBack = 3_600_000

	// A backlog gains if it makes up leastGain, and a twentieth of the time that this takes.
	leastGain, leastGainShare = 1000, 20
	// queueJitter is how much the age of a steady queue's requests varies. A queue that loses more is measured anew.
	queueJitter = 10_000
	// overdueBy is how far outside the late window a backlog must be. The hold after the last evidence covers the rest.
	overdueBy = 5000
	// sealClearance is how far ahead of the seal a backlog must begin. A sender that follows the seal gains only because the seal does.
	sealClearance = 10_000
	// longestPause is how long after a 503 a sender may try again. It is vmagent's minute, with jitter.
	longestPause = 75_000

	// mostWatched bounds the queues, and the tenants. Any that has been silent for forgetAfter makes room.
	mostWatched = 4096
	forgetAfter = 10 * 60_000
)

// Sealing is where the seal stands at some time.
type Sealing struct{ Now, Seal, Window int64 }

func (s Sealing) lagsLessThan(lag int64) bool { return s.Seal > s.Now-s.Window-lag }

// A position is the newest sample time of a request, and when that was taken.
type position struct{ newest, at int64 }

func (p position) age() int64 { return p.at - p.newest }

type queueProgress struct {
	last, base position // Its gain is measured from base.
	clear      bool     // it began well ahead of the seal
}

// A tenantProgress follows the tenant's queue that is furthest behind.
type tenantProgress struct {
	position
	queue     uint64
	refusedAt int64
}

func (t tenantProgress) lastHeard() int64 { return max(t.at, t.refusedAt) }

// A Tracker follows one node's senders. It is safe for concurrent use.
type Tracker struct {
	mu      sync.Mutex
	queues  map[uint64]queueProgress // only overdue ones
	tenants map[string]tenantProgress
	sweptAt int64
}

// Reached takes in a request that the shards have taken, and reports whether the seal must wait. tenant may be empty.
func (b *Tracker) Reached(s Sealing, tenant string, queue uint64, newest int64) bool {
	p := position{newest, s.Now}
	if newest <= s.Seal {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sweep(s.Now)
	t, known := b.tenants[tenant]
	if tenant != "" && (known || len(b.tenants) < mostWatched) && (queue == t.queue || newest <= t.newest || s.Now-t.at > min(longestPause, s.Window/4)) {
		b.tenants[tenant] = tenantProgress{p, queue, t.refusedAt}
	}
	return p.age() > s.Window+overdueBy && b.gains(s, queue, p) && s.lagsLessThan(mostLagForGaining)
}

// gains takes in an overdue request. The caller holds mu.
func (b *Tracker) gains(s Sealing, queue uint64, p position) (gains bool) {
	q, known := b.queues[queue]
	switch {
	case !known && len(b.queues) >= mostWatched && !b.dropQueueAbove(queue):
		return false
	case !known || q.last.newest <= s.Seal:
		q = queueProgress{base: p, clear: p.newest > s.Seal+sealClearance}
	case p.newest <= q.last.newest: // It has been overtaken by a later request.
		return false
	case p.age() > q.base.age()+queueJitter:
		q.base = p
	case q.base.age()-p.age() >= max(leastGain, (p.at-q.base.at)/leastGainShare):
		q.base, gains = p, q.clear
	}
	q.last = p
	b.queues[queue] = q
	return gains
}

// dropQueueAbove makes room for a queue, if one of a few has a higher name. A name is the least of some hashes, so low ones come up most.
func (b *Tracker) dropQueueAbove(queue uint64) bool {
	tries := 8
	for other := range b.queues {
		if other > queue {
			delete(b.queues, other)
			return true
		}
		if tries--; tries == 0 {
			break
		}
	}
	return false
}

// HeldBack takes in a 503 for a tenant's rate, and reports whether the seal must wait.
func (b *Tracker) HeldBack(s Sealing, tenant string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	t, known := b.tenants[tenant]
	if !known {
		return false
	}
	if s.Now-t.lastHeard() > longestPause { // What it now sends may be much newer.
		t.newest = s.Now
	}
	t.refusedAt = s.Now
	b.tenants[tenant] = t
	return t.newest > s.Seal && s.Now-t.newest > s.Window-min(s.Window/2, 2*longestPause) && s.lagsLessThan(mostLagForHeldBack)
}

// sweep is for a caller that holds mu.
func (b *Tracker) sweep(now int64) {
	if b.queues == nil {
		b.queues, b.tenants = map[uint64]queueProgress{}, map[string]tenantProgress{}
	}
	if since := now - b.sweptAt; 0 <= since && since < time.Minute.Milliseconds() {
		return
	}
	b.sweptAt = now
	silent := func(since int64) bool { return now-since > forgetAfter || since-now > queueJitter } // The clock may have been set back.
	maps.DeleteFunc(b.queues, func(_ uint64, q queueProgress) bool { return silent(q.last.at) })
	maps.DeleteFunc(b.tenants, func(_ string, t tenantProgress) bool { return silent(t.lastHeard()) })
}

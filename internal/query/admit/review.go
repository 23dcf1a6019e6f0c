package admit

import (
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

const (
	reviewEvery = 50 * time.Millisecond
	// A queue is standing once it has not been empty for so long. Until then its pace is not known, and it refuses nothing.
	standsAfter = time.Second
	// The stores are pressed if at least pressedGroups wait in one lane, for pressedWait.
	pressedGroups, pressedWait = 4, 3 * time.Second
	// trickle spaces the new work of a class while more urgent work queues.
	trickle = time.Second
)

// review orders the lanes and refuses what they cannot take, for as long as anything waits.
func (q *Queue) review() {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.reviewing = false
	q.shareLeast(now)
	q.reviewStarts()
	urgentEverywhere := urgentWorkQueues(q.lanes[:], now)
	for lanes := range q.bySite() {
		q.reviewSite(lanes, urgentEverywhere || urgentWorkQueues(lanes, now), now)
	}
	if q.reviewing {
		time.AfterFunc(reviewEvery, q.review)
	}
}

func urgentWorkQueues(lanes []lane, now time.Time) bool {
	return lanes[scatter.Rule].stands(now) || lanes[scatter.Refresh].stands(now)
}

func (q *Queue) reviewSite(lanes []lane, urgentWorkQueues bool, now time.Time) {
	for i := range lanes {
		l := &lanes[i]
		l.yielding = urgentWorkQueues && l.isNewWork()
		l.porch.open.Store(false) // before it is emptied, so that none stays there after the last review
		l.letIn()
		crowded := !l.isForStores() && len(l.waiting) >= crowdedFrom
		l.porch.open.Store(crowded)
		l.sortOut(now)
		l.turnAway(now)
		q.reviewing = q.reviewing || crowded || len(l.waiting)+len(l.unwanted) > 0
		if len(l.waiting) > 0 {
			q.reviewLane(l, lanes, now)
		} else {
			clear(l.clients.served)
			clear(l.tenants.served)
		}
		l.release()
	}
}

func (q *Queue) reviewLane(l *lane, site []lane, now time.Time) {
	if whole := &q.lanes[l.class]; whole.countedAt != now { // once for all sites
		whole.countedAt = now
		l.busy.Add(reviewEvery.Seconds())
	}
	l.order(l.rate(now))
	q.putPileLast(l)
	heldUp, since := l.heldUp(now)
	q.noteFull(since, now)
	if !l.stands(now) {
		return
	}
	var cold backlog
	if l.isNewWork() {
		cold = q.backlog(site, now)
	}
	pressed := float64(heldUp) >= max(l.rate(now)*pressedWait.Seconds(), pressedGroups) // so freshness gives way first
	waking := len(l.waiting) <= largestPile && q.isWaking(now)
	if !waking {
		pressed = l.refuse(now, cold) || pressed
	} else if l.class == startLane || l.class == quickStartLane { // It is slow on purpose.
		pressed = false
	}
	if pressed && l.class != memoryLane {
		if q.pressed.Store(now.UnixNano()); !waking {
			q.pressedAwake.Store(now.UnixNano())
		}
	}
}

func (l *lane) stands(now time.Time) bool {
	return len(l.waiting) > 0 && now.Sub(l.since) >= standsAfter
}

// heldUp returns how many groups wait for the work of other requests, and since when the oldest of them has.
func (l *lane) heldUp(now time.Time) (groups int, since time.Time) {
	since = now
	for _, g := range l.waiting {
		if g.isUnderWay() {
			continue
		}
		if groups++; g.entered.Before(since) {
			since = g.entered
		}
	}
	return groups, since
}

// noteFull notes that some request has been held up for so long.
func (q *Queue) noteFull(since, now time.Time) {
	if now.Sub(since) < 2*reviewEvery {
		return
	}
	if since.After(q.fullTill) || since.Before(q.fullFrom) {
		q.fullFrom = since
	}
	q.fullTill = now
}

package admit

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

const (
	reviewEvery = 50 * time.Millisecond
	// A queue is standing once it has not been empty for so long. Until then it may be only a burst.
	standsAfter = time.Second
	// A request is refused within decideWithin of its arrival, or else it is expected to begin well before GiveUpAfter, which
	// is under Grafana's timeout.
	decideWithin, GiveUpAfter = 1500 * time.Millisecond, 25 * time.Second
	// It may be expected to wait for longestWait. Many clients fill the queue whenever that estimate is
	// too hopeful, so among them it is crowdWait, and surgeWait once they are being refused.
	longestWait, crowdWait, surgeWait = 20 * time.Second, 15 * time.Second, 10 * time.Second
	// OverloadMemory is how long after the stores were last pressed that explains a slow request.
	OverloadMemory = 10 * time.Second
	// ruleHeadStart lets a rule pass what the stores have begun in its class.
	ruleHeadStart = time.Hour
	// trickle spaces the new work of a class while refreshes queue.
	trickle = time.Second
	// A query that was asked only once may wait behind only oneOffWait of others like it, or behind fewOneOffs, and crowdPlaces more for
	// each panel of the crowd but the first. One with four times the askers may wait twice as long, behind any others.
	oneOffWait, fewOneOffs, crowdPlaces = 3 * time.Second, 4, 6
	// Until a queue has had to refuse, what fills it may be a burst that ends by itself.
	// It may then be burstWait long, up to largestBurst.
	burstWait, largestBurst = 8 * time.Second, 1000
	// unpricedWait takes the place of oneOffWait in the light queue: see lightPatience.
	unpricedWait = 750 * time.Millisecond
	// replyWait takes the place of oneOffWait for replies, each of which holds its result meanwhile.
	replyWait = 500 * time.Millisecond
	// dashboardPanels is how many queries of one client may come at once without being taken for a surge.
	dashboardPanels = 20
	// After a refusal, a client has no such allowance for surgeMemory, nor that of a burst or of fewOneOffs. Once two clients are refused, nobody has the latter.
	surgeMemory = 5 * time.Second
	// Each doubling of a query's askers is worth headStart of waiting, up to mostAsks.
	headStart, mostAsks = time.Second, 1024
)

// review orders the lanes and refuses what they cannot take, for as long as anything waits.
func (q *Queue) review() {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.reviewing = false
	for i := range q.lanes {
		l, crowd := &q.lanes[i], 0
		if c := scatter.Class(i); c >= scatter.Light && c < scatter.Classes {
			l.yielding, crowd = q.lanes[scatter.Refresh].stands(now), q.crowd()
		}
		if scatter.Class(i) == scatter.Light {
			l.patience = q.lightPatience(now)
		}
		l.sortOut(now)
		q.reviewing = q.reviewing || len(l.waiting)+len(l.unwanted) > 0
		if len(l.waiting) == 0 {
			clear(l.served)
			l.release()
			continue
		}
		l.busy.Add(reviewEvery.Seconds())
		l.order(l.rate(now))
		heldUp, since := l.heldUp(now)
		q.noteFull(since, now)
		if l.stands(now) {
			long := float64(heldUp) >= max(l.rate(now)*oneOffWait.Seconds(), fewOneOffs) // so freshness gives way first
			if len(l.waiting) > largestBurst || !q.isWaking(now) {
				l.refuse(now, crowd)
			}
			if l != &q.lanes[memoryLane] && (long || l.refusedAt.Equal(now)) {
				q.pressed.Store(now.UnixNano())
			}
		}
		l.release()
	}
	if q.reviewing {
		time.AfterFunc(reviewEvery, q.review)
	}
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

// lightPatience is short while the queue of a heavy class stands or refuses, and is fed from the light one. A fragment of a new
// shape waits there until a store has priced it, and its refusal is due no later for that. Heavy work that comes
// by another way gains nothing if light work is refused. But a light queue that refuses anyway loses nothing by being short.
func (q *Queue) lightPatience(now time.Time) time.Duration {
	refusing := now.Sub(q.lanes[scatter.Light].refusedAt) < surgeMemory
	for c := scatter.Heavy; c < scatter.Classes; c++ {
		l := &q.lanes[c]
		if (refusing || now.Sub(l.fromLight[0]) < surgeMemory) && (l.stands(now) || now.Sub(l.refusedAt) < surgeMemory) {
			return unpricedWait
		}
	}
	return oneOffWait
}

func (l *lane) stands(now time.Time) bool {
	return len(l.waiting) > 0 && now.Sub(l.since) >= standsAfter
}

// asks returns how often the most awaited of the group's queries has been asked.
func (g *group) asks() (asks int64) {
	for _, r := range g.members {
		if r.Asks != nil {
			asks = max(asks, r.Asks.Load())
		}
	}
	return min(max(asks, 1), mostAsks)
}

// order sorts the groups by arrival, but the most awaited get a head start, and clients take turns: a group
// comes one round of all clients after its own client's last, or less if that client shares it with others.
func (l *lane) order(rate float64) {
	byRank := func(a, b *group) int { return a.rank.Compare(b.rank) }
	last := map[string]time.Time{}
	for _, g := range l.waiting {
		r := g.members[0]
		g.rank = r.wantedSince().Add(-time.Duration(math.Log2(float64(g.asks())) * float64(headStart)))
		last[r.Client] = l.served[r.Client]
	}
	slices.SortStableFunc(l.waiting, byRank)
	l.served = maps.Clone(last)
	round := time.Duration(float64(len(last)) / rate * float64(time.Second))
	for _, g := range l.waiting {
		client := g.members[0].Client
		if turn := last[client].Add(round / time.Duration(g.asks())); turn.After(g.rank) {
			g.rank = turn
		}
		last[client] = g.rank
		if g.hasRule() {
			g.rank = time.Time{}
		}
	}
	slices.SortStableFunc(l.waiting, byRank)
}

func (g *group) hasRule() bool {
	return slices.ContainsFunc(g.members, func(r *Request) bool { return r.Rule })
}

// isGivenUpBy reports whether all who wait for g will have timed out by then. Nothing is known of a follower's deadline.
func (g *group) isGivenUpBy(then time.Time) bool {
	return !slices.ContainsFunc(g.members, func(r *Request) bool {
		return r.Deadline.IsZero() || !then.After(r.Deadline) || r.followers.Load() > 0
	})
}

// isUnderWay reports whether the stores have another fragment of one of g's requests, which would be wasted without g.
func (g *group) isUnderWay() bool {
	return slices.ContainsFunc(g.members, func(r *Request) bool { return r.onStores.Load() > 0 })
}

// refuse drops the groups that have just come and would wait too long, and those that have.
func (l *lane) refuse(now time.Time, crowd int) {
	rate, kept := l.rate(now), l.waiting[:0]
	oneOffs, burst := 0, map[string]int{} // of those kept: all that were asked once, and each client's that have just come
	// A slow lane refuses seldom, so that a chance lull would pass for the end of a surge.
	memory := min(max(surgeMemory.Seconds(), fewOneOffs/rate), burstWait.Seconds())
	maps.DeleteFunc(l.surging, func(_ string, at time.Time) bool { return now.Sub(at).Seconds() > memory })
	surging := slices.Collect(maps.Keys(l.surging)) // before this review
	burstPlaces := float64(fewOneOffs)
	if l.patience != unpricedWait {
		burstPlaces = max(burstPlaces, min(rate*burstWait.Seconds(), largestBurst))
	}
	longest := longestWait
	switch {
	case len(surging) > 1:
		longest = surgeWait
	case len(l.served) > fewOneOffs:
		longest = crowdWait
	}
	for _, g := range l.waiting {
		r, oneOff := g.members[0], g.asks() == 1
		waited := now.Sub(r.wantedSince())
		begun := slices.ContainsFunc(g.members, func(r *Request) bool { return r.Begun.Load() })
		isNew := waited < decideWithin || now.Sub(g.entered) < decideWithin && !begun
		wait := l.wait(len(kept), rate)
		own := min(burst[r.Client], dashboardPanels)
		ahead := oneOffs - own - min(own, oneOffs-burst[r.Client]) // less its own panels, and one turn of another's for each
		if !oneOff {
			ahead = len(kept) - fewOneOffs
		}
		most := max(rate*l.patience.Seconds()*math.Sqrt(float64(g.asks()))-1, 0) // one is running
		if len(surging) == 0 || len(surging) == 1 && surging[0] != r.Client {
			most = max(most, burstPlaces)
		}
		most += float64(crowdPlaces * max(crowd-1, 0))
		tooLong := wait > longest || float64(ahead) > most || oneOff && g.isGivenUpBy(now.Add(wait))
		if !g.hasRule() && !g.isUnderWay() && (isNew && tooLong || waited > GiveUpAfter && !begun) {
			l.surging[r.Client], l.refusedAt = now, now
			l.refused.Add(float64(len(g.members)))
			g.decide(failure.New(failure.Shed, "the cluster is too busy for this query of client %q: %d others in the %s queue go first, which takes about %s: try again, or ask for less at once",
				r.Client, len(kept), l.name, wait.Round(100*time.Millisecond)))
			continue
		}
		kept = append(kept, g)
		if oneOff {
			oneOffs++
		}
		if oneOff && isNew && l.surging[r.Client].IsZero() {
			burst[r.Client]++
		}
	}
	clear(l.waiting[len(kept):])
	l.waiting = kept
}

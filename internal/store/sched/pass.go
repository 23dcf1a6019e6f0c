package sched

import (
	"slices"
	"time"
)

const (
	// largestPass bounds the scans of one pass, whose partials must all be in memory, and
	// better in the processor's cache.
	largestPass = 16
	// followerShare is about the part of its price that a scan adds to another's pass.
	followerShare = 0.1
)

func (q *Queue[S]) joinPass(t *task[S]) {
	if t.Pass != nil {
		q.passes[t.Pass] = append(q.passes[t.Pass], t)
	}
}

func (q *Queue[S]) leavePass(t *task[S]) {
	if t.Pass == nil {
		return
	}
	if q.passes[t.Pass] = slices.DeleteFunc(q.passes[t.Pass], func(other *task[S]) bool { return other == t }); len(q.passes[t.Pass]) == 0 {
		delete(q.passes, t.Pass)
	}
}

// gatherPass appends the leader, which is the task whose turn it is, and its followers, which are the
// tasks that can share its next units. A task that has not begun joins a pass wherever the pass has
// got to, and wraps round to the first unit later.
func (q *Queue[S]) gatherPass(pass []*task[S], leader *task[S]) []*task[S] {
	pass = append(pass, leader)
	if leader.Pass == nil {
		return pass
	}
	others := q.passes[leader.Pass]
	if !leader.started() {
		if i := slices.IndexFunc(others, func(t *task[S]) bool { return t.started() && t.mayFollow(leader) }); i >= 0 {
			leader.next = others[i].next
		}
	}
	for _, t := range others {
		if len(pass) < largestPass && t != leader && t.mayFollow(leader) && (!t.started() || t.next == leader.next) {
			pass = append(pass, t)
		}
	}
	return pass
}

// awaitsFollower reports whether a task has just been joined by another, which cannot use as many
// workers yet. The pass slows down for a few slices, or it would leave that one behind for good.
func (q *Queue[S]) awaitsFollower(leader *task[S]) bool {
	return leader.Pass != nil && slices.ContainsFunc(q.passes[leader.Pass], func(t *task[S]) bool {
		return t.running > t.slices && t.left > 0 && (t.next == leader.next || !leader.started())
	})
}

// mayFollow reports whether t may run out of turn, in the leader's pass. Followers
// delay the leader, so they may not be much costlier than it, and another client's may
// get ahead by no more than half of its price.
func (t *task[S]) mayFollow(leader *task[S]) bool {
	ahead := (t.flow.served - leader.flow.served) * t.flow.weight()
	return t.ready() && t.Cost <= 2*leader.Cost && time.Duration(ahead) <= leader.Cost/2
}

// sliceUnits returns how many units a pass runs in one slice.
func sliceUnits[S Scan](pass []*task[S]) int {
	leader := pass[0]
	most, cost := min(leader.left, leader.Units-leader.next), float64(leader.Cost)
	for _, t := range pass[1:] {
		most, cost = min(most, t.left), cost+followerShare*float64(t.Cost)
	}
	return int(min(1+float64(leader.Units)*float64(sliceTime)/max(cost, 1), float64(most)))
}

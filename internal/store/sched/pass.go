package sched

import (
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

const (
	// followerShare is about the part of its price that a scan adds to another's pass.
	followerShare = 0.1
	notReady      = -1
)

// A pass goes round the units that its tasks have in common. A task joins it wherever it
// has got to, and leaves after one lap. Most passes have one task.
type pass[S Scan] struct {
	passKey
	tasks []*task[S]
	next  int // the unit to hand out

	due   int64
	place int // in its class's heap, or notReady
}

type passKey struct {
	class scatter.Class
	rows  any
}

// enter puts a task into a pass.
func (q *Queue[S]) enter(t *task[S]) {
	key := passKey{t.ticket.Class, t.Pass}
	p := q.open[key]
	if p == nil || len(p.tasks) == scatter.LargestPass {
		p = &pass[S]{passKey: key, place: notReady}
	}
	if t.Pass != nil {
		q.open[key] = p
	}
	if isBulk(p.class) {
		q.tasks[t] = struct{}{}
	}
	p.tasks, t.pass, t.left = append(p.tasks, t), p, t.Units
	q.reorder(p)
}

func (q *Queue[S]) leave(t *task[S]) {
	p := t.pass
	delete(q.tasks, t)
	p.tasks, t.pass = slices.DeleteFunc(p.tasks, func(other *task[S]) bool { return other == t }), nil
	if len(p.tasks) == 0 && q.open[p.passKey] == p {
		delete(q.open, p.passKey)
	}
	q.reorder(p)
}

// wantsWorker reports whether another slice of p is worth while, and all its tasks can take part. A task gets one more
// worker for each slice that it has ended, so that it has time to find out how much memory each takes.
func (p *pass[S]) wantsWorker() (wants bool) {
	for _, t := range p.tasks {
		if t.left == 0 {
			continue
		}
		if t.running > t.slices || t.running > 0 && !t.Scan.Parallel() {
			return false
		}
		wants = wants || t.running == 0 || t.running < t.Scan.Workers()
	}
	return wants
}

// A slice is the units from up to to, of some tasks.
type slice[S Scan] struct {
	tasks    []*task[S]
	from, to int
}

// cut hands out the next slice of a pass.
func (q *Queue[S]) cut(p *pass[S]) slice[S] {
	tasks := slices.DeleteFunc(slices.Clone(p.tasks), func(t *task[S]) bool { return t.left == 0 })
	all := tasks[0].Units
	most, cost := all-p.next, 0.0
	var costliest time.Duration
	for _, t := range tasks {
		most, cost, costliest = min(most, t.left), cost+followerShare*float64(t.Cost), max(costliest, t.Cost)
	}
	unitCost := max(cost+(1-followerShare)*float64(costliest), 1) / float64(all)
	units := int(min(1+float64(sliceTime)/unitCost, float64(most)))
	for _, t := range tasks {
		t.left -= units
		t.running++
	}
	s := slice[S]{tasks, p.next, p.next + units}
	p.next = s.to % all
	q.reorder(p)
	return s
}

package rules

import "time"

// A node bounds the groups that it takes over at once, and those that it evaluates for a time long past. Groups
// that can never catch up hold their places for good. So a group queues only with those that take about as long as itself.

const (
	// maxCatchingUp is the number of places in each lane.
	maxCatchingUp = 32
	// quickWork is the longest evaluation of the first lane. Each other takes four times as long as the one before.
	quickWork = 250 * time.Millisecond
)

type lanes struct {
	resuming semaphore
	untimed  semaphore // for groups that no node is known to have evaluated
	timed    [5]semaphore
}

func newLanes() lanes {
	l := lanes{resuming: make(semaphore, maxCatchingUp), untimed: make(semaphore, maxCatchingUp)}
	for i := range l.timed {
		l.timed[i] = make(semaphore, maxCatchingUp)
	}
	return l
}

// of returns the lane of a group whose last evaluation took so long, or 0.
func (l *lanes) of(work time.Duration) semaphore {
	if work == 0 {
		return l.untimed
	}
	var i int
	for most := quickWork; work > most && i < len(l.timed)-1; most *= 4 {
		i++
	}
	return l.timed[i]
}

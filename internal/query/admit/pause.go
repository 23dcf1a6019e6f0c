package admit

import (
	"context"
	"syscall"
	"time"
)

// A node that has not run for shortestPause has been paused. It then finds requests that have waited long, and a
// pile of new ones, which share its cores with all those whose clients have left. Neither their waits nor
// its pace says what it can do. So for wakingTime a queue refuses nothing, unless it is over largestBurst.
const shortestPause, wakingTime = 2 * time.Second, 15 * time.Second

// WatchForPauses returns when ctx ends.
func (q *Queue) WatchForPauses(ctx context.Context) {
	ticker := time.NewTicker(shortestPause / 8)
	defer ticker.Stop()
	for {
		q.noteAwake()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (q *Queue) noteAwake() {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if q.wasPaused(now) {
		q.wokeAt = now
	}
	q.awakeAt, q.usedWhenAwake = now, q.processorTime()
}

// wasPaused reports a pause that noteAwake has yet to find. That is also late when thousands
// of requests compete with it for the cores, so the time for which the process has run does not count.
func (q *Queue) wasPaused(now time.Time) bool {
	gap := now.Sub(q.awakeAt)
	return !q.awakeAt.IsZero() && gap >= shortestPause && gap-(q.processorTime()-q.usedWhenAwake) >= shortestPause
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only bad arguments fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (q *Queue) isWaking(now time.Time) bool {
	return q.wasPaused(now) || now.Sub(q.wokeAt) < wakingTime
}

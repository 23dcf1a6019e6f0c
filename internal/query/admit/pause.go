package admit

import (
	"context"
	"time"

	"github.com/fanoutdb/fanout/internal/base/load"
)

// A node that has not run for shortestPause has been paused. It then finds requests that have waited long, and a
// pile of new ones, which share its cores with all those whose clients have left. Neither their waits nor
// its pace says what it can do. So for wakingTime a queue refuses nothing, unless it is over largestPile.
const shortestPause, wakingTime, largestPile = 2 * time.Second, 15 * time.Second, 1000

const watchEvery = shortestPause / 8

// WatchForPauses returns when ctx ends.
func (q *Queue) WatchForPauses(ctx context.Context) {
	ticker := time.NewTicker(watchEvery)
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
	q.lookForPause(time.Now())
}

// noteProgress stands in for a WatchForPauses that is late: a node whose requests get on is not paused.
func (q *Queue) noteProgress() {
	if now := time.Now(); !q.awakeAt.IsZero() && now.Sub(q.awakeAt) > 2*watchEvery {
		q.lookForPause(now)
	}
}

func (q *Queue) lookForPause(now time.Time) {
	if q.wasPaused(now) {
		q.wokeAt = now
		q.lanes[startLane].concession.deepen(leastShare)
		q.lanes[quickStartLane].concession.deepen(leastShare)
	}
	q.awakeAt, q.usedWhenAwake = now, q.processorTime()
}

// wasPaused reports a pause that noteAwake has yet to find. That is also late when thousands of requests compete with it for
// the cores. So the time for which the process has run does not count, and it was not paused if it had a fifth of its cores.
func (q *Queue) wasPaused(now time.Time) bool {
	gap := now.Sub(q.awakeAt)
	if q.awakeAt.IsZero() || gap < shortestPause {
		return false
	}
	used := q.processorTime() - q.usedWhenAwake
	return gap-used >= shortestPause && 5*used < gap*time.Duration(load.Cores())
}

// MayServeStale reports whether the stores have had no room to spare in the last d, by more than the pile that a pause has left.
// That pile presses every lane for a few seconds, also in a cluster with room, where a sample must show within 5 s.
func (q *Queue) MayServeStale(d time.Duration) bool {
	return time.Since(time.Unix(0, q.pressedAwake.Load())) < d
}

func (q *Queue) isWaking(now time.Time) bool {
	return q.wasPaused(now) || now.Sub(q.wokeAt) < wakingTime
}

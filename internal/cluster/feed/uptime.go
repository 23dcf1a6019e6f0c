package feed

import (
	"time"
)

const (
	// leastOutage is the longest that the seal's clock may stand still without that being an outage.
	// An election stops it for less.
	leastOutage = 5 * time.Second
	// leastAftermath is how long the shortest outage is remembered, and mostAftermath outlasts the longest
	// that rules wait and catch up.
	leastAftermath, mostAftermath = time.Minute, 16 * time.Minute
)

// An Uptime says until when the whole cluster has taken writes, and when it last could not. It follows the
// seal's clock, which stands still while a shard takes no writes or no query node runs. Times are stamps.
type Uptime struct {
	Through int64 // the seal's clock
	// Began and Ended are those of the last outage, or 0.
	Began, Ended int64
	// Since is Began, unless that was in the aftermath of earlier outages. Then it is when the first of them began.
	Since int64
}

// Advance returns the uptime after the seal's clock has made one stride. from is 0 at a shard's first entry.
func (u Uptime) Advance(from, to int64) Uptime {
	u.Through = to
	if from == 0 || to-from <= leastOutage.Milliseconds() {
		return u
	}
	if !u.Aftermath(from) {
		u.Since = from
	}
	u.Began, u.Ended = from, to
	return u
}

// Aftermath reports whether senders and rules may still be catching up at t. That takes longer after a longer outage.
func (u Uptime) Aftermath(t int64) bool {
	return u.Ended != 0 && t-u.Ended < min(u.Ended-u.Since+leastAftermath.Milliseconds(), mostAftermath.Milliseconds())
}

// join puts together what two replicas know. One that has restarted may not know of the outages before that.
func (u Uptime) join(other Uptime) Uptime {
	if other.Ended > u.Ended {
		u, other = other, u
	}
	u.Through = max(u.Through, other.Through)
	if other.Aftermath(u.Since) {
		u.Since = min(u.Since, other.Since)
	}
	return u
}

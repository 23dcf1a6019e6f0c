package rules

import (
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/rules/rulespb"
)

const (
	// newsAge is how old the news that every shard takes writes may be while all is well.
	newsAge = 3 * time.Second

	// A sender doubles its pause after each failure: Prometheus up to 5 s, and vmagent up to a minute. So its next try may be
	// as far off as its first. retrySlack covers its first pause, its jitter, and the seconds that it takes to notice an outage.
	retrySlack                    = 10 * time.Second
	leastRetryWait, mostRetryWait = 20 * time.Second, time.Minute + retrySlack
	// mostWait bounds the wait for senders that are seen to be catching up.
	mostWait = 10 * time.Minute
)

var (
	errStalled = errors.New("the rule waits, since some shard takes no writes and samples may be missing: `fanout status` names it")
	errBacklog = errors.New("the rule waits for the samples that senders held back during an outage, and will then catch up")
)

// A backlog is what senders hold back while the cluster cannot take writes. Rules must not read its
// times until it is in, or they would take the want of samples for a fact.
//
// Only the cluster's own outage starts a wait. Its numbers are stamps.
type backlog struct {
	mu       sync.Mutex
	from     int64 // where the backlog that is awaited begins, or 0 if none is
	deadline int64 // when that wait ends in any case; afterwards, when it did
	// began and ended are those of the last outage that was seen.
	began, ended int64
	senders      senders                   // as this node has seen them since then; nil unless a backlog is awaited
	expected     int64                     // until then, some node expects more of it, whatever it sees meanwhile
	watches      map[uint64]*rulespb.Watch // by a random number for each node's run, what it last made of its senders
	watchedAt    int64
	self         uint64
	catchingUp   int64 // when some node's group was last seen to be catching up
	dispute      dispute

	writable time.Time // every shard is taken to have accepted writes until then
	movedAt  time.Time // when that last changed
}

func (b *backlog) setWatch(until int64) {
	b.watches[b.self] = &rulespb.Watch{Version: b.watches[b.self].GetVersion() + 1, Until: until}
}

// horizon is Ruler.horizon. During an outage it is the zero time, since no result could be stored. The offset does not
// bring an evaluation forward, since it stands for senders that were late already. Stamps are ahead of the times of samples by lead.
func (b *backlog) horizon(v *feed.View, now time.Time, lead, offset, lateWindow time.Duration) (time.Time, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	from := b.awaited(v)
	writable := timeOf(v.Heard).Add(newsAge)
	if v.Uptime.Through < v.Heard { // An outage has just ended, and the shards have yet to notice.
		writable = timeOf(v.Uptime.Through)
	}
	if !b.writable.IsZero() && !writable.Equal(b.writable) {
		b.movedAt = time.Now()
	}
	b.writable, writable = writable, writable.Add(-lead)
	switch {
	case writable.Before(now) && time.Since(b.movedAt) > newsAge:
		return time.Time{}, errStalled
	case v.ClocksDoubted && (from != 0 || v.Heard-v.Uptime.Through > patience.Milliseconds()): // The outage may have begun on fast clocks too.
		return earliest(writable, urgent(v, lateWindow).Add(offset)), errBacklog
	case from != 0:
		return earliest(writable, latest(timeOf(from).Add(-lead), urgent(v, lateWindow).Add(offset))), errBacklog
	}
	return writable, errStalled
}

// urgent returns the time until which no evaluation may wait any longer: its result must be written before the seal passes it.
// After an outage of hours the seal is faster than senders and groups may be, and a result for longAgo is better left out than wrong.
func urgent(v *feed.View, lateWindow time.Duration) time.Time {
	if timeOf(v.Heard).Sub(timeOf(v.Seal)) > lateWindow+longAgo {
		return timeOf(0)
	}
	return timeOf(v.Seal).Add(lateWindow / 2)
}

// recovering reports whether groups may still be catching up after an outage.
func (b *backlog) recovering(v *feed.View) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.awaited(v) // The view may be the first with an outage.
	return b.ended != 0 && v.Uptime.Through < max(b.deadline, b.catchingUp)+catchUpTime.Milliseconds()
}

// inFor returns for how long the backlog of the last outage has been in. That is 0 while it is awaited, and if there has been no outage.
func (b *backlog) inFor(v *feed.View) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.awaited(v) != 0 || b.ended == 0 {
		return 0
	}
	return time.Duration(v.Uptime.Through-b.deadline) * time.Millisecond
}

// prolong notes that a group is still catching up, so that those which read it go on waiting for it.
func (b *backlog) prolong(v *feed.View) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.catchingUp = v.Uptime.Through
}

// awaited returns where the backlog begins, or 0 if it is in. The caller holds mu.
func (b *backlog) awaited(v *feed.View) int64 {
	u, now := v.Uptime, v.Uptime.Through
	b.dispute.observe(v)
	if b.ended > now+clockTolerance.Milliseconds() { // The stores have restarted with their clocks set back.
		b.from, b.ended, b.expected, b.watches = 0, 0, 0, nil
	}
	if u.Ended != 0 && u.Began >= b.ended {
		switch {
		case b.from != 0:
			b.deadline += u.Ended - u.Began
		case b.ended >= u.Since:
			b.from, b.deadline = u.Began, u.Ended+mostWait.Milliseconds()
		default:
			b.from, b.deadline = u.Since, u.Ended+mostWait.Milliseconds()
		}
		for _, w := range b.watches {
			b.expected = max(b.expected, w.Until)
		}
		b.self, b.watches = rand.Uint64(), map[uint64]*rulespb.Watch{}
		// A node that has just started must watch the senders for a while, unless another tells it the outcome.
		b.began, b.ended, b.senders, b.expected = u.Began, u.Ended, senders{}, max(b.expected, now+patience.Milliseconds())
		if v.ClocksDoubted { // However long ago the outage was, they may still dispute the clocks.
			b.deadline = max(b.deadline, now+patience.Milliseconds())
		}
	}
	if b.from == 0 {
		return 0
	}
	if now != b.watchedAt { // It looks at every queue.
		b.watchedAt = now
		b.setWatch(b.senders.expected())
	}
	expected := max(u.Ended+b.retryWait(b.ended), b.expected)
	for _, w := range b.watches {
		expected = max(expected, w.Until)
	}
	switch {
	case now < min(b.deadline, expected):
	case b.dispute.enforce(): // A group that has just read the clock must not go on by that reading.
		b.deadline = now + time.Second.Milliseconds()
		b.expected = b.deadline
	default:
		b.end(now)
	}
	return b.from
}

// retryWait is how long a sender may pause whose tries have failed until then. It may not have noticed a respite between two outages.
func (b *backlog) retryWait(until int64) int64 {
	return min(max(until-b.from+retrySlack.Milliseconds(), leastRetryWait.Milliseconds()), mostRetryWait.Milliseconds())
}

func (b *backlog) end(now int64) {
	b.from, b.deadline, b.senders, b.watches = 0, min(b.deadline, now), nil, nil
}

// note prolongs the wait if a delivery shows a sender that is catching up, or that must try again.
func (b *backlog) note(d ingest.Delivery, now int64, lateWindow time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.from != 0 && d.PutOff {
		b.expected = max(b.expected, now+b.retryWait(now))
		return
	}
	if b.from == 0 || d.Newest < b.from-patience.Milliseconds() {
		return
	}
	if d.Newest >= now-jitter.Milliseconds() {
		b.senders.noteFresh(d)
		return
	}
	// One that has just come back, with the start of its backlog, has yet to show its pace. A large
	// sender always has queues that are seen for the first time, so no other first sight counts.
	// It may just as well be a sender that is always late, so it gets no more than the late window.
	var firstBy int64
	if wait := b.retryWait(b.ended); now < b.ended+wait && d.Oldest <= b.began+min((b.ended-b.began)/2, wait) {
		firstBy = min(now+wait*3/4, b.ended+lateWindow.Milliseconds())
	}
	b.setWatch(max(b.watches[b.self].GetUntil(), b.senders.note(d, now, firstBy)))
}

// news returns what the node tells the others.
func (b *backlog) news() *rulespb.Backlog {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.from != 0 {
		return &rulespb.Backlog{Expected: b.expected, Watches: maps.Clone(b.watches), Dispute: b.dispute.news()}
	}
	return &rulespb.Backlog{OutageEnded: b.ended, WaitEnded: b.deadline, CatchingUp: b.catchingUp, Dispute: b.dispute.news()}
}

// follow takes in another node's news, since each sees only the senders that write through it.
func (b *backlog) follow(v *feed.View, news *rulespb.Backlog) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.dispute.observe(v)
	b.dispute.follow(news.GetDispute())
	most := v.Uptime.Through + (mostRetryWait + 2*patience).Milliseconds()
	b.expected = max(b.expected, min(news.GetExpected(), most))
	b.catchingUp = min(max(b.catchingUp, news.GetCatchingUp()), v.Uptime.Through)
	if b.awaited(v) == 0 {
		return
	}
	for id, w := range news.GetWatches() {
		if id != b.self && w.Version > b.watches[id].GetVersion() {
			b.watches[id] = &rulespb.Watch{Version: w.Version, Until: min(w.Until, most)}
		}
	}
	if news.GetOutageEnded() > v.Uptime.Began && !b.dispute.enforce() {
		b.end(min(v.Uptime.Through, news.GetWaitEnded()))
	}
}

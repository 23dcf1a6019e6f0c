package rules

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/feed"
)

const (
	// newsAge is how old the news that every shard takes writes may be while all is well.
	newsAge = 3 * time.Second

	// A sender that backs off tries again later after a longer outage: Prometheus within 5 s, and vmagent
	// within a minute. So rules wait for half as long as the outage lasted, within these bounds. The least also
	// covers an HA standby, whose takeover is put off for 10 s after it is back.
	leastRetryWait, mostRetryWait = 20 * time.Second, time.Minute
	// mostWait bounds the wait for senders that are seen to be catching up.
	mostWait = 10 * time.Minute
	// drainPeriod is the time over which the senders' lateness is measured.
	drainPeriod = 10 * time.Second
	// drainSpread is how much the lateness of one steady sender's changes varies, since a change covers 15 s of samples.
	drainSpread = 25 * time.Second
)

var (
	errStalled = errors.New("the rule waits, since some shard takes no writes and samples may be missing: `fanout status` names it")
	errBacklog = errors.New("the rule waits for the samples that senders held back during an outage, and will then catch up")
	errSources = errors.New("the rule waits for other groups, whose results it reads, to catch up after an outage")
)

// A backlog is what senders hold back while the cluster cannot take writes. Rules must not read its
// times until it is in, or they would take the want of samples for a fact.
//
// Only the cluster's own outage starts a wait. Its numbers are stamps.
type backlog struct {
	mu       sync.Mutex
	from     int64 // where the backlog that is awaited begins, or 0 if none is
	deadline int64 // when that wait ends in any case; afterwards, when it did
	ended    int64 // the end of the last outage that was seen

	writable time.Time // every shard is taken to have accepted writes until then
	movedAt  time.Time // when that last changed
}

// horizon returns the latest time at which a rule may read, and why it may not read later. During an
// outage that is the zero time, since no result could be stored.
func (b *backlog) horizon(v *feed.View, now time.Time, lateWindow time.Duration) (time.Time, error) {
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
	b.writable = writable
	switch {
	case writable.Before(now) && time.Since(b.movedAt) > newsAge:
		return time.Time{}, errStalled
	case from != 0:
		return earliest(writable, latest(timeOf(from), urgent(v, lateWindow))), errBacklog
	}
	return writable, errStalled
}

// urgent returns the time until which no evaluation may wait any longer: its result must be written before the seal passes it.
func urgent(v *feed.View, lateWindow time.Duration) time.Time {
	return timeOf(v.Seal).Add(lateWindow / 2)
}

// recovering reports whether groups may still be catching up after an outage.
func (b *backlog) recovering(v *feed.View) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ended != 0 && v.Uptime.Through < b.deadline+catchUpTime.Milliseconds()
}

// awaited returns where the backlog begins, or 0 if it is in. The caller holds mu.
func (b *backlog) awaited(v *feed.View) int64 {
	u, now := v.Uptime, v.Uptime.Through
	if b.ended > now+clockTolerance.Milliseconds() { // The stores have restarted with their clocks set back.
		b.from, b.ended = 0, 0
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
		b.ended = u.Ended
	}
	// Senders may not have noticed a respite between two outages.
	retryWait := min(max((u.Ended-b.from)/2, leastRetryWait.Milliseconds()), mostRetryWait.Milliseconds())
	if b.from != 0 && (now >= b.deadline || now >= u.Ended+retryWait && !draining(v.Changes, b.from, now)) {
		b.from, b.deadline = 0, min(b.deadline, now)
	}
	return b.from
}

// draining reports whether some sender is catching up on the times after from: its samples are late, and
// it has just come back or is gaining on the clock. One that is always late does neither.
//
// The changes name no senders, so those are told apart by their lateness. One that overtakes another is hidden
// for a while, in which its earlier changes must speak for it. At twice the clock's pace it is in
// after as long as the other is late.
func draining(changes feed.Changes, from, now int64) bool {
	period, spread := drainPeriod.Milliseconds(), drainSpread.Milliseconds()
	var recent []int64       // the lateness of the last period's changes
	var earlier feed.Changes // of the two periods before
	for _, c := range changes.Since(now - 3*period) {
		switch {
		case c.Backfill:
		case c.Stamp <= now-period:
			earlier = append(earlier, c)
		case c.MaxT >= from:
			recent = append(recent, c.Stamp-c.MaxT)
		}
	}
	slices.Sort(recent)
	for len(recent) > 0 && recent[len(recent)-1] > period {
		is, steady := recent[len(recent)-1], false
		for _, c := range earlier {
			gain := c.Stamp - c.MaxT - is
			if period/2 < gain && gain < spread && now-c.Stamp < is {
				return true
			}
			steady = steady || max(gain, -gain) <= period/2
		}
		if !steady {
			return true
		}
		others, _ := slices.BinarySearch(recent, is-spread)
		recent = recent[:others]
	}
	return false
}

// drained returns the end of the last outage, if its backlog is in, and otherwise 0.
func (b *backlog) drained() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.from != 0 {
		return 0
	}
	return b.ended
}

// follow takes another node's word that the backlog of an outage is in. From then on that node's rules
// write late samples, which would look like a sender's.
func (b *backlog) follow(v *feed.View, drained int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.awaited(v) != 0 && drained > v.Uptime.Began {
		b.from, b.deadline = 0, v.Uptime.Through
	}
}

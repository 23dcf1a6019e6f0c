package rules

import (
	"time"

	"github.com/fanoutdb/fanout/internal/ingest"
)

const (
	// jitter is how much the lateness of a steady sender varies: Prometheus holds a batch for up to 5 s.
	jitter = 5 * time.Second
	// patience is how long a sender that is catching up may be overdue with its next gain.
	patience = 15 * time.Second
	// mostQueues bounds the queues that are followed. A sender has one for each request that a round of scrapes takes, or a few.
	mostQueues = 1 << 15
)

// senders tells which senders are catching up after an outage. Each queue is compared only with itself, so
// none can hide another. One that is catching up keeps setting records, and one that is always late soon stops.
type senders map[uint64]queueRecord

// A queueRecord is the best that a queue has done since the outage. Its numbers are milliseconds.
type queueRecord struct {
	lateness int64 // the least
	oldest   int64 // the furthest back that it has gone, should it send its backlog newest first
	at       int64 // when either was set
	nextBy   int64 // until then more of its backlog is expected
	lateAt   int64 // when it last delivered late samples
	current  bool  // it has delivered fresh ones since
}

// note takes in a delivery that is late, and returns until when more is expected of its queue: until
// firstBy if that is seen for the first time, and until its next record is due if it sets one.
func (s senders) note(d ingest.Delivery, now, firstBy int64) int64 {
	best, known := s[d.Queue]
	switch lateness := now - d.Newest; {
	case !known:
		for queue := range s {
			if len(s) < mostQueues {
				break
			}
			delete(s, queue)
		}
		best = queueRecord{lateness: lateness, oldest: d.Newest, at: now, nextBy: firstBy}
	case max(best.lateness-lateness, best.oldest-d.Newest) > jitter.Milliseconds():
		// The next record should take as long as this one did, unless the sender has caught up by then.
		nextBy := now + min(now-best.at, lateness, mostRetryWait.Milliseconds()) + patience.Milliseconds()
		best = queueRecord{lateness: min(best.lateness, lateness), oldest: min(best.oldest, d.Newest), at: now, nextBy: max(best.nextBy, nextBy)}
	}
	best.lateAt, best.current = now, false
	s[d.Queue] = best
	return best.nextBy
}

// noteFresh takes in a delivery that is not late.
func (s senders) noteFresh(d ingest.Delivery) {
	if best, known := s[d.Queue]; known {
		best.current = true
		s[d.Queue] = best
	}
}

// expected returns until when more of a backlog is expected. A queue that has reached the present is done, unless
// it soon turns out to send its backlog beside its fresh samples.
func (s senders) expected() (until int64) {
	for _, best := range s {
		if best.current {
			best.nextBy = min(best.nextBy, best.lateAt+2*jitter.Milliseconds())
		}
		until = max(until, best.nextBy)
	}
	return until
}

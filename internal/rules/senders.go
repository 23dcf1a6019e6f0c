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
type senders map[uint64]record

// A record is the best that a queue has done since the outage. Its numbers are milliseconds.
type record struct {
	lateness int64 // the least
	oldest   int64 // the furthest back that it has gone, should it send its backlog newest first
	at       int64 // when either was set
}

// note takes in a delivery that is late. If that sets a record, it returns by when the next is due.
func (s senders) note(d ingest.Delivery, now int64) (nextBy int64, first bool) {
	best, known := s[d.Queue]
	lateness := now - d.Newest
	if !known {
		for queue := range s {
			if len(s) < mostQueues {
				break
			}
			delete(s, queue)
		}
		s[d.Queue] = record{lateness, d.Newest, now}
		return 0, true
	}
	if max(best.lateness-lateness, best.oldest-d.Newest) <= jitter.Milliseconds() {
		return 0, false
	}
	s[d.Queue] = record{min(best.lateness, lateness), min(best.oldest, d.Newest), now}
	// The next record should take as long as this one did, unless the sender has caught up by then.
	return now + min(now-best.at, lateness, mostRetryWait.Milliseconds()) + patience.Milliseconds(), false
}

package ingest

import (
	"sync"
	"time"
)

const (
	// bulkSamples is the size from which a request is a sender's batch. A smaller one is never held to save work.
	bulkSamples = 500
	// The rate of requests is measured for watchFor. It must be three in two rounds, from which holding them saves a third of the batches.
	watchFor      = 10 * time.Second
	leastRequests = int(3 * watchFor / (2 * round))
	// mostCredit is the longest lull that a steady rate may have.
	mostCredit = 2 * time.Second
)

// steadiness finds out whether senders can spare a round. Most send at the pace of their scrapes, however soon they are answered.
// To hold their requests for the leaders' turns then saves most batches, even where the pacer's budget would allow them. But a sender
// that is behind sends as fast as it is answered, and no request says which kind it is from.
//
// So requests are held on trial, and only for as long as they keep coming at nine tenths of their former rate (journal 306).
type steadiness struct {
	mu       sync.Mutex
	since    time.Time     // requests have not been held
	requests int           // since then
	credit   time.Duration // that each request earns while they are held
	until    time.Time     // when the credit runs out
}

// note counts a request, and reports whether it may be held.
func (s *steadiness) note(now time.Time) (patient bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left := s.until.Sub(now); left > 0 {
		s.until = now.Add(min(left+s.credit, mostCredit))
		return true
	}
	if s.requests == 0 {
		s.since = now
	}
	s.requests++
	if watched := now.Sub(s.since); watched >= watchFor {
		if s.requests > leastRequests*int(watched/watchFor) {
			s.credit, s.until = watched/time.Duration(s.requests)*10/9, now.Add(round*3/4)
		}
		s.requests = 0
	}
	return false
}

package admit

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

const (
	// The stores' threshold holds for so long after they were last asked. Then one fragment goes, to learn it anew.
	thresholdMemory = 50 * time.Millisecond
	shareMemory     = 2 * time.Second
)

// told is what the stores have last said, and what they have yet to hear. Its queue's mutex guards it.
type told struct {
	threshold scatter.Threshold
	asked     time.Time
	refused   []byte // priorities
	tickets   [scatter.Classes]int64
	leaders   [scatter.Classes]leader
}

// A leader is the client that asks most of a class, if there is one (Boyer and Moore's majority vote, with fading).
type leader struct {
	client string
	lead   float64
	at     time.Time
}

func (l *leader) isGreedy(client string, now time.Time) bool {
	l.lead, l.at = l.lead*math.Exp(-now.Sub(l.at).Seconds()/shareMemory.Seconds()), now
	switch {
	case client == l.client:
		l.lead++
	case l.lead < 1:
		l.client, l.lead = client, 1
	default:
		l.lead--
	}
	return client == l.client && l.lead > 3
}

// Ticket returns a fragment's ticket at once, or fails with failure.Shed if the stores would refuse it.
func (q *Queue) Ticket(r *Request, class scatter.Class) (scatter.Ticket, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	t, now, s := scatter.Ticket{Class: class}, time.Now(), &q.told
	if !r.Rule {
		band := 1
		switch greedy := s.leaders[class].isGreedy(r.Client, now); {
		case r.Begun.Load(), r.Asks != nil && r.Asks.Load() > 1:
			band = 0
		case greedy:
			band = 2
		}
		t.Priority = scatter.PriorityOf(class, band, xxhash.Sum64String(fmt.Sprint(r.Client, r.Arrived.UnixNano())))
	}
	if s.threshold.Refuses(t.Priority) && now.Sub(s.asked) < thresholdMemory {
		s.refused = binary.LittleEndian.AppendUint16(s.refused, uint16(t.Priority))
		return t, q.Refuse(r, class)
	}
	s.tickets[class] = scatter.NextAdmitted(s.tickets[class], now)
	t.Admitted, t.Refused = s.tickets[class], string(s.refused)
	s.asked, s.refused = now, s.refused[:0]
	return t, nil
}

// Learn notes the highest threshold in some stores' replies.
func (q *Queue) Learn(t scatter.Threshold) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.told.threshold = t
}

// Refuse counts a refusal, and returns its error.
func (q *Queue) Refuse(r *Request, class scatter.Class) error {
	q.pressed.Store(time.Now().UnixNano())
	q.lanes[class].refused.Inc()
	return failure.New(failure.Shed, "the cluster is too busy for this %s query of client %q: try again, or ask for less at once", class, r.Client)
}

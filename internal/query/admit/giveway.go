package admit

import (
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

const (
	// Each time that reads give way, the lanes of this node's cores keep so much of their size, down to leastShare.
	keptShare, leastShare = 0.5, 1.0 / startsPerCore
	// They get all of it back in recoveryTime.
	recoveryTime = 20 * time.Second
)

// A concession is how much of its size a lane has given up for the sake of writes.
type concession struct{ endsAt time.Time }

// share returns what the lane has left.
func (c concession) share() float64 {
	if c.endsAt.IsZero() {
		return 1
	}
	return 1 - max(time.Until(c.endsAt), 0).Seconds()/recoveryTime.Seconds()
}

func (c *concession) deepen(kept float64) {
	left := max(c.share()*kept, leastShare)
	c.endsAt = time.Now().Add(time.Duration((1 - left) * float64(recoveryTime)))
}

// GiveWay says that this node's writes are slow, and that its goroutines wait for cores. Fewer range queries then begin, and fewer
// replies are worked on at once. The windows halve too, since each fragment's replies are merged here.
func (q *Queue) GiveWay() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.gaveWay.Inc()
	q.lanes[startLane].concession.deepen(keptShare)
	q.lanes[replyLane].concession.deepen(keptShare)
	for lanes := range q.bySite() {
		halve(lanes)
	}
}

func halve(lanes []lane) {
	for c := range scatter.Classes {
		w := &lanes[c].window
		w.size = max(w.size/2, w.least)
	}
}

package admit

import (
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// A cold cache asks for far more than the stores can do, as a surge does. But each panel is computed only once, so less
// new work comes with every second. To refuse a panel then saves nothing: it is asked for again, and has lost its place.

// A backlog is the new work for a cold cache.
type backlog struct {
	left   map[scatter.Class]time.Duration // how long each class would take at its present pace
	young  bool                            // the stores' own caches are still filling, so their pace says little
	ebbing bool                            // see inflow
}

// isCold takes more than one crowd, since one slow panel draws a crowd too.
func (q *Queue) isCold() bool { return q.crowd() > 1 }

// backlog returns nil for a warm cache.
func (q *Queue) backlog(now time.Time) *backlog {
	if !q.isCold() {
		return nil
	}
	b := &backlog{left: map[scatter.Class]time.Duration{}, young: now.Sub(q.inflow.began) < rateMemory, ebbing: q.inflow.ebbs(now)}
	for class := scatter.Light; class < scatter.Classes; class++ {
		if l := &q.lanes[class]; len(l.waiting) > 0 {
			b.left[class] = l.wait(len(l.waiting), b.rate(l, now))
		}
	}
	return b
}

// leastLightRate is a tenth of what one zone can do, if each read is the largest that counts as light.
const leastLightRate = 20

// rate returns the rate at which a lane's groups are expected to end. b may be nil.
func (b *backlog) rate(l *lane, now time.Time) float64 {
	if b != nil && b.young && l.class == scatter.Light && !l.yielding {
		return max(l.rate(now), leastLightRate)
	}
	return l.rate(now)
}

// hasten corrects a wait in one class. Each one's work comes to an end, and the others then get its share of the stores. b may be nil.
func (b *backlog) hasten(wait time.Duration) time.Duration {
	if b == nil || len(b.left) < 2 {
		return wait
	}
	var work, shares float64
	for class, left := range b.left {
		share := class.Share()
		work += share * float64(min(left, wait))
		shares += share
	}
	return time.Duration(work / shares)
}

// An inflow counts the groups of new work that have come while the cache was cold.
type inflow struct {
	began, last time.Time
	all         float64
	recent      float64 // at last; each fades over inflowMemory
}

const inflowMemory = 3 * time.Second

func (f *inflow) note(now time.Time) {
	if now.Sub(f.last) > OverloadMemory {
		*f = inflow{began: now, last: now}
	}
	f.all, f.recent, f.last = f.all+1, f.recent*inflowFade(now.Sub(f.last))+1, now
}

func inflowFade(age time.Duration) float64 { return math.Exp(-age.Seconds() / inflowMemory.Seconds()) }

// ebbs reports whether fewer groups have lately come than at their mean rate, and by more than chance. That holds only until
// the mean has forgotten the first rush, so a lasting excess comes to count as a surge.
func (f *inflow) ebbs(now time.Time) bool {
	const mostShare, deviations = 0.85, 1.5
	age := max(now.Sub(f.began), reviewEvery)
	steady := f.all / age.Seconds() * inflowMemory.Seconds() * (1 - inflowFade(age))
	return f.recent*inflowFade(now.Sub(f.last)) < min(mostShare*steady, steady-deviations*math.Sqrt(steady))
}

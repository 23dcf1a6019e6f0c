package admit

import (
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/scatter"
)

// A window is how many groups of one class a query node has on the stores at once. As in delay-based
// congestion control for TCP, it opens while replies are prompt and closes when they have queued. That fits
// any size of cluster and of query, and query nodes that see the same delay settle on the same window.
type window struct {
	size, least float64
	idle        float64       // the least size of one that has not been in use: see Queue.Spread
	target      time.Duration // the delay at which it holds still; 0 if its size is fixed

	// These fade over rateMemory.
	ends, busySeconds float64
	at                time.Time
}

// windows has each class's least size and its target. Where classes share a queue that is not
// ours, such as a crowded machine's, the one with the shortest target gives way first.
var windows = [scatter.Classes]window{
	scatter.Rule:      {least: 128, target: 800 * time.Millisecond},
	scatter.LargeRule: {least: 2, target: 250 * time.Millisecond},
	scatter.Refresh:   {least: 32, target: 500 * time.Millisecond},
	scatter.Light:     {least: 16, target: 300 * time.Millisecond},
	scatter.Heavy:     {least: 1, target: 250 * time.Millisecond},
	scatter.Heavier:   {least: 1, target: 250 * time.Millisecond},
	scatter.Heaviest:  {least: 1, target: 250 * time.Millisecond},
}

const (
	// For each group that ends without any delay, a full window opens by so much: by half in a round trip.
	opening = 0.5
	// One that is not full closes by so much, or it would let in a later surge all at once.
	idleClosing = 0.02
	rateMemory  = 5 * time.Second
	longestTick = 4 * reviewEvery
)

// ended notes that a group has ended, after a delay that is 0 if it is not known. full says that others are waiting.
func (w *window) ended(now time.Time, delay time.Duration, full bool) {
	w.tick(now, true)
	w.ends++
	if w.target == 0 || delay == 0 {
		return
	}
	change := max(opening*(1-delay.Seconds()/w.target.Seconds())+opening/w.size, -0.25)
	if !full {
		change = min(change, -min(idleClosing, max(w.size-w.idle, 0)))
	}
	w.size = max(w.size+change, w.least)
}

// tick brings the averages up to now. busy says whether any group has been running since the last call.
func (w *window) tick(now time.Time, busy bool) {
	fade := math.Exp(-now.Sub(w.at).Seconds() / rateMemory.Seconds())
	w.ends, w.busySeconds, w.at = w.ends*fade, w.busySeconds*fade, now
	if busy {
		// While any group waits, this is called at each review. A long gap may be a pause of this node, which says nothing of the stores.
		w.busySeconds += min((1-fade)*rateMemory.Seconds(), longestTick.Seconds())
	}
}

// rate returns how many groups have lately ended in each second in which the lane had any. It
// starts from a hopeful guess, since a wait costs less than a needless refusal.
func (l *lane) rate(now time.Time) float64 {
	const guessedEnds, guessedSeconds = 0.5, 0.025
	l.tick(now, l.running > 0 || len(l.waiting) > 0)
	return (l.ends + guessedEnds) / (l.busySeconds + guessedSeconds)
}

// A pace is how long the last two of the heaviest groups were on the stores. A lane's rate is too hopeful where they
// take longer than rateMemory, as they do behind those of other query nodes.
type pace struct {
	took    [2]time.Duration
	endedAt time.Time
}

func (p *pace) ended(g *group, now time.Time) {
	p.took, p.endedAt = [2]time.Duration{now.Sub(time.Unix(0, g.ticket)), p.took[0]}, now
}

func (p *pace) each() time.Duration { return min(p.took[0], p.took[1]) }

// resume is called when an idle lane has work again. After a long rest, its pace and its overload say nothing.
func (l *lane) resume(now time.Time) {
	if l.class == scatter.Heaviest && now.Sub(l.pace.endedAt) > OverloadMemory {
		l.pace, l.overload = pace{}, overload{}
	}
}

// wait returns how long a group waits behind so many others.
func (l *lane) wait(ahead int, rate float64) time.Duration {
	rounds := float64(ahead)/math.Floor(max(l.size, 1)) + 1 // one is running
	return time.Duration(max(float64(ahead)/rate*float64(time.Second), rounds*float64(l.pace.each())))
}

package tenancy

import (
	"math"
	"slices"
	"time"
)

// One read of a large tenant runs on every store at once, and may take all their cores. So even a window of one place
// can slow every read of the others. The window then closes further, to the share of the time in which a flood may have
// a read running. A smaller surge never rests, since one place may well serve all of it. See journal 349.
const (
	// A surge is a flood while more than floodBacklog of its reads wait.
	floodBacklog = 4 * dashboard
	leastWindow  = 1.0 / 16

	// A probe is harmed if it takes harmFactor times as long as 99 in 100 usually do. The window then closes by
	// restClosing. It takes restProbes other probes to undo that, or restMemory if probes are few.
	harmFactor, restClosing = 2, 1.5
	restProbes, restMemory  = 300, 4 * time.Second
)

func (s *surge) isFlood() bool { return len(s.waiting) > floodBacklog }

func (s *surge) isResting(now time.Time) bool { return s.isFlood() && now.Before(s.restsUntil) }

// adjustRests is adjust for a window of one place.
func (g *surgeGate) adjustRests(seconds float64, harmed bool, now time.Time) {
	switch {
	case !harmed:
		g.window *= math.Pow(restClosing, max(1.0/restProbes, min(now.Sub(g.probedAt), probesMissed).Seconds()/restMemory.Seconds()))
	case now.Sub(g.slowAt).Seconds() >= seconds:
		g.window, g.slowAt = max(g.window/restClosing, leastWindow), now
	}
}

// rest has the floods of some tenants make up for a read of theirs that has ended. A read within its
// tenant's habit never waits, but counts here too.
func (g *surgeGate) rest(tenants []*meter, took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.window >= 1 {
		return
	}
	for _, s := range g.turns {
		if s.isFlood() && slices.Contains(tenants, s.of) {
			owed := min(max(time.Until(s.restsUntil), 0)+time.Duration(float64(took)*(1/g.window-1)), surgePatience)
			s.restsUntil = time.Now().Add(owed)
			time.AfterFunc(owed, g.wake)
		}
	}
}

func (g *surgeGate) wake() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.release(time.Now())
}

package tenancy

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
)

// Package admit keeps the stores full, which costs every read hundreds of milliseconds, whoever's turn it is. So
// one tenant's surge of reads is held back before that, as far as it slows the other tenants.
//
// A read is a surge's if its tenant is beyond twice its usual rate. Those share one window, by turns. The small fragments of
// all other tenants are the probes: the window closes when one is slow, and otherwise opens. See journal 287 and 441.
const (
	// A tenant's usual rate is its mean over usualMemory. Beyond twice that it may always have leastRate, and a dashboard at once.
	usualMemory          = 10 * time.Minute
	leastRate, dashboard = 2, 24

	probeSamples = 200_000 // the most that a probe's fragment reads
	// A probe is slow if it takes slowFactor times as long as 99 in 100 usually do, and longer than harmless. A surge gives
	// way to keep the others' panels quick, and not to save them a few milliseconds while cores idle.
	slowFactor, harmless = 1.25, 25 * time.Millisecond
	// Nothing is held back before so many probes have shown what is usual, or if no other tenant has had one for probesMissed.
	leastProbes, probesMissed = 20, 10 * time.Second

	// The window opens by opening for each prompt probe. Until the first is slow, it also doubles every doublingTime.
	// A surge is over once none of its reads has waited for calmAfter.
	opening, doublingTime, calmAfter = 1.01, 100 * time.Millisecond, 3 * time.Second
	// A read keeps its place in the window for at most longestTurn, so that a long one holds up no other. One that
	// has no place within surgePatience is refused, which is then still timely.
	longestTurn, surgePatience = 250 * time.Millisecond, 1200 * time.Millisecond
)

// A habit is how often a tenant reads. Its meter's lock guards it.
type habit struct {
	reads, seconds float64 // both fade over usualMemory, and leave out the times when surges were held back
	at             time.Time
	excess         float64 // reads beyond its allowance, as in a leaky bucket
	surgedAt       time.Time
}

// note counts a read, and reports whether it is a surge's.
func (h *habit) note(now time.Time, heldBack bool) bool {
	elapsed := min(now.Sub(h.at), usualMemory).Seconds()
	h.at, h.excess = now, max(h.excess-elapsed*(leastRate+2*h.reads/max(h.seconds, 1)), 0)
	if !heldBack {
		fade := math.Exp(-elapsed / usualMemory.Seconds())
		h.reads, h.seconds = h.reads*fade+1, h.seconds*fade+elapsed
	}
	if h.excess >= dashboard {
		h.surgedAt = now
		return true
	}
	h.excess++
	return false
}

// A surgeGate is the window that surges share. It is safe for concurrent use.
type surgeGate struct {
	mu      sync.Mutex
	window  float64 // at least 1 counts
	running int
	turns   []*surge // the tenants that wait, the next first

	probes int
	usual  float64 // seconds that 99 probes in 100 stay under

	prober *meter // of the last probe
	// probedAt is the time of that probe, and otherProbedAt that of the last by another tenant.
	probedAt, otherProbedAt time.Time

	slowAt              time.Time // when a probe last closed the window; zero if none has during this surge
	feltFrom            time.Time // when the last probe left, if it took longer than is usual
	doubledAt, waitedAt time.Time
}

func (g *surgeGate) lastProbeBeside(m *meter) time.Time {
	if m == g.prober {
		return g.otherProbedAt
	}
	return g.probedAt
}

// A surge is one tenant's waiting reads, the oldest first. Each has a place once its channel is closed.
type surge struct {
	of      *meter
	waiting []chan struct{}
}

// isHolding reports whether what reads meet just now says nothing of what is usual. The caller holds mu, as for release.
func (g *surgeGate) isHolding(now time.Time) bool {
	return len(g.turns) > 0 || !g.slowAt.IsZero() && now.Sub(g.waitedAt) < calmAfter
}

func (g *surgeGate) holdsBack() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.isHolding(time.Now())
}

// mayDouble reports whether the window is due to double. Once a surge is felt, each doubling waits for a probe that left after the last.
func (g *surgeGate) mayDouble(now time.Time) bool {
	return g.slowAt.IsZero() && now.Sub(g.doubledAt) >= doublingTime && (g.feltFrom.IsZero() || g.feltFrom.After(g.doubledAt))
}

// release gives places to those that wait.
func (g *surgeGate) release(now time.Time) {
	if now.Sub(g.waitedAt) >= calmAfter {
		g.slowAt = time.Time{}
	}
	if len(g.turns) > 0 && g.running+1 >= int(g.window) && g.mayDouble(now) {
		g.window, g.doubledAt = max(2*g.window, 2), now
	}
	for len(g.turns) > 0 && g.running < max(int(g.window), 1) {
		next := g.turns[0]
		close(next.waiting[0])
		g.running++
		if g.turns, next.waiting = g.turns[1:], next.waiting[1:]; len(next.waiting) > 0 {
			g.turns = append(g.turns, next)
		}
	}
	if len(g.turns) > 0 {
		g.waitedAt = now
	}
}

// enter waits for a place, or fails with failure.Shed. The caller must call leave.
func (g *surgeGate) enter(ctx context.Context, m *meter) (leave func(), _ error) {
	placed, own := make(chan struct{}), &surge{of: m}
	g.mu.Lock()
	if g.probes < leastProbes || time.Since(g.lastProbeBeside(m)) > probesMissed {
		g.mu.Unlock()
		return func() {}, nil
	}
	if i := slices.IndexFunc(g.turns, func(s *surge) bool { return s.of == m }); i >= 0 {
		own = g.turns[i]
	} else {
		g.turns = append(g.turns, own)
	}
	own.waiting = append(own.waiting, placed)
	g.release(time.Now())
	g.mu.Unlock()

	var err error
	select {
	case <-placed:
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(surgePatience):
		err = failure.New(failure.Shed, "tenant %q sends far more queries than usual, and the cluster is too busy for them all: try again, or ask for less at once", m.usage.Name)
	}
	if err != nil && g.withdraw(own, placed) {
		return nil, err
	}
	timer := time.AfterFunc(longestTurn, g.leave)
	return func() {
		if timer.Stop() {
			g.leave()
		}
	}, nil
}

// withdraw reports false if the read has just got its place.
func (g *surgeGate) withdraw(own *surge, placed chan struct{}) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	i := slices.Index(own.waiting, placed)
	if i < 0 {
		return false
	}
	if own.waiting = slices.Delete(own.waiting, i, i+1); len(own.waiting) == 0 {
		g.turns = slices.DeleteFunc(g.turns, func(s *surge) bool { return s == own })
	}
	return true
}

func (g *surgeGate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.turns) == 0 { // A window that is not in use closes, or it would let in the next surge all at once.
		g.window = min(g.window, max(g.window-0.5, 2*float64(g.running)))
	}
	g.running--
	g.release(time.Now())
}

// probe takes in the first small fragment, if any, of a read by a tenant that has no surge.
func (g *surgeGate) probe(by *meter, stats query.Stats) {
	for _, stage := range stats.Stages {
		if stage.Fragments > 0 && !stage.Joined && !stage.TooLarge && stage.Samples <= probeSamples {
			g.noteProbe(by, stage.Seconds)
			return
		}
	}
}

func (g *surgeGate) noteProbe(by *meter, seconds float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	if !g.isHolding(now) {
		g.learn(seconds)
	} else {
		g.usual *= 1 + min(now.Sub(g.probedAt), probesMissed).Seconds()/usualMemory.Seconds() // in case the cluster has become slower for good
		g.adjust(seconds, now)
	}
	if g.feltFrom = (time.Time{}); g.isHolding(now) && seconds > slowFactor*g.usual {
		g.feltFrom = now.Add(-time.Duration(seconds * float64(time.Second)))
	}
	g.prober, g.probedAt, g.otherProbedAt = by, now, g.lastProbeBeside(by)
	g.release(now)
}

// adjust closes the window once for each round trip: a probe that left before it last closed says nothing new.
func (g *surgeGate) adjust(seconds float64, now time.Time) {
	switch slow := max(slowFactor*g.usual, harmless.Seconds()); {
	case seconds <= slow && len(g.turns) > 0:
		g.window *= opening
	case seconds > slow && now.Sub(g.slowAt).Seconds() >= seconds:
		g.window, g.slowAt = max(g.window*min(max(slow/seconds, 0.25), 0.8), 1), now
	}
}

// learn moves usual towards the 99th percentile: up by 99 steps or down by one, which shrink as probes add up.
func (g *surgeGate) learn(seconds float64) {
	g.probes++
	switch step := max(0.06/math.Sqrt(float64(g.probes)), 0.001); {
	case g.probes == 1:
		g.usual = min(max(seconds, time.Millisecond.Seconds()), harmless.Seconds()) // The first may be a cold one, and usual falls slowly.
	case seconds > g.usual:
		g.usual = min(g.usual*math.Exp(99*step), seconds)
	default:
		g.usual = max(g.usual*math.Exp(-step), time.Millisecond.Seconds())
	}
}

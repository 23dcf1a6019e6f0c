// The race detector makes these ten times as slow, so CI runs them apart.

//go:build !race

package overload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/query"
)

const second = time.Second

// A kind is queries of one price, no two of which share any work.
type kind struct {
	name  string
	price time.Duration
	cores float64 // that a store gives them: it keeps one from heavy work
	// matcher sets them apart. One that only excludes leaves them the same shape, by which a query node knows their size.
	matcher string
	// Goodput counts from settled until the surge is over. Before, a surge may pass for a dashboard that is being opened.
	settled, surge time.Duration
	// Few query nodes each have a long queue of light queries. Many each have their own few heavy ones.
	queryNodes int
}

// There is one for each class.
var (
	light   = kind{"light", 14 * time.Millisecond, cores, "job=", 5 * second, 15 * second, 2}
	medium  = kind{"medium", 85 * time.Millisecond, cores - 1, "job=", 5 * second, 15 * second, 2}
	heavy   = kind{"heavy", 600 * time.Millisecond, cores - 1, "job=", 10 * second, 40 * second, 3}
	heavier = kind{"heavier", 3 * second, cores - 1, "job!=", 30 * second, 70 * second, 3}
)

// capacity is in queries a second.
func (k kind) capacity() float64 { return k.cores / k.price.Seconds() }

// from returns the queries of some clients, numbered from first on.
func (k kind) from(who clients, first int) func(int, *rand.Rand) query.Request {
	return func(i int, random *rand.Rand) query.Request {
		return panel(who.any(random), sumOf(k.price, k.matcher, first+i))
	}
}

type clients struct {
	name  string
	count int
}

// With Grafana's defaults, all users are one client.
var named, bare = clients{"named", 200}, clients{"bare", 1}

func (c clients) any(random *rand.Rand) string { return fmt.Sprint(c.name, random.IntN(c.count)) }

// warm is the time in which dashboards fill the caches.
const warm = 5 * second

// dashboards starts clients that ask for the same few panels again and again.
func (l *load) dashboards(who clients, to time.Duration) *stream {
	return l.send("cached panels", 0, to, 20, func(i int, random *rand.Rand) query.Request {
		return panel(who.any(random), sumOf([]kind{medium, medium, medium, heavy}[i%4].price, "panel=", i%12))
	})
}

func TestASurgeLeavesGoodputAtTheCapacity(t *testing.T) {
	for _, k := range []kind{light, medium, heavy, heavier} {
		for _, who := range []clients{named, bare} {
			for _, times := range []float64{1, 4, 40} {
				if k == light {
					times = min(times, 10) // 40 would be 170,000 requests, which take half a minute to simulate
				}
				t.Run(fmt.Sprintf("%s,%s,%vx", k.name, who.name, times), func(t *testing.T) {
					simulate(t, k.queryNodes, func(t *testing.T, l *load) {
						over := warm + k.surge
						calm, end := over+10*second, over+15*second
						rules, panels := l.rules(end), l.dashboards(who, end)
						surge := l.send("the surge", warm, over, times*k.capacity(), k.from(who, 0))
						later := l.send("new queries after the surge", calm, end, k.capacity()/2, k.from(who, 1e6))
						l.wait()

						l.usesCapacity(surge.goodput(warm+k.settled, over) / k.capacity())
						l.refuses(surge, refusedWithin)
						l.holds(rules, 0, second)
						l.holds(panels, warm, 2*second)
						l.holds(later, 0, 2*second)
					})
				})
			}
		}
	}
}

func TestHeavyQueriesUseEveryZone(t *testing.T) {
	simulateWithLag(t, heavy.queryNodes, 0, func(t *testing.T, l *load) {
		over, capacity := warm+heavy.surge, topology.Replicas*heavy.capacity()
		rules, panels := l.rules(over), l.dashboards(named, over)
		surge := l.send("the surge", warm, over, 4*capacity, heavy.from(named, 0))
		l.wait()

		l.usesCapacity(surge.goodput(warm+heavy.settled, over) / capacity)
		l.refuses(surge, refusedWithin)
		l.holds(rules, 0, second)
		l.holds(panels, warm, 2*second)
	})
}

// A heavy query of a new shape first waits among the light ones, until a store has priced it. That wait counts towards its refusal.
func TestASurgeOfMixedSizes(t *testing.T) {
	for _, who := range []clients{named, bare} {
		t.Run(who.name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, l *load) {
				const from, over = 40 * second, 60 * second
				rules, panels := l.rules(over), l.dashboards(who, over)
				small := l.send("light queries", warm, over, 2*light.capacity(), light.from(who, 0))
				large := l.send("heavy queries", warm, over, 4*heavy.capacity(), heavy.from(who, 0))
				l.wait()

				l.usesCapacity((small.goodput(from, over)*light.price.Seconds() + large.goodput(from, over)*heavy.price.Seconds()) / cores)
				l.refuses(small, refusedWithin)
				l.refuses(large, refusedWithin)
				l.holds(rules, 0, second)
				l.holds(panels, warm, 2*second)
			})
		})
	}
}

func TestNothingIsRefusedWithRoomToSpare(t *testing.T) {
	for _, who := range []clients{named, bare} {
		t.Run(who.name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, l *load) {
				const end = 60 * second
				rules, panels := l.rules(end), l.dashboards(who, end)
				small := l.send("light queries", 0, end, light.capacity()/4, light.from(who, 0))
				large := l.send("heavy queries", 0, end, heavy.capacity()/4, heavy.from(who, 0))
				opened := l.send("a dashboard's heavier panels", 20*second, 20*second+second/10, 120, heavier.from(clients{who.name, 1}, 0))
				l.wait()

				l.holds(rules, 0, second)
				l.holds(panels, 0, 2*second)
				l.holds(small, 0, 2*second)
				l.holds(large, 0, goodWithin)
				l.holds(opened, 0, clientTimeout)
			})
		})
	}
}

func TestAGreedyClientLeavesTheOthersTheirShare(t *testing.T) {
	greedy := clients{"greedy", 1}
	// Its text is that of a popular panel, but no two requests have a step in common.
	walksBack := func(k kind) func(int, *rand.Rand) query.Request {
		return func(i int, random *rand.Rand) query.Request {
			r := k.from(greedy, 0)(0, random)
			back := int64(i+1) * 2 * panelSteps * r.Step
			r.Start, r.End = r.Start-back, r.End-back
			return r
		}
	}
	// It must not pass for a rule.
	instant := func(k kind) func(int, *rand.Rand) query.Request {
		return func(i int, _ *rand.Rand) query.Request {
			return query.Request{Text: sumOf(k.price, k.matcher, i), Start: time.Now().UnixMilli(), Options: query.Options{Client: greedy.name}}
		}
	}
	largeRule := medium
	largeRule.cores = cores // a store keeps none from that class
	for name, c := range map[string]struct {
		kind
		asks  func(int, *rand.Rand) query.Request
		limit time.Duration
	}{
		"light":           {light, light.from(greedy, 0), second},
		"medium":          {medium, medium.from(greedy, 0), second},
		"heavy":           {heavy, heavy.from(greedy, 0), 3 * second},
		"heavy, instant":  {heavy, instant(heavy), 3 * second},
		"medium, instant": {largeRule, instant(largeRule), second},
		"light, one text": {light, walksBack(light), second},
		"heavy, one text": {heavy, walksBack(heavy), 3 * second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, c.queryNodes, func(t *testing.T, l *load) {
				over := warm + c.surge
				rules, panels := l.rules(over), l.dashboards(named, over)
				flood := l.send("the greedy client", warm, over, 10*c.capacity(), c.asks)
				modest := l.send("modest clients", warm, over, c.capacity()/4, c.from(named, 1e6))
				l.wait()

				from := warm + c.settled
				l.usesCapacity((flood.goodput(from, over) + modest.goodput(from, over)) / c.capacity())
				l.refuses(flood, refusedWithin)
				l.holds(modest, 0, c.limit)
				l.holds(rules, 0, second)
				l.holds(panels, warm, 2*second)
			})
		})
	}
}

// Panels are popular by Zipf's law. One in fifty reads a whole fleet, and shares its rows with three others.
func TestAColdCacheFillsUnderTheFullLoad(t *testing.T) {
	const panels, rate = 600, 60
	text := func(id int) string {
		switch {
		case id%50 == 7:
			return fmt.Sprintf(`sum by (label%d) (x{price="30s",fleet="%d"})`, id, id/50%3)
		case id%5 == 0:
			return sumOf(heavy.price, "panel=", id)
		}
		return sumOf(medium.price, "panel=", id)
	}
	for _, who := range []clients{named, bare} {
		t.Run(who.name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, l *load) {
				const filled, end = 150 * second, 180 * second
				rules := l.rules(end)
				all := l.send("dashboards", 0, end, rate, func(_ int, random *rand.Rand) query.Request {
					return panel(who.any(random), text(int(rand.NewZipf(random, 1.01, 5, panels-1).Uint64())))
				})
				l.wait()

				t.Logf("answered from 10 to 40 s: %.0f%%; %d of all %d failed", 100*all.goodput(10*second, 40*second)/rate, len(all.outcomes.where(outcome.failed)), len(all.outcomes))
				assert.Greater(t, all.goodput(10*second, 40*second), 0.9*rate, "the popular panels do not come first")
				l.holds(rules, 0, second)
				l.holds(all, filled, 2*second)
			})
		})
	}
}

func TestAPanelThatTakesLongerThanItsClientWaitsIsCachedAllTheSame(t *testing.T) {
	simulate(t, 3, func(t *testing.T, l *load) {
		const every = 2 * clientTimeout
		slow := l.send("slow panels", 0, 5*every, 1/every.Seconds(), func(int, *rand.Rand) query.Request {
			return panel("a wall display", sumOf((cores-1)*(clientTimeout+10*second), "panel=", 0))
		})
		l.wait()

		assert.Error(t, slow.outcomes[0].err)
		l.holds(slow, 2*every, goodWithin)
	})
}

// Such a surge has a crowd, as a cold cache does.
func TestASurgeOfQueriesThatAreEachAskedThriceEndsWithItsCause(t *testing.T) {
	simulate(t, 2, func(t *testing.T, l *load) {
		const from, over, calm, end = 30 * second, 60 * second, 70 * second, 75 * second
		rules, panels := l.rules(end), l.dashboards(named, end)
		surge := l.send("the surge", from, over, 3*4*medium.capacity(), func(i int, random *rand.Rand) query.Request {
			return medium.from(named, 0)(i/3, random)
		})
		later := l.send("new queries after the surge", calm, end, medium.capacity()/2, medium.from(named, 1e6))
		l.wait()

		assert.Zero(t, len(surge.outcomes.where(func(o outcome) bool { return o.sent+o.took > calm })), "the surge outlasts its cause")
		l.refuses(surge, refusedWithin)
		l.holds(rules, 0, second)
		l.holds(panels, warm, 2*second)
		l.holds(later, 0, 2*second)
	})
}

// The stores' delay would open the window wider than their memory allows.
func TestAdmissionKeepsWithinTheStoresMemory(t *testing.T) {
	simulateWithLag(t, 1, 0, func(t *testing.T, l *load) {
		l.faults.mostScans.Store(2)
		const over = 30 * second
		surge := l.send("the surge", 0, over, 4*topology.Replicas*medium.capacity(), medium.from(named, 0))
		l.wait()

		l.usesCapacity(surge.goodput(10*second, over) / (topology.Replicas * medium.capacity()))
		l.refuses(surge, refusedWithin)
		noMemory := surge.outcomes.where(func(o outcome) bool { return failure.KindOf(o.err) == failure.Busy })
		assert.Less(t, len(noMemory), len(surge.outcomes)/100, "the stores refuse what admission should")
	})
}

func TestARequestThatWaitedWhileAShardWasLostIsToldOfThat(t *testing.T) {
	simulate(t, 1, func(t *testing.T, l *load) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*second)
		defer cancel()
		time.AfterFunc(second, func() { l.faults.lost.Store(true) })
		_, err := l.nodes[0].Query(ctx, panel("", sumOf(time.Minute, "panel=", 0)), nil)
		assert.Equal(t, failure.Unavailable, failure.KindOf(err), err)
	})
}

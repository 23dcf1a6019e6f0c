package rules

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/query"
)

// The wall clock passes through times for which a state is stored already, in which Past fired and Steady did not yet.
func TestAStateThatLiesAheadIsNotToldAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		now := time.Now().Unix()
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{alert: Steady, expr: vector(1), for: 10m},
			{alert: Past, expr: 'vector(time()) > %d < %d'}, {alert: Later, expr: 'vector(time()) > %d'}]}]`, now+300, now+400, now+1000)
		w.start("a")
		time.Sleep(16 * time.Minute)
		w.kill("a")
		w.back.Store(int64(14 * time.Minute))
		w.start("a")
		time.Sleep(15 * time.Minute)
		require.True(t, w.firing("Steady") && w.firing("Later"))
		w.set(func() { require.Equal(t, map[string]int{"Steady": 1, "Past": 1, "Later": 1}, w.fired) })
	})
}

// scrape has a sender with some clock write a value each second, through the first node that runs.
func (w *world) scrape(d time.Duration, clock func() time.Time, name string, v float64) {
	for range d / time.Second {
		at := clock()
		w.put(at, v, name)
		w.set(func() {
			w.rulers[slices.Min(slices.Collect(maps.Keys(w.rulers)))].delivered(ingest.Delivery{Oldest: at.UnixMilli(), Newest: at.UnixMilli()})
		})
		time.Sleep(time.Second)
	}
}

const levelRules = `groups: [{name: g, interval: 10s, rules: [
	{alert: High, expr: level > 1, for: 1m}, {alert: Low, expr: level < 1}, {alert: Gone, expr: 'absent_over_time(level[30s])'},
	{alert: Steady, expr: vector(1), for: 2m}, {record: beat, expr: vector(1)}]}]`

// RX5. The sender's clock was right all along, so the rules took it for gone.
func TestAlertsGoOnAfterACorrectionBackwards(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.save("rules", levelRules)
			w.start("a", "b", "c")
			time.Sleep(5 * time.Minute)
			w.requireFiring("Gone", "Steady")
			w.back.Store(int64(15 * time.Minute))
			scrape := func(d time.Duration, v float64) { w.scrape(d, w.wall, "level", v) }
			scrape(time.Minute, 0)
			require.True(t, w.firing("Low") && !w.firing("Gone"))
			scrape(45*time.Second, 2)
			require.False(t, w.firing("Low") || w.firing("High"))
			if takeover {
				w.killOwner()
			}
			scrape(50*time.Second, 2)
			require.True(t, w.firing("High"))
			if takeover {
				w.killOwner()
			}
			scrape(20*time.Minute, 2)
			require.True(t, w.firing("High") && w.firing("Steady") && !w.firing("Low") && !w.firing("Gone"))
			w.set(func() { require.Equal(t, map[string]int{"Gone": 1, "Steady": 1, "Low": 1, "High": 1}, w.fired) })
			require.True(t, w.isStale(`ALERTS{alertname="Gone"}`))
			require.Less(t, w.behind("beat"), 15*time.Minute+20*time.Second)
		})
	}
}

// The sender's clock stays right. Another is late by just as much as the jump.
func TestAlertsDoNotGoByThePastWhileTheClocksAreWronglySetBack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(sender{name: "late", lag: 8 * time.Minute})
		w.save("rules", levelRules)
		w.put(time.Now().Add(-25*time.Second), 1, "level")
		w.put(time.Now().Add(-time.Second), 1, "level")
		w.start("a", "b")
		w.scrape(5*time.Minute, time.Now, "level", 0)
		w.scrape(5*time.Minute, time.Now, "level", 2)
		w.back.Store(int64(8 * time.Minute))
		w.scrape(5*time.Minute, time.Now, "level", 2)
		w.back.Store(0)
		w.scrape(time.Minute, time.Now, "level", 2)
		require.True(t, w.firing("High"))
		w.set(func() { require.Equal(t, map[string]int{"Steady": 1, "Low": 1, "High": 1}, w.fired) })
	})
}

// The sender was ahead too, so its new samples lie among those of the time before the alert.
func TestAlertsDoNotGoByOldSamplesAfterACorrectionOfTheSendersToo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{alert: High, expr: level > 1}, {alert: Low, expr: level < 1}, {alert: New, expr: other}]}]`)
		w.start("a")
		w.scrape(5*time.Minute, w.wall, "level", 0)
		w.scrape(2*time.Minute, w.wall, "level", 2)
		w.back.Store(int64(6*time.Minute + tick))
		w.put(w.wall(), 1, "other")
		w.scrape(2*time.Minute, w.wall, "level", 2)
		require.True(t, w.firing("New"))
		w.scrape(6*time.Minute, w.wall, "level", 2)
		w.set(func() { require.Equal(t, map[string]int{"Low": 1, "High": 1, "New": 1}, w.fired) })
	})
}

// The sender whose clock is right writes once a minute, so most of the time only the other is seen.
func TestAlertsDoNotGoByThePastBetweenTwoRequestsOfASender(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(sender{name: "late", lag: 8 * time.Minute})
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: High, expr: level > 1}]}]`)
		w.start("a")
		for minute := range 15 {
			w.scrape(time.Second, time.Now, "level", float64(minute/5*2))
			if minute == 10 {
				w.back.Store(int64(8 * time.Minute))
			}
			time.Sleep(59 * time.Second)
		}
		w.requireFiring("High")
	})
}

// The first jump is a correction, and the second a fault.
func TestASecondJumpMustBeBorneOutToo(t *testing.T) {
	inWorld(t, func(w *world) {
		const back = 15 * time.Minute
		right := func() time.Time { return time.Now().Add(-back) }
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{alert: High, expr: level > 1}]}]`)
		w.start("a")
		time.Sleep(time.Minute)
		w.back.Store(int64(back))
		w.scrape(2*time.Minute, right, "level", 2)
		w.back.Store(int64(back + 5*time.Minute))
		time.Sleep(3 * time.Second)
		w.scrape(time.Minute, right, "level", 2)
		w.requireFiring("High")
	})
}

func TestAlertsWaitForTheSendersAfterACorrectionAndAnOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", levelRules)
		w.start("a")
		time.Sleep(5 * time.Minute)
		w.back.Store(int64(15 * time.Minute))
		w.scrape(time.Minute, w.wall, "level", 1)
		held := w.wall()
		w.loseQuorum(time.Minute)
		time.Sleep(40 * time.Second)
		for ; held.Before(w.wall()); held = held.Add(time.Second) { // the sender's backlog
			w.put(held, 1, "level")
		}
		w.scrape(time.Minute, w.wall, "level", 0)
		w.set(func() { require.Equal(t, map[string]int{"Gone": 1, "Steady": 1, "Low": 1}, w.fired) })
	})
}

// The condition holds for 40 s, all within the outage. The group waits ten minutes for the clock.
func TestAnOutageIsMadeUpForWhileTheClocksAreSetBack(t *testing.T) {
	const back = 10 * time.Minute
	const rules = `groups: [{name: g, interval: 10s, query_offset: 30s, rules: [{alert: Brief, expr: level > 1, for: 20s}, {alert: Edited, expr: level > %d}]}]`
	for what, lose := range map[string]func(*world, time.Duration){"a shard": (*world).loseQuorum, "all query nodes": (*world).loseQueryNodes} {
		for when, outage := range map[string]struct{ after, lasts time.Duration }{
			"before the first evaluation": {35 * time.Second, 3 * time.Minute},
			"within the wait":             {2 * time.Minute, 3 * time.Minute},
			"past the end of the wait":    {2 * time.Minute, 12 * time.Minute},
		} {
			t.Run(what+" "+when, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.save("rules", rules, 5)
					w.start("a", "b")
					time.Sleep(time.Minute)
					w.back.Store(int64(back))
					w.send(sender{name: "up", behind: back})
					time.Sleep(outage.after)
					began := w.wall().Add(30 * time.Second)
					time.AfterFunc(2*time.Minute, func() {
						w.put(began, 2, "level")
						w.put(began.Add(40*time.Second), 0, "level")
						w.save("rules", rules, 1)
					})
					lose(w, outage.lasts)
					time.Sleep(2 * time.Minute)
					w.set(func() { require.Equal(w, map[string]int{"Brief": 1}, w.fired) })
					heard := w.lastHeard("Brief")
					require.WithinRange(w, heard.FiredAt, began.Add(50*time.Second), began.Add(time.Minute))
					require.Equal(w, 20*time.Second, heard.ResolvedAt.Sub(heard.FiredAt))
				})
			})
		}
	}
}

// Each evaluation takes two intervals.
func TestASlowGroupSkipsToThePresentWhileTheClocksAreSetBack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.takes = func(context.Context, query.Request) time.Duration { return 10 * time.Second }
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: High, expr: level > 1}]}]`)
		w.start("a")
		time.Sleep(time.Minute)
		w.back.Store(int64(20 * time.Minute))
		w.scrape(catchUpTime+2*time.Minute, w.wall, "level", 0)
		w.scrape(30*time.Second, w.wall, "level", 2)
		w.requireFiring("High")
	})
}

// The shards' clock stays ahead for good, and so do the times that they give for an outage.
func TestRulesWaitForTheBacklogLongAfterACorrectionBackwards(t *testing.T) {
	const back = 20 * time.Minute
	for name, outage := range map[string]func(*world, time.Duration){"a shard": (*world).loseQuorum, "all query nodes": (*world).loseQueryNodes} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.back.Store(int64(back))
				began := w.watch(sender{behind: back, backoff: 30 * time.Second, rate: 1}, "a", "b").Add(-back)
				outage(w, 90*time.Second)
				time.Sleep(4 * time.Minute)
				w.requireFiring("Up")
				points := w.points("seen", began)
				require.InDelta(t, 330, len(points), 2)
				require.False(t, slices.ContainsFunc(points, func(p promql.FPoint) bool { return p.F != 1 }))
			})
		})
	}
}

// No other node has the group.
func TestAPauseLeavesNoHole(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}]}]`)
		w.start("a")
		time.Sleep(catchUpTime + time.Minute)
		began := time.Now()
		w.pause("a", 40*time.Second)
		time.Sleep(2 * time.Minute)
		w.requireWhole("x", began, 1)
	})
}

package rules

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// Whether each waits for the other depends on when in the minute they are due, and so on their names and the test's.
func TestSlowGroupsThatReadEachOtherCatchUp(t *testing.T) {
	for i := range 24 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				w.save("rules", `groups: [{name: g, interval: 1m, rules: [{record: x, expr: vector(1)}, {alert: A, expr: y > 1}]},
					{name: other, interval: 1m, rules: [{record: y, expr: x}]}]`)
				w.before = func(_ string, samples promql.Vector) error {
					if name := samples[0].Metric.Get("__name__"); name == "x" || name == "y" && i%3 == 0 {
						time.Sleep(50 * time.Second)
					}
					return nil
				}
				w.start("a")
				time.Sleep(3 * time.Minute)
				w.loseQuorum(15 * time.Minute)
				time.Sleep(mostRetryWait + 10*time.Minute)
				for range 15 {
					require.Less(w, w.behind("x"), 3*time.Minute, "at %v, after\n%s", time.Now(), &w.log)
					time.Sleep(time.Minute)
				}
			})
		})
	}
}

// The source has no alerts of its own, and gains steadily. It would still need half an hour.
func TestAlertsAreAtThePresentTenMinutesAfterTheBacklog(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		w.offset = oneOf(random, 0, 30*time.Second)
		w.save("rules", `groups: [{name: source, interval: 1m, rules: [{record: x, expr: vector(1)}]},
			{name: middle, interval: 30s, rules: [{record: y, expr: x or vector(0)}]},
			{name: alerts, interval: 20s, rules: [{alert: Steady, expr: y == 1}]}]`)
		w.slowDown("x", 20*time.Second)
		w.start("a", "b")
		time.Sleep(4 * time.Minute)
		began := time.Now()
		w.loseQuorum(time.Hour)
		backlogIn := time.Now().Add(mostRetryWait)
		time.Sleep(2*time.Minute + upTo(random, 5*time.Minute))
		node := oneOf(random, "a", "b")
		w.kill(node)
		w.start(node)
		time.Sleep(time.Until(backlogIn.Add(10 * time.Minute)))
		for range 40 {
			require.Less(w, w.behind(`ALERTS{alertstate="firing"}`), w.offset+20*time.Second+slack+deadAfter)
			time.Sleep(time.Minute)
		}
		w.requireFiring("Steady")
		w.requireEach("x", began, time.Minute, always(1))
		w.requireEach("y", began, 30*time.Second, always(1))
		require.Positive(w, testutil.ToFloat64(w.ruler("a").metrics.missed)+testutil.ToFloat64(w.ruler("b").metrics.missed))
		require.True(w, strings.Contains(w.log.String(), "a rule group skips evaluations"))
	})
}

// The group cannot keep up, so the seal catches it again and again.
func TestAGroupDoesNotTrailTheSeal(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set(func() { w.lateWindow, w.view.Seal = 30*time.Second, time.Now().Add(-30*time.Second).UnixMilli() })
		w.save("rules", `groups: [{name: g, interval: 2s, rules: [{record: x, expr: vector(1)}]}]`)
		w.slowDown("x", 3*time.Second)
		w.start("a")
		time.Sleep(2 * time.Minute)
		began := time.Now()
		time.Sleep(3 * time.Minute)
		require.Greater(w, len(w.points("x", began)), 30, "of the 60 that it had time for")
	})
}

// Only the two rules that must follow each other cost a write each. The group's state takes a part of a third.
func TestCatchingUpWaitsForFewWrites(t *testing.T) {
	inWorld(t, func(w *world) {
		const writeTime, span = 100 * time.Millisecond, 20 * time.Second
		w.save("rules", `groups: [{name: g, rules: [{record: beat, expr: time()}, {record: echo, expr: beat}, {alert: A, expr: vector(1)}]}]`)
		w.before = func(string, promql.Vector) error { time.Sleep(writeTime); return nil }
		w.start("a")
		time.Sleep(30 * time.Second)
		began := time.Now()
		w.loseQuorum(2 * time.Minute)
		time.Sleep(mostRetryWait + 5*time.Second)
		before := len(w.points("echo", began))
		time.Sleep(span)
		each := span / time.Duration(len(w.points("echo", began))-before)
		t.Log(each, "for an evaluation")
		require.Less(w, each, 2*queryTime+writeTime*5/2)
	})
}

// The series is in one result only, and a late sample has changed that by the time the next owner makes the evaluation again.
func TestATakeoverEndsWhatWasStoredAheadOfItsMark(t *testing.T) {
	for second := range 2 * marksTogether {
		inWorld(t, func(w *world) {
			w.save("rules", `groups: [{name: g, rules: [{record: down, expr: up == 0}]}]`)
			at := time.Now().Add(time.Duration(40+second) * time.Second)
			w.put(at.Add(-tick), 0, "up")
			w.put(at.Add(tick), 1, "up")
			var dead atomic.Bool
			w.before = func(node string, samples promql.Vector) error {
				if node == "a" && dead.Load() {
					return errNoQuorum
				}
				dead.CompareAndSwap(false, samples[0].Metric.Get("__name__") == "down")
				return nil
			}
			w.start("a")
			time.Sleep(30 * time.Second)
			w.loseQuorum(time.Minute)
			for !dead.Load() {
				time.Sleep(tick)
			}
			w.kill("a")
			w.put(at, 1, "up")
			w.start("b")
			time.Sleep(2 * time.Minute)
			require.True(w, w.isStale("down"), second)
		})
	}
}

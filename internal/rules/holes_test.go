package rules

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
)

// R19. Each evaluation takes two thirds of the interval. To make them all in turn would keep the alert hours behind.
func TestASlowGroupMakesUpForAnOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 1m, rules: [{record: x, expr: vector(1)}, {alert: A, expr: x > 1}]}]`)
		w.before = func(string, promql.Vector) error { time.Sleep(13 * time.Second); return nil }
		w.start("a")
		time.Sleep(2 * time.Minute)
		began := time.Now()
		w.loseQuorum(20 * time.Minute)
		time.Sleep(12 * time.Minute)
		for range 48 {
			time.Sleep(time.Minute)
			require.Less(t, w.behind("x"), 100*time.Second)
		}
		require.GreaterOrEqual(t, len(w.points("x", began)), int(time.Since(began)/time.Minute)-1)
	})
}

// readsSlow saves a group whose evaluations take some time, and a quick one that reads it. One series comes and goes.
func (w *world) readsSlow(took time.Duration, offset string) {
	w.save("rules", `groups: [
		{name: slow, interval: 1m, rules: [{record: x, expr: vector(1)}, {record: odd, expr: "floor(vector(time() / 60)) %% 2 > 0"}, {alert: A, expr: vector(0) > 1}]},
		{name: reader, interval: 1m, query_offset: %s, rules: [{record: z, expr: x or vector(0)}, {alert: Gone, expr: absent(x), for: 3m}]}]`, offset)
	w.before = func(_ string, samples promql.Vector) error {
		if samples[0].Metric.Get("__name__") == "x" {
			time.Sleep(took)
		}
		return nil
	}
}

// The nodes change while the holes are being filled.
func TestAGroupDoesNotReadAnothersHole(t *testing.T) {
	for _, offset := range []string{"0s", "90s"} {
		t.Run(offset, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				w.readsSlow(35*time.Second, offset)
				w.start("a", "b")
				time.Sleep(5 * time.Minute)
				began := time.Now()
				w.loseQueryNodes(30 * time.Minute)
				for _, node := range []string{"a", "b"} {
					time.Sleep(12 * time.Minute)
					w.kill(node)
					w.start(node)
				}
				time.Sleep(50 * time.Minute)
				w.requireFiring()
				for _, name := range []string{"x", "z", "odd"} {
					points := w.points(name, began)
					require.Less(t, w.behind(name), 4*time.Minute)
					for i, p := range points {
						require.Equal(w, points[0].T+int64(i)*60_000, p.T, "%s has a hole", name)
						if name == "odd" && p.T/60_000%2 == 0 {
							require.True(w, value.IsStaleNaN(p.F), p)
						} else {
							require.Equal(w, promql.FPoint{T: p.T, F: 1}, p, name)
						}
					}
				}
			})
		})
	}
}

// After an outage of hours the seal is faster than the slow group, which must give up on what is long ago.
func TestAGroupDoesNotOvertakeAnotherAfterAnOutageOfHours(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lateWindow = 30 * time.Minute
		w.readsSlow(10*time.Second, "0s")
		w.start("a", "b")
		time.Sleep(5 * time.Minute)
		began := time.Now()
		w.loseQueryNodes(5 * time.Hour)
		for range 400 {
			time.Sleep(time.Second)
			w.set(func() { w.view.Seal += 25_000 })
		}
		w.requireFiring()
		for _, p := range w.points("z", began) {
			require.Equal(t, 1.0, p.F)
		}
	})
}

// leaveHole runs a group that has an alert and more rules, and makes it leave a hole of about a quarter of an hour. It returns once that is
// there. Until the test sets slow to false, the group has little time to fill it.
func (w *world) leaveHole(rules string) (slow *atomic.Bool) {
	w.saveSlow(rules)
	slow = new(atomic.Bool)
	w.before = func(_ string, samples promql.Vector) error {
		if slow.Load() && samples[0].Metric.Get("__name__") == "slow" {
			time.Sleep(50 * time.Second)
		}
		return nil
	}
	w.start("a")
	time.Sleep(3 * time.Minute)
	slow.Store(true)
	w.loseQuorum(15 * time.Minute)
	time.Sleep(9 * time.Minute)
	require.Less(w, w.behind("slow"), 3*time.Minute)
	return slow
}

func (w *world) saveSlow(rules string) {
	w.save("rules", `groups: [{name: g, interval: 1m, rules: [{record: slow, expr: vector(1)}, {alert: A, expr: vector(1)}, %s]}]`, rules)
}

// The group went on counting from nothing, so the hole cannot hold what comes before that.
func TestAHoleIsNotFilledByARuleThatReadsItself(t *testing.T) {
	inWorld(t, func(w *world) {
		w.leaveHole(`{record: n, expr: (n or on() vector(0)) + 1}`).Store(false)
		time.Sleep(5 * time.Minute)
		points := w.points("n", time.Time{})
		for i, p := range points[1:] {
			if p.T-points[i].T == 60_000 {
				require.Equal(w, points[i].F+1, p.F)
			}
		}
	})
}

// A rule that reads a later one is an evaluation behind it, but not when its last result is computed again.
func TestAHoleIsNotFilledWithoutItsStaleMarkers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.leaveHole(`{record: copy, expr: third}, {record: third, expr: "floor(vector(time() / 60)) % 3 == 0"}`).Store(false)
		time.Sleep(5 * time.Minute)
		points := w.points("copy", time.Time{})
		for i, p := range points[1:] {
			if p.T-points[i].T <= 3*60_000 {
				require.NotEqual(w, value.IsStaleNaN(points[i].F), value.IsStaleNaN(p.F), i)
			}
		}
	})
}

// Nothing would end the new series where the hole ends and the old one goes on.
func TestAHoleIsNotFilledByChangedRules(t *testing.T) {
	inWorld(t, func(w *world) {
		slow := w.leaveHole(`{record: x, expr: vector(1), labels: {v: old}}`)
		w.saveSlow(`{record: x, expr: vector(1), labels: {v: new}}`)
		time.Sleep(3 * time.Minute)
		slow.Store(false)
		time.Sleep(5 * time.Minute)
		old := w.points(`x{v="old"}`, time.Time{})
		require.GreaterOrEqual(t, w.points(`x{v="new"}`, time.Time{})[0].T, old[len(old)-1].T)
	})
}

// The rules take 10 s side by side, and over 6 minutes one after another.
func TestFillingAHoleDoesNotHoldAlertsUp(t *testing.T) {
	inWorld(t, func(w *world) {
		var rules []string
		for i := range 40 {
			rules = append(rules, fmt.Sprintf("{record: x%d, expr: vector(1)}", i))
		}
		w.save("rules", `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: vector(1)}, %s]}]`, strings.Join(rules, ","))
		var took atomic.Int64
		w.before = func(_ string, samples promql.Vector) error {
			if strings.HasPrefix(samples[0].Metric.Get("__name__"), "x") {
				time.Sleep(time.Duration(took.Load()))
			}
			return nil
		}
		w.start("a")
		time.Sleep(2 * time.Minute)
		began := time.Now()
		took.Store(int64(50 * time.Second))
		w.loseQuorum(15 * time.Minute)
		time.Sleep(6 * time.Minute)
		took.Store(int64(10 * time.Second))
		time.Sleep(12 * time.Minute)
		w.requireFiring("A")
		require.GreaterOrEqual(t, len(w.points("x0", began)), int(time.Since(began)/time.Minute)-1)
	})
}

// Two groups count together.
func TestAHoleIsNotFilledByGroupsThatReadEachOther(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: one, interval: 1m, rules: [{record: m, expr: n * x}]},
			{name: two, interval: 1m, rules: [{record: n, expr: (m or on() vector(0)) + x}]}]`)
		w.leaveHole(`{record: x, expr: vector(1)}`).Store(false)
		time.Sleep(10 * time.Minute)
		points := w.points("n", time.Time{})
		for i, p := range points[1:] {
			if p.T-points[i].T == 60_000 {
				require.GreaterOrEqual(w, p.F, points[i].F)
			}
		}
	})
}

// A series comes and goes within the hole, which is filled soon after it was left.
func TestFillingAHoleRaisesNoAlertForWhatIsOver(t *testing.T) {
	inWorld(t, func(w *world) {
		began := time.Now().Unix()
		w.save("rules", `groups: [
			{name: g, interval: 1m, rules: [{record: slow, expr: vector(1)}, {record: x, expr: "vector(time()) > %d < %d"}, {alert: A, expr: vector(0) > 1}]},
			{name: reader, interval: 1s, rules: [{alert: Outdated, expr: time() - x > 90}]}]`, began+15*60, began+23*60)
		var took atomic.Int64
		w.before = func(_ string, samples promql.Vector) error {
			if samples[0].Metric.Get("__name__") == "slow" {
				time.Sleep(time.Duration(took.Load()))
			}
			return nil
		}
		w.start("a")
		time.Sleep(3 * time.Minute)
		took.Store(int64(50 * time.Second))
		w.loseQuorum(15 * time.Minute)
		for w.behind("slow") > 3*time.Minute {
			time.Sleep(time.Second)
		}
		took.Store(int64(3 * time.Second))
		time.Sleep(5 * time.Minute)
		require.GreaterOrEqual(t, len(w.points("x", time.Time{})), 7)
		w.requireFiring()
	})
}

// Under its new name the group that is read has no hole to fill, but its results are missing all the same.
func TestAHoleIsNotFilledFromThatOfARenamedGroup(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: reader, interval: 1m, rules: [{record: z, expr: x or vector(0)}]}]`)
		began := time.Now()
		slow := w.leaveHole(`{record: x, expr: vector(1)}`)
		w.save("rules", `groups: [{name: renamed, interval: 1m, rules: [{record: x, expr: vector(1)}]}]`)
		slow.Store(false)
		time.Sleep(10 * time.Minute)
		require.Less(w, w.behind("z"), 2*time.Minute)
		for _, p := range w.points("z", began.Add(2*time.Minute)) {
			require.Equal(w, 1.0, p.F, p)
		}
	})
}

// requireOnly demands that a series is current, and has had one value since a time.
func (w *world) requireOnly(name string, since time.Time, want float64) {
	w.Helper()
	require.Less(w, w.behind(name), 3*time.Minute)
	for _, p := range w.points(name, since) {
		require.Equal(w, want, p.F, "%s, %v after the start", name, timeOf(p.T).Sub(since))
	}
}

// After the shorter stops, the lookback just fails to bridge the gap, or just does.
func TestAReaderLeavesOutWhatARenamedGroupDoesNotMakeUpFor(t *testing.T) {
	for _, stop := range []time.Duration{time.Minute, 4 * time.Minute, 270 * time.Second, 5 * time.Minute, 15 * time.Minute} {
		t.Run(stop.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				const rules = `groups: [{name: %s, interval: 1m, rules: [{record: x, expr: vector(1)}]},
					{name: reader, interval: 10s, rules: [{record: z, expr: x or vector(0)}]}]`
				w.save("rules", rules, "g")
				w.start("a", "b")
				time.Sleep(4 * time.Minute)
				stopped := time.Now()
				w.killAll()
				time.Sleep(stop)
				w.save("rules", rules, "renamed")
				w.start("a", "b")
				time.Sleep(4 * time.Minute)
				if stop == time.Minute {
					require.GreaterOrEqual(w, len(w.points("z", stopped)), 29)
				}
				w.requireOnly("z", stopped, 1)
			})
		})
	}
}

// Nothing is left out for a group that is added while its reader is on time.
func TestANewGroupCostsItsReaderNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: reader, rules: [{record: z, expr: vector(1) or x}]}]`)
		w.start("a", "b")
		time.Sleep(time.Minute)
		began := time.Now()
		w.loseQuorum(6 * time.Minute)
		time.Sleep(2 * time.Minute)
		w.save("more", `groups: [{name: g, interval: 4m, rules: [{record: x, expr: vector(1)}]}]`)
		time.Sleep(2 * time.Minute)
		w.requireWhole("z", began, 1)
	})
}

// The group that is read has yet to make its first evaluation. It had no other name, so no result of it is missing.
func TestAnAddedGroupCostsItsLateReaderNothing(t *testing.T) {
	for _, timing := range []string{"interval: 1h", "interval: 4m"} {
		for name, stop := range map[string]func(*world, time.Duration){"stores": (*world).loseQuorum, "query nodes": (*world).loseQueryNodes} {
			t.Run(timing+", "+name, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.save("rules", `groups: [{name: reader, interval: 5s, rules: [{record: z, expr: vector(1) or x or ALERTS}, {record: xx, expr: vector(1)}]}]`)
					w.start("a", "b")
					time.Sleep(time.Minute)
					w.save("more", `groups: [{name: g, %s, rules: [{record: x, expr: vector(1) > 1}, {alert: A, expr: vector(1) > 1}]}]`, timing)
					stop(w, 2*time.Minute)
					time.Sleep(9 * time.Minute)
					points := w.points("z", time.Time{})
					for i, p := range points[1:] {
						require.EqualValues(w, 5000, p.T-points[i].T)
					}
				})
			})
		}
	}
}

// The renamed group has yet to make its first evaluation. It owes none for the outage, which came after the renaming. Nor does it if it moves.
func TestARenamedSlowGroupCostsItsLateReaderNothing(t *testing.T) {
	for _, nodes := range [][]string{{"a"}, {"a", "b"}, {"b", "a"}} {
		inWorld(t, func(w *world) {
			const rules = `groups: [{name: %s, interval: 20m, rules: [{record: x, expr: vector(1)}]}, {name: reader, rules: [{record: z, expr: vector(1) or x}]}]`
			w.save("rules", rules, "g")
			w.start(nodes...)
			time.Sleep(21 * time.Minute)
			w.save("rules", rules, "renamed")
			time.Sleep(30 * time.Second)
			began := time.Now()
			w.setQuorum(false)
			for _, node := range nodes[1:] {
				w.kill(node)
			}
			w.loseQuorum(time.Minute)
			time.Sleep(3*time.Minute + tick)
			w.requireWhole("z", began, 1)
		})
	}
}

// The renamed group has yet to make its first evaluation when all nodes stop, so only its beginning shows that the renaming came before.
func TestARenamedSlowGroupCostsItsReaderNoStop(t *testing.T) {
	inWorld(t, func(w *world) {
		const rules = `groups: [{name: %s, interval: 20m, rules: [{record: x, expr: vector(1)}]}, {name: reader, interval: 10s, rules: [{record: z, expr: vector(1) or x}]}]`
		w.save("rules", rules, "g")
		w.start("a", "b")
		time.Sleep(21 * time.Minute)
		w.save("rules", rules, "renamed")
		time.Sleep(30 * time.Second)
		require.Greater(w, w.behind("x"), 30*time.Second)
		began := time.Now()
		w.loseQueryNodes(time.Minute)
		time.Sleep(3 * time.Minute)
		require.GreaterOrEqual(w, len(w.points("z", began)), int(time.Since(began)/(10*time.Second))-1)
	})
}

// The stop comes before or after the renamed group's first evaluation. If the reader makes up for it, so must that group.
func TestAGroupThatIsRenamedBeforeAStopMakesUpForIt(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		const rules = `groups: [{name: %s, interval: 2m, rules: [{record: x, expr: vector(1)}]}, {name: reader, interval: 10s, rules: [{record: z, expr: x or vector(0)}]}]`
		w.save("rules", rules, "g")
		w.start("a", "b")
		time.Sleep(3 * time.Minute)
		began := time.Now()
		time.Sleep(upTo(random, 2*time.Minute))
		w.save("rules", rules, "renamed")
		time.Sleep(20*time.Second + upTo(random, time.Minute))
		for range 1 + random.IntN(2) {
			w.loseQueryNodes(time.Minute + upTo(random, 15*time.Minute))
			time.Sleep(upTo(random, 90*time.Second))
		}
		time.Sleep(4 * time.Minute)
		w.requireOnly("z", began, 1)
		require.GreaterOrEqual(w, len(w.points("z", began)), int(time.Since(began)/(10*time.Second))-1)
	})
}

// The group is removed before its first evaluation. When it comes back, it is new.
func TestAGroupThatComesBackDoesNotGoByItsEarlierBeginning(t *testing.T) {
	inWorld(t, func(w *world) {
		const rules = `groups: [{name: %s, interval: 10m, rules: [{record: x, expr: vector(1)}]}]`
		w.save("rules", rules, "g")
		w.start("a")
		time.Sleep(11 * time.Minute)
		w.save("rules", rules, "renamed")
		time.Sleep(5 * time.Second)
		require.Greater(w, w.behind("x"), time.Minute)
		w.save("rules", "groups: []")
		time.Sleep(25 * time.Minute)
		began := time.Now()
		w.save("rules", rules, "renamed")
		time.Sleep(11 * time.Minute)
		require.GreaterOrEqual(w, w.points("x", began.Add(-20*time.Minute))[0].T, began.Add(-handover).UnixMilli())
	})
}

// The reader's first evaluation after the stop is due only after the renaming, and is late for the wait that follows a stop.
func TestASlowReaderLeavesOutWhatARenamedGroupDoesNotMakeUpFor(t *testing.T) {
	inWorld(t, func(w *world) {
		const rules = `groups: [{name: %s, interval: 4m, rules: [{record: x, expr: vector(1)}]}, {name: reader, interval: 10m, rules: [{record: z, expr: x or vector(0)}]}]`
		w.save("rules", rules, "g")
		w.start("a")
		time.Sleep(25 * time.Minute)
		time.Sleep(10*time.Minute - w.behind("z") + time.Second)
		stopped := time.Now()
		w.killAll()
		time.Sleep(10*time.Minute - 5*time.Second)
		w.save("rules", rules, "renamed")
		w.start("a")
		time.Sleep(11 * time.Minute)
		w.requireOnly("z", stopped, 1)
	})
}

// The rule that is read has other labels in its new group, or is an alert, or both.
func TestAReaderLeavesOutWhatAMovedRuleDoesNotMakeUpFor(t *testing.T) {
	for name, c := range map[string]struct{ before, after, read string }{
		"labels": {"{record: x, expr: vector(1)}", "{record: x, expr: vector(1), labels: {A: b}}", "x"},
		"alert":  {"{alert: A, expr: vector(1)}", "{alert: A, expr: vector(1)}", "ALERTS"},
		"both":   {"{alert: A, expr: vector(1)}", "{alert: A, expr: vector(1), labels: {A: b}}", "ALERTS"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				const rules = `groups: [{name: %s, interval: 1m, rules: [%s]}, {name: reader, interval: 10s, rules: [{record: z, expr: max(%s) or vector(0)}]}]`
				w.save("rules", rules, "g", c.before, c.read)
				w.start("a")
				time.Sleep(4 * time.Minute)
				stopped := time.Now()
				w.killAll()
				time.Sleep(8 * time.Minute)
				w.save("rules", rules, "other", c.after, c.read)
				w.start("a")
				time.Sleep(4 * time.Minute)
				w.requireOnly("z", stopped, 1)
			})
		})
	}
}

// A label's template reads what the other group has just made up for, of which a replica has yet to hear. With another value it would name another alert.
func TestATemplateSeesWhatItsGroupHasWaitedFor(t *testing.T) {
	inWorld(t, func(w *world) {
		w.readLag = 1500 * time.Millisecond
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{record: x, expr: vector(time())}]},
			{name: reader, interval: 10s, rules: [{alert: A, expr: x, labels: {of: '{{ query "time() - x < bool 30" | first | value }}'}}]}]`)
		w.start("a")
		time.Sleep(time.Minute)
		w.loseQuorum(3 * time.Minute)
		time.Sleep(3 * time.Minute)
		w.requireFiring("A1")
	})
}

// A replica has yet to hear of what the other group has just made up for, in turn or in its hole.
func TestAReaderSeesWhatItHasWaitedFor(t *testing.T) {
	for _, took := range []time.Duration{0, 50 * time.Second} {
		t.Run(took.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.readLag = 1500 * time.Millisecond
				w.save("rules", `groups: [{name: g, interval: 1m, rules: [{record: x, expr: vector(time())}, {alert: A, expr: vector(0) > 1}]},
					{name: reader, interval: 1s, rules: [{record: z, expr: (time() - x < bool 60) or vector(0)}]}]`)
				var takes atomic.Int64
				w.before = func(_ string, samples promql.Vector) error {
					if samples[0].Metric.Get("__name__") == "x" {
						time.Sleep(time.Duration(takes.Load()))
					}
					return nil
				}
				w.start("a")
				time.Sleep(2 * time.Minute)
				began := time.Now()
				takes.Store(int64(took))
				w.loseQuorum(15 * time.Minute)
				time.Sleep(8 * time.Minute)
				takes.Store(int64(took / 10))
				time.Sleep(4 * time.Minute)
				for i, p := range w.points("z", began.Add(10*time.Second))[:12*60] {
					require.Equal(w, promql.FPoint{T: began.Add(time.Duration(10+i) * time.Second).UnixMilli(), F: 1}, p)
				}
			})
		})
	}
}

// Every seventh query times out while the hole is filled.
func TestAnErrorLeavesNothingOutOfAHole(t *testing.T) {
	inWorld(t, func(w *world) {
		var queries atomic.Int64
		w.fails = func(r query.Request) error {
			if strings.Contains(r.Text, "floor") && time.Since(timeOf(r.End)) > 3*time.Minute && w.ruler("a").holeOf(w.ruler("a").ruleSet().IDs[0]).open() && queries.Add(1)%7 == 0 {
				return failure.New(failure.Timeout, "planted")
			}
			return nil
		}
		w.leaveHole(`{record: odd, expr: "floor(vector(time() / 60)) % 2 > 0"}`).Store(false)
		time.Sleep(8 * time.Minute)
		require.Greater(w, queries.Load(), int64(14))
		points := w.points("odd", time.Time{})
		for i, p := range points[1:] {
			require.EqualValues(w, 60_000, p.T-points[i].T)
		}
	})
}

// The reader is slower still, so it has yet to get to the hole when all who know of that stop.
func TestAHoleOutlastsARestartOfAllNodes(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: reader, interval: 1m, rules: [{record: z, expr: slow or vector(0)}]}]`)
		var stuck atomic.Bool
		w.saveSlow(`{record: x, expr: vector(1)}`)
		w.before = func(_ string, samples promql.Vector) error {
			if name := samples[0].Metric.Get("__name__"); stuck.Load() && (name == "slow" || name == "z") {
				time.Sleep(map[string]time.Duration{"slow": 40 * time.Second, "z": 55 * time.Second}[name])
			}
			return nil
		}
		w.start("a")
		time.Sleep(3 * time.Minute)
		began := time.Now()
		stuck.Store(true)
		w.loseQuorum(15 * time.Minute)
		for w.behind("slow") > 3*time.Minute {
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		require.Greater(w, w.behind("z"), 10*time.Minute)
		stuck.Store(false)
		w.kill("a")
		w.start("a")
		time.Sleep(5 * time.Minute)
		w.requireOnly("z", began, 1)
	})
}

// The slow group is still catching up when the outage has been forgotten.
func TestAReaderDoesNotOvertakeAfterARestartOfAllNodes(t *testing.T) {
	for name, c := range map[string]struct {
		stop time.Duration
		name string
	}{"at once": {0, "g"}, "after a minute": {time.Minute, "g"}, "renamed": {0, "renamed"}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				const rules = `groups: [{name: %s, interval: 1m, rules: [{record: x, expr: vector(1)}]},
					{name: reader, interval: 1m, rules: [{record: z, expr: x or vector(0)}]}]`
				w.save("rules", rules, "g")
				var took atomic.Int64
				w.before = func(_ string, samples promql.Vector) error {
					if samples[0].Metric.Get("__name__") == "x" {
						time.Sleep(time.Duration(took.Load()))
					}
					return nil
				}
				w.start("a")
				time.Sleep(3 * time.Minute)
				began := time.Now()
				took.Store(int64(50 * time.Second))
				w.loseQuorum(15 * time.Minute)
				time.Sleep(17 * time.Minute)
				require.Greater(w, w.behind("x"), 10*time.Minute)
				took.Store(int64(3 * time.Second))
				for last := w.behind("x"); w.behind("x") >= last; {
					time.Sleep(time.Second)
				}
				w.kill("a")
				time.Sleep(c.stop)
				w.save("rules", rules, c.name)
				w.beforeState = func(group string) { // It takes a while to find out how far it had got.
					if group == fmt.Sprintf("%x", xxhash.Sum64String(strings.TrimPrefix(w.dir, filepath.Dir(w.dir))+"/rules\x00"+c.name)) {
						time.Sleep(3 * time.Second)
					}
				}
				w.start("a")
				time.Sleep(4 * time.Minute)
				w.requireOnly("z", began, 1)
			})
		})
	}
}

// The first reader's hole ends when it is next due, which may be minutes off. Its own reader must wait for that result.
func TestAReaderWaitsForTheResultThatEndsAHole(t *testing.T) {
	for _, name := range []string{"one", "two", "three"} { // The name decides when they are due.
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("more", `groups: [{name: reader, interval: 2m, rules: [{record: y, expr: slow or vector(1)}]},
					{name: last, interval: 5s, rules: [{record: z, expr: y or vector(0)}]}]`)
				began := time.Now()
				w.leaveHole(`{record: x, expr: vector(1)}`)
				w.requireOnly("z", began.Add(150*time.Second), 1)
			})
		})
	}
}

// Its results are 2 minutes apart, so 4 more are too many.
func TestALookbackBridgesAnIntervalLessThanItsLength(t *testing.T) {
	require.True(t, (&group{interval: time.Minute}).bridges(4*time.Minute))
	require.False(t, (&group{interval: 2 * time.Minute}).bridges(4*time.Minute))
	require.False(t, (&group{interval: time.Minute, offset: time.Minute}).bridges(4*time.Minute))
}

// The group skips less than the lookback.
func TestASlowGroupMakesUpForAShortOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.readsSlow(48*time.Second, "0s")
		w.start("a")
		time.Sleep(3 * time.Minute)
		w.loseQuorum(3 * time.Minute)
		time.Sleep(30 * time.Minute)
		points := w.points("x", time.Time{})
		for i, p := range points[1:] {
			require.EqualValues(w, 60_000, p.T-points[i].T)
		}
	})
}

// Each evaluation of the source takes longer than its interval, so it misses some for ever, as in Prometheus.
func TestAReaderStopsWaitingForAGroupThatIsAlwaysSlow(t *testing.T) {
	for _, outage := range []time.Duration{time.Minute, 15 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.readsSlow(90*time.Second, "0s")
				w.save("more", `groups: [{name: quick, interval: 10s, rules: [{record: q, expr: x or vector(0)}]}]`)
				w.start("a")
				time.Sleep(5 * time.Minute)
				began := time.Now()
				w.loseQuorum(outage)
				time.Sleep(20 * time.Minute)
				settled := time.Now()
				for range 30 {
					time.Sleep(10 * time.Second)
					require.Less(w, w.behind("q"), 15*time.Second)
				}
				require.GreaterOrEqual(w, len(w.points("q", settled)), 29)
				w.requireOnly("q", began, 1)
			})
		})
	}
}

// The queries for the hole are slow. If they fail in the end, the group gives up, so that its alerts are current.
func TestFillingAHoleCostsNoEvaluation(t *testing.T) {
	for name, result := range map[string]error{"slow": nil, "failing": failure.New(failure.Timeout, "planted")} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var filling atomic.Bool
				w.fails = func(r query.Request) error {
					if !filling.Load() || !r.Strong || r.Text != "slow" || time.Since(timeOf(r.End)) < 9*time.Minute {
						return nil
					}
					time.Sleep(55 * time.Second)
					return result
				}
				w.leaveHole(`{record: x, expr: slow}`).Store(false)
				filling.Store(true)
				began := time.Now()
				time.Sleep(15 * time.Minute)
				points := w.points("x", began)
				for i, p := range points[1:] {
					require.EqualValues(w, 60_000, p.T-points[i].T)
				}
				for i := 0; i < 120 && result != nil; i++ {
					time.Sleep(time.Second)
					require.Less(w, w.behind("x"), 62*time.Second)
				}
				w.requireFiring("A")
			})
		})
	}
}

// A chain of groups, of which the first is slow for a while, goes through an outage. Nodes come and go while the holes are filled.
func TestHolesAreFilledWithWhatWasLeftOut(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		interval := oneOf(random, 30*time.Second, time.Minute, 2*time.Minute)
		w.readLag = time.Second
		w.save("rules", `groups: [
			{name: g, interval: %s, rules: [{record: x, expr: vector(1)}, {record: odd, expr: "floor(vector(time() / %d)) %% 2 > 0"}, {alert: A, expr: vector(0) > 1}]},
			{name: reader, interval: %s, query_offset: %s, rules: [{record: y, expr: x or vector(0)}]},
			{name: last, interval: 1m, rules: [{record: z, expr: y or vector(0)}, {alert: Gone, expr: absent(y)}]}]`,
			interval, interval/time.Second, oneOf(random, "20s", "1m"), oneOf(random, "0s", "0s", "90s"))
		w.put(time.Now().Add(-2*time.Minute), 1, "x")
		w.put(time.Now().Add(-2*time.Minute), 1, "y")
		var took atomic.Int64
		w.before = func(_ string, samples promql.Vector) error {
			if samples[0].Metric.Get("__name__") == "x" {
				time.Sleep(time.Duration(took.Load()))
			}
			return nil
		}
		nodes := []string{"a", "b"}
		w.start(nodes...)
		time.Sleep(4 * time.Minute)
		began, outage := time.Now(), 3*time.Minute+upTo(random, 15*time.Minute)
		took.Store(int64(interval/2 + upTo(random, interval*2/5)))
		w.Log("interval", interval, "took", time.Duration(took.Load()), "outage", outage)
		w.loseQuorum(outage)
		time.Sleep(7 * time.Minute)
		took.Store(int64(interval / 6))
		for range 4 {
			time.Sleep(upTo(random, time.Minute))
			if node := oneOf(random, nodes...); random.IntN(3) == 0 {
				w.Log(time.Since(began), "pause", node)
				w.pause(node, 20*time.Second)
				time.Sleep(30 * time.Second)
			} else {
				w.Log(time.Since(began), "restart", node)
				w.kill(node)
				time.Sleep(upTo(random, 20*time.Second))
				w.start(node)
				time.Sleep(2 * time.Second)
			}
		}
		took.Store(0)
		time.Sleep(5 * time.Minute)
		for _, name := range []string{"x", "odd", "y", "z"} {
			points := w.points(name, began.Add(-3*time.Minute))
			require.Less(w, w.behind(name), 3*time.Minute)
			for i, p := range points[1:] {
				require.Equal(w, points[1].T-points[0].T, p.T-points[i].T, "%s has a hole %v after the start", name, timeOf(points[i].T).Sub(began))
				if name == "odd" && p.T/interval.Milliseconds()%2 == 0 {
					require.True(w, value.IsStaleNaN(p.F), p)
				} else {
					require.Equal(w, 1.0, p.F, "%s, %v after the start", name, timeOf(p.T).Sub(began))
				}
			}
		}
		w.requireFiring()
		for _, name := range nodes {
			r := w.ruler(name)
			w.kill(name)
			require.Zero(w, r.config.Pool.Used())
		}
	})
}

func TestAnAlertWhoseNameIsNotUTF8StopsNoNode(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{alert: !!binary /w==, expr: vector(1)}, {alert: a.b, expr: vector(1)}, {record: z, expr: vector(1)}]}]`)
		began := time.Now()
		w.start("a")
		time.Sleep(time.Minute)
		require.NotEmpty(t, w.points("z", began))
	})
}

func TestAGroupOrFileWhoseNameIsNotUTF8StopsNoNode(t *testing.T) {
	for file, group := range map[string]string{"rules": "!!binary /w==", "caf\xe9": "g"} {
		inWorld(t, func(w *world) {
			if os.WriteFile(filepath.Join(w.dir, file), nil, 0o600) != nil {
				return // some file systems refuse such a name
			}
			w.save(file, `groups: [{name: %s, interval: 10s, rules: [{record: z, expr: vector(1)}]}]`, group)
			w.start("a")
			time.Sleep(time.Minute)
			w.setQuorum(false)
			time.Sleep(time.Minute)
			w.setQuorum(true)
			began := time.Now()
			time.Sleep(3 * time.Minute)
			require.NotEmpty(t, w.points("z", began))
		})
	}
}

package rules

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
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

// RZ3, R19. The nodes change while the holes are being filled.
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

// RZ3. After an outage of hours the seal is faster than the slow group, which must give up on what is long ago.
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

// RW1. The group went on counting from nothing, so the hole cannot hold what comes before that.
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

// RW1. A rule that reads a later one is an evaluation behind it, but not when its last result is computed again.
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

// RW2. Nothing would end the new series where the hole ends and the old one goes on.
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

// RW3. The rules take 10 s side by side, and over 6 minutes one after another.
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

// RW1. Two groups count together.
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

// RW4. A series comes and goes within the hole, which is filled soon after it was left.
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

// VW2. Under its new name the group that is read has no hole to fill, but its results are missing all the same.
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

package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const disputedRules = `groups: [{name: g, interval: 10s, rules: [
	{record: seen, expr: 'count_over_time(up[5s]) / 5 or vector(0)'}, {alert: Gone, expr: 'absent_over_time(up[30s])'}]},
	{name: h, interval: 10s, rules: [{record: echo, expr: 'seen or vector(0)'}]}]`

// restartInDoubt stops everything for some time by the cluster's clocks. The sender's clock loses so much of that.
func (w *world) restartInDoubt(down, lost time.Duration) {
	w.kill("a", "b")
	w.setQuorum(false)
	time.Sleep(down)
	w.set(func() { w.view.ClocksDoubted, w.senders[0].behind = true, w.senders[0].behind+lost })
	w.setQuorum(true)
	w.start("a", "b")
}

func inDisputedWorld(t *testing.T, test func(w *world, began time.Time)) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.offset = 30 * time.Second
		w.send(sender{name: "up"})
		w.save("rules", disputedRules)
		w.start("a", "b")
		time.Sleep(2 * time.Minute)
		test(w, time.Now().Add(-time.Minute))
	})
}

// requireRightUntil demands that the rules have recorded only what their queries give, with no hole, until about some time ago.
func (w *world) requireRightUntil(since time.Time, ago time.Duration) {
	w.Helper()
	for _, name := range []string{"seen", "echo"} {
		points := w.points(name, since)
		for i, p := range points {
			require.Equal(w, []float64{float64(i) * 10_000, 1}, []float64{float64(p.T - points[0].T), p.F}, name)
		}
		require.InDelta(w, (ago + w.offset + 10*time.Second).Seconds(), w.behind(name).Seconds(), 15, name)
	}
	w.set(func() { require.Empty(w, w.fired) })
}

// The sender writes through only one of the nodes.
func TestRulesGoByTheSendersWhileAllDisputeTheClocks(t *testing.T) {
	inDisputedWorld(t, func(w *world, began time.Time) {
		const fast = 30 * time.Minute
		w.restartInDoubt(fast+time.Minute, fast)
		time.Sleep(mostWait + 5*time.Minute)
		w.requireRightUntil(began, fast)
		require.Contains(w, w.status("a").Warnings[0], "rules go by the senders")

		for _, fault := range []func(){
			func() { w.kill("a"); w.start("a") }, func() { w.kill("b"); w.start("b") }, func() { w.loseQueryNodes(0) },
			func() { w.loseQuorum(time.Minute) }, func() { w.restartInDoubt(time.Minute, 0) },
		} {
			fault()
			time.Sleep(4 * time.Minute)
			w.requireRightUntil(began, fast)
		}

		w.set(func() { w.senders[0].behind, w.view.ClocksDoubted = 0, false }) // It was only late, and has caught up.
		time.Sleep(3 * time.Minute)
		w.requireRightUntil(began, 0)
	})
}

func TestAlertsFireOnTheAbsenceOfSendersThatDisputedTheClocks(t *testing.T) {
	inDisputedWorld(t, func(w *world, _ time.Time) {
		w.restartInDoubt(31*time.Minute, 30*time.Minute)
		time.Sleep(mostWait)
		w.set(func() { w.senders = nil })
		time.Sleep(3 * time.Minute)
		w.requireFiring("Gone")
		require.Greater(w, w.behind("seen"), 30*time.Minute)
		time.Sleep(mostWait + 2*time.Minute)
		require.Less(w, w.behind("seen"), time.Minute, "the dispute has lapsed")
	})
}

// The rules had run by the clock, and so have passed the senders' time.
func TestAlertsGoOnWhenSendersThatWereAlwaysLateDisputeTheClocks(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.offset = 30 * time.Second
		w.send(sender{name: "up", lag: 20 * time.Minute})
		w.save("rules", disputedRules)
		w.start("a", "b")
		time.Sleep(2 * time.Minute)
		w.requireFiring("Gone")
		w.restartInDoubt(time.Minute, 0)
		time.Sleep(4 * time.Minute)
		w.save("new", `groups: [{name: g, interval: 10s, rules: [{record: added, expr: up}, {alert: Added, expr: up}]}]`)
		time.Sleep(2 * time.Minute)
		require.True(w, w.firing("Added") && !w.firing("Gone"))
		time.Sleep(20 * time.Minute)
		require.True(w, w.firing("Added") && !w.firing("Gone"))
		require.InDelta(w, 21, w.behind("seen").Minutes(), 1)
		require.InDelta(w, 21, w.behind("added").Minutes(), 1)
		w.set(func() { require.Zero(w, w.secondValues) })
	})
}

func TestAnOrdinaryRestartLeavesRulesOnTheClock(t *testing.T) {
	inDisputedWorld(t, func(w *world, began time.Time) {
		w.restartInDoubt(10*time.Minute, 0)
		time.Sleep(5 * time.Second)
		w.set(func() { w.view.ClocksDoubted = false })
		time.Sleep(2 * time.Minute)
		w.requireRightUntil(began, 0)
	})
}

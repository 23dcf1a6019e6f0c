package rules

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireEach demands a sample for each interval from since until lately, with the value that want gives for its time.
func (w *world) requireEach(name string, since time.Time, interval time.Duration, want func(at time.Time) float64) {
	w.Helper()
	points := w.points(name, since)
	require.LessOrEqual(w, timeOf(points[0].T).Sub(since), interval, name)
	require.Less(w, w.behind(name), w.offset+interval+slack, name)
	for i, p := range points {
		require.Equal(w, points[0].T+int64(i)*interval.Milliseconds(), p.T, "%s has a hole", name)
		require.Equal(w, want(timeOf(p.T)), p.F, "%s, %v after the start", name, timeOf(p.T).Sub(since))
	}
}

func always(v float64) func(time.Time) float64 { return func(time.Time) float64 { return v } }

// The offset grows from none to 30 s, as in an upgrade from 0.1.0. Each condition changes within 30 s of the stop.
func TestAGreaterOffsetReplaysNothing(t *testing.T) {
	for _, stop := range []time.Duration{0, 20 * time.Second, 2 * time.Minute} {
		t.Run(stop.String(), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				began := time.Now()
				w.save("rules", `groups: [{name: g, interval: 5s, rules: [{record: beat, expr: time()},
					{alert: Began, expr: %[1]s > -12}, {alert: Ended, expr: %[1]s < -12},
					{alert: Brief, expr: %[1]s > -12 < 30, for: 1m}, {alert: Pending, expr: %[1]s > -12, for: 1m},
					{alert: Kept, expr: %[1]s < -12 or %[1]s > 30, keep_firing_for: 1m}]}]`, fmt.Sprintf("vector(time() - %d)", began.Unix()+60))
				w.start("a", "b")
				time.Sleep(time.Minute + tick)
				const activeAt = `ALERTS_FOR_STATE{alertname="Pending"}`
				before := w.points(activeAt, began)[0]
				w.offset = 30 * time.Second
				w.loseQueryNodes(stop)
				time.Sleep(40 * time.Second)
				w.killOwner()
				time.Sleep(3 * time.Minute)

				w.requireEach("beat", began, 5*time.Second, func(at time.Time) float64 { return float64(at.Unix()) })
				w.requireEach(activeAt, timeOf(before.T), 5*time.Second, always(before.F))
				require.EqualValues(w, 60_000, w.points(`ALERTS{alertname="Pending", alertstate="firing"}`, began)[0].T-before.T)
				w.set(func() {
					require.Equal(w, map[string]int{"Began": 1, "Ended": 1, "Pending": 1, "Kept": 1}, w.fired)
					require.Zero(w, w.secondValues)
				})
			})
		})
	}
}

func TestTheDefaultOffsetFitsAShortLateWindow(t *testing.T) {
	for window, offset := range map[time.Duration]time.Duration{30 * time.Second: 10 * time.Second, 50 * time.Second: 30 * time.Second} {
		inWorld(t, func(w *world) {
			w.set(func() { w.lateWindow, w.view.Seal = window, time.Now().Add(-window).UnixMilli() })
			w.offset = 30 * time.Second
			began := w.watch(sender{}, "a", "b")
			w.killOwner()
			time.Sleep(time.Minute + tick)
			w.requireEach("echo", began, time.Second, always(1))
			require.Equal(w, offset, w.behind("echo").Truncate(time.Second))
			w.requireFiring("Up")
		})
	}
}

func TestTheDefaultOffsetKeepsResultsWithinTheLookback(t *testing.T) {
	const lookback = 5 * time.Minute
	for interval, offset := range map[time.Duration]time.Duration{
		4 * time.Minute: 30 * time.Second, 270 * time.Second: 10 * time.Second, 290 * time.Second: 0, lookback: 0, lookback + time.Second: 30 * time.Second,
	} {
		t.Run(interval.String(), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				w.offset = 30 * time.Second
				w.save("rules", `groups: [{name: g, interval: %s, rules: [{record: beat, expr: vector(1)}, {alert: A, expr: vector(1)}]}]`, interval)
				w.start("a")
				time.Sleep(interval + tick)
				least, most := time.Hour, time.Duration(0)
				for range interval / time.Second {
					time.Sleep(time.Second)
					least, most = min(least, w.behind("beat")), max(most, w.behind("beat"), w.behind("ALERTS"))
				}
				require.Equal(w, offset, least.Truncate(time.Second))
				require.Equal(w, interval <= lookback, most < lookback, "a result was %s old", most)
			})
		})
	}
}

func TestAnAlignedGroupReadsAtMultiplesOfItsInterval(t *testing.T) {
	inWorld(t, func(w *world) {
		w.offset = 30 * time.Second
		const text = `groups: [
			{name: minute, interval: 1m, %[1]s: true, rules: [{record: minute, expr: vector(time() %% 60)}]},
			{name: odd, interval: 11s, %[1]s: true, rules: [{record: odd, expr: vector(time() %% 11)}]},
			{name: delayed, interval: 1m, %[1]s: true, evaluation_delay: 5s, rules: [{record: delayed, expr: vector(time() %% 60)}]},
			{name: ping, interval: 20s, %[1]s: true, rules: [{record: ping, expr: vector(time() %% 20) or pong}]},
			{name: pong, interval: 20s, %[1]s: true, rules: [{record: pong, expr: vector(time() %% 20) or ping}]},
			{name: edited, interval: 1m, %[1]s: %[2]v, rules: [{record: edited, expr: vector(time() %% 60)}]}]`
		const field = "align_evaluation_time_on_interval"
		began := time.Now()
		w.save("rules", text, field, false)
		w.start("a", "b")
		time.Sleep(2 * time.Minute)
		require.NotZero(w, w.points("edited", began)[0].F)
		w.save("rules", text, field, true)
		edited := time.Now()
		for _, window := range []time.Duration{43 * time.Second, time.Hour} { // The first shortens the default offset.
			time.Sleep(3 * time.Minute)
			w.newWindow.Store(int64(window))
		}
		time.Sleep(2 * time.Minute)
		w.killOwner()
		time.Sleep(2 * time.Minute)

		w.requireEach("minute", began, time.Minute, always(0))
		w.requireEach("odd", began, 11*time.Second, always(0))
		w.requireEach("delayed", began, time.Minute, always(55))
		w.requireEach("ping", began, 20*time.Second, always(0))
		w.requireEach("pong", began, 20*time.Second, always(0))
		w.requireEach("edited", edited, time.Minute, always(0))
	})
}

// When the outage begins, the sender has yet to deliver the samples of the 25 s before it.
func TestRulesThatRunBehindWaitForALateSendersBacklog(t *testing.T) {
	inWorld(t, func(w *world) {
		w.offset = 30 * time.Second
		began := w.watch(sender{lag: 25 * time.Second, backoff: 10 * time.Second}, "a")
		w.loseQuorum(time.Minute)
		time.Sleep(3 * time.Minute)
		w.requireEach("seen", began.Add(-time.Minute), time.Second, always(1))
		w.requireFiring("Up")
	})
}

// The sender's first sample after the correction is its first of all, so the 30 s before that must not be read.
func TestAlertsThatRunBehindGoOnAfterACorrectionBackwards(t *testing.T) {
	inWorld(t, func(w *world) {
		w.offset = 30 * time.Second
		w.save("rules", levelRules)
		w.start("a")
		time.Sleep(5 * time.Minute)
		w.back.Store(int64(15 * time.Minute))
		w.scrape(75*time.Second, w.wall, "level", 0)
		require.True(w, w.firing("Low") && !w.firing("Gone"))
		w.scrape(17*time.Minute, w.wall, "level", 2)
		w.set(func() { require.Equal(w, map[string]int{"Gone": 1, "Steady": 1, "Low": 1, "High": 1}, w.fired) })
	})
}

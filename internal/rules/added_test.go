package rules

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The condition ends 10 s after the rule is added, so a Prometheus would not fire. The nodes start apart, or cannot hear each other.
func TestForCountsFromWhenAGroupIsAdded(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		began := time.Now()
		w.save("rules", `groups: [{name: g, rules: [{alert: Early, expr: vector(time()) < %d, for: 15s}, {alert: Steady, expr: vector(1), for: 20s}]}]`, began.Unix()+10)
		w.set(func() { w.split = random.IntN(2) == 0 })
		for _, node := range []string{"a", "b", "c"} {
			w.start(node)
			time.Sleep(upTo(random, 2*time.Second>>random.IntN(8)))
		}
		time.Sleep(time.Minute)
		w.requireFiring("Steady")
		first := timeOf(w.points(`ALERTS_FOR_STATE{alertname="Steady"}`, time.Time{})[0].T)
		require.WithinRange(w, first, began, began.Add(time.Second)) // The record has it a moment after the first node.
		require.Equal(w, first.Add(20*time.Second), w.lastHeard("Steady").FiredAt)
	})
}

// changeDuring runs some rule files, and replaces them at the end of each kind of stop. It checks 4 minutes later.
func changeDuring(t *testing.T, length time.Duration, before, after string, check func(w *world, stopped, changed time.Time)) {
	for _, what := range []string{"query nodes", "stores"} {
		t.Run(length.String()+", "+what, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("rules", "%s", before)
				w.start("a", "b")
				time.Sleep(time.Minute)
				stopped := time.Now()
				if what == "stores" {
					w.setQuorum(false)
				} else {
					w.killAll()
				}
				time.Sleep(length)
				changed := time.Now()
				w.save("rules", "%s", after)
				if what == "stores" {
					w.setQuorum(true)
				} else {
					w.start("a", "b")
				}
				time.Sleep(4 * time.Minute)
				check(w, stopped, changed)
			})
		})
	}
}

// The old group makes up for the stop, at times for which the new group has no results. Another rule has the alert's name.
func TestAnAlertThatIsAddedDuringAStopCountsFromThen(t *testing.T) {
	const old = `groups: [{name: reader, interval: 10s, rules: [{record: z, expr: vector(1)}, {alert: A, expr: vector(1), labels: {of: old}}`
	const added = `, {alert: A, expr: absent(x), for: 5m, labels: {of: absent}}, {alert: New, expr: vector(1), for: 1m}]},
		{name: g, interval: 1m, rules: [{record: x, expr: vector(1)}]}]`
	changeDuring(t, 8*time.Minute, old+"]}]", old+added, func(w *world, stopped, changed time.Time) {
		w.set(func() { require.Zero(w, w.fired["Aabsent"]) })
		require.WithinRange(w, w.lastHeard("New").FiredAt, changed.Add(time.Minute), changed.Add(72*time.Second))
		require.GreaterOrEqual(w, len(w.points("z", stopped)), int(time.Since(stopped)/(10*time.Second))-1)
	})
}

// The rule has no state under its new labels, but it is not new. What reads its alerts must find them.
func TestAnAlertThatGetsOtherLabelsMakesUpForAStop(t *testing.T) {
	const head, tail = `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: vector(1), labels: {of: `, `}}, {record: z, expr: max(ALERTS) or vector(0)}]}]`
	for _, length := range []time.Duration{8 * time.Minute, outageTolerance + 10*time.Minute} {
		changeDuring(t, length, head+"old"+tail, head+"new"+tail, func(w *world, stopped, _ time.Time) {
			w.requireOnly("z", stopped, 1)
			require.GreaterOrEqual(w, len(w.points("z", stopped)), int(length/time.Minute))
		})
	}
}

// The rule has had no alert until the stop, so only its stored definition shows that it is old.
func TestAnAlertThatBeginsDuringAStopCountsFromThen(t *testing.T) {
	const rules = `groups: [{name: g, interval: 10s, rules: [{alert: A, expr: vector(time()) - start > 120, for: 5m}]}]`
	inWorld(t, func(w *world) {
		began := time.Now()
		for minute := range 20 {
			w.put(began.Add(time.Duration(minute)*time.Minute), float64(began.Unix()), "start")
		}
		w.save("rules", rules)
		w.start("a", "b")
		time.Sleep(time.Minute)
		w.loseQueryNodes(8 * time.Minute)
		time.Sleep(2 * time.Minute)
		require.WithinRange(w, w.lastHeard("A").FiredAt, began.Add(7*time.Minute), began.Add(7*time.Minute+10*time.Second))
	})
}

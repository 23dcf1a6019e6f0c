package rules

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/query"
)

// put stores a sample, as a client would.
func (w *world) put(at time.Time, v float64, name string, pairs ...string) {
	w.set(func() {
		require.NoError(w, w.store(promql.Sample{Metric: labels.FromStrings(append(pairs, "__name__", name)...), T: at.UnixMilli(), F: v}))
	})
}

func (w *world) firing(name string) (fires bool) {
	w.set(func() { fires = w.validUntil[name].After(time.Now()) })
	return fires
}

// lastHeard returns what Alertmanager last heard of an alert.
func (w *world) lastHeard(name string) (last prom.Alert) {
	w.set(func() {
		for _, a := range w.heard {
			if a.Labels.Get(labels.AlertName) == name {
				last = a
			}
		}
	})
	return last
}

// slowDown makes each write of a metric take so long.
func (w *world) slowDown(metric string, d time.Duration) {
	w.before = func(_ string, samples promql.Vector) error {
		if samples[0].Metric.Get("__name__") == metric {
			time.Sleep(d)
		}
		return nil
	}
}

// The sample that says that the target is up again arrives just after the evaluation which it precedes.
func TestATakeoverEndsWhatWasStored(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 15s, rules: [{record: down, expr: up == 0}, {alert: Down, expr: up == 0, annotations: {a: '{{$labels}} {{$value}}'}}]}]`)
		w.put(time.Now().Add(-time.Minute), 0, "up", "of", "h")
		w.start("a", "b")
		for time.Sleep(time.Minute); w.behind("down") > time.Second; {
			time.Sleep(tick)
		}
		w.put(time.Now().Add(-2*time.Second), 1, "up", "of", "h")
		w.killOwner()
		time.Sleep(20 * time.Second)
		require.True(t, w.isStale("down"))
		require.True(t, w.isStale("ALERTS"))
		require.False(t, w.firing("Downh"))
		require.Equal(t, "map[__name__:up of:h] 0", w.lastHeard("Down").Annotations.Get("a"))
	})
}

func TestATakeoverEndsNoSeriesOfAnotherWriter(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [
			{name: quick, rules: [{record: x, expr: 'vector(time()) < %d'}, {record: up, expr: 'label_replace(vector(time()) < %[1]d, "of", "rule", "", "")'}]},
			{name: slow, interval: 2s, rules: [{record: x, expr: 'label_replace(vector(1), "of", "slow", "", "")'}]}]`, time.Now().Unix()+62)
		began := time.Now()
		w.send(sender{name: "up"})
		w.start("a")
		for _, pause := range []time.Duration{time.Minute + tick, time.Second, time.Second} {
			time.Sleep(pause)
			w.kill("a")
			w.start("a")
		}
		time.Sleep(20 * time.Second)
		require.True(t, w.isStale(`x{of=""}`))
		require.True(t, w.isStale(`up{of="rule"}`))
		w.requireWhole(`up{of=""}`, began, 1)
		for _, p := range w.points(`x{of="slow"}`, began) {
			require.Equal(t, 1.0, p.F)
		}
	})
}

func TestAnAlertGoesOnThroughATakeover(t *testing.T) {
	const text = `groups: [{name: g, interval: 5s, query_offset: %s, rules: [{alert: Down, expr: vector(1), for: 5m, %s}]}]`
	for name, c := range map[string]struct{ rest, offset string }{
		"R5, a label is empty":      {`labels: {team: '{{ $labels.team }}'}`, "0s"},
		"R10, it is kept for long":  {"keep_firing_for: 7d", "0s"},
		"R12, the offset has grown": {"", "13s"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("rules", text, "0s", c.rest)
				w.start("a")
				time.Sleep(6 * time.Minute)
				before := w.status("a").Groups[0].Rules[0].Alerts
				w.kill("a")
				w.save("rules", text, c.offset, c.rest)
				w.start("a")
				time.Sleep(6 * time.Minute)
				w.requireFiring("Down")
				require.Equal(t, before, w.status("a").Groups[0].Rules[0].Alerts)
				require.Less(t, w.behind(`ALERTS{alertstate="firing"}`), 20*time.Second)
			})
		})
	}
}

func TestAnAlertGoesOnThroughANewIntervalAndATakeover(t *testing.T) {
	inWorld(t, func(w *world) {
		const text = `groups: [{name: g, interval: %s, rules: [{alert: Down, expr: vector(1), for: 5m}, {record: %s, expr: vector(1)}]}]`
		w.save("rules", text, "7s", "old")
		w.start("a")
		time.Sleep(6 * time.Minute)
		w.kill("a")
		w.save("rules", text, "59s", "new")
		w.start("a")
		time.Sleep(6 * time.Minute)
		w.requireFiring("Down")
		require.True(t, w.isStale("old"))
	})
}

func TestASlowGroupIsNoTakeover(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [
			{name: quick, interval: 1s, rules: [{alert: Down, expr: vector(1), labels: {of: quick}}]},
			{name: slow, interval: 15s, rules: [{record: x, expr: vector(1)}, {alert: Down, expr: down, for: 5m, labels: {of: slow}}]}]`)
		w.slowDown("x", 35*time.Second)
		w.start("a")
		time.Sleep(catchUpTime + time.Minute)
		w.send(sender{name: "down"})
		time.Sleep(7 * time.Minute)
		w.requireFiring("Downquick", "Downslow")
	})
}

func TestAnEvaluationOverTheLimitEndsNoAlert(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, limit: 1, interval: 5s, rules: [{alert: Down, for: 5m, expr: 'vector(1) or label_replace(vector(time() - %d) > 0 < 9, "a", "b", "", "")'}]}]`, time.Now().Unix()+400)
		w.start("a")
		time.Sleep(15 * time.Minute)
		w.requireFiring("Down")
	})
}

func TestAFailingRuleKeepsItsOwnAlertsAndNoOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		const text = `groups: [
			{name: good, interval: 10s, rules: [{alert: Down, expr: 'vector(time()) < %d'}]},
			{name: broken, interval: 10s, rules: [{alert: Down, expr: 'label_replace(vector(1), "a", "b", "c", "(")'}, {alert: Kept, expr: 'label_replace(vector(1), "a", "b", "c", "%s")'}]}]`
		ends := time.Now().Unix() + 120
		for _, pattern := range []string{"x", "("} {
			w.save("rules", strings.ReplaceAll(text, "interval: 10s", "interval: 1s"), ends, pattern)
			w.start("a")
			time.Sleep(time.Minute)
			w.kill("a")
		}
		w.save("rules", text, ends, "(")
		for _, d := range []time.Duration{outageTolerance + time.Minute, 5 * time.Minute} {
			w.start("a")
			time.Sleep(d)
			require.False(t, w.firing("Down"))
			require.True(t, w.firing("Kept"))
			w.kill("a")
		}
	})
}

func TestANodeThatWakesFiresNoAlertAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		want := w.ending(8, "5s", 80, 0)
		w.start("a", "b")
		time.Sleep(time.Minute)
		w.pause("a", 40*time.Second)
		w.setCut("a", true)
		time.Sleep(42 * time.Second) // Its links take a moment.
		w.setCut("a", false)
		time.Sleep(time.Minute)
		w.set(func() {
			require.Equal(t, want, w.fired)
			require.Empty(t, w.validUntil)
		})
	})
}

// R18. A node that is cut off must repeat its alerts. It takes them back once it can know better.
func TestANodeThatWasCutOffTakesBackWhatItRepeated(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ending(8, "15s", 80, 0)
		w.start("a")
		time.Sleep(time.Minute)
		w.setCut("a", true)
		w.start("b")
		time.Sleep(resolvedRetention + 2*time.Minute)
		w.setCut("a", false)
		time.Sleep(20 * time.Second)
		w.set(func() { require.Empty(t, w.validUntil) })
	})
}

func TestAlertsFireOnThoughNothingCanBeRead(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.watch(sender{}, "a", "b")
			w.set(func() { w.noQuorum, w.sealedOnly = true, true })
			time.Sleep(20 * time.Second)
			owner := w.owner()
			if w.kill(owner); restarts {
				w.start(owner)
			}
			time.Sleep(10 * time.Minute)
			w.requireFiring("Up")
		})
	}
}

// The replica that is left has not heard of the last evaluations.
func TestAResolveStandsThoughItsNodeDiesWithTheQuorum(t *testing.T) {
	inWorld(t, func(w *world) {
		want := w.ending(1, "1s", 60, 0)
		w.start("a", "b")
		time.Sleep(time.Minute + tick/2)
		w.set(func() { w.noQuorum, w.lagsAt = true, time.Now().UnixMilli()-2000 })
		w.killOwner()
		time.Sleep(time.Minute)
		w.set(func() {
			require.Equal(t, want, w.fired)
			require.Empty(t, w.validUntil)
		})
	})
}

// Alertmanager loses the resolve, as it does if the node stops between storing and notifying.
func TestANewOwnerRepeatsAResolve(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ending(1, "1s", 60, 0)
		w.start("a", "b")
		time.Sleep(time.Minute + 5*time.Second)
		w.killOwner()
		w.set(func() { w.validUntil["A0"] = time.Now().Add(3 * time.Minute) })
		time.Sleep(10 * time.Second)
		require.False(t, w.firing("A0"))
	})
}

func TestAnOffsetLetsNoGroupOvertakeItsSource(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [
			{name: source, query_offset: 30s, rules: [{record: tick, expr: time()}]},
			{name: reader, query_offset: 30s, interval: 10s, rules: [{record: age, expr: time() - tick}]}]`)
		w.start("a")
		time.Sleep(time.Minute)
		began := time.Now()
		w.loseQuorum(5 * time.Minute)
		time.Sleep(3 * time.Minute)
		require.Less(t, w.behind("age"), 45*time.Second)
		for _, p := range w.points("age", began) {
			require.LessOrEqual(t, p.F, 1+deadAfter.Seconds())
		}
	})
}

// The group makes three evaluations in an interval, and needs longer than catchUpTime. Neither series could be filled in afterwards.
func TestAGroupThatGainsGoesOnCatchingUp(t *testing.T) {
	for series, c := range map[string]struct {
		rule   string
		outage time.Duration
	}{"ALERTS": {"{alert: Up, expr: seen}", 690 * time.Second}, "n": {"{record: n, expr: (n or on() vector(0)) + 1}", 34 * time.Minute}} {
		inWorld(t, func(w *world) {
			w.save("rules", `groups: [
			{name: g, interval: 10s, rules: [{record: seen, expr: time()}, %s]},
			{name: reader, interval: 30s, rules: [{record: age, expr: time() - seen}]}]`, c.rule)
			w.slowDown("seen", 3*time.Second)
			w.start("a")
			time.Sleep(time.Minute)
			began := time.Now()
			w.loseQuorum(c.outage)
			time.Sleep(22 * time.Minute)
			require.GreaterOrEqual(t, len(w.points(series, began)), int(time.Since(began)/(10*time.Second))-2)
			for _, p := range w.points("age", began) {
				require.Less(t, p.F, 10.0)
			}
		})
	}
}

func TestAFileOfTheSameSizeAndTimeIsReadAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		for version := range 2 {
			w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(%d)}]}]`, version)
			time.Sleep(3 * time.Second)
			began := time.Now()
			time.Sleep(3 * time.Second)
			w.requireWhole("x", began, float64(version))
		}
	})
}

func TestNoRuleRecordsTheState(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{record: __fanout_rule_state__, expr: vector(1)}]}]`)
		w.start("a")
		require.Contains(t, fmt.Sprint(w.status("a").Warnings), "reserved")
	})
}

// The sender is back after 50 s with all of its backlog, so the rules need not wait for it to show its pace.
func TestRulesGoOnOnceASenderHasReachedThePresent(t *testing.T) {
	inWorld(t, func(w *world) {
		began := w.watch(sender{backoff: 50 * time.Second, rate: 40}, "a", "b")
		w.loseQueryNodes(72 * time.Second)
		time.Sleep(mostRetryWait + 12*time.Second)
		w.requireUndisturbed(began)
	})
}

// Both nodes take the group for theirs.
func TestTwoOwnersTellOneStory(t *testing.T) {
	inWorld(t, func(w *world) {
		want := w.ending(8, "1s", 70, 3)
		w.before = func(node string, _ promql.Vector) error {
			if node == "a" {
				time.Sleep(900 * time.Millisecond)
			}
			return nil
		}
		w.set(func() { w.split = true })
		w.start("a", "b")
		time.Sleep(2 * time.Minute)
		w.set(func() {
			require.Equal(t, want, w.fired)
			require.Empty(t, w.validUntil)
		})
	})
}

// R19.
func TestRulesMakeUpForAnOutageOfHours(t *testing.T) {
	for name, outage := range map[string]func(*world, time.Duration){"a shard": (*world).loseQuorum, "all query nodes": (*world).loseQueryNodes} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				w.save("rules", `groups: [{name: g, interval: 1m, rules: [{record: x, expr: vector(1)}]}]`)
				w.start("a", "b")
				time.Sleep(time.Minute)
				began := time.Now()
				outage(w, longAgo+10*time.Minute)
				time.Sleep(5 * time.Minute)
				require.GreaterOrEqual(t, len(w.points("x", began)), int(time.Since(began)/time.Minute)-1)
			})
		})
	}
}

// R19. To make all evaluations would take 24 minutes.
func TestAlertsDoNotWaitLongForAnOutageOfHalfADay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 1m, rules: [{alert: New, expr: 'vector(time()) > %d'}]}]`, time.Now().Add(12*time.Hour).Unix())
		w.before = func(string, promql.Vector) error { time.Sleep(time.Second); return nil }
		w.start("a", "b")
		time.Sleep(time.Minute)
		w.loseQueryNodes(12 * time.Hour)
		time.Sleep(12 * time.Minute)
		require.True(t, w.firing("New"))
	})
}

// Each node is second in some evaluation, and then reads a state that another is already past.
func TestNodesThatCatchUpApartTellOneStory(t *testing.T) {
	inWorld(t, func(w *world) {
		var text strings.Builder
		for n, now := int64(0), time.Now().Unix(); n < 20; n++ {
			fmt.Fprintf(&text, "{alert: A%d, expr: 'vector(time()) >= %d < %d'},", n, now+40+5*n, now+45+5*n)
		}
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [%s]}]`, &text)
		delays := map[string]time.Duration{"a": 7, "b": 23, "c": 41}
		w.before = func(node string, _ promql.Vector) error { time.Sleep(delays[node] * time.Millisecond); return nil }
		w.set(func() { w.split = true })
		w.start("a", "b", "c")
		time.Sleep(30 * time.Second)
		w.loseQuorum(2 * time.Minute)
		time.Sleep(2 * time.Minute)
		w.set(func() {
			require.Len(t, w.fired, 20)
			for name, times := range w.fired {
				require.Equal(t, 1, times, name)
			}
			require.Empty(t, w.validUntil)
		})
	})
}

// The first node stores the rule's evaluation and stops, before it has told Alertmanager or stored the group's.
func TestANewOwnerTellsAtOnceWhatTheLastHadOnlyStored(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: x}]}]`)
		stopped := make(chan struct{})
		w.before = func(node string, samples promql.Vector) error {
			if node == "a" && samples[0].Metric.Get(ruleLabel) == wholeGroup && w.firing("A") {
				close(stopped)
				return errors.New("it has stopped")
			}
			return nil
		}
		w.start("a")
		time.Sleep(2 * time.Minute)
		w.put(time.Now(), 1, "x")
		<-stopped
		w.kill("a")
		w.set(func() { clear(w.validUntil) })
		w.start("b")
		time.Sleep(5 * time.Second)
		require.True(t, w.firing("A"))
	})
}

// The new owner cannot run the annotation's query when it takes the alert over, and never sees the alert's sample.
func TestAnAlertThatIsKeptFiringGetsTheAnnotationsThatWereCutShort(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: A, expr: vector(time()) < %d, keep_firing_for: 2m,
			annotations: {a: '{{ query "vector(7)" | first | value }}'}}]}]`, time.Now().Unix()+30)
		var refuses atomic.Bool
		w.fails = func(r query.Request) error {
			if refuses.Load() && r.Text == "vector(7)" {
				return errNoQuorum
			}
			return nil
		}
		w.start("a")
		time.Sleep(time.Minute)
		w.kill("a")
		refuses.Store(true)
		w.start("b")
		time.Sleep(30 * time.Second)
		refuses.Store(false)
		time.Sleep(2 * time.Minute)
		require.False(w, w.firing("A"))
		require.Equal(w, "7", w.lastHeard("A").Annotations.Get("a"))
	})
}

// The alert ends for one evaluation. The node that stores that stops before it tells, and the next owner is late.
func TestALateOwnerTellsOfAnEndThatTheLastHadOnlyStored(t *testing.T) {
	inWorld(t, func(w *world) {
		ends := time.Now().Add(30 * time.Second)
		w.save("rules", `groups: [{name: g, rules: [{alert: A, expr: vector(time()) != %d}]}]`, ends.Unix())
		w.before = func(node string, samples promql.Vector) error {
			if node == "a" && samples[0].Metric.Get(partLabel) == listingPart && samples[0].T == ends.UnixMilli() {
				time.Sleep(time.Second)
			}
			return nil
		}
		w.start("a")
		time.Sleep(time.Until(ends) + tick)
		w.kill("a")
		w.start("b")
		time.Sleep(time.Minute)
		w.set(func() { require.Equal(w, 2, w.fired["A"]) })
	})
}

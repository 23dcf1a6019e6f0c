package rules

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
)

// watchful reads only the last seconds of a sender, so any evaluation that runs before its samples are in shows.
const watchful = `groups: [{name: g, rules: [
	{record: seen, expr: 'count(last_over_time(up[8s])) or vector(0)'},
	{record: echo, expr: seen},
	{alert: Up, expr: 'last_over_time(up[8s])', for: 5s},
	{alert: Absent, expr: 'absent_over_time(up[8s])'}]}]`

// watch starts nodes with watchful's rules and a sender, and lets the alert fire.
func (w *world) watch(s sender, nodes ...string) (began time.Time) {
	s.name = "up"
	w.send(s)
	w.save("rules", watchful)
	w.start(nodes...)
	time.Sleep(time.Minute)
	return time.Now()
}

func (w *world) requireUndisturbed(since time.Time) {
	w.Helper()
	w.requireWhole("seen", since, 1)
	w.requireWhole("echo", since, 1)
	w.requireWhole(`ALERTS{alertname="Up", alertstate="firing"}`, since, 1)
	w.requireFiring("Up")
}

func (w *world) loseQuorum(d time.Duration) {
	w.setQuorum(false)
	time.Sleep(d)
	w.setQuorum(true)
}

func (w *world) loseQueryNodes(d time.Duration) {
	w.kill("a", "b")
	time.Sleep(d)
	w.start("a", "b")
}

func TestRulesWaitForTheBacklogAndCatchUp(t *testing.T) {
	for name, c := range map[string]struct {
		sender     sender
		lateWindow time.Duration
		outage     func(*world)
		within     time.Duration
	}{
		"a short outage of a shard": {sender{backoff: 18 * time.Second}, time.Hour, func(w *world) { w.loseQuorum(12 * time.Second) }, 30 * time.Second},
		"a long one":                {sender{backoff: 50 * time.Second}, time.Hour, func(w *world) { w.loseQuorum(10 * time.Minute) }, 150 * time.Second},
		"a slow sender":             {sender{rate: 2}, time.Hour, func(w *world) { w.loseQuorum(10 * time.Minute) }, 5 * time.Minute},
		"a short late window":       {sender{backoff: 4 * time.Second}, 30 * time.Second, func(w *world) { w.loseQuorum(3 * time.Minute) }, 4 * time.Minute},
		"all query nodes":           {sender{backoff: 5 * time.Second}, time.Hour, func(w *world) { w.loseQueryNodes(2 * time.Minute) }, 90 * time.Second},
		"all query nodes, twice": {sender{backoff: 9 * time.Second}, time.Hour, func(w *world) {
			w.loseQueryNodes(time.Minute)
			time.Sleep(5 * time.Second)
			w.loseQueryNodes(time.Minute)
		}, 90 * time.Second},
		"a shard, and then the query nodes": {sender{backoff: 5 * time.Second}, time.Hour, func(w *world) {
			w.setQuorum(false)
			time.Sleep(time.Minute)
			w.loseQueryNodes(time.Minute)
			w.loseQuorum(5 * time.Minute)
		}, 150 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.set(func() { w.lateWindow, w.view.Seal = c.lateWindow, time.Now().Add(-c.lateWindow).UnixMilli() })
				began := w.watch(c.sender, "a", "b")
				c.outage(w)
				time.Sleep(c.within)
				w.requireUndisturbed(began)
			})
		})
	}
}

// The outages end just after a try has failed, so the next is as far off as it can be.
func TestRulesWaitForASenderThatDoublesItsPauses(t *testing.T) {
	for name, outage := range map[string]func(*world, time.Duration){"a shard": (*world).loseQuorum, "all query nodes": (*world).loseQueryNodes} {
		for _, seconds := range []time.Duration{15, 31, 63, 123} {
			for _, putOff := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " for ", seconds*time.Second, ", putOff=", putOff), func(t *testing.T) {
					t.Parallel()
					inWorld(t, func(w *world) {
						began := w.watch(sender{doubles: true, putOff: putOff}, "a", "b")
						outage(w, seconds*time.Second)
						time.Sleep(200 * time.Second)
						w.requireUndisturbed(began)
					})
				})
			}
		}
	}
}

// Its requests have the same series again only after 40 s, as when targets are scraped once a minute. No gain shows before that.
func TestRulesWaitForASenderWhoseQueuesSeldomRecur(t *testing.T) {
	inWorld(t, func(w *world) {
		began := w.watch(sender{rate: 1.5 * tick.Seconds(), queues: 60}, "a", "b")
		w.loseQuorum(40 * time.Second)
		time.Sleep(150 * time.Second)
		w.requireUndisturbed(began)
	})
}

// It is back only 3 s before the wait would end, which is too soon to show a gain.
func TestRulesWaitForASlowSenderThatReturnsLast(t *testing.T) {
	inWorld(t, func(w *world) {
		began := w.watch(sender{rate: 1.5 * tick.Seconds(), backoff: 27 * time.Second}, "a", "b")
		w.loseQuorum(20 * time.Second)
		time.Sleep(170 * time.Second)
		w.requireUndisturbed(began)
	})
}

// Each group of alerts has a sixtieth of the evaluations to make up for that the group which it reads has.
func TestAGroupDoesNotOvertakeThoseThatItReads(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("alerts", `groups: [
			{name: by name, interval: 1m, rules: [{alert: Named, expr: seen}]},
			{name: by pattern, interval: 1m, rules: [{alert: Matched, expr: '{__name__=~"se+n"}'}]}]`)
		w.save("mutual", `groups: [
			{name: ping, rules: [{record: ping, expr: 'vector(1) or pong'}]},
			{name: pong, rules: [{record: pong, expr: 'vector(1) or ping'}]}]`)
		w.watch(sender{}, "a", "b")
		time.Sleep(time.Minute)
		began := time.Now()
		w.loseQuorum(8 * time.Minute)
		time.Sleep(6 * time.Minute)
		w.requireFiring("Up", "Named", "Matched")
		w.requireWhole("ping", began, 1)
	})
}

func TestRulesWaitOnlyAfterAnOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(sender{name: "late", lag: 40 * time.Second})
		w.send(sender{name: "later", lag: 20 * time.Minute})
		began := w.watch(sender{}, "a")
		punctual := func() {
			for range 60 {
				time.Sleep(time.Second)
				require.Less(t, w.behind("seen"), 2*time.Second)
			}
		}
		punctual()
		w.loseQuorum(4 * time.Second) // an election
		time.Sleep(2 * time.Second)
		punctual()
		w.loseQuorum(time.Minute)
		time.Sleep(time.Minute)
		require.Contains(t, w.status("a").Groups[0].Rules[0].LastError, "senders held back")
		time.Sleep(25 * time.Second)
		punctual()
		w.requireUndisturbed(began)
	})
}

func TestTheWaitForSendersIsBounded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(sender{name: "slow", rate: 1})
		w.send(sender{name: "up", backoff: time.Hour})
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{alert: Absent, expr: 'absent(up)'}]}]`)
		w.start("a")
		time.Sleep(2 * time.Minute)
		w.loseQuorum(30 * time.Minute)
		time.Sleep(mostWait - time.Minute)
		w.requireFiring()
		time.Sleep(2 * time.Minute)
		w.requireFiring("Absent")
	})
}

// steady has so many groups that each node owns some.
func (w *world) steady() (alerts []string) {
	var text strings.Builder
	for i := range 16 {
		alerts = append(alerts, fmt.Sprint("A", i))
		fmt.Fprintf(&text, "- {name: g%d, interval: 5s, rules: [{alert: A%[1]d, expr: vector(1)}]}\n", i)
	}
	w.save("rules", "groups:\n%s", &text)
	return alerts
}

func TestAlertsFireOnWhileTheirNodeChangesWithoutAQuorum(t *testing.T) {
	for name, change := range map[string]func(*world){
		"a node returns":     func(w *world) { w.start("b") },
		"the owner restarts": func(w *world) { w.kill("a"); w.start("a") },
		"the owner restarts, and only what is sealed can be read": func(w *world) {
			w.set(func() { w.sealedOnly, w.view.Seal = true, w.view.Heard-30_000 })
			w.kill("a")
			w.start("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				alerts := w.steady()
				w.start("a")
				time.Sleep(time.Minute)
				w.setQuorum(false)
				time.Sleep(time.Minute)
				change(w)
				time.Sleep(10 * time.Minute)
				w.requireFiring(alerts...)
				require.Len(t, w.status("a").Groups, len(alerts), "a group stays until its owner has resumed it")
				require.Equal(t, "firing", w.status("a").Groups[0].Rules[0].State)
				w.setQuorum(true)
				time.Sleep(5 * time.Minute)
				w.requireFiring(alerts...)
				if w.ruler("b") != nil {
					require.Len(t, append(w.status("a").Groups, w.status("b").Groups...), len(alerts))
				}
			})
		})
	}
}

// killOwner kills the node that evaluates the one group.
func (w *world) killOwner() { w.kill(w.owner()) }

func (w *world) owner() string {
	for _, name := range []string{"a", "b", "c"} {
		if w.ruler(name) != nil && len(w.status(name).Groups) > 0 {
			return name
		}
	}
	w.Fatal("no node has the group")
	return ""
}

func TestASecondDeathLeavesNoHole(t *testing.T) {
	inWorld(t, func(w *world) {
		began := w.watch(sender{}, "a", "b", "c")
		w.loseQuorum(10 * time.Minute)
		w.killOwner()
		for w.behind("seen") > 8*time.Minute { // until its successor is catching up
			time.Sleep(time.Second)
		}
		w.killOwner()
		time.Sleep(2 * time.Minute)
		w.requireUndisturbed(began)
	})
}

func TestRulesThatMoveKeepTheirSeries(t *testing.T) {
	const alerts = `{name: alerts, rules: [{alert: Errors, expr: errors, for: 10s}]}`
	const kept, dropped = `{record: errors, expr: vector(1)}`, `{record: other, expr: vector(1)}`
	for name, after := range map[string]string{
		"the group is renamed":     `{name: new, interval: 1m, rules: [` + kept + `]}`,
		"the rule changes a group": `{name: old, interval: 1m, rules: []}, {name: new, interval: 1m, rules: [` + kept + `]}`,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("rules", `groups: [%s, {name: old, interval: 1m, rules: [%s, %s]}]`, alerts, kept, dropped)
				w.start("a", "b")
				time.Sleep(3 * time.Minute)
				began := time.Now()
				w.save("rules", `groups: [%s, %s]`, alerts, after)
				time.Sleep(3 * time.Minute)
				w.requireFiring("Errors")
				for _, p := range w.points("errors", began) {
					require.Equal(t, 1.0, p.F)
				}
				require.True(t, w.isStale("other"))
			})
		})
	}
}

func TestSeriesEndThoughOneOfTheirRuleIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.refuses = func(series labels.Labels) bool { return series.Has("bad") }
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: 'label_replace(vector(1), "bad", "1", "", "") or vector(time()) %% 60 > 10 < 20'}]}]`)
		w.start("a")
		time.Sleep(30 * time.Second)
		require.True(t, w.isStale("x"))
		require.Equal(t, "refused", w.status("a").Groups[0].Rules[0].LastError)
	})
}

func TestAnAlertOnAlertsIsTakenOver(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{alert: First, expr: vector(1)}, {alert: Second, expr: 'ALERTS{alertname="First"}', for: 1m}]}]`)
		w.start("a", "b")
		time.Sleep(2 * time.Minute)
		began := time.Now()
		w.killOwner()
		time.Sleep(30 * time.Second)
		w.requireWhole(`ALERTS{alertname="Second", alertstate="firing"}`, began, 1)
	})
}

func TestNoRoomForAlertsStopsNoOtherRule(t *testing.T) {
	inWorld(t, func(w *world) {
		began := time.Now()
		for i := range 500 {
			w.put(began.Add(-time.Minute), 1, "down", "i", fmt.Sprint(i))
			w.put(began.Add(3*time.Minute), 1, "down", "i", fmt.Sprint(i))
			for _, name := range []string{rulestate.AlertsMetric, rulestate.ActiveAtMetric} {
				series := labels.NewBuilder(labels.FromStrings("__name__", name, "alertname", "Many", "i", fmt.Sprint(i)))
				if name == rulestate.AlertsMetric {
					series.Set(rulestate.StateLabel, "firing")
				}
				w.set(func() {
					require.NoError(t, w.store(promql.Sample{Metric: series.Labels(), T: began.Add(-20 * time.Second).UnixMilli(), F: 1}))
				})
			}
		}
		w.memory = 1 << 20
		w.save("rules", `groups: [{name: g, rules: [{alert: Many, expr: down}, {record: x, expr: vector(1)}, {alert: Few, expr: x}]}]`)
		w.start("a")
		time.Sleep(5 * time.Minute)
		w.requireWhole("x", began, 1)
		w.requireFiring("Many", "Few")
		require.Contains(t, w.status("a").Groups[0].Rules[0].LastError, "alerts and series need")
	})
}

func TestABadFileHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		const text = `groups: [{name: g, rules: [{record: %s, expr: '%s'}]}]`
		w.save("bad", text, "never", "vector(1")
		w.save("spoilt", text, "kept", "vector(1)")
		w.save("good", text, "changed", "vector(1)")
		w.start("a")
		time.Sleep(10 * time.Second)
		w.save("spoilt", text, "kept", "vector(2")
		w.save("good", text, "changed", "vector(2)")
		time.Sleep(2 * time.Second)
		began := time.Now()
		time.Sleep(10 * time.Second)
		w.requireWhole("kept", began, 1)
		w.requireWhole("changed", began, 2)
		require.Len(t, w.status("a").Warnings, 2)
	})
}

func TestAnAlwaysLateSenderDoesNotHideOneThatIsCatchingUp(t *testing.T) {
	for _, lag := range []time.Duration{40 * time.Second, 2 * time.Minute, 5 * time.Minute, 9 * time.Minute} {
		t.Run(lag.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.send(sender{name: "late", lag: lag})
				began := w.watch(sender{rate: 2}, "a", "b")
				w.loseQuorum(10 * time.Minute)
				time.Sleep(6 * time.Minute)
				w.requireUndisturbed(began)
			})
		})
	}
}

func TestManyAlwaysLateSendersDoNotProlongTheWait(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, seconds := range []time.Duration{12, 33, 64, 95, 151, 217, 308, 419} {
			w.send(sender{name: fmt.Sprint("late", int(seconds)), lag: seconds * time.Second})
		}
		began := w.watch(sender{}, "a")
		w.loseQuorum(10 * time.Minute)
		time.Sleep(2 * time.Minute)
		w.requireUndisturbed(began)
	})
}

// The sender has backed off far during the long outage, and does not notice the respite before the short one.
func TestARelapseDoesNotShortenTheWait(t *testing.T) {
	inWorld(t, func(w *world) {
		began := w.watch(sender{backoff: 45 * time.Second}, "a")
		w.loseQuorum(5 * time.Minute)
		time.Sleep(3 * time.Second)
		w.loseQuorum(10 * time.Second)
		time.Sleep(3 * time.Minute)
		w.requireUndisturbed(began)
	})
}

// Again was true, false and true again during the outage. It has been told so once the rules have caught up.
func TestWhatHappenedInAnOutageIsToldOnce(t *testing.T) {
	for name, later := range map[string]func(w *world, text string){
		"the only node restarts": func(w *world, _ string) { w.kill("a"); w.start("a") },
		"the group is renamed":   func(w *world, text string) { w.save("rules", text, "new") },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				text := fmt.Sprintf(`groups: [{name: %%s, interval: 5s, rules: [{alert: Again, expr: 'vector(time() - %d) > 120 unless vector(time() - %[1]d) > 240 < 360'}]}]`, time.Now().Unix())
				w.save("rules", text, "old")
				w.start("a")
				time.Sleep(time.Minute)
				w.loseQuorum(10 * time.Minute)
				time.Sleep(3 * time.Minute)
				w.set(func() { w.fired["Again"]-- })
				w.requireFiring("Again")
				later(w, text)
				time.Sleep(6 * time.Minute)
				w.requireFiring("Again")
			})
		})
	}
}

// The group has so much to make up for that Alertmanager would end an alert that it did not hear of meanwhile.
func TestAlertsFireOnWhileAnOutageIsEvaluatedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}, {record: y, expr: x}, {record: z, expr: y}, {alert: Steady, expr: z}]}]`)
		w.start("a")
		time.Sleep(time.Minute)
		w.loseQuorum(50 * time.Minute)
		time.Sleep(7 * time.Minute)
		w.kill("a")
		time.Sleep(20 * time.Second)
		w.start("a")
		time.Sleep(7 * time.Minute)
		w.requireFiring("Steady")
	})
}

func TestANewGroupRecordsNothingForAnOutageLongPast(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start("a")
		time.Sleep(time.Minute)
		w.loseQuorum(time.Hour)
		time.Sleep(20 * time.Minute)
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}]}]`)
		time.Sleep(5 * time.Second)
		require.Less(t, w.behind("x"), 2*time.Second)
	})
}

// ending has groups of one alert each, which end first seconds from now, and then one every step seconds. Each should fire once.
func (w *world) ending(groups int64, interval string, first, step int64) (fired map[string]int) {
	var text strings.Builder
	fired = map[string]int{}
	for i := range groups {
		fired[fmt.Sprint("A", i)] = 1
		fmt.Fprintf(&text, "- {name: g%d, interval: %s, rules: [{alert: A%[1]d, expr: 'vector(time()) < %[3]d'}]}\n", i, interval, time.Now().Unix()+first+step*i)
	}
	w.save("rules", "groups:\n%s", &text)
	return fired
}

// The node that returns catches up beside the old owner, and a little behind it.
func TestTwoNodesThatCatchUpTellOneStory(t *testing.T) {
	for after := 58 * time.Second; after < 64*time.Second; after += 700 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				want := w.ending(24, "5s", 100, 10)
				w.start("a")
				time.Sleep(time.Minute)
				w.loseQuorum(5 * time.Minute)
				time.Sleep(after)
				w.start("b")
				time.Sleep(30 * time.Second)
				w.set(func() {
					require.Equal(t, want, w.fired)
					require.Empty(t, w.validUntil)
				})
			})
		})
	}
}

// The wait after the first outage ends as the second begins, so the node that starts may evaluate that time at once.
func TestAGroupWaitsForSourcesThatItHasNotHeardOf(t *testing.T) {
	for respite := 17 * time.Second; respite <= 21*time.Second; respite += time.Second {
		inWorld(t, func(w *world) {
			w.save("alerts", `groups: [{name: reader, interval: 10s, rules: [{alert: Reader, expr: 'last_over_time(echo[12s])'}]}]`)
			w.watch(sender{}, "a", "b")
			w.loseQuorum(40 * time.Second)
			time.Sleep(respite)
			w.loseQueryNodes(time.Minute - tick/5)
			time.Sleep(2 * time.Minute)
			w.requireFiring("Up", "Reader")
		})
	}
}

// The quorum goes while the evaluation that ends the alert is under way, and then its node dies.
func TestAResolveThatIsNotStoredIsNotSent(t *testing.T) {
	inWorld(t, func(w *world) {
		ends := time.Now().Add(time.Minute).Truncate(time.Second)
		w.save("rules", `groups: [{name: g, rules: [{alert: Ending, expr: 'vector(time()) < %d'}]}]`, ends.Unix())
		w.start("a", "b")
		time.Sleep(time.Until(ends) + queryTime/2)
		w.setQuorum(false)
		time.Sleep(20 * time.Second)
		w.killOwner()
		time.Sleep(2 * time.Minute)
		w.requireFiring("Ending")
		w.setQuorum(true)
		time.Sleep(2 * time.Minute)
		w.set(func() {
			require.Equal(t, map[string]int{"Ending": 1}, w.fired)
			require.Empty(t, w.validUntil)
		})
	})
}

// The late sender delivers its own backlog at once, which is no sign of another that is still catching up.
func TestASlightlyLateSenderDoesNotProlongTheLeastWait(t *testing.T) {
	for lag := 11 * time.Second; lag <= 21*time.Second; lag += 2 * time.Second {
		inWorld(t, func(w *world) {
			w.send(sender{name: "late", lag: lag})
			began := w.watch(sender{}, "a")
			w.loseQuorum(9 * time.Second)
			time.Sleep(leastRetryWait + 5*time.Second)
			w.requireUndisturbed(began)
		})
	}
}

// Groups that did read each other could gain only a few seconds with each hello.
func TestGroupsThatShareOnlyAMetricsNameCatchUpApart(t *testing.T) {
	inWorld(t, func(w *world) {
		const group = `{name: %s, interval: 10s, labels: {site: %[1]s}, rules: [{record: x, expr: vector(1)}, {record: y, expr: 'x{site="%[1]s"}'}]}`
		w.save("rules", `groups: [%s, %s]`, fmt.Sprintf(group, "east"), fmt.Sprintf(group, "west"))
		w.start("a")
		time.Sleep(time.Minute)
		w.loseQuorum(30 * time.Minute)
		time.Sleep(mostRetryWait + 20*time.Second)
		require.Less(t, w.behind(`y{site="east"}`), 11*time.Second)
	})
}

// Each story is a list of pauses and events.
func TestAnAlertThatHasEndedStaysEnded(t *testing.T) {
	for name, story := range map[string]string{
		"a new node waits longer than the last did": "kill:a 27s start:a 47s kill:a 25s start:a 38s kill:a 2s start:a",
		"the only node restarts after the wait":     "kill:a 9s start:a 22s kill:a 1s start:a",
		"a node joins one that has yet to resume":   "start:b 5s stall 78s heal 20s stall 5s kill:b kill:a start:a 8800ms start:b 5s heal",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				want := w.ending(16, "15s", 54, 11)
				w.start("a")
				time.Sleep(time.Minute + tick/2)
				for event := range strings.FieldsSeq(story) {
					switch verb, node, _ := strings.Cut(event, ":"); verb {
					case "kill":
						w.kill(node)
					case "start":
						w.start(node)
					case "stall", "heal":
						w.setQuorum(verb == "heal")
					default:
						pause, err := time.ParseDuration(verb)
						require.NoError(t, err)
						time.Sleep(pause)
					}
				}
				time.Sleep(3 * time.Minute)
				w.set(func() { require.Equal(t, want, w.fired) })
			})
		})
	}
}

// The alert ends at a time that the feed has yet to reach when the quorum goes.
func TestAResolveJustBeforeAnOutageStands(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set(func() { w.newsLag = time.Second })
		want := w.ending(1, "1s", 60, 0)
		w.start("a", "b")
		time.Sleep(time.Minute + tick/2)
		w.setQuorum(false)
		w.killOwner()
		time.Sleep(time.Minute)
		w.set(func() {
			require.Equal(t, want, w.fired)
			require.Empty(t, w.validUntil)
		})
	})
}

func TestAnAlertEndsOnlyOnceABusyClusterHasStoredThat(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{alert: Ends, expr: 'vector(time()) < %d'}, {alert: Begins, expr: 'vector(time()) > %[1]d'}]}]`, time.Now().Unix()+62)
		w.start("a")
		time.Sleep(time.Minute)
		w.set(func() { w.busy = true })
		time.Sleep(6 * time.Minute)
		w.requireFiring("Ends", "Begins")
		w.set(func() { w.busy = false })
		time.Sleep(5 * time.Minute)
		w.set(func() {
			require.Equal(t, map[string]int{"Ends": 1, "Begins": 1}, w.fired)
			require.False(t, w.validUntil["Ends"].After(time.Now()))
		})
	})
}

// The node that joins takes the two outages for one, so it waits on until it hears that the old owner is catching up.
func TestANodeThatWaitsRepeatsNoAlertThatAnotherHasEnded(t *testing.T) {
	for joins := time.Duration(0); joins < 8*time.Second; joins += 1130 * time.Millisecond {
		inWorld(t, func(w *world) {
			want := w.ending(8, "700ms", 130, 0)
			w.start("a")
			time.Sleep(20 * time.Second)
			w.loseQuorum(40 * time.Second)
			time.Sleep(65 * time.Second)
			w.loseQuorum(20 * time.Second)
			time.Sleep(joins)
			w.start("b")
			time.Sleep(47 * time.Second)
			w.set(func() {
				require.Equal(t, want, w.fired)
				require.Empty(t, w.validUntil)
			})
		})
	}
}

// The owner restarts just as another node has taken it for dead.
func TestTwoNodesThatTakeOverAtOnceRepeatNoAlertThatHasEnded(t *testing.T) {
	for away := 4 * time.Second; away < 4300*time.Millisecond; away += 30 * time.Millisecond {
		inWorld(t, func(w *world) {
			want := w.ending(8, "2s", 23, 0)
			w.start("a", "b")
			time.Sleep(20 * time.Second)
			w.kill("b")
			time.Sleep(away)
			w.start("b")
			time.Sleep(10 * time.Second)
			w.set(func() { require.Equal(t, want, w.fired) })
		})
	}
}

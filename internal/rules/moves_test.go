package rules

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const twoTeams = `groups: [{name: one, interval: 10s, rules: [{record: x, expr: 'label_replace(vector(1), "of", "one", "", "")', labels: {%s}}]},
		{name: two, interval: 10s, rules: [{record: x, expr: vector(2)}]}, {name: total, rules: [{record: total, expr: sum(x)}]}]`

func TestAnEditedRuleIsNotCountedTwice(t *testing.T) {
	for _, takeover := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.save("rules", twoTeams, "")
			w.start("a", "b")
			time.Sleep(time.Minute)
			time.Sleep(11*time.Second - w.behind(`x{of="one"}`))
			began := time.Now()
			w.save("rules", twoTeams, "team: new")
			time.Sleep(3 * time.Second)
			for _, node := range []string{"a", "b"} {
				for _, g := range w.status(node).Groups {
					if takeover && g.Name == "one" {
						w.kill(node)
					}
				}
			}
			time.Sleep(time.Minute)
			for _, p := range w.points("total", began) {
				require.Equal(t, 3.0, p.F, "takeover: %v", takeover)
			}
		})
	}
}

func TestAMovedRuleRunsThroughoutARollout(t *testing.T) { testRollout(t, false) }

func TestAMovedRuleRunsThroughoutARollingRestart(t *testing.T) { testRollout(t, true) }

func testRollout(t *testing.T, restarts bool) {
	inWorld(t, func(w *world) {
		save := func(node, home string) {
			var groups string
			for i := range 12 {
				name, moving := fmt.Sprint("g", i), ""
				if name == home {
					moving = "{record: x, expr: vector(1)}"
				}
				groups += fmt.Sprintf("{name: %s, rules: [{record: %[1]s, expr: vector(1)}, %s]},", name, moving)
			}
			w.saveFor(node, "groups: [%s]", groups)
		}
		save("a", "")
		save("b", "")
		w.start("a", "b")
		time.Sleep(30 * time.Second)
		from, to := w.status("a").Groups[0].Name, w.status("b").Groups[0].Name
		save("a", from)
		save("b", from)
		time.Sleep(30 * time.Second)
		began := time.Now()
		for _, node := range []string{"a", "b"} {
			save(node, to)
			if restarts {
				w.kill(node)
				w.start(node)
			}
			time.Sleep(time.Minute)
		}
		w.requireWhole("x", began, 1)
	})
}

func TestADeletedAlertDoesNotPageOnItsReturn(t *testing.T) {
	const rules = `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: broken == 1}]}]`
	t.Run("for the time in which it was gone", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.save("rules", rules)
			w.start("a")
			time.Sleep(3 * time.Minute)
			w.save("rules", "groups: []")
			w.storm("", 1, 5*time.Second, 80*time.Second)
			time.Sleep(100 * time.Second)
			w.save("rules", rules)
			time.Sleep(2 * time.Minute)
			w.requireFiring()
		})
	})
	t.Run("from a state that a node had only adopted", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.save("rules", rules)
			w.storm("", 1, 0, 4*time.Minute)
			w.start("a")
			time.Sleep(2 * time.Minute)
			time.Sleep(61*time.Second - w.behind("ALERTS"))
			w.kill("a")
			w.start("b")
			time.Sleep(20 * time.Second)
			w.save("rules", "groups: []")
			time.Sleep(10 * time.Minute)
			w.save("rules", rules)
			time.Sleep(2 * time.Minute)
			w.set(func() { require.Equal(t, 1, w.fired["A0"]) })
		})
	})
}

func TestARemovedGroupBringsNoDeletedSeriesBack(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}, {record: z, expr: vector(1)}]}]`)
		w.start("a")
		time.Sleep(30 * time.Second)
		w.save("rules", "groups: []")
		time.Sleep(3 * time.Second)
		const x = `{__name__="x"}`
		w.set(func() {
			require.NotNil(t, w.series[x])
			delete(w.series, x)
		})
		time.Sleep(time.Minute)
		require.True(t, w.isStale("z"))
		w.set(func() { require.Nil(t, w.series[x]) })
	})
}

func TestARuleThatIsEditedByARestartIsNotCountedTwice(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", twoTeams, "")
		w.start("a")
		time.Sleep(time.Minute)
		began := time.Now()
		w.kill("a")
		w.save("rules", twoTeams, "team: new")
		w.start("a")
		time.Sleep(time.Minute)
		w.requireOnly("total", began, 3)
	})
}

func TestARuleThatIsCopiedAndThenRemovedKeepsItsSeries(t *testing.T) {
	const rules = `groups: [{name: old, rules: [{record: beat, expr: vector(1)}, %s]}, {name: new, interval: 1m, rules: [{record: x, expr: (vector(1))}]}]`
	inWorld(t, func(w *world) {
		w.save("rules", rules, "{record: x, expr: vector(1)}")
		w.start("a")
		time.Sleep(2 * time.Minute)
		w.save("rules", rules, "")
		time.Sleep(3 * time.Minute)
		w.requireOnly("x", time.Time{}, 1)
	})
}

func TestAGroupThatIsRemovedByARestartDoesNotPageOnItsReturn(t *testing.T) {
	const rules = `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: broken == 1}]}]`
	inWorld(t, func(w *world) {
		w.storm("", 1, 125*time.Second, 200*time.Second)
		for _, text := range []string{rules, "groups: []", rules} {
			w.killAll()
			w.save("rules", "%s", text)
			w.start("a")
			time.Sleep(2 * time.Minute)
		}
		w.requireFiring()
	})
}

func TestAnEditOfOffsetAndLabelsReadsNoTimeTwice(t *testing.T) {
	const rules = `groups: [{name: g, query_offset: %s, labels: {%s}, rules: [{alert: A, expr: broken == 1}]}]`
	for _, restarts := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.save("rules", rules, "2s", "")
			w.storm("", 1, 20*time.Second, 30*time.Second)
			w.start("a")
			time.Sleep(time.Minute)
			if w.save("rules", rules, "50s", "team: new"); restarts {
				w.kill("a")
				w.start("a")
			}
			time.Sleep(2 * time.Minute)
			w.set(func() { require.Equal(t, 1, w.fired["A0"]) })
		})
	}
}

func TestARuleThatIsEditedAsANamesakeComesIsNotCountedTwice(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", twoTeams, "")
		w.start("a")
		time.Sleep(time.Minute)
		began := time.Now()
		w.save("rules", twoTeams, "team: new")
		w.save("more", `groups: [{name: three, rules: [{record: x, expr: none}]}]`)
		time.Sleep(time.Minute)
		w.requireOnly("total", began, 3)
	})
}

func TestAnAlertThatLosesALabelByARestartDoesNotAdoptItsOldSelf(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, own := range []string{"pager: loud", ""} {
			w.killAll()
			w.save("rules", `groups: [{name: g, rules: [{alert: A, expr: vector(1), keep_firing_for: 1h, labels: {%s}}]}]`, own)
			w.start("a")
			time.Sleep(time.Minute)
		}
		require.True(t, w.isStale(`ALERTS{pager="loud"}`))
	})
}

func TestAnAlertDoesNotFireWhileItsGroupIsBrieflyGone(t *testing.T) {
	testBriefAbsence(t, 0)
	testBriefAbsence(t, 2*time.Minute) // It has fired for only one evaluation.
}

func testBriefAbsence(t *testing.T, firesAfter time.Duration) {
	const rules = `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: broken == 1}]}]`
	inWorld(t, func(w *world) {
		w.save("rules", rules)
		w.storm("", 1, firesAfter, 185*time.Second)
		w.start("a")
		time.Sleep(3 * time.Minute)
		w.save("rules", "groups: []")
		time.Sleep(100 * time.Second)
		w.set(func() { w.heard = nil })
		w.save("rules", rules)
		time.Sleep(2 * time.Minute)
		for _, p := range w.points("ALERTS", time.Now().Add(-215*time.Second)) {
			require.NotEqual(t, 1.0, p.F)
		}
		w.set(func() {
			for _, a := range w.heard {
				require.NotZero(t, a.ResolvedAt)
			}
		})
	})
}

func TestAnAlertThatFiredOnceIsNotSentAgainWhenItsGroupReturns(t *testing.T) {
	const rules = `groups: [{name: g, interval: 1m, rules: [{alert: A, expr: broken == 1}]}]`
	inWorld(t, func(w *world) {
		w.save("rules", rules)
		w.storm("", 1, 2*time.Minute, 3*time.Minute)
		w.start("a")
		for fired := false; !fired; time.Sleep(time.Second) {
			w.set(func() { fired, w.heard = len(w.heard) > 0, nil })
		}
		w.save("rules", "groups: []")
		time.Sleep(100 * time.Second)
		w.save("rules", rules)
		time.Sleep(2 * time.Minute)
		w.set(func() {
			require.NotEmpty(t, w.heard)
			for _, a := range w.heard {
				require.NotZero(t, a.ResolvedAt)
			}
		})
	})
}

// pagesOnShortening returns how many alerts fire for an incident that was over before the interval was shortened.
func pagesOnShortening(t *testing.T, restarts bool) (pages int) {
	const rules = `groups: [{name: g, interval: %s, rules: [{alert: A, expr: broken == 1}, {record: beat, expr: vector(1)}]}]`
	inWorld(t, func(w *world) {
		w.save("rules", rules, "4m")
		w.start("a")
		for len(w.selected(0, time.Now().UnixMilli(), nil)) == 0 {
			time.Sleep(time.Second)
		}
		w.storm("", 1, 10*time.Second, 20*time.Second)
		time.Sleep(30 * time.Second)
		if w.save("rules", rules, "5s"); restarts {
			w.kill("a")
			w.start("a")
		}
		time.Sleep(time.Minute)
		w.set(func() { pages = len(w.fired) })
	})
	return pages
}

func TestAShorterIntervalDoesNotReachIntoThePast(t *testing.T) {
	require.Zero(t, pagesOnShortening(t, false))
	require.Zero(t, pagesOnShortening(t, true))
}

func TestAReplacedNodeGivesUpTheGroupsThatItsSuccessorLacks(t *testing.T) {
	const old = `groups: [{name: old, rules: [{record: x, expr: vector(1)}, {alert: A, expr: vector(1)}]}]`
	inWorld(t, func(w *world) {
		w.saveFor("a", old)
		w.saveFor("b", "groups: [")
		w.start("a")
		time.Sleep(time.Minute)
		w.removed.Store("a", true)
		w.start("b")
		time.Sleep(5 * time.Minute)
		require.Less(w, w.behind("x"), 2*time.Second, "the bad file may have the group")
		w.saveFor("b", `groups: [{name: new, rules: [{record: x, expr: vector(2)}]}]`)
		time.Sleep(5 * time.Second)
		replaced := time.Now()
		require.Empty(w, w.status("a").Groups)
		time.Sleep(5 * time.Minute)
		w.requireWhole("x", replaced, 2)
		require.False(w, w.firing("A"))
	})
}

func TestAReplacedNodeRepeatsNoAlertThatItsSuccessorLacks(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, text := range []string{firesAlways, "["} {
			w.killAll()
			w.saveFor("a", "groups: %s", text)
			w.start("a")
			time.Sleep(time.Minute)
		}
		w.removed.Store("a", true)
		w.start("b")
		time.Sleep(5 * time.Minute)
		require.False(w, w.firing("A"))
	})
}

// holesAfterMoving returns how many stale markers 50 namesakes get if all move at once, to another group or a slower file.
// Each has an expression with its number.
func holesAfterMoving(t *testing.T, before, after string, slower, restarts bool) (holes int) {
	const rules = 50
	inWorld(t, func(w *world) {
		text := func(moved bool) string {
			all, expr := "groups:", before
			if moved {
				expr = after
			}
			for i := range rules {
				rule := fmt.Sprintf("{record: x, expr: '"+expr+"'}", i)
				switch {
				case slower && moved:
					all += fmt.Sprintf("\n- {name: new%d, interval: 2m, rules: [%s]}", i, rule)
				case slower:
					all += fmt.Sprintf("\n- {name: old%d, interval: 15s, rules: [%s]}", i, rule)
				case moved:
					all += fmt.Sprintf("\n- {name: old%d, interval: 15s, rules: []}\n- {name: new%[1]d, interval: 15s, rules: [%s]}", i, rule)
				default:
					all += fmt.Sprintf("\n- {name: old%d, interval: 15s, rules: [%s]}\n- {name: new%[1]d, interval: 15s, rules: []}", i, rule)
				}
			}
			return all
		}
		w.storm("", rules, 0, time.Hour)
		w.save("rules", "%s", text(false))
		w.start("a")
		time.Sleep(20 * time.Second)
		w.edit(restarts, "%s", text(true))
		time.Sleep(150 * time.Second)
		for i := range rules {
			points := w.points(fmt.Sprintf(`x{of="%d"}`, i), time.Time{})
			holes += len(points) - len(withoutStale(points))
		}
	})
	return holes
}

func TestManyNamesakesThatMoveAtOnceKeepTheirSeries(t *testing.T) {
	for _, slower := range []bool{false, true} {
		assert.Zero(t, holesAfterMoving(t, `broken{of=~"(%d)"}`, `broken{of=~"(%d)"}`, slower, false), "as they are, slower: %v", slower)
		assert.Zero(t, holesAfterMoving(t, `broken{of=~"(%d)"}`, `broken{of=~"(%d)"}`, slower, true), "in a restart, slower: %v", slower)
		assert.Zero(t, holesAfterMoving(t, `broken{of=~"(%d)"}`, `broken{of=~"((%d))"}`, slower, true), "with new expressions, slower: %v", slower)
	}
}

func TestManyNamesakesThatLeaveOneGroupKeepTheirSeries(t *testing.T) {
	const rules = 50
	for _, expr := range []string{`broken{of="%d"}`, `broken{of=~"(%d)"}`} {
		for _, split := range []bool{false, true} {
			inWorld(t, func(w *world) {
				text := func(moved bool) string {
					var old, together, apart string
					for i := range rules {
						rule := fmt.Sprintf("{record: x, expr: '"+expr+"'},", i)
						switch {
						case !moved:
							old, rule = old+rule, ""
						case !split:
							together, rule = together+rule, ""
						}
						apart += fmt.Sprintf("\n- {name: new%d, interval: 2m, rules: [%s]}", i, rule)
					}
					return fmt.Sprintf("groups:\n- {name: old, interval: 15s, rules: [%s]}\n- {name: new, interval: 2m, rules: [%s]}%s", old, together, apart)
				}
				w.storm("", rules, 0, time.Hour)
				w.save("rules", "%s", text(false))
				w.start("a")
				time.Sleep(20 * time.Second)
				w.save("rules", "%s", text(true))
				time.Sleep(150 * time.Second)
				var holes int
				for i := range rules {
					points := w.points(fmt.Sprintf(`x{of="%d"}`, i), time.Time{})
					require.NotEmpty(w, points)
					holes += len(points) - len(withoutStale(points))
				}
				assert.Zero(w, holes, "%s, split: %v", expr, split)
			})
		}
	}
}

// The node stops between the results of an evaluation and its marks, and starts with the edit.
func TestAnEvaluationThatAnEditInterruptsCountsNoRuleTwice(t *testing.T) {
	const rules = `groups: [{name: g, interval: 10s, rules: [{record: x, expr: vector(1), labels: {of: %s}}]}]`
	inWorld(t, func(w *world) {
		w.save("rules", rules, "old")
		w.start("a")
		time.Sleep(time.Minute)
		w.killAll()
		points := w.points("x", time.Time{})
		begun := timeOf(points[len(points)-1].T).Add(10 * time.Second)
		time.Sleep(time.Until(begun))
		w.put(begun, 1, "x", "of", "old")
		w.save("rules", rules, "new")
		w.start("a")
		time.Sleep(2 * time.Minute)
		next := begun.Add(10 * time.Second)
		require.Equal(w, next.UnixMilli(), w.points(`x{of="new"}`, time.Time{})[0].T)
		require.Equal(w, next.UnixMilli(), w.points(`x{of="old"}`, begun.Add(time.Millisecond))[0].T)
		require.True(w, w.isStale(`x{of="old"}`))
	})
}

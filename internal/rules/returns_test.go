package rules

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

const (
	slowAndFast = `groups: [{name: slow, interval: 1m, rules: [{record: beat, expr: vector(1)}, %s]}, {name: fast, interval: 5s, rules: [{record: other, expr: vector(1)}, %s]}]`
	namedGroup  = `groups: [{name: %s, interval: 1m, rules: [{record: beat, expr: vector(1)}, %s]}]`
	ifBroken    = `{alert: A, expr: broken == 1}`
)

// afterBeat waits until a second after the next evaluation of a group that records beat every minute.
func (w *world) afterBeat() {
	time.Sleep(time.Minute + tick)
	time.Sleep(61*time.Second - w.behind("beat"))
}

func (w *world) pagesOf(name string) (pages int) {
	w.set(func() { pages = w.fired[name] })
	return pages
}

func TestASeriesThatAnotherGroupHasGoneOnWithIsNotEnded(t *testing.T) {
	const rule = `{record: x, expr: broken == 1}`
	for _, restarts := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.save("rules", slowAndFast, rule, "")
			w.storm("", 1, -time.Minute, time.Hour)
			w.start("a")
			w.afterBeat()
			w.storm("", 1, 25*time.Second, 0) // It is absent until then.
			if restarts {
				w.kill("a")
			}
			w.save("rules", slowAndFast, "", "")
			time.Sleep(20 * time.Second)
			if w.save("rules", slowAndFast, "", rule); restarts {
				w.start("a")
			}
			time.Sleep(3 * time.Minute)
			for _, p := range w.points("x", time.Time{}) {
				require.Equal(t, 1.0, p.F)
			}
		})
	}
}

func TestAMoveThatARestartUndoesPagesForNoResolvedAlert(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", slowAndFast, ifBroken, "")
		w.storm("", 1, 0, time.Hour)
		w.start("a")
		w.afterBeat()
		w.save("rules", slowAndFast, "", ifBroken)
		w.storm("", 1, 0, 20*time.Second)
		time.Sleep(70 * time.Second)
		w.kill("a")
		w.save("rules", slowAndFast, ifBroken, "")
		w.start("a")
		time.Sleep(2 * time.Minute)
		require.Equal(t, 1, w.pagesOf("A0"))
	})
}

func TestATakeoverRemembersThatARuleWasGone(t *testing.T) {
	const rule = `{alert: A, expr: vector(1), for: 4m}`
	inWorld(t, func(w *world) {
		w.save("rules", namedGroup, "g", rule)
		w.start("a")
		w.afterBeat()
		w.save("rules", "groups: []")
		time.Sleep(70 * time.Second)
		w.save("rules", namedGroup, "g", rule)
		time.Sleep(15 * time.Second)
		w.kill("a")
		w.start("b")
		time.Sleep(4 * time.Minute)
		require.Zero(t, w.pagesOf("A"))
		time.Sleep(time.Minute)
		require.Equal(t, 1, w.pagesOf("A"))
	})
}

func TestARuleThatReturnsAndFailsRepeatsNoOldAlert(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", namedGroup, "g", ifBroken)
		w.storm("", 2, 0, time.Hour)
		w.start("a")
		w.afterBeat()
		w.save("rules", "groups: []")
		w.storm("", 2, 0, time.Second)
		time.Sleep(70 * time.Second)
		last := w.lastHeard("A").ValidUntil
		w.save("rules", namedGroup, "g", `{alert: A, expr: broken + on () broken}`)
		time.Sleep(2 * time.Minute)
		require.Equal(t, last, w.lastHeard("A").ValidUntil)
	})
}

// edit saves the rules of node a, maybe while that restarts.
func (w *world) edit(restarts bool, format string, args ...any) {
	if w.save("rules", format, args...); restarts {
		w.kill("a")
		w.start("a")
	}
}

// firingsSince returns how many alerts Alertmanager has heard to fire after a time, from groups with an interval of up to a minute.
func (w *world) firingsSince(since time.Time) (firings int) {
	w.set(func() {
		for _, a := range w.heard {
			if a.ResolvedAt.IsZero() && a.ValidUntil.Add(-4*time.Minute).After(since) {
				firings++
			}
		}
	})
	return firings
}

func TestARuleThatIsMovedInTwoStepsWaitsForItsNewGroup(t *testing.T) {
	const rule, slower = `{record: x, expr: vector(1)}`, `groups: [{name: slower, interval: 4m, rules: [{record: other, expr: vector(1)}, %s]}]`
	inWorld(t, func(w *world) {
		w.save("rules", namedGroup, "g", rule)
		w.save("more", slower, "")
		w.start("a")
		time.Sleep(5 * time.Minute)
		time.Sleep(4*time.Minute - w.behind("other"))
		w.afterBeat()
		w.save("rules", namedGroup, "g", "")
		time.Sleep(3 * time.Second)
		w.save("more", slower, rule)
		time.Sleep(3 * time.Minute)
		w.requireOnly("x", time.Time{}, 1)
	})
}

func TestAMoveThatIsUndoneWithinAnIntervalPagesForNoResolvedAlert(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", slowAndFast, ifBroken, "")
		w.storm("", 1, 0, time.Hour)
		w.start("a")
		w.afterBeat()
		w.edit(false, slowAndFast, "", ifBroken)
		w.storm("", 1, 0, 20*time.Second)
		time.Sleep(40 * time.Second)
		w.edit(true, slowAndFast, ifBroken, "")
		time.Sleep(2 * time.Minute)
		require.Equal(t, 1, w.pagesOf("A0"))
	})
}

func TestAnAlertThatReturnsGoesOnOnlyIfItsCauseHasLasted(t *testing.T) {
	const rule = `{alert: A, expr: broken == 1, for: 1m, keep_firing_for: 10m}`
	for _, lasts := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.save("rules", namedGroup, "g", rule)
			w.storm("", 1, 0, time.Hour)
			w.start("a")
			w.afterBeat()
			before, removed := w.lastHeard("A"), time.Now()
			w.save("rules", "groups: []")
			if w.storm("", 1, 0, time.Hour); !lasts {
				w.storm("", 1, 0, time.Second)
			}
			time.Sleep(70 * time.Second)
			w.save("rules", namedGroup, "g", rule)
			time.Sleep(time.Minute)
			require.Equal(t, lasts, w.firingsSince(removed) > 0)
			require.Equal(t, lasts, w.firing("A0"))
			require.Equal(t, before.FiredAt, w.lastHeard("A").FiredAt)
		})
	}
}

func TestAGroupThatNoNodeHasIsRetiredOnlyIfItWasRemoved(t *testing.T) {
	for name, c := range map[string]struct {
		rules, node      string
		noFiles, removed bool
	}{
		"another file is bad":             {"groups: []", "b", false, true},
		"its own file is bad":             {"groups: [", "b", false, false},
		"its node has lost the flag":      {"", "a", true, true},
		"another node has lost the flag":  {"", "b", true, false},
		"another node never had the flag": {"", "c", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.start("b")
				w.kill("b")
				w.save("rules", namedGroup, "g", ifBroken)
				w.start("a")
				w.afterBeat()
				w.kill("a")
				w.save("rules", "%s", c.rules)
				w.save("unrelated", "groups: [")
				w.noFiles = c.noFiles
				w.start(c.node)
				w.storm("", 1, time.Minute, 3*time.Minute)
				time.Sleep(4 * time.Minute)
				require.Equal(t, c.removed, w.isStale("beat"))
				w.killAll()
				w.noFiles = false
				w.save("rules", namedGroup, "g", ifBroken)
				w.start("a")
				time.Sleep(2 * time.Minute)
				require.Equal(t, c.removed, w.pagesOf("A0") == 0)
			})
		})
	}
}

func TestUndoingARenameRepeatsNoPageOrSample(t *testing.T) {
	const rules = `groups: [{name: %s, interval: %s, rules: [{record: beat, expr: vector(%d)}, %s]}]`
	for _, restarts := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.save("rules", rules, "old", "1m", 1, ifBroken)
			w.start("a")
			w.afterBeat()
			renamed := time.Now()
			w.edit(restarts, rules, "new", "7s", 2, ifBroken)
			w.storm("", 1, 40*time.Second, 70*time.Second)
			time.Sleep(90 * time.Second)
			w.edit(restarts, rules, "old", "1m", 1, ifBroken)
			time.Sleep(20 * time.Second)
			w.requireOnly("beat", renamed, 2)
			time.Sleep(2 * time.Minute)
			require.Equal(t, 1, w.pagesOf("A0"))
		})
	}
}

func TestARenamedGroupRecordsNothingAmongItsOldResults(t *testing.T) {
	const rules = `groups: [{name: %s, interval: %ds, rules: [{record: x, expr: vector(1), labels: {of: %[1]s}}]}]`
	tell(t, func(w *world, random *rand.Rand) {
		w.save("rules", rules, "old", oneOf(random, 1, 5, 10, 60))
		w.start("a")
		time.Sleep(2*time.Minute + upTo(random, time.Minute))
		w.edit(oneOf(random, false, true), rules, "new", oneOf(random, 1, 5, 10))
		time.Sleep(3 * time.Minute)
		old := w.points(`x{of="old"}`, time.Time{})
		require.True(w, w.isStale(`x{of="old"}`))
		require.LessOrEqual(w, old[len(old)-1].T, w.points(`x{of="new"}`, time.Time{})[0].T)
	})
}

// The rule moves, goes and returns, alone or with its group, while incidents pass.
func TestNoAlertIsSentLongAfterItsCauseWhereverItsRuleGoes(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		w.start("a")
		var healthy []time.Time // since when, by instance
		for step := range 20 {
			groups, home := "", random.IntN(4)
			for i, interval := range []string{"5s", "20s", "20s"} {
				if rule := oneOf(random, "", "{record: beat, expr: vector(1)}"); i == home || rule != "" {
					if i == home {
						rule = ifBroken
					}
					groups += fmt.Sprintf("{name: g%d, interval: %s, query_offset: 30s, rules: [%s]},", i, interval, rule)
				}
			}
			restarts, lasts := oneOf(random, false, true), time.Second+upTo(random, 30*time.Second)
			w.Log(time.Now().UTC(), restarts, groups)
			w.edit(restarts, "groups: [%s]", groups)
			w.put(time.Now(), 1, "broken", "of", fmt.Sprint(step))
			w.put(time.Now().Add(lasts), 0, "broken", "of", fmt.Sprint(step))
			healthy = append(healthy, time.Now().Add(lasts))
			time.Sleep(8*time.Second + upTo(random, 40*time.Second))
		}
		w.killAll()
		require.NotEmpty(w, w.heard)
		for step, since := range healthy {
			for _, a := range w.heard {
				if sent := a.ValidUntil.Add(-4 * time.Minute); a.ResolvedAt.IsZero() && a.Labels.Get("of") == fmt.Sprint(step) {
					require.Less(w, sent.Sub(since), (30+20+2)*time.Second, "instance %d, at %v", step, sent.UTC())
				}
			}
		}
	}, 9, 12, 36, 364)
}

// restoreEarlier takes their last samples from some of the series that rules have written. The marks of alerting rules keep theirs.
func (w *world) restoreEarlier(by time.Duration, chosen func(labels.Labels) bool) {
	w.set(func() {
		w.heard = nil
		early := time.Now().Add(-by).UnixMilli()
		for _, key := range slices.Sorted(maps.Keys(w.series)) {
			if s := w.series[key]; s.Metric.Get("__name__") != "broken" && s.Metric.Get(partLabel) != listingPart && chosen(s.Metric) {
				s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return p.T > early })
				s.Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return p.T > early })
			}
		}
	})
}

func TestAPendingAlertLosesOnlyTheTimeThatARestoredShardLacks(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: A, expr: vector(1), for: 4m}]}]`)
		w.start("a")
		owed := time.Now().Add(4 * time.Minute)
		time.Sleep(3 * time.Minute)
		w.kill("a")
		w.restoreEarlier(30*time.Second, func(own labels.Labels) bool { return own.Get(partLabel) == memberPart || own.Has(labels.AlertName) })
		w.start("b")
		time.Sleep(5 * time.Minute)
		require.WithinRange(w, w.lastHeard("A").FiredAt, owed, owed.Add(40*time.Second))
	})
}

// The deleted alert leaves no state whole since it began, and the other has ended since.
func TestADeletionRevivesNoAlertThatEndedLongAgo(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", namedGroup, "g", `{alert: A, expr: 'last_over_time(broken[1h]) == 1', for: 2m}`)
		w.storm("old", 1, 0, 6*time.Minute)
		w.storm("secret", 1, 4*time.Minute, time.Hour)
		w.start("a")
		time.Sleep(23 * time.Minute)
		w.afterBeat()
		w.kill("a")
		w.deleteSeries("secret")
		w.storm("old", 1, 0, 70*time.Second)
		w.start("b")
		time.Sleep(3 * time.Minute)
		require.Equal(w, 1, w.pagesOf("Aold0"))
	})
}

func TestAlertsOutlastTheRestoreOfShardsFromDifferentTimes(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: A, expr: broken == 1, for: 40s}]}]`)
		w.storm("lasts", 20, 0, time.Hour)
		w.storm("ends", 20, 0, 100*time.Second)
		w.start("a")
		time.Sleep(2 * time.Minute)
		w.kill("a")
		firedAt := w.lastHeard("A").FiredAt
		w.restoreEarlier(30*time.Second, func(labels.Labels) bool { return random.IntN(2) == 0 })
		time.Sleep(upTo(random, time.Minute))
		w.start("b")
		time.Sleep(3 * time.Minute) // Rules wait for the senders' backlog.
		w.kill("b")
		firing := map[string]bool{}
		for _, a := range w.heard {
			if of := a.Labels.Get("of"); a.ResolvedAt.IsZero() {
				firing[of] = true
				require.Contains(w, of, "lasts")
				require.Equal(w, firedAt, a.FiredAt)
			}
		}
		require.Len(w, firing, 20)
	})
}

func TestAGroupWhoseOnlyNodeIsDownHasNotLeft(t *testing.T) {
	inWorld(t, func(w *world) {
		w.saveFor("a", namedGroup, "g", `{alert: A, expr: vector(1), for: 4m}`)
		w.saveFor("b", "groups: []")
		w.start("a", "b")
		w.afterBeat()
		w.kill("a")
		time.Sleep(70 * time.Second)
		w.start("a")
		time.Sleep(2 * time.Minute)
		w.requireFiring("A")
	})
}

func TestASeriesThatIsAbsentAsARestartMovesItsRuleIsNotEnded(t *testing.T) {
	const rule = `{record: x, expr: broken == 1}`
	inWorld(t, func(w *world) {
		w.save("rules", slowAndFast, rule, "")
		w.storm("", 1, -time.Minute, time.Hour)
		w.start("a")
		w.afterBeat()
		w.storm("", 1, 12*time.Second, 0) // It is absent until then.
		w.edit(true, slowAndFast, "", rule)
		time.Sleep(3 * time.Minute)
		w.requireOnly("x", time.Time{}, 1)
	})
}

func TestAGroupThatMovesToABadFileIsNotRetired(t *testing.T) {
	for _, readable := range []bool{true, false} {
		inWorld(t, func(w *world) {
			w.save("rules", namedGroup, "my things", ifBroken)
			w.start("a")
			w.afterBeat()
			w.kill("a")
			require.NoError(w, os.Remove(filepath.Join(w.dir, "rules")))
			if readable {
				w.save("renamed", namedGroup+" typo", `"my things"`, ifBroken)
			} else {
				require.NoError(w, os.Symlink("nowhere", filepath.Join(w.dir, "renamed")))
			}
			w.start("a")
			time.Sleep(4 * time.Minute)
			require.False(w, w.isStale("beat"))
		})
	}
}

const labelledGroup = `groups: [{name: %s, interval: 1s, query_offset: %ds, rules: [{record: x, expr: vector(1), labels: {of: %[1]s}}]}]`

func TestARenameWithALargerOffsetRecordsNothingAmongOldResults(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inWorld(t, func(w *world) {
			w.save("rules", labelledGroup, "old", 2)
			w.start("a")
			time.Sleep(time.Minute)
			w.edit(restarts, labelledGroup, "new", 30)
			time.Sleep(2 * time.Minute)
			old, first := w.points(`x{of="old"}`, time.Time{}), w.points(`x{of="new"}`, time.Time{})[0]
			require.LessOrEqual(w, old[len(old)-1].T, first.T)
			require.LessOrEqual(w, first.T-old[len(old)-1].T, int64(1000))
		})
	}
}

func TestAGroupThatIsAddedBesideItsOldSelfDoesNotReachBack(t *testing.T) {
	for _, offset := range []int{2, 600} {
		inWorld(t, func(w *world) {
			w.save("rules", labelledGroup, "old", 2)
			w.start("a")
			time.Sleep(time.Minute)
			w.save("more", labelledGroup, "new", offset)
			added := time.Now().Add(-time.Duration(offset) * time.Second)
			time.Sleep(10 * time.Second)
			require.WithinRange(w, timeOf(w.points(`x{of="new"}`, time.Time{})[0].T), added, added.Add(3*time.Second))
		})
	}
}

func TestAlertsOutlastAShortRemoval(t *testing.T) {
	const rules = `groups: [{name: g, interval: %s, limit: 1, rules: [{alert: A, expr: broken == 1, for: 20s, keep_firing_for: %s}]}]`
	for _, interval := range []string{"2s", "1m"} {
		for how, keep := range map[string]string{"dips": "10m", "fails": "0s"} {
			t.Run(interval+" "+how, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.save("rules", rules, interval, keep)
					w.storm("", 1, 0, 150*time.Second)
					if how == "fails" {
						w.storm("more", 2, 150*time.Second, time.Hour)
						w.storm("more", 2, 400*time.Second, time.Hour) // A sample lasts for the lookback.
					}
					w.start("a")
					time.Sleep(215 * time.Second)
					w.save("rules", "groups: []")
					time.Sleep(3 * time.Second)
					w.save("rules", rules, interval, keep)
					time.Sleep(6 * time.Minute) // By then it has expired, unless it is repeated.
					w.requireFiring("A0")
				})
			})
		}
	}
}

func TestANewGroupWithAnOffsetRunsAfterANamesakeIsRemoved(t *testing.T) {
	const web, cloud = `groups: [{name: web, rules: [%s]}]`, `groups: [{name: cloud, query_offset: 10m, rules: [%s]}]`
	const x, alert = `{record: x, expr: vector(%d), labels: {of: %s}}`, `, {alert: A, expr: vector(1)}`
	for name, c := range map[string]struct{ before, after, added string }{
		"records the metric":       {fmt.Sprintf(x, 1, "web"), "", fmt.Sprintf(x, 2, "cloud")},
		"has an alert too":         {fmt.Sprintf(x, 1, "web"), "", fmt.Sprintf(x, 1, "cloud") + alert},
		"has only the alert alike": {`{alert: A, expr: none}`, "", fmt.Sprintf(x, 1, "cloud") + alert},
		"is renamed with an alert": {fmt.Sprintf(x, 1, "cloud") + alert, "", fmt.Sprintf(x, 1, "cloud") + alert},
		"the other has new labels": {fmt.Sprintf(x, 1, "web"), fmt.Sprintf(x, 1, "edge"), fmt.Sprintf(x, 1, "cloud")},
	} {
		for _, gap := range []time.Duration{0, 70 * time.Second} {
			t.Run(fmt.Sprint(name, "/", gap), func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.save("rules", web, c.before)
					w.start("a")
					time.Sleep(time.Minute)
					if w.save("rules", web, c.after); c.after == "" {
						w.save("rules", "groups: []")
					}
					time.Sleep(gap)
					w.save("more", cloud, c.added)
					added := time.Now()
					time.Sleep(10 * time.Second)
					require.WithinRange(w, timeOf(w.points(`x{of="cloud"}`, time.Time{})[0].T).Add(10*time.Minute), added.Add(-handover), time.Now())
					require.Equal(w, strings.HasSuffix(c.added, alert), w.firingsSince(added) > 0)
				})
			})
		}
	}
}

func TestAGroupThatGoesWithItsNodeDoesNotPageOnItsReturn(t *testing.T) {
	for _, node := range []string{"a", "b"} {
		var pages int
		inWorld(t, func(w *world) {
			w.save("rules", namedGroup, "g", ifBroken)
			w.start("a")
			w.afterBeat()
			w.kill("a")
			w.save("rules", "groups: []")
			w.noFiles = node == "a"
			w.start(node)
			w.storm("", 1, 5*time.Second, 80*time.Second)
			time.Sleep(100 * time.Second)
			w.killAll()
			w.save("rules", namedGroup, "g", ifBroken)
			w.noFiles = false
			w.start(node)
			time.Sleep(2 * time.Minute)
			w.set(func() { pages = len(w.fired) })
		})
		require.Zero(t, pages, node)
	}
}

package rules

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// The old group makes up for the stop, at times for which the new group has no results.
func TestAnAlertThatIsEditedDuringAStopCountsFromThen(t *testing.T) {
	const before = `groups: [{name: reader, interval: 10s, rules: [{alert: Absent, expr: vector(0) > 1, for: 5m},
		{alert: Replaced, expr: vector(1), labels: {of: old}}, {alert: Edited, expr: vector(0) > 1, for: 1m}]}]`
	const after = `groups: [{name: reader, interval: 10s, rules: [{alert: Absent, expr: absent(x), for: 5m},
		{alert: Replaced, expr: absent(x), for: 5m, labels: {of: new}}, {alert: Edited, expr: vector(1), for: 1m}]},
		{name: g, interval: 1m, rules: [{record: x, expr: vector(1)}]}]`
	changeDuring(t, 8*time.Minute, before, after, func(w *world, _, changed time.Time) {
		w.set(func() { require.Equal(w, map[string]int{"Replacedold": 1, "Edited": 1}, w.fired) })
		require.WithinRange(w, w.lastHeard("Edited").FiredAt, changed.Add(time.Minute), changed.Add(72*time.Second))
	})
}

// By the new expression the alerts would end during the stop. The pending one has served about a minute before it.
func TestTheAlertsOfARuleThatIsEditedDuringAStopStayAsTheyAre(t *testing.T) {
	const rules = `groups: [{name: g, interval: 10s, rules: [{alert: Firing, expr: %[1]s, for: 10s}, {alert: Pending, expr: %[1]s, for: 3m},
		{record: z, expr: count(ALERTS) or vector(0)}]}]`
	edited := fmt.Sprintf("vector(time() %% 3600) > %d", 4*60-1) // A world begins on the hour.
	changeDuring(t, 3*time.Minute, fmt.Sprintf(rules, "vector(1)"), fmt.Sprintf(rules, edited), func(w *world, stopped, changed time.Time) {
		w.requireFiring("Firing", "Pending")
		require.WithinRange(w, w.lastHeard("Pending").FiredAt, changed.Add(2*time.Minute), changed.Add(140*time.Second))
		w.requireOnly("z", stopped, 2)
		require.GreaterOrEqual(w, len(w.points("z", stopped)), int(time.Since(stopped)/(10*time.Second))-1)
	})
}

// The condition lasts for 3 minutes of the stop, while the rule asked for 5.
func TestAShorterForDoesNotHoldForTheStopBeforeIt(t *testing.T) {
	const rules = `groups: [{name: g, interval: 10s, rules: [{alert: A, expr: vector(time() %% 3600) > 120 < 300, for: %s}]}]`
	changeDuring(t, 8*time.Minute, fmt.Sprintf(rules, "5m"), fmt.Sprintf(rules, "1m"), func(w *world, _, _ time.Time) { w.requireFiring() })
}

// The rule has had no alert, so only its stored definition shows that it is old. Its condition begins during the stop.
func TestAnAlertThatIsOnlyMovedOrAnnotatedMakesUpForAStop(t *testing.T) {
	const rules = `groups: [{name: g, interval: 10s, rules: [%s]}, {name: other, interval: 10s, rules: [%s]}]`
	const rule = `{alert: A, expr: vector(time() % 3600) >= 120, for: 5m`
	for name, after := range map[string]string{
		"moved":     fmt.Sprintf(rules, "", rule+"}"),
		"labels":    fmt.Sprintf(rules, rule+", labels: {a: b}}", ""),
		"annotated": fmt.Sprintf(rules, rule+", annotations: {a: b}}", ""),
	} {
		t.Run(name, func(t *testing.T) {
			changeDuring(t, 8*time.Minute, fmt.Sprintf(rules, rule+"}", ""), after, func(w *world, stopped, _ time.Time) {
				require.WithinRange(w, w.lastHeard("A").FiredAt, stopped.Add(6*time.Minute), stopped.Add(370*time.Second))
			})
		})
	}
}

// Nodes restart, and lose the stores, before the group has made up for the stop in which its rules were edited, or while it does.
func TestNoEditHoldsForTheTimeBeforeIt(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		const rules = `groups: [{name: g, interval: %ds, query_offset: %ds, rules: [{alert: Steady, expr: %s, for: 20s}, {alert: Never, expr: %s},
			{alert: Unedited, expr: vector(time()) > %d, for: 1m}, {record: z, expr: 'count(ALERTS{alertname="Steady"}) or vector(0)'}]}]`
		interval, offset, nodes := oneOf(random, 5, 15, 30), oneOf(random, 0, 0, 20), []string{"a", "b", "c"}
		w.before = func(string, promql.Vector) error { time.Sleep(200 * time.Millisecond); return nil }
		begins := time.Now().Add(4 * time.Minute)
		w.save("rules", rules, interval, offset, "vector(1)", "vector(0) > 1", begins.Unix()-int64(offset))
		w.start(nodes...)
		time.Sleep(2*time.Minute + upTo(random, time.Minute))
		stopped, stores := time.Now(), random.IntN(2) == 0
		if w.setQuorum(!stores); !stores {
			w.killAll()
		}
		time.Sleep(upTo(random, 150*time.Second)) // Alertmanager keeps an alert for 4 minutes.
		edit := time.Now().Unix() - int64(offset) - 1
		w.save("rules", rules, interval, offset, fmt.Sprint("vector(time()) >= ", edit), fmt.Sprint("vector(time()) < ", edit), begins.Unix()-int64(offset))
		if w.setQuorum(true); !stores {
			w.start(nodes...)
		}
		for range 6 {
			time.Sleep(upTo(random, 40*time.Second))
			switch node := oneOf(random, nodes...); random.IntN(4) {
			case 0:
				w.loseQuorum(upTo(random, 15*time.Second))
			case 1:
				w.killAll()
				w.start(nodes...)
			default:
				w.kill(node)
				w.start(node)
			}
		}
		time.Sleep(5 * time.Minute)
		w.requireFiring("Steady", "Unedited")
		require.WithinRange(w, w.lastHeard("Unedited").FiredAt, begins.Add(time.Minute), begins.Add(time.Minute+time.Duration(interval)*time.Second))
		w.requireOnly("z", stopped, 1)
	})
}

// The rule is as it was, and its condition begins during the stop. Afterwards some read of its group's state fails.
func TestAnUneditedAlertMakesUpForAStopThoughAReadFails(t *testing.T) {
	const rules = `groups: [{name: g, interval: 10s, rules: [{alert: Other, expr: vector(1)}, {alert: A, expr: vector(time() %% 3600) >= 120, for: 5m}]}]`
	other := fmt.Sprintf("%x-0", xxhash.Sum64String("Other/{}"))
	for name, c := range map[string]struct {
		part, rule string
		times      int64
		err        error
	}{
		"another rule's alerts, for good": {memberPart, other, math.MaxInt64, failure.New(failure.Busy, "no memory")},
		"its marks, at first":             {markParts, "", 3, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				began := time.Now()
				w.save("rules", rules)
				w.start("a")
				time.Sleep(time.Minute)
				w.killAll()
				time.Sleep(8 * time.Minute)
				var failed atomic.Int64
				w.failsToRead = func(selector labels.Selector) error {
					has := func(value string) bool {
						return slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Value == value })
					}
					if has(c.part) && (c.rule == "" || has(c.rule)) && failed.Add(1) <= c.times {
						return c.err
					}
					return nil
				}
				w.start("a")
				time.Sleep(6 * time.Minute)
				require.Positive(w, failed.Load())
				require.WithinRange(w, w.lastHeard("A").FiredAt, began.Add(7*time.Minute), began.Add(7*time.Minute+10*time.Second))
			})
		})
	}
}

// The groups never have time to spare. Each may finish the evaluation that it has begun.
func TestAGroupThatIsLateTakesAChangeAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		const groups, write = 20, 2 * time.Second
		w.before = func(string, promql.Vector) error { time.Sleep(write); return nil }
		for n := range groups {
			w.save(fmt.Sprint(n), `groups: [{name: g, rules: [{record: x%d, expr: vector(1)}]}]`, n)
		}
		w.start("a")
		time.Sleep(time.Minute + tick)
		for n := range groups {
			w.save(fmt.Sprint(n), `groups: []`)
		}
		time.Sleep(helloPeriod + write + tick)
		recorded := func() (n int) {
			for _, s := range w.selected(0, time.Now().UnixMilli(), labels.Selector{labels.MustNewMatcher(labels.MatchRegexp, "__name__", "x.*")}) {
				n += len(slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return p.F != 1 }))
			}
			return n
		}
		before := recorded()
		time.Sleep(time.Minute)
		require.Equal(w, before, recorded())
	})
}

// The work must be about the sum of that for the rules and that for the alerts. Their product is a thousand times as much.
func TestARuleWithoutStateDoesNotCompareEachAlertWithAllRules(t *testing.T) {
	used := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano())
	}
	cpu := func(rules, alerts int) (took time.Duration) {
		inWorld(t, func(w *world) {
			w.start("a")
			r := w.ruler("a")
			w.kill("a") // so that it evaluates none of these
			w.save("rules", `groups: [{name: g, rules: [{alert: A, expr: up, labels: {of: own}}]}, {name: others, rules: [%s{alert: A, expr: up, labels: {of: other}}]}]`,
				numbered(rules, "{alert: B%d, expr: up}, "))
			r.files = rulefile.NewLoader(rulefile.Config{Patterns: r.config.Files, Pool: budget.NewPool("a", 4<<30), Parser: r.config.Parser, Logger: r.config.Logger})
			r.reload(w.Context())
			for n := range alerts {
				for _, of := range []string{"own", "other"} {
					w.put(time.Now().Add(-time.Minute), 1, rulestate.AlertsMetric, labels.AlertName, "A", "of", of, "n", fmt.Sprint(n))
				}
			}
			groups := slices.Collect(maps.Values(r.ruleSet().Groups))
			g := newGroup(r, groups[slices.IndexFunc(groups, func(s *rulefile.Group) bool { return s.Name == "g" })], time.Time{})
			defer g.memory.account.Close()
			began := used()
			_, err := g.readALERTS(w.Context(), g.rules[0], nil, time.Now().Add(-time.Hour), time.Now(), true)
			took = used() - began
			require.NoError(w, err)
		})
		return took
	}
	require.Less(t, cpu(50_000, 5_000), time.Second+20*(cpu(50_000, 0)+cpu(0, 5_000)))
}

// The query has run for 5 s of its 50 when the file changes.
func TestARuleThatIsGoneStopsItsQuery(t *testing.T) {
	const file = `groups: [{name: g, interval: 1m, rules: [{record: before, expr: vector(1)}, %s {record: after, expr: before or slow}]}]`
	const slow = `{record: slow, expr: vector(50)},`
	for name, c := range map[string]struct {
		text  string
		stops bool
	}{
		"its group is removed": {"groups: []", true},
		"it is removed":        {fmt.Sprintf(file, ""), true},
		"it is edited":         {fmt.Sprintf(file, `{record: slow, expr: vector(2)},`), true},
		"another is added":     {fmt.Sprintf(file, slow+`{record: more, expr: vector(2)},`), false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				began, running := time.Now(), make(chan context.Context, 10)
				w.takes = func(ctx context.Context, r query.Request) time.Duration {
					if r.Text != "vector(50)" {
						return 0
					}
					running <- ctx
					return 50 * time.Second
				}
				w.save("rules", file, slow)
				w.start("a")
				ctx := <-running
				time.Sleep(5 * time.Second)
				w.save("rules", "%s", c.text)
				time.Sleep(3 * time.Second)
				require.Equal(w, c.stops, context.Cause(ctx) == cache.ErrUnwanted)
				time.Sleep(3 * time.Minute)
				require.NotContains(w, w.log.String(), "a rule fails")
				if c.text != "groups: []" {
					require.Equal(w, w.points("before", began.Add(-handover))[:3], w.points("after", began.Add(-handover))[:3])
				}
			})
		})
	}
}

// latenessAfterAStop is that of an unchanged rule, whose condition begins during the stop.
// Meanwhile it may move from a slower group, and its group may gain another rule.
func latenessAfterAStop(t *testing.T, how, added string) (late time.Duration) {
	const rules = `groups: [{name: slow, interval: 5m, rules: [%s]}, {name: fast, interval: 10s, rules: [%s]}]`
	const rule = `{alert: A, expr: vector(time() % 3600) >= 600, for: 5m}` // A world begins on the hour.
	before := []any{"", rule}
	if how == "moved" {
		before = []any{rule, ""}
	}
	inWorld(t, func(w *world) {
		owed := time.Now().Add(15 * time.Minute)
		w.save("rules", rules, before...)
		w.start("a")
		time.Sleep(5*time.Minute + tick)
		if how == "moved" { // The stop begins long after the slow group's last evaluation.
			time.Sleep(4*time.Minute - w.behind(`{`+partLabel+`="`+listingPart+`"}`))
		}
		w.killAll()
		time.Sleep(time.Until(owed))
		w.save("rules", rules, "", rule+","+added)
		w.start("a")
		time.Sleep(7 * time.Minute)
		late = w.lastHeard("A").FiredAt.Sub(owed)
	})
	return late
}

func TestAnUneditedAlertMakesUpForAStopInWhichItsGroupIsEdited(t *testing.T) {
	for _, how := range []string{"stays", "moved"} {
		for _, added := range []string{"", `{alert: B, expr: none}`} {
			require.LessOrEqual(t, latenessAfterAStop(t, how, added), 10*time.Second, "%s beside %q", how, added)
		}
	}
}

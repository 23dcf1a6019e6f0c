package rules

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const clockSource = `{name: source, interval: 5s, query_offset: 30s, rules: [{record: x, expr: vector(time())}]}`

func readerOfX(name string) string {
	return fmt.Sprintf(`{name: %s, interval: 5s, query_offset: 30s, rules: [{record: %[1]s, expr: x}]}`, name)
}

// slowSource makes the source's evaluations take longer than its readers'.
func (w *world) slowSource() {
	w.takes = func(_ context.Context, r query.Request) time.Duration {
		if strings.Contains(r.Text, "time()") {
			return time.Second
		}
		return 0
	}
}

func TestAFileThatIsPutBackChangesNoRecordedValue(t *testing.T) {
	inWorld(t, func(w *world) {
		w.slowSource()
		w.save("own", "groups: [%s, %s]", clockSource, readerOfX("near"))
		w.save("other", "groups: [%s]", readerOfX("far"))
		w.start("a", "b")
		time.Sleep(time.Minute)
		began := time.Now().Add(-40 * time.Second)
		w.save("own", "groups: []")
		time.Sleep(40 * time.Second)
		w.save("own", "groups: [%s, %s]", clockSource, readerOfX("near"))
		time.Sleep(time.Minute)
		w.killAll()
		w.requireAsQueried("near", "x", began)
		w.requireAsQueried("far", "x", began)
	})
}

// The other node keeps the cluster from having an outage.
func TestGroupsWhoseOnlyNodeWasDownMakeUpInOrder(t *testing.T) {
	inWorld(t, func(w *world) {
		w.slowSource()
		w.saveFor("a", "groups: [%s, %s]", clockSource, readerOfX("near"))
		w.saveFor("b", "groups: []")
		w.start("a", "b")
		time.Sleep(time.Minute)
		began := time.Now().Add(-40 * time.Second)
		w.kill("a")
		time.Sleep(3 * time.Minute)
		w.start("a")
		time.Sleep(time.Minute)
		require.Less(t, w.behind("near"), 40*time.Second)
		w.killAll()
		w.requireAsQueried("near", "x", began)
	})
}

func TestTheEndOfARemovedGroupUndoesNothingThatItsReadersRecorded(t *testing.T) {
	for _, expr := range []string{"x", `max({__name__=~"x|y"})`} {
		inWorld(t, func(w *world) {
			w.save("source", "groups: [%s]", clockSource)
			w.save("reader", `groups: [{name: reader, interval: 2s, query_offset: 30s, rules: [{record: reader, expr: '%s'}]}]`, expr)
			w.start("a", "b")
			time.Sleep(time.Minute)
			began := time.Now().Add(-40 * time.Second)
			w.save("source", "groups: []")
			time.Sleep(2 * time.Minute)
			w.killAll()
			require.True(t, w.isStale("x"))
			require.True(t, w.isStale("reader"))
			w.requireAsQueried("reader", expr, began)
		})
	}
}

func TestANewFileWaitsForTheChangedOneWhoseResultsItReads(t *testing.T) {
	const records = `groups: [{name: g, rules: [{record: old, expr: vector(1)}, %s]}]`
	inWorld(t, func(w *world) {
		rollOut := func(node string) {
			w.saveFor(node, records, "{record: added, expr: vector(1)}")
			for name, rule := range map[string]string{
				"second":    "{record: second, expr: added}",
				"third":     "{alert: Missing, expr: absent(second), for: 10s}",
				"unrelated": "{alert: Unrelated, expr: old}",
			} {
				require.NoError(t, os.WriteFile(filepath.Join(w.ownDir(node), name), fmt.Appendf(nil, "groups: [{name: %s, rules: [%s]}]", name, rule), 0o600))
			}
		}
		w.saveFor("a", records, "")
		w.saveFor("b", records, "")
		w.start("a", "b")
		time.Sleep(20 * time.Second)
		rollOut("a")
		time.Sleep(time.Minute)
		w.requireFiring("Unrelated")
		rollOut("b")
		time.Sleep(30 * time.Second)
		w.requireFiring("Unrelated")
		w.requireOnly("second", time.Time{}, 1)
	})
}

func TestARestoreOfSomeShardsDoublesNoEditedRule(t *testing.T) {
	const rules = `groups: [{name: g, interval: 5s, rules: [{record: beat, expr: vector(1)}, {record: x, %s}]}]`
	for name, edit := range map[string][2]string{
		"labels":     {"expr: vector(1), labels: {team: old}", "expr: vector(1), labels: {team: new}"},
		"expression": {`expr: 'label_replace(vector(1), "team", "old", "", "")'`, `expr: 'label_replace(vector(1), "team", "new", "", "")'`},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.save("rules", rules, edit[0])
				w.start("a")
				time.Sleep(time.Minute)
				w.save("rules", rules, edit[1])
				time.Sleep(30 * time.Second)
				w.kill("a")
				w.restoreEarlier(time.Minute, func(own labels.Labels) bool { return own.Get("team") != "old" })
				w.start("a")
				time.Sleep(time.Minute)
				old, edited := withoutStale(w.points(`x{team="old"}`, time.Time{})), w.points(`x{team="new"}`, time.Time{})
				require.Equal(t, old[len(old)-1].T+5000, edited[0].T)
				beats := w.points("beat", time.Time{})
				require.EqualValues(t, 5000*(len(beats)-1), beats[len(beats)-1].T-beats[0].T)
			})
		})
	}
}

func TestALightGroupQueuesBehindNoHeavyOne(t *testing.T) {
	inWorld(t, func(w *world) {
		var text strings.Builder
		for i := range 5 * maxCatchingUp {
			fmt.Fprintf(&text, "- {name: h%d, interval: 10s, rules: [{record: h%[1]d, expr: vector(2)}]}\n", i)
		}
		w.save("heavy", "groups:\n%s", &text)
		w.save("light", `groups: [{name: light, interval: 2s, rules: [{record: light, expr: vector(1)}]}]`)
		w.takes = func(_ context.Context, r query.Request) time.Duration {
			if r.Text == "vector(2)" {
				return 25 * time.Second
			}
			return 0
		}
		w.start("a", "b")
		time.Sleep(time.Minute)
		owner, _ := w.ownerOf("light")
		w.kill(owner)
		time.Sleep(10 * time.Second)
		for range 30 {
			time.Sleep(time.Second)
			require.Less(t, w.behind("light"), 3*time.Second)
		}
	})
}

func TestARuleWhoseDataIsOutOfReachHoldsUpNoOther(t *testing.T) {
	for name, takes := range map[string]time.Duration{"it fails": time.Second, "it hangs": time.Hour} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var broken atomic.Bool
				isBroken := func(r query.Request) bool { return broken.Load() && strings.Contains(r.Text, "30d") }
				w.takes = func(_ context.Context, r query.Request) time.Duration {
					if isBroken(r) {
						return takes
					}
					return 0
				}
				w.fails = func(r query.Request) error {
					if isBroken(r) {
						return failure.New(failure.Unavailable, "cannot read the bucket")
					}
					return nil
				}
				w.send(sender{name: "up"})
				w.save("rules", `groups: [{name: g, interval: 2s, rules: [{record: cold, expr: 'max_over_time(up[30d])'}, {alert: Cold, expr: 'max_over_time(up[30d])'}, {record: warm, expr: up}]}]`)
				w.start("a")
				time.Sleep(10 * time.Second)
				broken.Store(true)
				time.Sleep(70 * time.Second)
				for range 90 {
					time.Sleep(time.Second)
					require.Less(t, w.behind("warm"), 3*time.Second)
				}
				require.NotEmpty(t, w.status("a").Groups[0].Rules[0].LastError)
				broken.Store(false)
				time.Sleep(70 * time.Second)
				require.Less(t, w.behind("cold"), 3*time.Second)
				w.requireFiring("Cold")
			})
		})
	}
}

// A series with a job takes a key of placement for good.
func TestTheStateOfRulesHasNoJob(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{alert: A, expr: vector(1)}, {record: x, expr: vector(1)}, {record: x, expr: absent(none)}]}]`)
		w.start("a")
		time.Sleep(10 * time.Second)
		w.killAll()
		require.False(t, slices.ContainsFunc(slices.Collect(maps.Values(w.series)), func(s *promql.Series) bool {
			return s.Metric.Get(model.MetricNameLabel) == samples.RuleState && s.Metric.Has(model.JobLabel)
		}))
	})
}

// The group gains more slowly than the seal, which overtakes it again and again.
func TestAnEvaluationThatTheSealOvertakesIsLeftOutWhole(t *testing.T) {
	inWorld(t, func(w *world) {
		w.set(func() {
			w.lateWindow, w.sealsAhead = 100*time.Second, map[string]time.Duration{"1": 2 * time.Second}
			w.view.Seal = time.Now().Add(-w.lateWindow).UnixMilli()
		})
		w.takes = func(context.Context, query.Request) time.Duration { return 900 * time.Millisecond }
		w.storm("", 2, -time.Minute, time.Hour)
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: 'last_over_time(broken[1h])'}]}]`)
		w.start("a")
		time.Sleep(time.Minute)
		w.loseQuorum(3 * time.Minute)
		time.Sleep(6 * time.Minute)
		w.killAll()
		require.Equal(t, len(w.points(`x{of="0"}`, time.Time{})), len(w.points(`x{of="1"}`, time.Time{})))
	})
}

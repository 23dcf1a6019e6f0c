package rules

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

func TestAnUnevenRolloutRecordsUnderOneNameAtATime(t *testing.T) {
	var old, renamed []promql.FPoint
	inWorld(t, func(w *world) {
		for _, name := range []string{"old", "new"} {
			for _, node := range []string{"b", "a"} {
				if w.saveFor(node, labelledGroup, name, 2); name == "old" {
					w.start(node)
				}
				time.Sleep(30 * time.Second)
			}
		}
		old, renamed = w.points(`x{of="old"}`, time.Time{}), w.points(`x{of="new"}`, time.Time{})
	})
	require.LessOrEqual(t, old[len(old)-1].T, renamed[0].T)
}

// Each edition renames the group, and maybe the file. It reaches the nodes one by one, some of them by a restart, or spoilt at first.
func TestEachTimeIsRecordedByOneEdition(t *testing.T) {
	const rules = `groups: [{name: g%d, rules: [{record: x, expr: vector(1), labels: {edition: "%[1]d"}}]}, {name: same, rules: [{alert: A, expr: vector(1)}]}]`
	tell(t, func(w *world, random *rand.Rand) {
		nodes, files := []string{"a", "b", "c"}, map[string]string{}
		save := func(node, file, text string) {
			require.NoError(w, os.RemoveAll(w.ownDir(node)))
			require.NoError(w, os.MkdirAll(w.ownDir(node), 0o700))
			require.NoError(w, os.WriteFile(filepath.Join(w.ownDir(node), file), []byte(text), 0o600))
			files[node] = file
		}
		for _, node := range nodes {
			save(node, "rules", fmt.Sprintf(rules, 0))
			w.start(node)
		}
		const editions = 6
		for edition := 1; edition <= editions; edition++ {
			file, text := oneOf(random, files["a"], fmt.Sprint("rules", edition)), fmt.Sprintf(rules, edition)
			for _, i := range random.Perm(len(nodes)) {
				time.Sleep(8*time.Second + upTo(random, 20*time.Second))
				w.Log(time.Now().UnixMilli(), nodes[i], file, edition)
				for _, given := range oneOf(random, []string{text}, []string{text}, []string{text + "]", text}) {
					if save(nodes[i], file, given); random.IntN(3) == 0 {
						w.Log("restart")
						w.kill(nodes[i])
						w.start(nodes[i])
					}
					time.Sleep(5 * time.Second)
				}
			}
		}
		time.Sleep(time.Minute)
		var all []promql.FPoint
		for edition := range editions + 1 {
			selector := fmt.Sprintf(`x{edition="%d"}`, edition)
			all = append(all, withoutStale(w.points(selector, time.Time{}))...)
			require.Equal(w, edition < editions, w.isStale(selector), selector)
		}
		for i, p := range all[1:] {
			require.Positive(w, p.T-all[i].T, "two editions have recorded for %d", p.T)
			require.LessOrEqual(w, p.T-all[i].T, (3 * time.Second).Milliseconds(), "a hole before %d", p.T) // A node that restarts is a little late.
		}
		w.requireFiring("A")
		for _, node := range nodes {
			require.Empty(w, w.status(node).Warnings)
		}
	})
}

func TestANodeWithAnOutdatedFileEvaluatesTheRecordAndWarns(t *testing.T) {
	inWorld(t, func(w *world) {
		const rules = `groups: [{name: g, rules: [{record: x, expr: vector(%d)}]}]`
		w.saveFor("a", rules, 1)
		w.saveFor("b", rules, 1)
		w.start("a", "b")
		time.Sleep(time.Minute)
		w.kill("a")
		w.saveFor("b", rules, 2)
		time.Sleep(time.Minute)
		since := time.Now()
		w.kill("b")
		w.start("a")
		time.Sleep(time.Minute)
		w.requireWhole("x", since, 2)
		require.Contains(w, strings.Join(w.status("a").Warnings, ""), "rules is not in force")
		require.Contains(w, strings.Join(w.ruler("a").ownProblems(), ""), "rules is not in force")
		require.Equal(w, 1.0, testutil.ToFloat64(w.ruler("a").metrics.filesRefused))
	})
}

// A node without the file may have no Alertmanager either.
func TestAGroupRunsOnlyOnNodesThatHaveItsFile(t *testing.T) {
	inBothVersions(t, func(w *world) {
		for _, node := range []string{"a", "b"} {
			w.saveFor(node, "groups: [%s]", numbered(10, "{name: "+node+"%d, rules: [{record: "+node+"%[1]d, expr: vector(1)}]},"))
		}
		w.start("a", "b")
		w.noFiles = true
		w.start("c")
		time.Sleep(30 * time.Second)
		began := time.Now()
		w.killAll()
		w.start("c")
		time.Sleep(3 * time.Second)
		w.noFiles = false
		w.start("b", "a")
		time.Sleep(time.Minute)
		require.Empty(w, w.status("c").Groups)
		for _, node := range []string{"a", "b"} {
			own := w.status(node)
			require.Empty(w, own.Warnings)
			require.Len(w, own.Groups, 10)
			for _, g := range own.Groups {
				require.True(w, strings.HasPrefix(g.Name, node))
				w.requireWhole(g.Name, began, 1)
			}
		}
	})
}

// Nodes restart around the finish, and a file may be bad by then. The alert's condition begins before it.
func TestRulesGoOnThroughTheFinishOfAnUpgrade(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		w.atV3.Store(true)
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}, {alert: Firing, expr: vector(1)}, {alert: Pending, expr: vector(1), for: 2m}]}]`)
		w.post("loaded", `- {name: loaded, rules: [{record: y, expr: vector(1)}]}`)
		w.start("a", "b")
		time.Sleep(30 * time.Second)
		began, spoilt := time.Now(), random.IntN(3) == 0
		if spoilt {
			w.save("rules", "groups: [")
		}
		steps := []string{"a", "finish", "b", "finish"}
		random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
		if spoilt { // Under version 3 only a running node has its last good text.
			steps = slices.Insert(steps, 0, "finish", "wait")
		}
		for _, step := range steps {
			time.Sleep(upTo(random, 10*time.Second>>random.IntN(8)))
			switch w.Log(time.Now().UnixMilli(), step); step {
			case "finish":
				w.atV3.Store(false)
			case "wait":
				time.Sleep(2 * time.Second)
			default:
				w.kill(step)
				w.start(step)
			}
		}
		time.Sleep(2 * time.Minute)
		w.requireFiring("Firing", "Pending")
		require.Equal(w, w.lastHeard("Firing").FiredAt.Add(2*time.Minute), w.lastHeard("Pending").FiredAt)
		for _, selector := range []string{"x", "y", `ALERTS{alertname="Firing"}`} {
			w.requireWhole(selector, began, 1)
		}
	}, 7008, 7012, 7041, 7212)
}

// The backup has neither the record nor the groups' state.
func TestRulesAreProposedAgainAfterARestore(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}]}]`)
		w.start("a", "b")
		time.Sleep(time.Minute)
		began := time.Now()
		w.stored.Store(nil)
		time.Sleep(time.Minute)
		w.requireWhole("x", began, 1)
		require.Len(w, w.ruler("a").follower.inForce.Load().Proposals, 2)
	})
}

func TestTheRecordForgetsWhatHasBeenRetired(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(1)}]}]`)
		w.start("a", "b")
		time.Sleep(time.Minute)
		require.NoError(w, os.Remove(filepath.Join(w.dir, "rules")))
		time.Sleep(time.Minute)
		require.True(w, w.ruler("b").follower.inForce.Load().IsEmpty())
		for _, s := range w.selected(0, time.Now().UnixMilli(), labels.Selector{}) {
			require.Empty(w, withoutStale(s.Floats[len(s.Floats)-1:]), s.Metric.String())
		}
	})
}

// The node has missed the rename. Its old file would record beside the new one.
func TestANodeThatReturnsWithAFileUnderItsOldNameWaits(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, node := range []string{"a", "b"} {
			w.saveFor(node, labelledGroup, "old", 0)
			w.start(node)
		}
		time.Sleep(time.Minute)
		w.kill("a")
		w.saveFor("b", labelledGroup, "new", 0)
		require.NoError(w, os.Rename(filepath.Join(w.ownDir("b"), "rules"), filepath.Join(w.ownDir("b"), "renamed")))
		time.Sleep(time.Minute)
		w.start("a")
		time.Sleep(time.Minute)
		require.True(w, w.isStale(`x{of="old"}`))
		require.Len(w, w.status("a").Warnings, 1)

		w.kill("b") // Old rules are better than none.
		time.Sleep(time.Minute)
		require.Less(w, w.behind(`x{of="old"}`), 2*time.Second)
	})
}

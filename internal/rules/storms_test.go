package rules

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/query"
)

// storm makes so many series of the metric broken 1 between two moments from now, at most five minutes apart.
func (w *world) storm(prefix string, count int, from, to time.Duration) {
	for i := range count {
		w.put(time.Now().Add(from), 1, "broken", "of", fmt.Sprint(prefix, i))
		w.put(time.Now().Add(to), 0, "broken", "of", fmt.Sprint(prefix, i))
	}
}

func TestAlertsThatAreKeptFiringGiveWayAtTheLimit(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, limit: 3, rules: [{alert: A, expr: broken == 1, keep_firing_for: 1m}]}]`)
		w.storm("old", 3, 0, 20*time.Second)
		w.storm("new", 1, 20*time.Second, 4*time.Minute)
		w.start("a")
		time.Sleep(23 * time.Second)
		require.True(t, w.firing("Anew0"))
		w.set(func() { require.Len(t, w.validUntil, 3) })
		time.Sleep(time.Minute)
		w.set(func() { require.Len(t, w.validUntil, 1) })
	})
}

func TestStormsCostNoOtherRuleItsResults(t *testing.T) {
	for _, keep := range []string{"0s", "1m"} {
		inWorld(t, func(w *world) {
			w.memory = 3 << 20
			w.save("rules", `groups: [{name: g, interval: 10s, rules: [{alert: A, expr: broken == 1, keep_firing_for: %s}, {alert: Down, expr: down}, {record: x, expr: vector(1)}]}]`, keep)
			for i := range 6 {
				w.storm(fmt.Sprint(i, "-"), 700, time.Duration(i)*20*time.Second, time.Duration(i+1)*20*time.Second)
			}
			w.storm("last", 1, 2*time.Minute, 6*time.Minute)
			w.put(time.Now().Add(90*time.Second), 1, "down")
			began := time.Now()
			w.start("a")
			time.Sleep(115 * time.Second)
			require.True(t, w.firing("Down") && w.firing("A5-0"))
			time.Sleep(95 * time.Second)
			require.True(t, w.firing("Alast0"))
			w.set(func() { require.Equal(t, 2, len(w.validUntil)) })
			require.GreaterOrEqual(t, len(w.points("x", began)), 21)
		})
	}
}

func TestARuleWhoseStateHasNoRoomRunsOnceItsResultHas(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{alert: A, expr: broken == 1}]}]`)
		w.storm("old", 1500, 0, time.Minute)
		w.storm("new", 1, time.Minute, 5*time.Minute)
		w.start("a")
		time.Sleep(25 * time.Second)
		w.kill("a")
		w.memory = 3 << 20
		w.start("b")
		time.Sleep(30 * time.Second)
		w.set(func() { require.Equal(t, 1500, len(w.validUntil)) })
		time.Sleep(30 * time.Second)
		require.True(t, w.firing("Anew0"))
		w.set(func() { require.Equal(t, 1, len(w.validUntil)) })
	})
}

func TestARenamedFileHasTheRoomOfItsOldSelf(t *testing.T) {
	inWorld(t, func(w *world) {
		w.memory = 3 << 20
		w.save("old", `groups: [{name: g, interval: 10s, rules: [{record: x, expr: broken}]}]`)
		w.storm("", 3500, -time.Minute, 4*time.Minute)
		w.start("a")
		time.Sleep(20 * time.Second)
		require.NoError(t, os.Rename(filepath.Join(w.dir, "old"), filepath.Join(w.dir, "new")))
		time.Sleep(50 * time.Second)
		points := w.points(`x{of="0"}`, time.Time{})
		for i, p := range points[1:] {
			require.Equal(t, 1.0, p.F)
			require.LessOrEqual(t, p.T-points[i].T, int64(10_000))
		}
	})
}

func TestAlertsOutlastATakeoverThoughTheirStateIsOdd(t *testing.T) {
	for name, site := range map[string]string{"refused": "z", "cut in a character": `{{ slice "Zürich" 0 2 }}`} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.refuses = func(l labels.Labels) bool { return name == "refused" && l.Get(partLabel) == memberPart }
				w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: A, expr: vector(1), for: 1m, labels: {site: '%s'}}]}]`, site)
				w.start("a")
				time.Sleep(2 * time.Minute)
				w.kill("a")
				w.start("b")
				time.Sleep(20 * time.Second)
				require.Equal(t, "firing", w.status("b").Groups[0].Rules[0].State)
				w.requireFiring("A")
			})
		})
	}
}

func TestRulesOfOneNameWriteInTheirOrder(t *testing.T) {
	inWorld(t, func(w *world) {
		w.takes = func(_ context.Context, r query.Request) time.Duration {
			return time.Duration(strings.Count(r.Text, "9")) * 100 * time.Millisecond
		}
		w.save("rules", `groups: [{name: g, rules: [{record: x, expr: vector(99)}, {record: x, expr: none}, {record: x, expr: vector(9)}, {record: x, expr: vector(1)}]}]`)
		began := time.Now()
		w.start("a")
		time.Sleep(time.Minute)
		w.requireWhole("x", began, 99)
	})
}

func TestANodeThatIsCutOffRepeatsNoEnd(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: A, expr: broken == 1}]}]`)
		w.storm("", 1, 0, 20*time.Second)
		w.storm("", 1, time.Minute, 6*time.Minute)
		w.start("a")
		time.Sleep(30 * time.Second)
		w.setCut("a", true)
		w.start("b")
		time.Sleep(40 * time.Second)
		for range 200 {
			time.Sleep(time.Second)
			require.True(t, w.firing("A0"))
		}
	})
}

// The node takes the group without a quorum, and finds an end in a replica that is behind.
func TestANodeSendsNoEndThatItKnowsOnlyFromOneReplica(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: A, expr: broken == 1}]}]`)
		w.storm("", 1, 0, 20*time.Second)
		w.storm("", 1, time.Minute, 6*time.Minute)
		w.start("a")
		time.Sleep(59 * time.Second)
		w.set(func() { w.lagsAt = time.Now().UnixMilli() })
		time.Sleep(7 * time.Second)
		w.kill("a")
		w.setQuorum(false)
		w.start("b")
		time.Sleep(time.Minute)
		w.set(func() { require.True(t, w.validUntil["A0"].After(time.Now())) })
	})
}

func TestInfoReadsWhatTheRuleBeforeItHasRecorded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{record: target_info, expr: up, labels: {zone: z}}, {record: x, expr: info(up)}]}]`)
		w.put(time.Now(), 1, "up", "job", "j", "instance", "i")
		w.before = func(string, promql.Vector) error { time.Sleep(queryTime); return nil }
		w.start("a")
		time.Sleep(time.Minute)
		require.Equal(t, w.points(`x{zone="z"}`, time.Time{}), w.points("x", time.Time{}))
	})
}

func TestAlertsAreNeverMissingWithoutAWarning(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{alert: A, expr: vector(1)}]}]`)
		w.start("a", "b")
		time.Sleep(time.Minute)
		owner, other := w.ownerOf("g")
		w.kill(owner)
		r := w.ruler(other)
		account := r.config.Pool.Open()
		defer account.Close()
		for i := range 1000 {
			time.Sleep(10 * time.Millisecond)
			groups, warnings, err := r.Status(w.Context(), Filter{OnlyActive: true}, account)
			require.NoError(t, err)
			require.NotZero(t, len(groups)+len(warnings))
			require.True(t, i < 999 || len(warnings) == 0)
		}
	})
}

func TestAStateWithNoRoomThatIsSlowToReadHoldsUpNoRule(t *testing.T) {
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 5s, rules: [{alert: A, expr: broken == 1}, {record: other, expr: vector(1)}]}]`)
		w.storm("", 1500, 0, 2*time.Minute)
		w.start("a")
		time.Sleep(10 * time.Second)
		w.kill("a")
		w.memory, w.failsToRead = 3<<20, func(selector labels.Selector) error {
			if strings.Contains(fmt.Sprint(selector), memberPart) {
				time.Sleep(8 * time.Second)
			}
			return nil
		}
		w.start("b")
		time.Sleep(100 * time.Second)
		require.Less(t, w.behind("other"), 25*time.Second)
		require.True(t, w.firing("A0"))
		time.Sleep(time.Minute)
		require.False(t, w.firing("A0"))
	})
}

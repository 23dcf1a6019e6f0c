package rules

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// Until it is back, the sender cannot be told from one that has died, and alerts on those must fire.
func TestKnownRulesWaitForASenderThatReturnsLate(t *testing.T) {
	var fired int
	inWorld(t, func(w *world) {
		w.watch(sender{backoff: 2 * time.Minute}, "a")
		w.loseQuorum(time.Minute)
		time.Sleep(3 * time.Minute)
		w.set(func() { fired = w.fired["Absent"] })
	})
	known.Bug(t, "R16", func(t known.T) { require.Zero(t, fired) })
}

// The node cannot tell this from an outage of all others, in which it must keep its alerts firing.
func TestKnownANodeThatIsCutOffRepeatsNoResolvedAlert(t *testing.T) {
	var want, fired map[string]int
	inWorld(t, func(w *world) {
		want, fired = w.ending(1, "15s", 80, 0), w.fired
		w.start("a")
		time.Sleep(time.Minute)
		w.setCut("a", true)
		w.start("b")
		time.Sleep(2 * time.Minute)
	})
	known.Bug(t, "R18", func(t known.T) { require.Equal(t, want, fired) })
}

// Each evaluation takes over nine tenths of the interval, so the seal passes the hole before it has been filled.
func TestKnownAGroupWithNoTimeToSpareMakesUpForAnOutage(t *testing.T) {
	var recorded, owed int
	inWorld(t, func(w *world) {
		w.lateWindow = 10 * time.Minute
		w.save("rules", `groups: [{name: g, interval: 1m, rules: [{record: x, expr: vector(1)}, {alert: A, expr: x > 1}]}]`)
		w.before = func(string, promql.Vector) error { time.Sleep(19 * time.Second); return nil }
		w.start("a")
		time.Sleep(2 * time.Minute)
		began := time.Now()
		w.loseQuorum(20 * time.Minute)
		time.Sleep(time.Hour)
		recorded, owed = len(w.points("x", began)), int(time.Since(began)/time.Minute)-1
	})
	known.Bug(t, "R19", func(t known.T) { require.GreaterOrEqual(t, recorded, owed) })
}

// The recorded series has its values for these times already, and a series keeps its first.
func TestKnownAlertsOnRecordedSeriesGoOnAfterACorrectionBackwards(t *testing.T) {
	var fires bool
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{record: x, expr: down or vector(0)}, {alert: Down, expr: x > 0}]}]`)
		w.start("a")
		time.Sleep(10 * time.Minute)
		w.back.Store(int64(8 * time.Minute))
		w.scrape(2*time.Minute, w.wall, "down", 1)
		fires = w.firing("Down")
	})
	known.Bug(t, "RX5", func(t known.T) { require.True(t, fires) })
}

// Both leave out the hole of a third group. Whichever goes on first finds no result of the other.
func TestKnownGroupsThatReadEachOtherGoOnAfterAHole(t *testing.T) {
	var points []promql.FPoint
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: one, interval: 1m, rules: [{record: m, expr: slow}, {record: saw_n, expr: count(n) or vector(0)}]},
			{name: two, interval: 1m, rules: [{record: n, expr: slow}, {record: saw_m, expr: count(m) or vector(0)}]}]`)
		since := time.Now().Add(4 * time.Minute)
		w.leaveHole(`{record: x, expr: vector(1)}`)
		points = append(w.points("saw_m", since), w.points("saw_n", since)...)
	})
	known.Bug(t, "RV7", func(t known.T) {
		for _, p := range points {
			require.Equal(t, 1.0, p.F)
		}
	})
}

// The source has yet to record for the time that the reader reads.
func TestKnownAReaderWaitsForASourceWithAGreaterOffset(t *testing.T) {
	var ages []promql.FPoint
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: source, query_offset: 1m, rules: [{record: x, expr: vector(time())}]}, {name: reader, rules: [{record: age, expr: time() - x}]}]`)
		w.start("a")
		time.Sleep(3 * time.Minute)
		ages = w.points("age", time.Now().Add(-2*time.Minute))
	})
	known.Bug(t, "K37", func(t known.T) { require.Zero(t, ages[0].F) })
}

// A request is held up between its node's last check and Alertmanager, while the next owner ends the alert.
func TestKnownAFiringThatIsHeldUpUndoesNoEnd(t *testing.T) {
	const alert = "A" + "0" // the rule and the instance
	var fired int
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, rules: [{alert: A, expr: broken == 1}]}]`)
		w.storm("", 1, 0, 30*time.Second)
		w.start("a")
		time.Sleep(20 * time.Second)
		heldUp := w.lastHeard("A")
		w.kill("a")
		w.start("b")
		time.Sleep(time.Minute)
		require.False(t, w.firing(alert))
		fakeNode{world: w}.notify("", []*prom.Alert{&heldUp}, 0, nil)
		w.set(func() { fired = w.fired[alert] })
	})
	known.Bug(t, "K38", func(t known.T) { require.Equal(t, 1, fired) })
}

// Making up for the hole in order would leave the group's alerts late for longer than is promised.
func TestKnownAnAlertThatBeginsAndEndsInAHoleIsSent(t *testing.T) {
	var pages int
	inWorld(t, func(w *world) {
		w.storm("", 1, 14*time.Minute, 16*time.Minute)
		w.leaveHole(ifBroken).Store(false)
		time.Sleep(20 * time.Minute)
		pages = w.pagesOf("A0")
	})
	known.Bug(t, "R19", func(t known.T) { require.Equal(t, 1, pages) })
}

// Until the second step, the rule has been removed.
func TestKnownARuleThatIsInNoGroupForSecondsKeepsItsSeries(t *testing.T) {
	const rules, rule = `groups: [{name: one, rules: [%s]}, {name: two, rules: [%s]}]`, `{record: x, expr: vector(1)}`
	var points []promql.FPoint
	inWorld(t, func(w *world) {
		w.start("a")
		for _, step := range [][]any{{rule, ""}, {"", ""}, {"", rule}} {
			w.save("rules", rules, step...)
			time.Sleep(4 * time.Second)
		}
		time.Sleep(time.Minute)
		points = w.points("x", time.Time{})
	})
	known.Bug(t, "RU4", func(t known.T) { require.Equal(t, len(points), len(withoutStale(points))) })
}

// A pause would silence its alerts, and with other expressions it may be another group altogether.
func TestKnownAnEditedGroupWithANewNameAndALargerOffsetRecordsNothingAmongOldResults(t *testing.T) {
	var old, renamed []promql.FPoint
	inWorld(t, func(w *world) {
		w.save("rules", labelledGroup, "old", 2)
		w.start("a")
		time.Sleep(time.Minute)
		w.save("rules", strings.Replace(labelledGroup, "vector(1)", "vector(2)", 1), "new", 30)
		time.Sleep(2 * time.Minute)
		old, renamed = w.points(`x{of="old"}`, time.Time{}), w.points(`x{of="new"}`, time.Time{})
	})
	known.Bug(t, "LF2", func(t known.T) { require.LessOrEqual(t, old[len(old)-1].T, renamed[0].T) })
}

package rules

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// In each of these Fanout stops short of what one might wish, as Prometheus does.

// Each evaluation takes over nine tenths of the interval, so the seal passes the hole before it has been filled.
func TestAGroupWithNoTimeToSpareGoesOnAndLeavesAHole(t *testing.T) {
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
	require.Less(t, recorded, owed)
	require.Greater(t, recorded, owed/2)
}

// Making up for the hole in order would leave the group's alerts late for longer than is promised.
func TestAnAlertThatBeginsAndEndsInAHolePagesNobody(t *testing.T) {
	var pages int
	inWorld(t, func(w *world) {
		w.storm("", 1, 14*time.Minute, 16*time.Minute)
		w.leaveHole(ifBroken).Store(false)
		time.Sleep(20 * time.Minute)
		pages = w.pagesOf("A0")
	})
	require.Zero(t, pages)
}

// Until the second step, the rule has been removed.
func TestARuleThatIsInNoGroupForSecondsGetsOneStaleMarker(t *testing.T) {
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
	require.Len(t, withoutStale(points), len(points)-1)
}

// The source has yet to record for the time that the reader reads.
func TestAReaderTakesTheLastResultOfASourceWithAGreaterOffset(t *testing.T) {
	var ages []promql.FPoint
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: source, query_offset: 1m, rules: [{record: x, expr: vector(time())}]}, {name: reader, rules: [{record: age, expr: time() - x}]}]`)
		w.start("a")
		time.Sleep(3 * time.Minute)
		ages = w.points("age", time.Now().Add(-2*time.Minute))
	})
	require.Positive(t, ages[0].F)
	require.LessOrEqual(t, ages[0].F, 60.0)
}

// Both leave out the hole of a third group. Whichever goes on first finds no result of the other.
func TestGroupsThatReadEachOtherGoOnAfterAHole(t *testing.T) {
	var points []promql.FPoint
	inWorld(t, func(w *world) {
		w.save("more", `groups: [{name: one, interval: 1m, rules: [{record: m, expr: slow}, {record: saw_n, expr: count(n) or vector(0)}]},
			{name: two, interval: 1m, rules: [{record: n, expr: slow}, {record: saw_m, expr: count(m) or vector(0)}]}]`)
		since := time.Now().Add(4 * time.Minute)
		w.leaveHole(`{record: x, expr: vector(1)}`)
		time.Sleep(5 * time.Minute)
		points = append(w.points("saw_m", since), w.points("saw_n", since)...)
	})
	require.Equal(t, 1.0, points[len(points)-1].F)
	require.Len(t, slices.DeleteFunc(points, func(p promql.FPoint) bool { return p.F == 1 }), 1)
}

// A pause would silence its alerts, and with other expressions it may be another group altogether.
func TestAnEditedGroupWithANewNameBeginsAtOnceAtItsOwnOffset(t *testing.T) {
	var old, renamed []promql.FPoint
	inWorld(t, func(w *world) {
		w.save("rules", labelledGroup, "old", 2)
		w.start("a")
		time.Sleep(time.Minute)
		w.save("rules", strings.Replace(labelledGroup, "vector(1)", "vector(2)", 1), "new", 30)
		time.Sleep(2 * time.Minute)
		old, renamed = w.points(`x{of="old"}`, time.Time{}), w.points(`x{of="new"}`, time.Time{})
	})
	require.Less(t, renamed[0].T, old[len(old)-1].T)
}

// The recorded series has its values for these times already, and a series keeps its first.
func TestAlertsOnRecordedSeriesWaitOutACorrectionBackwards(t *testing.T) {
	var fires bool
	inWorld(t, func(w *world) {
		w.save("rules", `groups: [{name: g, interval: 10s, rules: [{record: x, expr: down or vector(0)}, {alert: Down, expr: x > 0}]}]`)
		w.start("a")
		time.Sleep(10 * time.Minute)
		w.back.Store(int64(8 * time.Minute))
		w.scrape(2*time.Minute, w.wall, "down", 1)
		fires = w.firing("Down")
	})
	require.False(t, fires)
}

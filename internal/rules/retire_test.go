package rules

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// endedEarly removes groups with a label of some length, and returns how many end before they are due. All must have ended once they are.
func endedEarly(t *testing.T, groups int, memory int64, label int) (early int) {
	inWorld(t, func(w *world) {
		w.memory = memory
		w.start("a")
		for i := range groups {
			name := fmt.Sprint("g", i)
			w.post(name, fmt.Sprintf(`- {name: %s, query_offset: 10m, rules: [{record: %[1]s, expr: vector(1), labels: {a: %s}}]}`, name, strings.Repeat("a", label)))
			time.Sleep(4 * time.Second)
			w.post(name, "")
		}
		staleAfter := func(d time.Duration) (stale int) {
			time.Sleep(d)
			for i := range groups {
				if w.isStale(fmt.Sprint("g", i)) {
					stale++
				}
			}
			return stale
		}
		early = staleAfter(time.Minute)
		require.Equal(w, groups, staleAfter(10*time.Minute))
	})
	return early
}

// The series that wait for their end take more than their share of the memory.
func TestManyRemovedGroupsEndOnTime(t *testing.T) {
	require.Zero(t, endedEarly(t, 50, 8<<20, 40<<10))
}

func TestARetirementEndsOnlyWhatNoSuccessorGives(t *testing.T) {
	const rules = `groups: [{name: %s, interval: 30s, rules: [{record: x, expr: '%s == 1'}, {alert: A, expr: '%[2]s == 1'}]}]`
	inWorld(t, func(w *world) {
		w.save("rules", rules, "old", "broken")
		w.storm("", 2, 0, time.Hour)
		w.start("a")
		time.Sleep(time.Minute)
		w.save("rules", "groups: []")
		time.Sleep(25 * time.Second)
		w.save("rules", rules, "new", `broken{of="0"}`)
		time.Sleep(time.Minute)
		for _, metric := range []string{"x", "ALERTS"} {
			w.requireOnly(metric+`{of="0"}`, time.Time{}, 1)
			require.True(w, w.isStale(metric+`{of="1"}`))
		}
	})
}

// The namesake has series of its own, and its next evaluation may be an hour off.
func TestASeriesEndsThoughItsNamesakeGetsNoTrialAtFirst(t *testing.T) {
	const rule = `{record: x, expr: 'label_replace(vector(1), "of", "%d", "", "")'}`
	for _, rest := range []string{"groups: []", "groups: [{name: g, rules: [{record: y, expr: vector(1)}]}]"} {
		inWorld(t, func(w *world) {
			w.save("rules", "groups: [{name: g, rules: ["+rule+"]}]", 0)
			w.save("more", "groups: [{name: h, interval: 1d, rules: ["+rule+"]}]", 1)
			w.start("a")
			time.Sleep(time.Minute)
			busy, free := context.WithTimeout(w.Context(), time.Minute)
			defer free()
			for range maxTrials {
				go w.ruler("a").trials.do(busy, func() error { <-busy.Done(); return nil })
			}
			w.save("rules", "%s", rest)
			time.Sleep(50 * time.Second)
			require.False(w, w.isStale(`x{of="0"}`))
			time.Sleep(40 * time.Second)
			require.True(w, w.isStale(`x{of="0"}`))
		})
	}
}

func TestVeryManyRemovedGroupsEndOnTime(t *testing.T) {
	early := endedEarly(t, 130, 1<<20, 1)
	require.Zero(t, early)
}

// The pool has room for 256 rules that are gone.
func TestTheRecordKeepsOnlySoManyRemovedRules(t *testing.T) {
	inWorld(t, func(w *world) {
		w.memory = 1 << 20
		w.start("a")
		for i := range 8 {
			w.post("g", fmt.Sprintf(`- {name: g%d, interval: 10s, query_offset: 10m, rules: [%s]}`, i, numbered(50, fmt.Sprintf("{record: x%d_%%d, expr: vector(1)},", i))))
			time.Sleep(15 * time.Second)
		}
		require.Len(w, w.ruler("a").follower.inForce.Load().Endings(), 5)
		time.Sleep(12 * time.Minute)
		require.False(w, w.isStale("x1_0"), "it ends with the lookback")
		require.True(w, w.isStale("x2_0"))
	})
}

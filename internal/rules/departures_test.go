package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeriesOfRulesThatAreGoneEndThoughTheirNodeStops(t *testing.T) {
	const groups = `groups: [{name: %s, interval: 10s, rules: [%s]}, {name: other, interval: 10s, rules: [{record: beat, expr: vector(1)}, %s]}]`
	const stays, rules = `{record: stays, expr: vector(1)}`, `{record: x, expr: vector(1)}, {alert: A, expr: vector(1)},`
	edits := map[string][]any{"removed": {"renamed", stays, ""}, "moved": {"g", stays, `{record: x, expr: none}, {alert: A, expr: none}`}}
	for name, edit := range edits {
		for stop, after := range map[string]time.Duration{"at once": 0, "restart": 15 * time.Second, "takeover": 15 * time.Second} {
			t.Run(name+"/"+stop, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.save("rules", groups, "g", rules+stays, "")
					w.start("a", "b")
					time.Sleep(time.Minute)
					owner, _ := w.ownerOf("g")
					w.save("rules", groups, edit...)
					if time.Sleep(after); stop == "takeover" {
						w.kill(owner)
					} else {
						w.killAll()
						w.start("a", "b")
					}
					time.Sleep(time.Minute)
					for _, metric := range []string{"x", "ALERTS", "ALERTS_FOR_STATE"} {
						require.True(t, w.isStale(metric), metric)
					}
					for _, p := range w.points("stays", time.Time{}) {
						require.Equal(t, 1.0, p.F)
					}
				})
			})
		}
	}
}

func TestARuleThatMovesToASlowerGroupLeavesNoHole(t *testing.T) {
	for _, slower := range []string{"interval: 4m", "query_offset: 2m"} {
		for _, old := range []string{"", "{name: fast, rules: [{record: beat, expr: vector(1)}]},"} {
			inWorld(t, func(w *world) {
				w.save("rules", `groups: [{name: fast, rules: [{record: x, expr: vector(1)}]}]`)
				w.start("a", "b")
				time.Sleep(3 * time.Minute)
				w.save("rules", `groups: [%s {name: slow, %s, rules: [{record: x, expr: vector(1)}]}]`, old, slower)
				time.Sleep(9 * time.Minute)
				for _, p := range w.points("x", time.Time{}) {
					require.Equal(t, 1.0, p.F, slower)
				}
			})
		}
	}
}

func TestARemovedRulesSeriesEndBesideARuleThatFails(t *testing.T) {
	const rules = `groups: [{name: g, limit: 1, rules: [{record: x, expr: broken == 1}, %s]}]`
	inWorld(t, func(w *world) {
		w.save("rules", rules, `{record: x, expr: 'broken{of="0"}'}, {record: z, expr: broken == 1}`)
		w.storm("", 1, 0, 4*time.Minute)
		w.storm("more", 1, 20*time.Second, 4*time.Minute)
		w.start("a")
		time.Sleep(time.Minute)
		w.kill("a")
		w.save("rules", rules, "")
		w.start("a")
		time.Sleep(5 * time.Second)
		require.True(t, w.isStale("x"))
		require.True(t, w.isStale("z"))
	})
}

package rulefile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// readsPlainly compares every rule of one group with every rule of the other.
func readsPlainly(reader, source *Group) bool {
	for _, w := range source.Rules {
		for _, metric := range w.metrics() {
			known := labels.NewBuilder(w.knownLabels()).Set("__name__", metric).Labels()
			for _, r := range reader.Rules {
				if slices.ContainsFunc(r.Selectors, func(s Selector) bool { return mayMatch(s.compile(), known) }) {
					return true
				}
			}
		}
	}
	return false
}

func reachesPlainly(set *Set, from, to *Group) bool {
	reached := []*Group{from}
	for i := 0; i < len(reached); i++ {
		for _, g := range set.Groups {
			if !slices.Contains(reached, g) && readsPlainly(reached[i], g) {
				reached = append(reached, g)
			}
		}
	}
	return slices.Contains(reached, to)
}

func randomGroups(random *rand.Rand) string {
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	var text strings.Builder
	for group := range 8 {
		fmt.Fprintf(&text, "- name: g%d\n  rules:\n", group)
		for range 1 + random.IntN(2) {
			fmt.Fprintf(&text, "  - {%s, labels: {%s}, expr: '{%s,%s}'}\n",
				oneOf("record: a", "record: b", "record: c", "record: ab", "record: d", "alert: A"), oneOf("", "t: x", "t: y", "u: x", "t: x, u: y", "t: '{{ 1 }}'"),
				oneOf(`__name__="a"`, `__name__="b"`, `__name__="up"`, `__name__="up"`, `__name__=~"c|d"`, `__name__=~"a.*"`, `__name__="ALERTS"`, `u="z"`),
				oneOf("", `t="x"`, `t!="x"`, `t=""`, `t=~"y|z"`, `u!~"x|y"`, `job="j"`, `alertname="B"`))
		}
	}
	return "groups:\n" + text.String()
}

func TestSourcesAreThoseThatAPlainSearchFinds(t *testing.T) {
	f := newFolder(t, 1<<30)
	for seed := range uint64(200) {
		text := randomGroups(rand.New(rand.NewPCG(seed, 0)))
		set := f.load(text)
		require.Empty(t, set.Refused)
		for _, g := range set.Groups {
			want, got := map[string]bool{}, map[string]bool{}
			var feedsAlerts bool
			for _, other := range set.Groups {
				if other != g && readsPlainly(g, other) {
					want[other.Name] = reachesPlainly(set, other, g)
				}
				alerts := slices.ContainsFunc(other.Rules, func(r *Rule) bool { return r.Alert != "" })
				feedsAlerts = feedsAlerts || alerts && reachesPlainly(set, other, g)
			}
			for s := range set.SourcesOf(g.ID) {
				got[s.Name] = s.Mutual
			}
			require.Equal(t, want, got, "%s of\n%s", g.Name, text)
			require.Equal(t, feedsAlerts, set.FeedsAlerts(g.ID), "%s of\n%s", g.Name, text)
		}
	}
}

func TestAnEditLeavesOtherGroupsAsTheyAre(t *testing.T) {
	f := newFolder(t, 1<<30)
	const edited = "groups: [{name: same, rules: [{record: a, expr: up}]}, {name: edited, rules: [{record: b, expr: '%d'}]}]"
	before, after := f.load(fmt.Sprintf(edited, 1), ordinary(2)), f.load(fmt.Sprintf(edited, 2))
	require.Len(t, after.Groups, 4)
	for id, g := range after.Groups {
		require.Equal(t, g.Name != "edited", g == before.Groups[id], g.Name)
	}
}

// Each of 25 teams has the same 1,000 rules, half of which read the others.
func BenchmarkAnEditAmong25000Rules(b *testing.B) {
	f, texts := newFolder(b, 4<<30), []string{""}
	for team := range 25 {
		texts = append(texts, "groups:\n"+numbered(500, strings.ReplaceAll(
			`- {name: g%d, labels: {team: TEAM}, rules: [{record: 'r%[1]d', expr: 'sum(rate(m%[1]d[5m]))'}, {alert: A%[1]d, expr: 'r%[1]d{team="TEAM"} > 1'}]}`+"\n",
			"TEAM", fmt.Sprint("t", team))))
	}
	require.Empty(b, f.load(texts...).Refused)
	for i := 0; b.Loop(); i++ {
		require.NotNil(b, f.load(fmt.Sprintf("groups: [{name: g, rules: [{record: a, expr: '%d'}]}]", i)))
	}
}

package rules

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

func TestARetirementKeepsNoRemovedRules(t *testing.T) {
	inWorld(t, func(w *world) {
		var loaded []weak.Pointer[rulefile.Rule]
		post := func(name, interval string) {
			w.post(name, fmt.Sprintf(`- {name: %s, interval: %s, rules: [{record: x, expr: vector(1)}]}`, name, interval))
			time.Sleep(time.Minute)
			for _, g := range w.ruler("a").ruleSet().Groups {
				loaded = append(loaded, weak.Make(g.Rules[0]))
			}
			w.post(name, "")
		}
		w.start("a")
		post("first", "10s")
		post("successor", "24h") // The first waits for it.
		time.Sleep(10 * time.Second)
		runtime.GC()
		require.Len(w, loaded, 2)
		for i, rule := range loaded {
			require.True(w, rule.Value() == nil, "group %d", i)
		}
	})
}

func TestRetirementsKeepNoSeriesWhileTheyWait(t *testing.T) {
	inWorld(t, func(w *world) {
		w.memory = 8 << 20
		w.start("a")
		for i := range 50 {
			name := fmt.Sprint("g", i)
			w.post(name, fmt.Sprintf(`- {name: %s, query_offset: 30m, rules: [{record: %[1]s, expr: vector(1), labels: {a: %s}}]}`, name, strings.Repeat("a", 40<<10)))
			time.Sleep(4 * time.Second)
			w.post(name, "")
			require.NotEmpty(w, w.points(name, time.Time{}))
		}
		time.Sleep(time.Minute)
		require.Zero(w, w.ruler("a").config.Pool.Lasting().Held())
		require.False(w, w.isStale("g0"))
	})
}

func TestARenamedFileTriesFewNamesakesAtOnce(t *testing.T) {
	const groups, rules = 30, 4 // Only 32 namesakes are tried.
	inWorld(t, func(w *world) {
		save := func(file, interval string) {
			text := "groups:"
			for g := range groups {
				text += fmt.Sprintf("\n- {name: g%d, interval: %s, rules: [", g, interval)
				for r := range rules {
					text += fmt.Sprintf(`{record: x%d, expr: 'label_replace(vector(1), "of", "%d", "", "")'},`, r, g)
				}
				text += "]}"
			}
			w.save(file, "%s", text)
		}
		var mu sync.Mutex
		var most int
		w.takes = func(context.Context, query.Request) time.Duration {
			mu.Lock()
			defer mu.Unlock()
			if r := w.ruler("a"); r != nil {
				most = max(most, len(r.queries))
			}
			return 0
		}
		save("old", "10s")
		w.start("a")
		time.Sleep(30 * time.Second)
		w.save("old", "groups: []")
		save("new", "3m")
		time.Sleep(5 * time.Minute)
		w.killAll()
		require.LessOrEqual(w, most, maxTrials+groups*rules)
		for g := range groups {
			points := w.points(fmt.Sprintf(`x0{of="%d"}`, g), time.Time{})
			require.Len(w, withoutStale(points), len(points))
		}
	})
}

func TestAReportIsReservedUntilItIsSent(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("g", `- {name: g, rules: [{alert: A, expr: vector(1), annotations: {a: "`+strings.Repeat(`<\x01`, 2000)+`"}}]}`)
		w.start("a")
		time.Sleep(30 * time.Second)
		r := w.ruler("a")
		var group uint64
		for group = range r.ruleSet().Groups {
		}
		w.kill("a") // so that nothing else reserves
		for method, request := range map[string]string{methodStatus: "{}", methodCopies: fmt.Sprintf(`{"Group": %d}`, group)} {
			ctx, sent := context.WithCancel(w.Context())
			before := r.config.Pool.Used()
			reply, err := r.handlers()[method](ctx, []byte(request))
			require.NoError(w, err)
			require.Greater(w, len(reply), 7*2000)
			require.EqualValues(w, len(reply), r.config.Pool.Used()-before, method)
			sent()
			time.Sleep(time.Second)
			require.Equal(w, before, r.config.Pool.Used())
		}
	})
}

package rules

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/rules/record"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// numbered returns a format so many times, each with its number.
func numbered(times int, format string) string {
	var text []byte
	for i := range times {
		text = fmt.Appendf(text, format, i)
	}
	return string(text)
}

func TestLoadedRulesTakeAboutWhatIsCounted(t *testing.T) {
	live := func() int64 {
		runtime.GC()
		runtime.GC() // which empties the pools of the first
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	group := func(times int, rule string) string {
		return "groups: [{name: g, rules: [" + numbered(times, rule+",") + "]}]"
	}
	for name, text := range map[string]string{
		"ordinary": group(500, `{alert: Errors%d, for: 5m, labels: {team: storage, region: europe-west, severity: page},
			expr: 'sum by (job) (rate(requests_total{job="api", status=~"5.."}[5m])) / sum by (job) (rate(requests_total{job="api"}[5m])) > 0.01',
			annotations: {summary: '{{ $labels.job }} fails {{ $value | humanizePercentage }} of its requests', runbook: 'https://example.com/runbooks/errors'}}`),
		"small":     group(2000, "{alert: A%d, expr: up, labels: {a: b}, annotations: {a: b}}"),
		"labels":    group(100, "{alert: A%d, expr: up, labels: {"+numbered(100, "a%d: b,")+"}}"),
		"repeats":   group(50, `{record: a%d, expr: 'a{b=~"x{1000}y+"}'}`),
		"lists":     group(200, `{record: a%d, expr: 'a{b=~"[a-p][a-p]x"}'}`),
		"values":    group(20, `{record: a%d, expr: 'a{b=~"`+numbered(500, "%d-pod|")+`z"}'}`),
		"matchers":  group(20, `{record: a%d, expr: 'a{`+numbered(200, `b=~"a.*%d",`)+`}'}`),
		"templates": group(100, `{alert: A%d, expr: up, annotations: {a: '`+strings.Repeat("{{ 1 }}", 200)+`'}}`),
	} {
		path := filepath.Join(t.TempDir(), "rules")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		f := rulefile.NewLoader(rulefile.Config{Patterns: []string{path}, Pool: budget.NewPool("a", 1<<30), Parser: plan.Features(0).Parser(), Logger: slog.New(slog.DiscardHandler)})
		config := Config{Options: Options{ExternalURL: new(url.URL)}}
		before, set := live(), f.LoadIfChanged(func(offers []record.Offer) []*record.File {
			var empty record.Record
			return empty.With(empty.Propose(record.Proposer{Name: "a"}, offers)).Followed("a")
		})
		require.Empty(t, set.Refused, name)
		var rules []*rule
		for _, s := range set.Groups {
			for _, r := range s.Rules {
				rules = append(rules, newRule(&config, r))
			}
		}
		taken, counted := live()-before, set.Bytes
		require.Less(t, taken, counted*3/2, name) // It leaves out how the allocator rounds.
		runtime.KeepAlive([]any{rules, set})
	}
}

func TestAnEvaluationReservesItsPlanAndItsLastAnnotations(t *testing.T) {
	const size = 100_000
	// held returns what requests hold while the last rule of a group waits for its answer.
	held := func(rules string) (bytes int64) {
		inWorld(t, func(w *world) {
			var last atomic.Int64
			w.takes = func(_ context.Context, q query.Request) time.Duration {
				if r := w.ruler("a"); r != nil && strings.HasPrefix(q.Text, "ALERTS") {
					last.Store(r.config.Pool.Used() - r.config.Pool.Lasting().Held())
				}
				return 0
			}
			w.save("rules", "groups: [{name: g, interval: 10s, rules: [%s]}]", rules)
			w.start("a")
			time.Sleep(time.Minute)
			bytes = last.Load()
		})
		return bytes
	}
	const reader = `{record: x, expr: ALERTS}`
	require.Less(t, held(`{alert: A, expr: vector(1)},`+reader), int64(size))
	for name, rules := range map[string]string{
		"plan":        `{record: x, expr: 'ALERTS{a=~"(a|[b-y]+z){400}"}'}`,
		"annotations": `{alert: A, expr: vector(1), annotations: {a: '{{ printf "%0100000d" 1 }}'}},` + reader,
	} {
		require.Greater(t, held(rules), int64(size), name)
	}
}

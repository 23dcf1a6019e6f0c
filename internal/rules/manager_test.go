package rules

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/storage"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/query"
)

// randomGroup returns a rule file whose rule beat records the number given. Only recording rules may pass
// its limit, since Prometheus then forgets an alerting rule's alerts, and Fanout keeps them.
// None passes it as it loses a namesake, since Prometheus then ends the series of the rule that stays, too.
// counts has the rules of each identity in the last file, and is brought up to date.
func randomGroup(random *rand.Rand, edition int, counts map[string]int) string {
	const storm = "wave > 0.5"
	before, storming := maps.Clone(counts), []string(nil)
	clear(counts)
	rules, limit := []string{fmt.Sprintf("{record: beat, expr: vector(%d)}", edition)}, oneOf(random, 0, 8)
	for range 2 + random.IntN(7) {
		expr := fmt.Sprintf(`wave{of=~"%s"} * %d > 0.5`, oneOf(random, "0", "[01]", "."), 1+random.IntN(2))
		kind := oneOf(random, "record: high", "record: shared", "record: shared", "alert: A", "alert: A, for: 15s", "alert: B, keep_firing_for: 20s")
		if random.IntN(3) == 0 && (limit == 0 && !strings.Contains(kind, "keep") || strings.HasPrefix(kind, "record")) {
			expr = storm
		}
		identity := fmt.Sprintf("%s, labels: {%s}", kind, oneOf(random, "", "", "team: t"))
		if counts[identity]++; expr == storm {
			storming = append(storming, identity)
		}
		rules = append(rules, fmt.Sprintf("{%s, expr: '%s'}", identity, expr))
	}
	if slices.ContainsFunc(storming, func(identity string) bool { return counts[identity] < before[identity] }) {
		limit = 0
	}
	return fmt.Sprintf("groups: [{name: g, interval: 5s, limit: %d, rules: [%s, {record: active, expr: count(ALERTS)}]}]", limit, strings.Join(rules, ",\n"))
}

// An appender gives Prometheus's samples to a world.
type appender struct {
	storage.AppenderV2
	node fakeNode
}

func (n fakeNode) AppenderV2(context.Context) storage.AppenderV2 { return appender{node: n} }

func (a appender) Append(_ storage.SeriesRef, own labels.Labels, _, t int64, f float64, _ *histogram.Histogram, _ *histogram.FloatHistogram, _ storage.AOptions) (storage.SeriesRef, error) {
	_, err := a.node.record(promql.Vector{{Metric: own, T: t, F: f}}, time.Now())
	return 0, err
}

func (appender) Commit() error { return nil }

// manage has Prometheus's rule manager load and evaluate, for the time of each beat, the edition that the beat names.
func (n fakeNode) manage(editions []string, beats []promql.FPoint) {
	manager := prom.NewManager(&prom.ManagerOptions{
		Logger: slog.New(slog.DiscardHandler), Parser: worldParser, AppendableV2: n, ExternalURL: new(url.URL), ResendDelay: resendDelay,
		QueryFunc: func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
			vector, _, err := n.query(ctx, query.Request{Text: text, Start: at.UnixMilli()}, budget.NewPool("", 1).Open())
			return vector, err
		},
		NotifyFunc: func(_ context.Context, expr string, alerts ...*prom.Alert) { n.notify(expr, alerts, 0, nil) },
	})
	path := filepath.Join(n.TempDir(), "rules")
	var g *prom.Group
	for i, beat := range beats {
		if i == 0 || beat.F != beats[i-1].F {
			require.NoError(n, os.WriteFile(path, []byte(editions[int(beat.F)]), 0o600))
			groups, errs := manager.LoadGroups(time.Second, labels.EmptyLabels(), "", nil, false, path)
			require.Empty(n, errs)
			next := slices.Collect(maps.Values(groups))[0]
			for _, r := range next.AlertingRules() {
				r.SetRestored(true)
			}
			if g != nil {
				next.CopyState(g)
			}
			g = next
		}
		g.Eval(n.Context(), timeOf(beat.T))
	}
}

// news returns, for each alert, the different things that Alertmanager has heard of it up to a time.
func (w *world) news(until time.Time) map[string][]string {
	news := map[string][]string{}
	for _, a := range w.heard {
		name, text := a.Labels.String(), fmt.Sprint(a.FiredAt.Unix(), " to ", a.ResolvedAt.Unix())
		if i, known := slices.BinarySearch(news[name], text); !known && !latest(a.FiredAt, a.ResolvedAt).After(until) {
			news[name] = slices.Insert(news[name], i, text)
		}
	}
	return news
}

// Two tenants have the same names for all things. Rules come, go, change and share series, also by restarts, while storms pass.
func TestEditedRulesAreThoseOfPrometheussManager(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		w.hasTenants = true
		tenants, editions := []string{"one", "two"}, map[string][]string{}
		counts := map[string]map[string]int{"one": {}, "two": {}}
		edit := func(name, text string) {
			w.Log(time.Now().Unix(), name, text)
			editions[name] = append(editions[name], text)
			w.save(name+"/rules", "%s", text)
		}
		for _, name := range tenants {
			for of := range 20 {
				period := float64(10 + random.IntN(20))
				for second := -60.0; second < 900; second += 5 {
					at := time.Now().Add(time.Duration(second) * time.Second)
					if of < 4 {
						w.put(at, math.Sin(second/period), "wave", "of", fmt.Sprint(of), tenant.StoredLabel, name)
					} else {
						w.put(at, math.Sin(second/20)-0.3, "wave", "of", fmt.Sprint("storm", of), tenant.StoredLabel, name)
					}
				}
			}
			require.NoError(w, os.Mkdir(filepath.Join(w.dir, name), 0o700))
			edit(name, "groups: [{name: g, interval: 5s, rules: [{record: beat, expr: vector(0)}]}]")
		}
		twin := &world{T: w.T, engine: w.engine, validUntil: map[string]time.Time{}, fired: map[string]int{}}
		w.set(func() { twin.series = maps.Clone(w.series) })
		w.start("a", "b")
		for range 14 {
			time.Sleep(10*time.Second + upTo(random, 40*time.Second))
			name := oneOf(random, tenants...)
			edit(name, randomGroup(random, len(editions[name]), counts[name]))
			if node := oneOf(random, "a", "b", "", ""); node != "" {
				time.Sleep(upTo(random, 6*time.Second))
				w.Log(time.Now().Unix(), "restart", node)
				w.kill(node)
				w.start(node)
			}
		}
		until := time.Now().Add(30 * time.Second)
		time.Sleep(time.Minute)
		w.killAll()

		for _, name := range tenants {
			fakeNode{world: twin, tenant: name}.manage(editions[name], w.points(fmt.Sprintf("beat{%s=%q}", tenant.StoredLabel, name), time.Time{}))
		}
		w.requireSame(twin.recorded(until), w.recorded(until))
		w.requireSame(twin.news(until), w.news(until))
	}, 32, 44, 77)
}

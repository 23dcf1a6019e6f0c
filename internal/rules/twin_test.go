package rules

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	prom "github.com/prometheus/prometheus/rules"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/query"
)

// The rules read waves, so the set of series changes all the time. Two of them share a metric, and two a name.
const twinRules = `groups: [{name: g, interval: %ds, query_offset: %ds, rules: [
	{record: high, expr: 'wave > 0.5'},
	{record: shared, expr: 'wave{of="0"} > 0'},
	{record: shared, expr: 'wave{of="1"} > 0'},
	{alert: High, expr: high, for: 20s, labels: {team: '{{ $labels.team }}'}, annotations: {a: '{{ $labels }} is {{ $value }}'}},
	{alert: Kept, expr: 'wave > 0.8', keep_firing_for: 31s, annotations: {a: '{{ range query "vector(time())" }}{{ .Value }}{{ end }}'}},
	{alert: Kept, expr: 'label_replace(wave < -0.5, "of", "low$1", "of", "(.*)")'},
	{record: active, expr: 'count by (alertstate) (ALERTS)'}]}]`

// unbroken evaluates the rules as one Prometheus that never stops, with its library, over a copy of the waves. It has no alerts before it has loaded them.
func (w *world) unbroken(waves promql.Matrix, times []promql.FPoint, offset time.Duration, loaded time.Time) *world {
	twin := &world{T: w.T, engine: w.engine, series: map[string]*promql.Series{}, validUntil: map[string]time.Time{}, fired: map[string]int{}}
	for _, s := range waves {
		twin.series[s.Metric.String()] = &s
	}
	n := fakeNode{world: twin}
	ask := func(ctx context.Context, text string, at time.Time) (promql.Vector, error) {
		account := budget.NewPool("", 1).Open()
		vector, _, err := n.query(ctx, query.Request{Text: text, Start: at.UnixMilli()}, account)
		return vector, err
	}
	manager := prom.NewManager(&prom.ManagerOptions{Logger: slog.New(slog.DiscardHandler), Parser: parser.NewParser(parser.Options{})})
	groups, errs := manager.LoadGroups(time.Second, labels.EmptyLabels(), "", nil, false, filepath.Join(w.dir, "rules"))
	require.Empty(w, errs)
	rules := slices.Collect(maps.Values(groups))[0].Rules()
	previous := make([]promql.Vector, len(rules))
	for _, p := range times {
		at := timeOf(p.T).Add(offset)
		for i, r := range rules {
			alerting, _ := r.(*prom.AlertingRule)
			if alerting != nil && at.Before(loaded) {
				continue
			} else if alerting != nil {
				alerting.SetRestored(true)
			}
			result, err := r.Eval(w.Context(), offset, at, ask, new(url.URL), 0)
			require.NoError(w, err)
			for _, s := range result {
				require.NoError(w, twin.store(s))
			}
			for _, s := range previous[i] { // A marker yields to a sample.
				require.NoError(w, twin.store(promql.Sample{Metric: s.Metric, T: p.T, F: math.Float64frombits(value.StaleNaN)}))
			}
			if previous[i] = result; alerting != nil {
				alerting.ForEachActiveAlert(func(a *prom.Alert) {
					if a.FiredAt.Equal(at) || a.ResolvedAt.Equal(at) && !a.FiredAt.IsZero() {
						twin.heard = append(twin.heard, *a)
					}
				})
			}
		}
	}
	return twin
}

// changes returns, for each alert, when Alertmanager took it to begin and to end, and with what annotations it ended.
func (w *world) changes(until time.Time) map[string][]string {
	changes, firing := map[string][]string{}, map[string]bool{}
	for _, a := range w.heard {
		switch name := a.Labels.String(); {
		case a.FiredAt.After(until) || a.ResolvedAt.After(until) || firing[name] == a.ResolvedAt.IsZero():
		case firing[name]:
			changes[name], firing[name] = append(changes[name], fmt.Sprint("until ", a.ResolvedAt.Unix(), a.Annotations)), false
		default:
			changes[name], firing[name] = append(changes[name], fmt.Sprint("from ", a.FiredAt.Unix())), true
		}
	}
	return changes
}

// recorded returns each series' samples up to a time. A marker after a marker changes nothing, and is left out.
func (w *world) recorded(until time.Time) map[string][]string {
	all := map[string][]string{}
	for _, s := range w.selected(0, until.UnixMilli(), labels.Selector{labels.MustNewMatcher(labels.MatchRegexp, "__name__", "high|shared|active|ALERTS.*")}) {
		for i, p := range s.Floats {
			if !value.IsStaleNaN(p.F) || i > 0 && !value.IsStaleNaN(s.Floats[i-1].F) {
				all[s.Metric.String()] = append(all[s.Metric.String()], fmt.Sprint(p))
			}
		}
	}
	return all
}

// requireSame is require.Equal with a short message.
func (w *world) requireSame(want, got map[string][]string) {
	w.Helper()
	require.ElementsMatch(w, slices.Collect(maps.Keys(want)), slices.Collect(maps.Keys(got)))
	for name, a := range want {
		b := got[name]
		for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
			a, b = a[1:], b[1:]
		}
		require.Equal(w, a[:min(len(a), 3)], b[:min(len(b), 3)], name)
	}
}

func TestRulesAreThoseOfOnePrometheusThatNeverStopped(t *testing.T) {
	tell(t, func(w *world, random *rand.Rand) {
		interval, offset := oneOf(random, 3, 5, 15), oneOf(random, 0, 0, 7)
		for of := range 4 {
			for second := -60.0; second < 1800; second++ {
				w.put(time.Now().Add(time.Duration(second)*time.Second), math.Sin(second/float64(17+5*of)), "wave", "of", fmt.Sprint(of))
			}
		}
		waves, began := w.selected(0, math.MaxInt64-1, nil), time.Now()
		w.save("rules", strings.Replace(twinRules, "rules: [", "rules: [{record: beat, expr: vector(1)},", 1), interval, offset)
		// A write takes time, so that a node can stop between any two.
		var writes atomic.Int64
		w.before = func(string, promql.Vector) error {
			time.Sleep(time.Duration(writes.Add(1)%7) * 30 * time.Millisecond)
			return nil
		}
		nodes, quorum := []string{"a", "b", "c"}, true
		w.start(nodes...)
		time.Sleep(30 * time.Second)
		for range 14 {
			switch node, event := oneOf(random, nodes...), random.IntN(9); {
			case event < 2:
				quorum = !quorum
				w.setQuorum(quorum)
				w.Log(time.Now().Unix(), "quorum", quorum)
			case event == 2:
				w.Log(time.Now().Unix(), "kill all, and later start", node)
				w.killAll()
				time.Sleep(upTo(random, 30*time.Second))
				w.start(node)
			case w.ruler(node) == nil:
				w.Log(time.Now().Unix(), "start", node)
				w.start(node)
			case event == 3 && quorum:
				w.Log(time.Now().Unix(), "split")
				w.set(func() { w.split = true })
				time.Sleep(upTo(random, time.Minute))
				w.set(func() { w.split = false })
			case event < 6:
				d := upTo(random, 40*time.Second)
				w.Log(time.Now().Unix(), "pause", node, d)
				w.pause(node, d)
				time.Sleep(d)
			case len(w.rulers) > 1:
				w.Log(time.Now().Unix(), "kill", node)
				w.kill(node)
			}
			time.Sleep(upTo(random, time.Minute>>random.IntN(5)))
		}
		w.setQuorum(true)
		for time.Sleep(3 * time.Minute); w.behind("beat") > 25*time.Second && time.Since(began) < 30*time.Minute; {
			time.Sleep(time.Second)
		}
		w.killAll()

		until, beats := time.Now().Add(-time.Minute), w.points("beat", time.Time{})
		require.Less(w, w.behind("beat"), 30*time.Second)
		for i := range beats[1:] {
			require.EqualValues(w, 1000*interval, beats[i+1].T-beats[i].T, "after %d", beats[i].T)
		}
		twin := w.unbroken(waves, beats, time.Duration(offset)*time.Second, began)
		w.requireSame(twin.recorded(until), w.recorded(until))
		w.requireSame(twin.changes(until), w.changes(until))
	})
}

package overrides

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
)

const day = 24 * time.Hour

// A world has query nodes, each with a file of its own, and their cluster's settings.
type world struct {
	t     *testing.T
	files map[string]*File

	mu       sync.Mutex
	settings settings.Settings
}

func newWorld(t *testing.T, nodes ...string) *world {
	w := &world{t: t, files: map[string]*File{}, settings: settings.Defaults()}
	w.settings.Version, w.settings.ClusterVersion = 1, version.V4
	for _, node := range nodes {
		dir := t.TempDir()
		c := Config{Path: filepath.Join(dir, "file"), CopyPath: filepath.Join(dir, "copy"), HasTenants: true, Settings: w.current, Logger: slog.New(slog.DiscardHandler)}
		require.NoError(t, os.WriteFile(c.Path, []byte(noOverrides), 0o600))
		f, err := Open(c)
		require.NoError(t, err)
		w.files[node] = f
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, node := range nodes {
		running.Go(func() { w.files[node].Follow(t.Context(), w.seenBy(node), w.grant) })
	}
	return w
}

// others are some query nodes. One that is nil does not answer.
type others map[string]*File

func (w *world) seenBy(node string) others {
	all := maps.Clone(w.files)
	delete(all, node)
	return all
}

func (o others) OtherQueryNodes() []string { return slices.Collect(maps.Keys(o)) }

func (o others) CallQueryNode(ctx context.Context, node, _ string, request []byte) ([]byte, error) {
	if o[node] == nil {
		return nil, errors.New("no answer")
	}
	return o[node].ServeStatement(ctx, request)
}

func (w *world) current() settings.Settings {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.settings
}

func (w *world) grant(_ context.Context, wish settings.Wish) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	next, _, err := w.settings.Decide(w.settings, wish, time.Now())
	if next != w.settings {
		w.settings = next
		w.settings.Version++
	}
	return err
}

func (w *world) command(keep time.Duration, through string) {
	files := w.files[through].Survey(w.t.Context(), w.seenBy(through), "")
	require.NoError(w.t, w.grant(w.t.Context(), settings.Wish{Change: retention.Change{Tenants: map[string]time.Duration{"a": keep}}, Files: files}))
}

func (w *world) write(text string, nodes ...string) {
	for _, node := range nodes {
		require.NoError(w.t, os.WriteFile(w.files[node].config.Path, []byte(text), 0o600))
	}
	time.Sleep(Period + 2*sharePeriod + time.Second/3)
}

func keeping(keep string) string {
	return "overrides: {a: {compactor_blocks_retention_period: " + keep + "}}"
}

func TestABadFileChangesNothingEvenAcrossARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "q")
		f, flags := w.files["q"], budget.Limits{Series: 100, Result: 100}
		both, err := tenant.Parse("a|b", "")
		require.NoError(t, err)
		w.write("overrides: {a: {max_fetched_series_per_query: 7, max_result_size: 1KiB}}", "q")
		want := budget.Limits{Series: 7, Result: 100}
		require.Equal(t, want, f.Budgets(both, flags))

		w.write("overrides: {a: {max_fetched_series_per_query: 8}, b: {nonsense: 1}}", "q")
		restarted, err := Open(f.config)
		require.NoError(t, err)
		for _, f := range []*File{f, restarted} {
			require.Equal(t, want, f.Budgets(both, flags))
			require.Contains(t, string(f.Text()), "nonsense is not supported")
		}
		require.NoError(t, os.Remove(f.config.CopyPath))
		_, err = Open(f.config)
		require.ErrorContains(t, err, "nonsense is not supported")

		w.write("", "q")
		require.Equal(t, want, f.Budgets(both, flags))
		_, err = Open(f.config)
		require.ErrorIs(t, err, errEmpty)
		require.NoError(t, os.WriteFile(f.config.CopyPath, nil, 0o600))
		_, err = Open(f.config)
		require.NoError(t, err, "release 0.4.0 may have run on an empty file")
		w.write("overrides: {}", "q")
		require.Equal(t, flags, f.Budgets(both, flags))
		require.NotContains(t, string(f.Text()), "#")
	})
}

func TestARestartedNodeTakesItsFileOnlyOnceItKnowsTheLateWindow(t *testing.T) {
	for keep, want := range map[string]string{"13m": "400d", "1y": "1y"} {
		bubble.Test(t, func(t *testing.T) {
			w := newWorld(t, "q")
			w.write(keeping("400d"), "q")
			config, hears := w.files["q"].config, time.Now().Add(time.Minute)
			config.Path = filepath.Join(t.TempDir(), "file")
			config.Settings = func() (s settings.Settings) {
				if time.Now().After(hears) {
					s = w.current()
				}
				return s
			}
			require.NoError(t, os.WriteFile(config.Path, []byte(keeping(keep)), 0o600))
			f, err := Open(config)
			require.NoError(t, err)
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			running.Go(func() { f.Follow(t.Context(), others{}, w.grant) })
			time.Sleep(time.Minute)
			require.Error(t, f.Ready())
			require.Contains(t, string(f.Text()), "400d")

			time.Sleep(time.Second)
			require.NoError(t, f.Ready())
			require.Equal(t, want != keep, strings.Contains(string(f.Text()), "The file is refused"))
			require.Contains(t, string(f.Text()), "period: "+want)
			saved, err := os.ReadFile(config.CopyPath)
			require.NoError(t, err)
			require.Equal(t, keeping(want), string(saved))
		})
	}
}

func TestACopyThatFailsIsWrittenLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "q")
		path := w.files["q"].config.CopyPath
		require.NoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
		w.write(keeping("400d"), "q")
		require.NoError(t, os.Remove(path))
		w.write("bad", "q")
		saved, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, keeping("400d"), string(saved))
	})
}

func TestNoOneNodesFileShortensARetention(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "p", "q")
		requireKept := func(want time.Duration) {
			t.Helper()
			s := w.current()
			require.Equal(t, want, s.Retentions.Policy().OfTenant("a", s.Retention))
			time.Sleep(time.Minute)
			require.Equal(t, s, w.current(), "the nodes do not take turns")
		}
		w.write(keeping("1d"), "p")
		requireKept(30 * day)
		require.Contains(t, string(w.files["p"].Text()), "The retention of a is not the file's yet")
		w.write(keeping("1d"), "q")
		requireKept(day)
		w.write(keeping("90d"), "q")
		requireKept(90 * day)
		w.write("overrides: {}", "q")
		requireKept(90 * day)
		w.write("bad", "p")
		w.write(keeping("1d"), "q")
		requireKept(90 * day) // though the last good file of p agrees
		w.write("overrides: {}", "p", "q")
		requireKept(90 * day)
		require.Contains(t, w.files["p"].PendingRetentions()[0], "has left this node's overrides, so it stays at 90d")
		w.command(0, "p")
		requireKept(30 * day)
		require.Equal(t, settings.Retentions{}, w.current().Retentions)

		w.command(5*day, "p")
		w.write(keeping("1y"), "q")
		requireKept(5 * day)
		w.command(0, "p")
		requireKept(365 * day)
	})
}

func TestANodeThatIsSilentOrHasNoFileAgreesToNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "p", "q")
		w.write(keeping("3h"), "p", "q")
		flagless, err := Open(Config{Settings: w.current})
		require.NoError(t, err)
		require.NotEmpty(t, w.files["p"].Survey(t.Context(), others{"q": w.files["q"]}, "").Agreed)
		for _, third := range []*File{nil, flagless} {
			require.Empty(t, w.files["p"].Survey(t.Context(), others{"q": w.files["q"], "r": third}, "").Agreed)
		}
		metrics := make(chan prometheus.Metric, 1)
		flagless.Collect(metrics)
		require.Len(t, metrics, 1, "its hash differs")
	})
}

func TestTheFileOfALoneNodeOnlyLengthensARetention(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "q")
		for _, step := range []struct{ file, kept, advice string }{
			{"a: {compactor_blocks_retention_period: 1d}", "30d", "1d"},
			{"a: {compactor_blocks_retention_period: 30d}", "30d", ""},
			{"a: {compactor_blocks_retention_period: 90d}", "90d", ""},
			{"a: {compactor_blocks_retention_period: 60d}", "90d", "60d"},
			{"", "90d", "default"},
		} {
			w.write("overrides: {"+step.file+"}", "q")
			s, text := w.current(), string(w.files["q"].Text())
			require.Equal(t, step.kept, model.Duration(s.Retentions.Policy().OfTenant("a", s.Retention)).String(), step.file)
			require.Equal(t, step.advice != "", strings.Contains(text, "`fanout settings --tenant a --retention "+step.advice), text)
		}
		w.command(0, "q")
		require.NotContains(t, string(w.files["q"].Text()), "#", "the advice has been taken")
	})
}

func TestASurveyFindsTheOverridesThatARenamingWouldDetach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "p", "q")
		for entries, detached := range map[string]string{
			"anonymous: {drop_labels: [id]}":                                                                  "q",
			"anonymous: {drop_labels: [id]}, a: {max_total_query_length: 1d}":                                 "q",
			"anonymous: {drop_labels: [id]}, a: {drop_labels: [id, pod]}":                                     "",
			"anonymous: {compactor_blocks_retention_period: 1y}, a: {compactor_blocks_retention_period: 90d}": "q",
			"anonymous: {}, b: {drop_labels: [id]}":                                                           "",
		} {
			require.NoError(t, os.WriteFile(w.files["q"].config.Path, []byte("overrides: {"+entries+"}"), 0o600))
			require.Equal(t, detached, w.files["p"].Survey(t.Context(), w.seenBy("p"), "a").Detached, entries)
		}
	})
}

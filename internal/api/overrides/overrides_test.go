package overrides

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/version"
)

func mustParse(t *testing.T, text string) *Overrides {
	o, err := Parse([]byte(text))
	require.NoError(t, err)
	return o
}

func TestTheManualsFileMeansTheSameHoweverItIsSaved(t *testing.T) {
	page, err := os.ReadFile("../../../docs/overrides.md")
	require.NoError(t, err)
	text := strings.Split(strings.Split(string(page), "```yaml\n")[1], "```")[0]
	want := string(mustParse(t, text).Text())
	require.Contains(t, want, "max_global_series_per_user: 2000000")
	for _, saved := range []string{
		want, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"), "---\n" + text + "---\n",
		strings.NewReplacer("2000000", "2e6", "150000", "150_000", "500000", `"500k"`, "90d", "2160h").Replace(text),
	} {
		require.Equal(t, want, string(mustParse(t, saved).Text()))
	}
	shared := mustParse(t, "overrides:\n  a: &small {ingestion_rate: 5}\n  12: {<<: *small, ingestion_burst_size: 7}\n  c:\n")
	require.EqualValues(t, 5, *shared.Of("12").SampleRate)
	require.Empty(t, mustParse(t, "# nothing yet\n").Tenants)
}

func TestBadFilesSayWhy(t *testing.T) {
	of := func(keys string) string { return "overrides:\n  a: {" + keys + "}" }
	for text, want := range map[string]string{
		"ingester_limits: {}":                                         "line 1: the key ingester_limits is not supported",
		of("max_label_names_per_series: 3"):                           "line 2: the key max_label_names_per_series is not supported",
		of("metric_relabel_configs: [{action: drop, regexp: x}]"):     "the key regexp is not supported",
		of("blocked_queries: [{pattern: up, minimum_step_size: 1m}]"): "the key minimum_step_size is not supported",
		of("ingestion_rate: -1"):                                      "line 2",
		of("ingestion_rate: [1]"):                                     "a single value",
		of("ingestion_rate: 1, ingestion_rate: 2"):                    "already defined",
		of("compactor_blocks_retention_period: 30"):                   "line 2",
		of("compactor_blocks_retention_period: 0s"):                   "100y",
		of("metric_relabel_configs: [{action: replace}]"):             "tenant a: metric_relabel_configs: entry 1",
		of("metric_relabel_configs: [null]"):                          "entry 1 is empty",
		of("metric_relabel_configs: [{action: drop, regex: '('}]"):    "missing closing )",
		of("drop_labels: [__name__]"):                                 "cannot be dropped",
		of("drop_labels: ['a,b']"):                                    "one label in each entry",
		of("blocked_queries: [{regex: true}]"):                        "needs a pattern",
		of("blocked_queries: [{pattern: '.*costly.*'}]"):              "no regex: true",
		of("blocked_queries: [{pattern: 'a)|(b', regex: true}]"):      "entry 1",
		"overrides: {a/b: {}}":                                        "not the name of a tenant",
		"overrides: {'*': {}}":                                        "--all-tenants",
		of("") + "\n---\n" + of(""):                                   "more than one document",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, want, text)
	}
	require.ErrorContains(t, mustParse(t, of("ingestion_rate: 1")).Check(false, 0), "need --tenants")
	require.ErrorContains(t, mustParse(t, of("compactor_blocks_retention_period: 1h")).Check(true, 2*time.Hour), "at least --late-window")
}

func TestABlockMatchesAllThatItGives(t *testing.T) {
	a := mustParse(t, `
overrides:
  a:
    max_total_query_length: 1d
    blocked_queries:
      - {pattern: "sum by(job)(x{b='2',a='1'})\n", reason: too wide}
      - {pattern: '.*\[30d\].*', regex: true}
      - {dashboard: wall}
      - {dashboard: lobby, pattern: up}
`).Of("a")
	for r, blocked := range map[Read]bool{
		{Query: `sum(x{a="1", b="2"}) by (job) # hello`}: true,
		{Query: `sum(x{a="1"}) by (job)`}:                false,
		{Query: "rate(\nx[30d])"}:                        true,
		{Query: "rate(x[720h])"}:                         true,
		{Query: "rate(x[3d]"}:                            false,
		{Dashboard: "wall"}:                              true,
		{Dashboard: "lobby"}:                             false,
		{Dashboard: "lobby", Query: "up"}:                true,
		{Query: "up", Length: 24 * time.Hour}:            false,
	} {
		require.Equal(t, blocked, a.Refusal(r) != nil, "%+v", r)
	}
	require.ErrorContains(t, a.Refusal(Read{Query: `sum by (job) (x{a="1",b="2"})`}), "too wide")
	require.ErrorContains(t, a.Refusal(Read{Query: "up", Length: 25 * time.Hour}), "max_total_query_length is 1d")
}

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
		require.NoError(t, os.WriteFile(c.Path, nil, 0o600))
		f, err := Open(c)
		require.NoError(t, err)
		w.files[node] = f
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, node := range nodes {
		others := append(append([]string{}, nodes[:i]...), nodes[i+1:]...)
		running.Go(func() { w.files[node].Follow(t.Context(), Cluster{func() []string { return others }, w.call, w.edit}) })
	}
	return w
}

func (w *world) current() settings.Settings {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.settings
}

func (w *world) call(ctx context.Context, node, _ string, request []byte) ([]byte, error) {
	return w.files[node].ServeRetentions(ctx, request)
}

func (w *world) edit(_ context.Context, edit func(settings.Settings) settings.Settings) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if next := edit(w.settings); next != w.settings {
		w.settings = next
		w.settings.Version++
	}
	return w.settings.Validate()
}

func (w *world) write(text string, nodes ...string) {
	for _, node := range nodes {
		require.NoError(w.t, os.WriteFile(w.files[node].config.Path, []byte(text), 0o600))
	}
	time.Sleep(Period + 2*sharePeriod + time.Second/3)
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
		w.write("overrides: {}", "q")
		require.Equal(t, flags, f.Budgets(both, flags))
		require.NotContains(t, string(f.Text()), "#")
	})
}

func TestNoOneNodesFileShortensARetention(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		w := newWorld(t, "p", "q")
		file := func(keep string) string { return "overrides: {a: {compactor_blocks_retention_period: " + keep + "}}" }
		requireKept := func(want time.Duration) {
			t.Helper()
			s := w.current()
			require.Equal(t, want, s.Retentions.Policy().OfTenant("a", s.Retention))
			time.Sleep(time.Minute)
			require.Equal(t, s, w.current(), "the nodes do not take turns")
		}
		w.write(file("1d"), "p")
		requireKept(30 * day)
		require.Contains(t, string(w.files["p"].Text()), "The retention of a is not the file's yet")
		w.write(file("1d"), "q")
		requireKept(day)
		w.write(file("90d"), "q")
		requireKept(90 * day)
		w.write("overrides: {}", "q")
		requireKept(90 * day)
		w.write("overrides: {}", "p")
		requireKept(30 * day)
		require.Equal(t, settings.Retentions{}, w.current().Retentions)

		require.NoError(t, w.edit(t.Context(), func(s settings.Settings) settings.Settings {
			s.Retentions = s.Retentions.WithPolicy(retention.Policy{Tenants: map[string]time.Duration{"a": 5 * day}})
			return s
		}))
		w.write(file("1y"), "p", "q")
		requireKept(5 * day)
	})
	s, own := settings.Defaults(), map[string]time.Duration{"a": 3 * time.Hour}
	require.Equal(t, s, agreed(s, own, []map[string]time.Duration{own, nil}), "a node that does not answer has not agreed")
}

func TestTheFileOfALoneNodeOnlyLengthensARetention(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "q")
		for _, step := range []struct{ file, kept, advice string }{
			{"a: {compactor_blocks_retention_period: 1d}", "30d", "1d"},
			{"a: {compactor_blocks_retention_period: 30d}", "30d", ""},
			{"a: {compactor_blocks_retention_period: 90d}", "90d", ""},
			{"a: {compactor_blocks_retention_period: 60d}", "90d", "60d"},
			{"", "90d", "30d"},
		} {
			w.write("overrides: {"+step.file+"}", "q")
			s, text := w.current(), string(w.files["q"].Text())
			require.Equal(t, step.kept, model.Duration(s.Retentions.Policy().OfTenant("a", s.Retention)).String(), step.file)
			require.Equal(t, step.advice != "", strings.Contains(text, "`fanout settings --tenant a --retention "+step.advice), text)
		}
		require.NoError(t, w.edit(t.Context(), func(s settings.Settings) settings.Settings {
			policy := s.Retentions.Policy()
			policy.Tenants = map[string]time.Duration{"a": s.Retention}
			s.Retentions = s.Retentions.WithPolicy(policy)
			return s
		}))
		require.NotContains(t, string(w.files["q"].Text()), "#", "the advice has been taken")
	})
}

package overrides

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	require.Empty(t, mustParse(t, "# nothing yet\noverrides: {}\n").Tenants)
}

func TestBadFilesSayWhy(t *testing.T) {
	of := func(keys string) string { return "overrides:\n  a: {" + keys + "}" }
	for text, want := range map[string]string{
		"":                                  "it is empty",
		"# nothing yet\n":                   "it is empty",
		"overrides:\n":                      "it is empty",
		"ingester_limits: {}":               "line 1: the key ingester_limits is not supported",
		of("max_label_names_per_series: 3"): "line 2: the key max_label_names_per_series is not supported",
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

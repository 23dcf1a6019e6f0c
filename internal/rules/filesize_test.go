package rules

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/test/known"
)

// loaded returns what a node with so large a pool makes of some files.
func loaded(t *testing.T, memory int64, texts ...string) *ruleSet {
	dir := t.TempDir()
	for i, text := range texts {
		require.NoError(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), []byte(text), 0o600))
	}
	f := files{patterns: []string{dir + "/*"}, memory: memory, parser: parser.NewParser(parser.Options{}), logger: slog.New(slog.DiscardHandler)}
	return f.loadIfChanged()
}

// repeated is a file that has one rule so many times.
func repeated(times int, annotation string) string {
	return fmt.Sprintf(`groups: [{name: g, rules: [&r {alert: A, expr: absent(vector(1)), annotations: {a: %q}}%s]}]`, annotation, strings.Repeat(", *r", times-1))
}

// BU4.
func TestARuleFileThatCannotFitIsRefused(t *testing.T) {
	const memory, tooLarge = 4 << 20, "comes to over 2.0 MiB"
	long, nested := strings.Repeat("x", 100_000), "a0: &a0 [x]\n"
	for i := range 100 {
		nested += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
	}
	for name, c := range map[string]struct{ text, want string }{
		"aliases of a rule":   {repeated(50, long), tooLarge},
		"merges":              {`groups: [{name: g, rules: [&r {alert: A, expr: up, labels: {a: ` + long + `}}` + strings.Repeat(", {<<: *r}", 50) + `]}]`, tooLarge},
		"a group's labels":    {`groups: [{name: g, labels: {a: ` + long + `}, rules: [` + strings.Repeat("{record: a, expr: up},", 50) + `]}]`, tooLarge},
		"aliases of aliases":  {nested, tooLarge},
		"a long file":         {"#" + strings.Repeat(long, 50), tooLarge},
		"a long template":     {repeated(1, strings.Repeat("{{if 1}}", 2000)+strings.Repeat("{{end}}", 2000)), "line 1: the template is over 16 KiB"},
		"an anchor in itself": {`groups: [&g {name: g, <<: *g}]`, "contains itself"},
	} {
		t.Run(name, func(t *testing.T) {
			set := loaded(t, memory, c.text, repeated(2, long))
			require.Len(t, set.refused, 1)
			require.ErrorContains(t, set.refused[0], c.want)
			require.Len(t, set.specs, 1)
		})
	}
}

// A tenth of 25,000 rules, for a tenth of the pool of a node of 128 MiB.
func TestALargeOrdinaryRuleFileIsLoaded(t *testing.T) {
	var text strings.Builder
	text.WriteString(`groups:
- name: g
  labels: {team: storage, region: europe-west}
  rules:
  - &first
    alert: Errors
    expr: up == 0
    for: 5m
    labels: {severity: page}
    annotations:
      summary: '{{ $labels.job }} fails {{ $value | humanizePercentage }} of its requests'
      runbook: https://example.com/runbooks/errors
`)
	for i := range 2500 {
		fmt.Fprintf(&text, "  - {<<: *first, expr: 'sum(rate(errors_total{job=\"%d\"}[5m])) / sum(rate(requests_total{job=\"%[1]d\"}[5m])) > 0.01'}\n", i)
	}
	set := loaded(t, 64<<20/10, text.String())
	require.Empty(t, set.refused)
	require.Len(t, set.specs, 1)
}

func TestKnownRuleFilesAreBoundedTogether(t *testing.T) {
	const memory, length = 4 << 20, 100_000
	text, size := repeated(15, strings.Repeat("x", length)), 0
	for _, s := range loaded(t, memory, text, text, text, text, text, text).specs {
		size += len(s.Rules) * length
	}
	known.Bug(t, "BU4", func(t known.T) { require.Less(t, size, 2*memory) })
}

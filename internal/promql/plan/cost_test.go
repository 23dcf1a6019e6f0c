package plan

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

func nested(form, inner string, times int) string {
	before, after, _ := strings.Cut(form, "%s")
	return strings.Repeat(before, times) + inner + strings.Repeat(after, times)
}

func joined(form, separator string, count int) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = fmt.Sprintf(form, i*7919)
	}
	return strings.Join(parts, separator)
}

func TestWhatIsTooCostlyToPlanOrToMatchIsRefused(t *testing.T) {
	matching := func(pattern string) string { return "x{a=~`" + pattern + "`}" }
	replacing := func(pattern string) string { return "label_replace(x, 'a', '$1', 'b', `" + pattern + "`)" }
	class := func(first, runes int) (members string) {
		for i := range runes {
			members += string(rune(0x20000 + 2*(first+i)))
		}
		return "[" + members + "]"
	}
	var optional string
	for i := range 400 {
		optional += strings.Trim(class(i, 1), "[]") + "?"
	}
	hosts := joined(`host-%d\.example`, "|", 4000)
	for _, c := range []struct{ text, refusal string }{
		{nested("sum(x * on () group_left %s)", matching(strings.Repeat("x", 100_000)), 200), "too deeply for its length"},
		{nested("(%s) * on () group_right x", matching(strings.Repeat("x", 100_000)), 200), "too deeply for its length"},
		{matching("(?i)" + strings.Repeat("[B-\U0001e942]", 250)), "too large"},
		{matching("(?s)(?mi:" + strings.Repeat(`[B-\x{1e942}]`, 250) + ")"), "too large"},
		{matching(strings.Repeat(`\S`, 500)), "too large"},
		{matching(strings.Repeat("[ab]", 8) + strings.Repeat("c(d)", 2000)), "too large"},
		{matching(joined("%dx[a-p][a-p]", "|", 1000)), "too large"},
		{matching(joined("%dx[a-p][a-p].*", "|", 1000)), "too large"},
		{matching(class(0, 5000) + "{900}"), "too large"},
		{replacing(strings.Repeat("()", 20) + strings.Repeat(`\b`, 900) + class(0, 5000)), "too large"},
		{strings.Repeat(matching(optional)+" + ", 12) + "1", "too large"},
		{matching(nested("(?:%sb*)", strings.Repeat("a*", 12_000), 900)), "too large"},
		{matching(nested(`(?:[])]\)%sb*)`, strings.Repeat("a*", 12_000), 900)), "too large"},
		{matching(nested(`(?:\Q)\E%sb*)`, strings.Repeat("a*", 12_000), 900)), "too large"},
		{matching("[" + strings.Repeat("[:a", 20_000) + "]"), "too large"},
		{replacing(strings.Repeat("(a?)", 1000)), "too many groups"},
		{"x offset 0.0005 + " + replacing(strings.Repeat("(a?)", 1000)), "too many groups"},

		{nested("sum(%s)", "x", 990), ""},

		// Dashboards send these.
		{nested("sum(x * on () group_left %s)", matching("("+hosts+")"), 10), ""},
		{matching(`(?i)^(` + hosts + `)-[a-z]+-[^/]+$`), ""},
		{matching(joined(`pod-%d-[a-z0-9]+-[a-z0-9]+`, "|", 1000)), ""},
		{matching(joined(`/api/%d/[^/]+`, "|", 10)), ""},
		{matching(joined(`(node-%d \(old\))`, "|", 4000)), ""},
		{matching(`[[:alpha:]]{1,63}\pL{1,32}(` + hosts + `)`), ""},
		{matching(joined(`host-%d-[a-c][0-9]`, "|", 4000)), ""},
		{matching(joined(`host-%d-\w\w\d`, "|", 4000)), ""},
		{matching(`[\pL\pN_]{1,63}`), ""},
		{strings.Repeat(matching("("+joined(`%x`, "|", 200)+").*")+" + ", 100) + "1", ""},
		{replacing("(" + hosts + "):(.*)"), ""},
		{joined(`sum(rate(x{job="%d"}[5m]))`, " or ", 400), ""},
	} {
		if _, err := New(c.text, 0, 0, 0, Options{}); c.refusal == "" {
			require.NoError(t, err, "%.60s", c.text)
		} else {
			require.ErrorContains(t, err, c.refusal, "%.60s", c.text)
		}
	}
}

// Each once took over ten seconds. The limit is a hundred times what they take, for a busy machine.
func TestPlanningAndDecodingAreQuick(t *testing.T) {
	for _, text := range []string{
		"sum by (" + joined("l%d", ",", 3400) + ") (" + nested("abs(%s)", "x", 990) + ")",
		"histogram_count(" + strings.Repeat("x+", 990) + "x)",
	} {
		began := time.Now()
		p, err := New(text, 0, 0, 0, Options{})
		require.NoError(t, err)
		var e wire.Encoder
		NewFragment(p.Root.Program(p.Lookback), p.Grid, nil).Encode(&e)
		_, err = DecodeFragment(e.B)
		require.NoError(t, err)
		require.Less(t, time.Since(began), 10*time.Second, "%.20s", text)
	}
}

func TestARuleWithManyMatchersIsPrintedOnlyAFewTimes(t *testing.T) {
	text := "sum(x{" + joined(`l%d="v"`, ",", 500) + "})"
	p, err := New(text, 0, 0, 0, Options{})
	require.NoError(t, err)
	printed := 0
	for _, v := range p.Variants(p.Root) {
		printed += len(v.Template)
	}
	require.Positive(t, printed)
	require.Less(t, printed, BytesPerChar/8*len(text))
}

package plan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDepth(t *testing.T) {
	for text, depth := range map[string]int{
		`up`:                            0,
		`x{a="(((---"} # (((`:           0,
		`sum by (job) (rate(x[5m]))`:    3,
		`a or b and c`:                  2,
		`(a+b+c) * (a+b+c)`:             4,
		`((a)) + b + c`:                 4,
		`a[1m:][1m:][1m:]`:              3,
		`(((-`:                          4,
		`a))`:                           0,
		strings.Repeat("-", mostTokens): mostTokens,
	} {
		require.Equal(t, depth, Depth(text), "%.40s", text)
	}
}

func TestTextIsMeasuredBeforeItIsParsed(t *testing.T) {
	matching := func(pattern string) string { return "x{a=~`" + pattern + "`}" }
	for text, refusal := range map[string]string{
		matching(strings.Repeat(`host-1234\.example:9100|`, 5000)): "",
		matching(`[0-9a-f]{64}|\pL+|.{1,1000}`):                    "",
		matching(strings.Repeat(`a{1000}`, 5)):                     "too large",
		matching(strings.Repeat(`(ab{30}){30}`, 5)):                "too large",
		matching(strings.Repeat(`\pL`, 100)):                       "too large",
		`x{a=~"` + strings.Repeat(`a\x7b1000}`, 5) + `"}`:          "too large",
		matching(strings.Repeat("a", LongestText)):                 "KiB long",
		strings.Repeat("-", 2*mostTokens) + "1":                    "tokens",
	} {
		if _, err := New(text, 0, 0, 0, Options{}); refusal == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, refusal, text[:20])
		}
	}
	_, err := AllFeatures.Parser().ParseMetricSelectors(strings.Split(strings.Repeat(matching("a{1000}")+" ", 5), " "))
	require.ErrorContains(t, err, "too large")
}

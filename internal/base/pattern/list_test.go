package pattern

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestAListMatchesWhatItsExpressionDoes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	text := func(most int, pieces ...string) (s string) {
		for range r.IntN(most + 1) {
			s += pieces[r.IntN(len(pieces))]
		}
		return s
	}
	lists := 0
	for range 20_000 {
		expr := text(6, "a", "a", "b", "é", "|", "|", `\`, `\.`, `\\`, `\|`, `\-`, `\d`, ".", "(", ")", "?:", "\n", "\xff", "\uFFFD", "$")
		if r.IntN(2) == 0 {
			expr = "(" + expr + ")"
		}
		if !IsList(expr) {
			continue
		}
		lists++
		re := regexp.MustCompile(anchored(expr))
		m := Matcher{Matcher: &labels.Matcher{Type: labels.MatchRegexp + labels.MatchType(r.IntN(2)), Value: expr}}
		values := append([]string{"", expr}, m.Values()...)
		for range 10 {
			values = append(values, text(2, "a", "b", ".", `\`, "|", "-", "\xff"))
		}
		for _, value := range values {
			got, err := m.Match(nil, value)
			require.NoError(t, err)
			require.Equal(t, re.MatchString(value) == (m.Type == labels.MatchRegexp), got, "%v on %q", m.Matcher, value)
		}
	}
	require.Greater(t, lists, 1000)
}

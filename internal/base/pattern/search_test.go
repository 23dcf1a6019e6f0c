package pattern

import (
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASearcherFindsWhatTheLibraryFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(parts ...string) (text string) {
		for range random.IntN(7) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	for range 10_000 {
		re, err := regexp.Compile(draw("a", "b", "é", ".", " ", `\n`, "*", "+", "?", "|", "^", "$", `\b`, `\B`, `\A`, `\z`, "(a)", "(b*)", "(?P<n>.)", "(|a)", "(?m)", "(?i)", "(?U)", "(?s)", `\Q`, `\E`, `\`, "[^a]"))
		s := Searcher{Regexp: re}
		for i := 0; err == nil && i < 5; i++ {
			text := draw("a", "A", "b", "é", "€", " ", "\n", "\xff", "\xe2", "\x82", `\`)
			var found [][]int
			require.NoError(t, s.Each(nil, text, func(match []int) error {
				found = append(found, match)
				return nil
			}))
			require.Equal(t, s.FindAllStringSubmatchIndex(text, -1), found, "%q in %q", re, text)
		}
	}
}

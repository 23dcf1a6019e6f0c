package tenant

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestOnlyMimirsNamesAreTaken(t *testing.T) {
	for _, bad := range []string{"", ".", "..", "a/b", "a b", "a,b", "a|", "|a", "a||b", "=a", "a|=old", "ä", "a\x00", strings.Repeat("a", LongestName+1), strings.Repeat("a|", MostInScope) + "a"} {
		_, err := Parse(bad, "old")
		require.Error(t, err, bad)
	}
	for text, want := range map[string]string{"A-z_0.9!*'()": "A-z_0.9!*'()", "...": "...", "b|old|a|b": "a|b|old", "old|old": "old"} {
		scope, err := Parse(text, "old")
		require.NoError(t, err)
		require.Equal(t, want, scope.String())
		again, err := FromKey(scope.Key())
		require.NoError(t, err)
		require.Equal(t, scope, again)
	}
}

func TestAScopeIncludesOnlyWholeNames(t *testing.T) {
	scope, _ := Parse("ab|old", "old")
	for names, want := range map[string]bool{"ab": true, "old": true, "ab|old": true, "a": false, "b": false, "ab|c": false, "": false} {
		require.Equal(t, want, scope.Includes(names), names)
		require.Equal(t, names == "", Scope{}.Includes(names), names)
	}
}

func TestASlowPatternOverTenantsIsRefused(t *testing.T) {
	var names []string
	for i := range MostInScope {
		names = append(names, fmt.Sprintf("%0100d", i))
	}
	scope, err := Parse(strings.Join(names, "|"), "")
	require.NoError(t, err)
	check := func(name, pattern string) error {
		return scope.CheckCost([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, name, pattern)})
	}
	require.NoError(t, check(ShownLabel, scope.String()))
	require.NoError(t, check(ShownLabel, "0+1[0-9].*"))
	require.NoError(t, check("job", strings.Repeat("0*1?", 1000)))
	require.ErrorContains(t, check(ShownLabel, strings.Repeat("0*1?", 1000)), ShownLabel)
}

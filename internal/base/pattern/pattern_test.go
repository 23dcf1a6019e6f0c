package pattern

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestOnlyAQuickMatchIsLeftToPrometheus(t *testing.T) {
	quick := func(expr string, length int) bool {
		m := Matcher{Matcher: &labels.Matcher{Type: labels.MatchRegexp, Value: expr}}
		return m.Within(quickSteps, strings.Repeat("a", length))
	}
	// It would look for a newline round each of 256 values, at each of 60,000 places.
	many := strings.Repeat("(a|aa)", 8)
	require.False(t, quick("(?-s:.+)"+many+"(?-s:.+)", 60_000))
	require.False(t, quick(`[^\n]+`+many+`[^\n]+`, 60_000))
	require.False(t, quick("(.|..|...)"+strings.Repeat(".", 50_000), 60_000), "what follows a list is tried after each of its values")

	require.True(t, quick("("+strings.Repeat(`host\.example|`, 10_000)+"):9100", 60_000))
	require.True(t, quick(".*error.*", 60_000))
	require.True(t, quick("(?i)[a-z]+-(one|two)", 2000))
}

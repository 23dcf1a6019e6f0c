package overrides

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

func TestEachUnknownKeyIsNamedByItself(t *testing.T) {
	_, err := Parse([]byte("overrides: {a: {one: 1, two: 2, three: 3}}"))
	require.Equal(t, 3, strings.Count(err.Error(), "is not supported here"), err)
	require.NotContains(t, err.Error(), "type")
}

func TestATextThatBeginsWithAnEmptyLineIsShownAsItIs(t *testing.T) {
	const pattern = "\nsum(\n  up\n)\n"
	o, err := Parse([]byte(`overrides: {a: {blocked_queries: [{pattern: "\nsum(\n  up\n)\n"}]}}`))
	require.NoError(t, err)
	shown := o.Of("a").InForce(settings.Limits{}, time.Hour, budget.Limits{})
	require.Equal(t, []any{map[string]any{"pattern": pattern}}, shown["blocked_queries"])
	require.EqualValues(t, 3600, shown["compactor_blocks_retention_period_seconds"])
}

package readership

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

func scope(t *testing.T, names string) tenant.Scope {
	s, err := tenant.Parse(names, "")
	require.NoError(t, err)
	return s
}

func selectors(t *testing.T, texts ...string) [][]*labels.Matcher {
	all, err := parser.NewParser(parser.Options{}).ParseMetricSelectors(texts)
	require.NoError(t, err)
	return all
}

func TestEachTenantHasItsOwnReads(t *testing.T) {
	l := New(time.Unix(1, 0), 1<<20)
	l.Note(time.Unix(2, 0), scope(t, "a|b"), selectors(t, `x{job="j"}`, `{__name__=~"y.*"}`))
	l.Note(time.Unix(3, 0), scope(t, "a"), selectors(t, "x", `{__name__=~".+",job="j"}`))
	require.Equal(t, Reads{1, map[string]int64{"x": 3}, map[string]int64{"y.*": 2}, 3}, l.Of(scope(t, "a|b")))
	require.Equal(t, Reads{1, map[string]int64{"x": 2}, map[string]int64{"y.*": 2}, 0}, l.Of(scope(t, "b")))
	require.Equal(t, Reads{Since: 1}, l.Of(scope(t, "c")))
}

func TestAFullLogSaysWhatItHasForgotten(t *testing.T) {
	l := New(time.Unix(1, 0), 64<<10)
	l.Note(time.Unix(2, 0), scope(t, "calm"), selectors(t, "x"))
	for i := range 5000 {
		l.Note(time.Unix(3, 0), scope(t, "flood"), selectors(t, fmt.Sprint("x", i), fmt.Sprintf(`{__name__=~"y%d.*"}`, i)))
		require.LessOrEqual(t, l.bytes, l.limit)
	}
	require.EqualValues(t, 3, l.Of(scope(t, "flood")).Since)
	require.Equal(t, Reads{1, map[string]int64{"x": 2}, map[string]int64{}, 0}, l.Of(scope(t, "calm")))

	for i := range 5000 {
		l.Note(time.Unix(4, 0), scope(t, fmt.Sprint("t", i)), selectors(t, "x"))
		require.LessOrEqual(t, l.bytes, l.limit)
	}
	require.Equal(t, Reads{Since: 4}, l.Of(scope(t, "calm")))
}

package evidence

import (
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/promql/partial"
)

func TestACollisionShowsOnEitherSideOfAFlush(t *testing.T) {
	collect := func(instance string, from, to int) *partial.Partial {
		c := Collector{Partial: partial.New(partial.Spec{Op: partial.Records}, nil)}
		for key := from; key < to; key++ {
			require.NoError(t, c.Rewrite(1, labels.FromStrings("instance", instance), []string{"instance"}, strconv.Itoa(key)))
			require.Less(t, len(c.pending), mostPending)
		}
		require.NoError(t, c.Flush())
		return c.Partial
	}
	for _, series := range []int{mostPending - 1, mostPending, mostPending + 1, 2*mostPending + 1} {
		for _, rival := range []int{0, mostPending - 1, mostPending, series - 1, series} {
			merged := collect("a", rival, rival+1)
			require.NoError(t, merged.Merge(collect("b", 0, series)))
			require.Equal(t, rival < series, Unsafe(merged), "number %d, beside %d series", rival, series)
		}
	}
}

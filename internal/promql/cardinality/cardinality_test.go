package cardinality

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/promql/plan"
)

func TestSketchCountsGroups(t *testing.T) {
	key := plan.Grouping{Names: []string{"a", "b"}}
	for _, groups := range []int{1, 12, 600, 3000, 200_000} {
		var s Sketch
		for i := range 2 * groups {
			s.Add(key.Hash(labels.FromStrings("a", fmt.Sprint(i%groups/400), "b", fmt.Sprint(i%groups%400), "c", fmt.Sprint(i))))
		}
		require.InEpsilon(t, groups, s.Distinct(), 0.1)
	}
}

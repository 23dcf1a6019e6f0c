package admission

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/partial"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
)

// A shardOf has so many series, and notes whether each fragment came as a wide one.
type shardOf struct {
	series int64
	wide   []bool
}

func (s *shardOf) Shards() int { return 1 }

func (s *shardOf) Scatter(_ context.Context, f *plan.Fragment) (dispatch.Result, error) {
	if s.wide = append(s.wide, f.Wide()); s.series*int64(f.Grid.Len) > f.Quota.Points {
		return dispatch.Result{}, budget.ErrOversize
	}
	return dispatch.Result{Partial: &partial.Partial{Series: s.series}}, nil
}

func TestALongRangeIsWideOnlyIfItReadsManySeries(t *testing.T) {
	for _, c := range []struct {
		series, steps int
		wide          []bool
	}{
		{series: 20_000, steps: 2, wide: []bool{false}},
		{series: 1000, steps: 1009, wide: []bool{false}},
		{series: 20_000, steps: 1009, wide: []bool{false, true}},
	} {
		shard := &shardOf{series: int64(c.series)}
		_, err := New(shard, nil).Scatter(t.Context(), &plan.Fragment{Grid: steps.Grid{Step: 1, Len: c.steps}})
		require.NoError(t, err)
		require.Equal(t, c.wide, shard.wide, c)
	}
}

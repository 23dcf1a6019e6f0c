package dispatch

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

func TestAFullLaneRefusesInTimeAndSparesTheRules(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ls := lanes{instant: newLane(1, 1, time.Second), short: newLane(1, 1, time.Second)}
		refresh, rule := &plan.Fragment{Grid: steps.Grid{Step: 1, Len: 1}}, &plan.Fragment{Grid: steps.Grid{Len: 1}}
		leave, err := ls.enter(t.Context(), refresh)
		require.NoError(t, err)

		began := time.Now()
		_, err = ls.enter(t.Context(), rule)
		require.NoError(t, err)
		_, err = ls.enter(t.Context(), refresh)
		require.Equal(t, failure.Busy, failure.KindOf(err))
		require.Equal(t, time.Second, time.Since(began))

		gone, cancel := context.WithCancel(t.Context())
		cancel()
		_, err = ls.enter(gone, refresh)
		require.ErrorIs(t, err, context.Canceled)

		time.AfterFunc(time.Second/2, leave)
		_, err = ls.enter(t.Context(), refresh)
		require.NoError(t, err)
	})
}

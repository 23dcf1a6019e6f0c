package transport

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/transport/transporttest"
)

func TestAConvoyLeavesOnceNoSeatIsOpen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := new(transporttest.Network)
		serve(t, n, func(context.Context, []byte) ([]byte, error) { return nil, nil })
		peer := peerAt(t, "c", n)
		_, err := peer.Call(t.Context(), "m", nil)
		require.NoError(t, err)

		var convoy Convoy
		var answers atomic.Int32
		begin := func(s *Seat) {
			s.Begin(t.Context(), peer, "m", nil, func([]byte, error) { answers.Add(1) })
		}
		requireAnswers := func(want int32) {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, want, answers.Load())
		}
		first, second, unused := convoy.Reserve(), convoy.Reserve(), convoy.Reserve()
		begin(first)
		first.GiveUp()
		begin(second)
		requireAnswers(0)
		unused.GiveUp()
		requireAnswers(2)

		convoy.Reserve()
		begin(first) // It is used, and so waits for nobody.
		requireAnswers(3)
		begin(nil)
		requireAnswers(4)
	})
}

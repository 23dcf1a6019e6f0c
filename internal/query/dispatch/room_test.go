package dispatch

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

func TestClientsTakeTurnsForMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newMemoryQueue(100)
		open, err := r.await(t.Context(), "", 1000, false)
		require.NoError(t, err)
		ran := make(chan string, 2*mostWaiting)
		ask := func(client string, begun bool) {
			go func() {
				if leave, err := r.await(t.Context(), client, 60, begun); err == nil {
					ran <- client
					leave()
				}
			}()
			synctest.Wait()
		}
		for range mostWaiting {
			ask("greedy", false)
		}
		_, err = r.await(t.Context(), "greedy", 1, false)
		require.Equal(t, failure.Shed, failure.KindOf(err))
		ask("greedy", true)
		ask("other", false)
		require.Empty(t, ran)

		open()
		var order []string
		for range mostWaiting + 2 {
			order = append(order, <-ran)
		}
		require.Equal(t, 1, slices.Index(order, "other"))
		synctest.Wait()
		require.Empty(t, r.lines)
	})
}

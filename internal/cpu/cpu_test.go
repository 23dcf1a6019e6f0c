package cpu

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/bubble"
)

func TestSmallWorkOvertakesLargeWhichKeepsItsOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := NewScheduler(2)
		ended := make(chan string, 5)
		var tasks sync.WaitGroup
		start := func(ctx context.Context, name string, size int64, slices int) {
			tasks.Go(func() {
				s.Run(ctx, func(ctx context.Context) {
					for ; slices > 0 && Yield(ctx, size) == nil; slices-- {
						time.Sleep(time.Second)
					}
				})
				ended <- name
			})
			time.Sleep(time.Millisecond)
		}
		impatient, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		start(t.Context(), "first fleet", 70*lightWork, 10)
		start(impatient, "given up", 60*lightWork, 10)
		start(t.Context(), "second fleet", 50*lightWork, 8)
		start(t.Context(), "job", 2*lightWork, 2)
		start(t.Context(), "rule", lightWork, 1)
		tasks.Wait()
		for _, name := range []string{"rule", "job", "given up", "first fleet", "second fleet"} {
			require.Equal(t, name, <-ended)
		}
		require.Equal(t, 1, s.free)
	})
}

package cpu

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestSmallWorkOvertakesLargeWhichKeepsItsOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := NewScheduler(1)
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

func TestOnlyHeavyWorkLeavesACoreAlone(t *testing.T) {
	for size, want := range map[int64]time.Duration{lightWork: 1, 2 * lightWork: 2, 7 * lightWork: 2, 8 * lightWork: 4} {
		bubble.Test(t, func(t *testing.T) {
			s, started := NewScheduler(2), time.Now()
			var tasks sync.WaitGroup
			for range 4 {
				tasks.Go(func() {
					s.Run(t.Context(), func(ctx context.Context) {
						_ = Yield(ctx, size)
						time.Sleep(time.Second)
					})
				})
			}
			tasks.Wait()
			require.Equal(t, want*time.Second, time.Since(started), "work of %d", size)
		})
	}
}

package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func TestAStrongReadDoesNotWaitForALoopThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := storetest.Start(t).Stores[0]
		s.Hung.Store(true)
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began := time.Now()
		_, err := s.Shards()[0].ReadIndex(ctx)
		require.Less(t, time.Since(began), 4*time.Second)
		require.Equal(t, failure.Unavailable, failure.KindOf(err))
	})
}

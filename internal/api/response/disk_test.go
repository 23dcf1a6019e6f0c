package response

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
)

func TestNoReplyWaitsForADiskThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := &Spooler{pool: budget.NewPool("test", 1), dir: t.TempDir(), disk: new(Disk), diskLimit: 1 << 20}
		spill := func() error {
			s := node.Open(t.Context(), budget.Bulk)
			defer s.Close()
			_, err := s.Write(make([]byte, 600))
			return err
		}
		mended, began := make(chan error), time.Now()
		hang := func() error { return <-mended }

		require.ErrorIs(t, node.disk.await(t.Context(), began.Add(2*time.Second), hang), context.DeadlineExceeded)
		require.Equal(t, 2*time.Second, time.Since(began))
		require.NoError(t, node.disk.Err(), "it may only be slow")
		require.Equal(t, errDiskHangs, node.disk.await(t.Context(), time.Time{}, hang))
		require.Equal(t, errDiskHangs, node.disk.Err())
		require.ErrorIs(t, spill(), errDiskHangs)

		close(mended)
		time.Sleep(time.Millisecond)
		require.NoError(t, node.disk.Err())
		require.NoError(t, spill())
	})
}

package cache

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
)

func TestAnErrorFromBeforeADeletionIsNotShared(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, g := newWorld(), steps.Grid{Start: 1000, Step: 10, Len: 100}
		go w.Reuse(t.Context(), w.reader(), count, g, func(context.Context, steps.Grid) (Value, error) {
			time.Sleep(time.Second)
			return Value{}, failure.New(failure.Execution, "found duplicate series")
		})
		time.Sleep(time.Millisecond)
		w.write(1500, true) // which is how the feed reports a deletion
		_, _, err := w.Reuse(t.Context(), w.reader(), count, g, w.compute)
		require.NoError(t, err)
	})
}

package cache

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
)

func TestARefreshIsReservedBeforeItIsJoined(t *testing.T) {
	const rows = 1000 // which take 8 MB over the whole range
	long := steps.Range(0, 10_000, 10)
	for poolBytes, want := range map[int64]error{4 << 20: ErrTooLarge, 16 << 20: nil} {
		w, pool := newWorld(), budget.NewPool("node", poolBytes)
		w.Cache = New(1<<20, time.Hour, nil)
		_, _, err := w.Reuse(t.Context(), w.reader(), count, long, w.compute)
		require.NoError(t, err)
		kept := w.bytes()

		r := w.reader()
		r.Account = pool.Open()
		value, _, err := w.Reuse(t.Context(), r, count, long.Slice(1, long.Len+1), func(ctx context.Context, g steps.Grid) (Value, error) {
			value, err := w.compute(ctx, g)
			for i := range rows {
				value.Rows = append(value.Rows, steps.Row{Labels: labels.FromStrings("path", fmt.Sprintf("%04d", i)), Floats: make([]float64, g.Len)})
			}
			return value, err
		})
		if require.Equal(t, want, err); err == nil {
			require.Len(t, value.Rows, rows+1)
			require.Greater(t, pool.Peak(), int64(8*rows*long.Len))
		}
		require.Equal(t, kept, w.bytes())
		require.Zero(t, pool.Used())
	}
}

func TestAnEntryKeepsNoLongerTableAlive(t *testing.T) {
	w, g := newWorld(), steps.Range(0, 10, 10)
	long := w.truth(steps.Range(0, 10_000, 10))
	long.Annotations = steps.Annotations{{Text: "info", Steps: slices.Repeat([]bool{true}, long.Grid.Len)}}
	_, _, err := w.Reuse(t.Context(), w.reader(), count, g, func(ctx context.Context, g steps.Grid) (Value, error) {
		value, err := w.compute(ctx, g)
		return Value{long.Pick(g), value.Version}, err
	})
	require.NoError(t, err)
	kept := w.entries[entryKeyOf(count.Text, g)].table
	require.Equal(t, long.Pick(g), kept)
	require.NotSame(t, &long.Rows[0].Floats[0], &kept.Rows[0].Floats[0])
	require.NotSame(t, &long.Annotations[0].Steps[0], &kept.Annotations[0].Steps[0])
}

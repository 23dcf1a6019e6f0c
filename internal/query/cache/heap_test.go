package cache

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAFullCacheHoldsWhatItCounts(t *testing.T) {
	const limit = 8 << 20
	type filler = func(*world, plan.Key)
	panel, instant := steps.Range(0, 990, 10), steps.Range(0, 0, 0)
	table := func(g steps.Grid, rows int, edit func(*steps.Table)) filler {
		return func(w *world, key plan.Key) {
			_, _, err := w.Reuse(t.Context(), w.reader(), key, g, func(_ context.Context, g steps.Grid) (Value, error) {
				made := &steps.Table{Grid: g}
				for i := range rows {
					made.Rows = append(made.Rows, steps.Row{Labels: labels.FromStrings("pod", fmt.Sprintf("%04d", i)), Floats: make([]float64, g.Len)})
				}
				if edit != nil {
					edit(made)
				}
				return Value{made, VersionOfRead(0, time.Now(), time.Second, 0)}, nil
			})
			require.NoError(t, err)
		}
	}
	for name, fill := range map[string]filler{
		"panels":        table(panel, 10, nil),
		"empty panels":  table(panel, 0, nil),
		"instants":      table(instant, 300, nil),
		"empty answers": table(instant, 0, nil),
		"histograms with room to spare": table(panel, 1, func(made *steps.Table) {
			for i := range made.Grid.Len {
				made.Rows[0].SetHistogram(i, &histogram.FloatHistogram{PositiveSpans: make([]histogram.Span, 1, 16), PositiveBuckets: make([]float64, 1, 128)})
			}
		}),
		"annotations": table(instant, 0, func(made *steps.Table) {
			for i := range 50 {
				made.Annotations = append(made.Annotations, steps.Annotation{Text: fmt.Sprintf("%032d", i), Steps: slices.Repeat([]bool{true}, made.Grid.Len)})
			}
		}),
		"many extents": func(w *world, key plan.Key) {
			for i := 0; i < panel.Len; i += 4 {
				table(panel.Slice(i, i+2), 1, nil)(w, key)
			}
		},
		"on-time partials": func(w *world, key plan.Key) {
			shared := strings.Repeat("x", 4000) // the labels of a change
			w.KeepOnTime(w.reader(), key, OnTime{Late: labels.Label{Name: shared[:4], Value: shared[4:8]}, Grid: panel, Partial: make([]byte, 2000, 20_000)})
		},
		"a long text at several steps": func(w *world, key plan.Key) {
			for _, step := range []int64{7, 11} {
				for start := range int64(2) {
					table(steps.Range(start*step, (start+5)*step, step), 0, nil)(w, plan.Key{Text: key.Text + strings.Repeat("x", 4000)})
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, before := newWorld(), liveHeap()
			w.Cache = New(limit, time.Hour, nil)
			var keys int
			for ; w.bytes() < limit*9/10; keys++ {
				fill(w, plan.Key{Text: fmt.Sprint(keys)})
			}
			for i := range keys { // which evict
				fill(w, plan.Key{Text: fmt.Sprint(keys + i)})
			}
			held := liveHeap() - before
			t.Logf("it holds %.2f of what it counts", float64(held)/float64(w.bytes()))
			require.Less(t, held, w.bytes()*6/5, "the allocator rounds sizes up by a sixth at most")
		})
	}
}

package cache

import (
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

func (w *world) backfillMetric(metric string, minT, maxT int64) {
	kinds := feed.Gathering{Detail: feed.Fine}
	kinds.Add(feed.KindOf("", "web", metric))
	w.changes = slices.Insert(slices.Clone(w.changes), 0, feed.Change{MinT: minT, MaxT: maxT, Stamp: w.stamp, Backfill: true, Kinds: kinds.Kinds()})
	w.stamp++
}

func TestADeletionTakesOnlyTheFilesThatMayHaveItsLabels(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, dir, deletedAt := newWorld(), t.TempDir(), int64(0)
		w.stamp = 1
		f := w.restart(dir, "ours")
		f.view = func() *feed.View {
			v := w.view()
			v.DeletedAt = deletedAt
			return v
		}
		spared := []string{"sum(kept)", `gone{job="db"}`}
		for _, text := range append([]string{"kept + gone", `{job="web"}`, "info(kept)", "#its own"}, spared...) {
			_, _, err := w.Reuse(t.Context(), w.reader(), plan.Key{Text: text}, week, w.compute)
			require.NoError(t, err)
		}
		require.NoError(t, f.save(t.Context()))
		deletedAt = w.stamp
		w.backfillMetric("gone", -1e15, -1e15) // at a time that none of them reads
		require.NoError(t, f.save(t.Context()))
		require.Len(t, filesIn(t, dir), len(spared))
		for _, text := range spared {
			require.Contains(t, f.files, entryKeyOf(text, week))
		}

		require.False(t, w.Purge(deletedAt))
		require.NoError(t, f.save(t.Context()))
		require.True(t, w.Purge(deletedAt))
		require.Empty(t, filesIn(t, dir))
	})
}

// A full feed may join a panel's own backfill with later ones of other series.
func TestAPanelThatIsAskedCatchesUpWithOthersChanges(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld()
		key := plan.Key{Text: "ours", Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "ours")}}}
		reused := func() int {
			_, n, err := w.Reuse(t.Context(), w.reader(), key, week, w.compute)
			require.NoError(t, err)
			return n
		}
		w.backfillMetric("ours", week.Start, week.End())
		require.Zero(t, reused())
		for range 200 {
			w.backfillMetric("theirs", week.Start, week.End())
		}
		require.Equal(t, week.Len, reused())
		w.changes[100].Kinds = w.changes[200].Kinds
		require.Equal(t, week.Len, reused())
		w.backfillMetric("ours", week.Start, week.End())
		require.Zero(t, reused())
	})
}

package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
)

func TestAPinHasOnlyASummaryThatCoversIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, own, hear := beforeASplit()
		old, afterDeletion := new(summary.Builder).Summary(0), new(summary.Builder).Summary(13)
		w.shards[0].summaries.all = []*summary.Summary{old, afterDeletion}
		// at has a store report an index, and returns the summary of the view's pin, which is the furthest that two have.
		at := func(store int, index uint64, s *summary.Summary) []uint64 {
			r := unsplit
			r.Progress, r.Timeline, r.Summary = servingAt(index), Timeline{{1, index}}, s.VersionAt(index)
			return hear(own[store], r).pin.Summaries.Versions()
		}
		require.Equal(t, []uint64{old.Version}, at(0, 10, old))
		require.Equal(t, []uint64{old.Version}, at(1, 12, nil))
		require.Empty(t, at(2, 12, nil), "the replica that has one lacks two of the pin's entries")
		require.Empty(t, at(0, 14, afterDeletion), "the pin is from before the deletion")
		require.Equal(t, []uint64{afterDeletion.Version}, at(1, 14, nil))
		require.Empty(t, w.View().LowestPin(Demand{}).Summaries.Versions())
	})
}

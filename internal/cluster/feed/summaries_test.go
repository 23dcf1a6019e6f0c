package feed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/placement"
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

func TestSummariesAreChargedAndGiveWayWhenMemoryIsShort(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w, _, _ := beforeASplit()
		withJobs := func(jobs int) *summary.Summary {
			var b summary.Builder
			for job := range jobs {
				b.Add(placement.Key{Job: fmt.Sprint("job-", job)}, summary.Span{MaxT: 1})
			}
			return b.Summary(0)
		}
		const own = 10_000
		pool := budget.NewPool("query-0", 1<<20)
		w.ChargeSummaries(pool, own)
		keeps := func(s *summary.Summary) bool {
			w.keepSummary(0, s)
			return w.shards[0].summaries.get(s.Version) != nil
		}

		require.True(t, keeps(withJobs(10)))
		require.Zero(t, pool.Used())
		large := withJobs(500)
		require.True(t, keeps(large))
		require.Equal(t, large.Bytes()-own, pool.Used())

		require.False(t, keeps(withJobs(1000)), "it would take over an eighth of the pool")
		require.Zero(t, pool.Used(), "no replica names the last one")

		queries := pool.Open()
		for queries.Reserve(1<<10) == nil {
		}
		for pool.Open().Reserve(1<<10) == nil {
		}
		require.False(t, keeps(large), "the pool is full")
		queries.Close()
		require.True(t, keeps(large))
	})
}

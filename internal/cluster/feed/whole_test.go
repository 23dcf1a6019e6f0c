package feed

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/test/known"
)

func TestOnlyEvidenceOfAPartialRestoreHidesHoursOfAnOldCluster(t *testing.T) {
	const plain, restored, lacks = PastReported, PastReported | Restored, 1000
	for name, c := range map[string]struct {
		lacking, having Past
		foundedAt, at   version.Cluster
		hidden          bool
	}{
		"never restored":               {lacking: plain, having: plain},
		"restored whole":               {lacking: restored, having: restored},
		"partly restored and refilled": {lacking: plain | Reopened, having: restored, hidden: true},
		"the same under 0.3.0":         {lacking: plain | Reopened, having: restored, at: version.V3},
		"partly restored":              {lacking: plain, having: restored, hidden: true},
		"a store does not say":         {lacking: plain, hidden: true},
		"no replica has guessed":       {lacking: restored | Reopened, having: restored, foundedAt: version.V4, hidden: true},
	} {
		bubble.Test(t, func(t *testing.T) {
			at := Progress{Serving: true, SafeTime: time.Now().UnixMilli(), HiddenBefore: lacks / 2, LacksBefore: math.MinInt64, Past: c.having}
			w, _ := watch(t, time.Now, at, at, at)
			w.mu.Lock()
			defer w.mu.Unlock()
			w.settings.ClusterVersion, w.settings.FoundedAt = cmp.Or(c.at, version.V4), c.foundedAt
			for _, s := range w.stores {
				for i := range s.replicas {
					if r := &s.replicas[i]; r.Shard == 0 {
						r.Past, r.LacksBefore, w.shards[0].best.LacksBefore = c.lacking, lacks, lacks
					}
				}
			}
			v := &View{Layout: w.Layout(), HiddenBefore: at.HiddenBefore}
			require.Equal(t, c.hidden, w.unevenness(v) != nil, name)

			w.settings.PartialBefore, w.settings.ClusterVersion = max(w.guessedBefore(), 0), version.V5
			require.Equal(t, c.hidden, w.unevenness(v) != nil, "%s, after the upgrade", name)
		})
	}
}

func TestAShardLacksTheMostThatAnyReplicaKnowsOf(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		now := time.Now().UnixMilli()
		w, _ := watch(t, time.Now, Progress{Serving: true, SafeTime: now, LacksBefore: 9}, Progress{Serving: true, SafeTime: now + 1, LacksBefore: 5}, Progress{Serving: true, SafeTime: now})
		w.mu.Lock()
		defer w.mu.Unlock()
		require.EqualValues(t, 9, w.shards[0].best.LacksBefore)
	})
}

func TestKnownAnOldClustersPartialRestoreIsNoticedAfterAWholeOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		at := Progress{Serving: true, SafeTime: time.Now().UnixMilli(), LacksBefore: math.MinInt64, Past: PastReported | Restored}
		w, _ := watch(t, time.Now, at, at, at)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.settings.ClusterVersion, w.shards[0].best.LacksBefore = version.V4, 1000
		uneven := w.unevenness(&View{Layout: w.Layout()})
		known.Bug(t, "YH2", func(t known.T) { require.NotNil(t, uneven) })
	})
}

package store_test

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// Each shard has a leader at some time after the deletion, but never all at once, as while leads keep moving in a large cluster.
func TestShardsMayHearOfADeletionOneAfterAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, key := &placed{&loaded{Cluster: storetest.StartPlacing(t, 9, placement.Windows), t: t}}, pod("a", 1)
		c.awaitReads()
		c.moveTo(0)
		c.load(key, 2)
		c.moveTo(4)
		table, deciding := c.owner(0).Table(), c.owner(0)

		c.stopStores(highStores...)
		all := shard.Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "job", "api")}}, MinT: math.MinInt64, MaxT: math.MaxInt64}
		reply, err := deciding.Delete(t.Context(), deciding.Range(), all, math.MaxUint32, nil)
		require.NoError(t, err)
		require.Positive(t, reply.Series)
		time.Sleep(time.Second)
		c.stopStores(6, 7, 8)
		c.startOn(nil, highStores...)
		time.Sleep(20 * time.Second)
		require.False(t, c.ask(0, table, samples.PlacedOf(key).Hash).Provisional)
	})
}

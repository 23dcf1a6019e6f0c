package store_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/store"
)

// startAtOldest returns an empty cluster whose upgrade is not finished.
func startAtOldest(t *testing.T) *watched {
	c := startWatched(t)
	c.returnWith([2]string{store.InitOldest(t, c.Layout, "store-0"), store.InitOldest(t, c.Layout, "store-1")})
	c.Restart(t, 2, store.InitOldest(t, c.Layout, "store-2"))
	c.acceptTheLoss()
	c.settle()
	require.Equal(t, version.Oldest, c.feed.Settings().ClusterVersion)
	return c
}

// Shard 0 has none of the samples, and no leader when the raise comes.
func TestARaiseShowsNoHoursThatOnlyAShardRestoredWithTheDecidingOneHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startAtOldest(t)
		c.writeAndHide(1)
		early, fillEarly := c.Stores[0].BackUp(t)
		c.stopFor(10 * time.Hour)
		late, fillLate := c.Stores[0].BackUp(t)
		fills := []func(int, string) error{fillEarly, fillEarly, fillLate}
		c.replaceAll(c.restorer([][]byte{early[0], early[1], late[2]}, func(shard int, dir string) error { return fills[shard](shard, dir) }))
		require.ErrorContains(t, c.retain(month), "shard 1 has samples")

		for _, s := range c.Stores {
			s.Stop()
		}
		for i, s := range c.Stores {
			c.Restart(t, i, s.Dir())
		}
		require.ErrorContains(t, c.retain(month), "nothing was changed")
		require.Equal(t, make([]bool, 3), c.showsSamples())
	})
}

func TestARaiseShowsNoHoursThatOnlyARestoredDecidingShardHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, all, none := startAtOldest(t), slices.Repeat([]bool{true}, 3), make([]bool, 3)
		c.writeAndHide(0)
		early, fillEarly := c.Stores[0].BackUp(t) // which has the samples, hidden
		c.stopFor(10 * time.Hour)
		bases, fillLate := c.Stores[0].BackUp(t)
		bases[settings.DecidingShard] = early[settings.DecidingShard]
		fills := []func(int, string) error{fillEarly, fillLate, fillLate}
		onlyTheFirst := c.restorer(bases, func(shard int, dir string) error { return fills[shard](shard, dir) })

		c.replaceAll(onlyTheFirst)
		err := c.retain(month)
		require.Equal(t, none, c.showsSamples())
		require.ErrorContains(t, err, "restore the other shards too")
		most, err := model.ParseDuration(regexp.MustCompile(`at most (\S+)`).FindStringSubmatch(err.Error())[1])
		require.NoError(t, err)
		require.Equal(t, 28*time.Hour, time.Duration(most), "it reaches all that the others have")
		require.NoError(t, c.retain(time.Duration(most)))
		require.Equal(t, none, c.showsSamples())
		c.stopFor(13 * time.Hour)
		c.stopFor(12 * time.Hour)
		require.NoError(t, c.retain(month), "the day is over")
		require.Equal(t, none, c.showsSamples())

		c.replaceAll(c.restorer(early, fillEarly))
		require.NoError(t, c.retain(month), "all shards are restored")
		require.Equal(t, all, c.showsSamples())
	})
}

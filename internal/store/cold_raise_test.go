package store_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

// Retention deletes a cold day only whole, so a raise brings back its first hours. The shards must still know who led then.
func TestTheHoursOfAColdDayThatARaiseBringsBackHaveTheirLeader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.set("late-window", 2)
		time.Sleep(5 * time.Second)
		c.passDays(2)
		const step, hour = 30_000, 3_600_000
		var pair []routedSample
		for sender, times := range map[string][2]int64{"b": {hour, 3 * hour}, "a": {hour + 5*step + 7000, 5 * hour}} {
			for at := times[0]; at < times[1]; at += step {
				pair = append(pair, routedSample{labels.FromStrings("__name__", "up", "__replica__", sender, "cluster", "one", "job", "api"), daysAgo(1) + at})
			}
		}
		reply := c.node(0).post(t.Context(), bodyOf(pair), false)
		require.Equal(t, http.StatusNoContent, reply.Code, reply.Body.String())
		c.setTo("late-window", settings.MinLateWindow)
		c.passDays(1)
		c.set(settings.LocalRetentionName, 1)
		c.awaitCold()
		const text = "sum_over_time(timestamp(up)[1h:30s])"
		before, err := c.answer(text, 3)
		require.NoError(t, err)
		require.NotEmpty(t, before)

		c.setTo(settings.RetentionName, 36*time.Hour)
		c.passDays(1)
		time.Sleep(3 * time.Minute) // for a pass over the groups
		require.Equal(t, daysAgo(3)+12*hour, c.Stores[0].Shard(0).Status().DeletedBefore)
		c.set(settings.RetentionName, 30)
		after, err := c.answer(text, 4)
		require.NoError(t, err)
		require.Equal(t, before, after)
	})
}

// After a stop, the deciding shard deletes a day before it finds that cold, and the others hear of it only afterwards.
func TestAllShardsKeepTheSameHoursOfADayThatExpiresAsItTurnsCold(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(1, 31, daysAgo(4), daysAgo(0), 24), true)
		c.setTo(settings.RetentionName, 54*time.Hour)
		c.setTo(settings.LocalRetentionName, 54*time.Hour)
		c.passDays(2)
		c.set(settings.RetentionName, 30)
		answer, err := c.answer("count(count_over_time(requests[1h])) != 24", 6)
		require.NoError(t, err)
		require.Empty(t, answer, "each hour has all series of floats, or none")
		for _, r := range c.Stores[0].Shards() {
			require.Equal(t, daysAgo(4), r.Status().LacksBefore, "shard %d, by which query nodes find hours that only some shards have", r.ID)
		}
	})
}

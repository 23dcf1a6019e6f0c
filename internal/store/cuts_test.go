package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/ingest"
	"github.com/fanoutdb/fanout/internal/ingest/admin"
)

// filterOld gives the metric "old" a retention, and lets a query node make any cut that is due.
func (c *watched) filterOld(keep time.Duration) {
	c.throughRouter(func(r *ingest.Router) {
		change := retention.Change{Filters: []retention.Filter{{Selector: `{__name__="old"}`, Keep: keep}}}
		_, err := r.Admin().ChangeSettings(c.t.Context(), c.feed, admin.SettingsChange{Retentions: change})
		require.NoError(c.t, err)
		ctx, cancel := context.WithTimeout(c.t.Context(), 25*time.Second)
		defer cancel()
		r.Admin().KeepCutting(ctx, c.feed)
	})
}

func TestAFiltersSamplesAreDeletedEverywhereAfterADayAndNoRestoreBringsBackAPart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		c.writeOld(0)
		early, fillEarly := c.Stores[0].BackUp(t)
		c.stopFor(13 * time.Hour)
		c.stopFor(13 * time.Hour)
		c.filterOld(2 * time.Hour)
		c.stopFor(23 * time.Hour)
		c.filterOld(2 * time.Hour)
		require.Equal(t, []bool{true, true, true}, c.showsSamples(), "they are only hidden")
		c.stopFor(time.Hour)
		c.filterOld(2 * time.Hour)
		require.Equal(t, []bool{false, false, false}, c.showsSamples())
		c.filterOld(0)

		late, fillLate := c.Stores[0].BackUp(t)
		for restored := range 2 {
			c.replaceAll(c.restorer([][]byte{0: [...][]byte{early[0], late[0]}[restored], 1: [...][]byte{late[1], early[1]}[restored], 2: late[2]}, func(shard int, dir string) error {
				if shard == restored {
					return fillEarly(shard, dir)
				}
				return fillLate(shard, dir)
			}))
			c.settle()
			require.Equal(t, []bool{false, false, false}, c.showsSamples(), "shard %d was restored", restored)
		}
		c.replaceAll(c.restorer(early, fillEarly))
		require.Equal(t, []bool{true, true, true}, c.showsSamples(), "all were restored")
	})
}

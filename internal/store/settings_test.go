package store_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// startTriples returns twelve stores, in triples that share no shard, well after they have met to found their shards.
func startTriples(t *testing.T) *storetest.Cluster {
	c := storetest.StartStores(t, 12)
	time.Sleep(15 * time.Second)
	return c
}

// requireFewLinks allows for the six peers that a store may keep, two of which share its shards.
func requireFewLinks(t *testing.T, c *storetest.Cluster) {
	var linked []string
	for _, stranger := range c.Layout.Nodes[6:12] {
		if c.Stores[3].LinkedTo(stranger.Name) {
			linked = append(linked, stranger.Name)
		}
	}
	require.LessOrEqual(t, len(linked), 4, linked)
}

func TestTheWitnessesOfAFoundingAreForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startTriples(t)
		requireFewLinks(t, c)
		require.True(t, c.Stores[3].LinkedTo(c.Layout.Nodes[4].Name))
	})
}

func TestAskingForSettingsDoesNotLinkEachStoreToEach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startTriples(t)
		for _, s := range c.Stores[:3] {
			s.Deaf.Store(true)
		}
		_, err := c.Stores[3].AskDecided(t.Context())
		require.Error(t, err)
		requireFewLinks(t, c)
	})
}

func TestSettingsComeFromALeaderThatTheShardIsLeaving(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startTriples(t)
		leader := slices.IndexFunc(c.Stores[:3], func(s *storetest.Store) bool { return s.Shard(settings.DecidingShard).Status().Leader })
		require.NotEqual(t, -1, leader)
		moved := *c.Layout
		moved.Version++
		moved.Shards = slices.Clone(moved.Shards)
		moved.Shards[settings.DecidingShard] = slices.Clone(moved.Shards[settings.DecidingShard])
		moved.Shards[settings.DecidingShard][leader] = moved.Nodes[6+leader].Name
		require.NoError(t, c.Stores[3].SetTopology(&moved))

		decided, err := c.Stores[3].AskDecided(t.Context())
		require.NoError(t, err)
		require.Equal(t, c.Stores[leader].Shard(settings.DecidingShard).Settings(), decided)
	})
}

// With hundreds of shards, and a commit that takes 0.1 s under load, the last would otherwise adopt a change after a minute.
func TestShardsThatAskForTheSettingsDoNotTakeTurns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		time.Sleep(time.Second)
		leader := c.Stores[slices.IndexFunc(c.Stores, func(s *storetest.Store) bool { return s.Shard(settings.DecidingShard).Status().Leader })]
		began := time.Now()
		var askers sync.WaitGroup
		for range 400 {
			askers.Go(func() {
				s, err := leader.Decide(t.Context(), func(s settings.Settings) settings.Settings {
					time.Sleep(100 * time.Millisecond)
					return s
				})
				assert.NoError(t, err)
				assert.NotZero(t, s.Version)
			})
		}
		askers.Wait()
		require.Less(t, time.Since(began), time.Second)
	})
}

// They would be empty, and so pass for those of a deciding shard that has gone back.
func TestSettingsThatCannotBeReadAreNotJudged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := storetest.Start(t)
		time.Sleep(time.Second)
		var leader *storetest.Store
		for _, s := range c.Stores {
			if s.Shard(settings.DecidingShard).Status().Leader {
				leader = s
			} else {
				s.Stop()
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := leader.Decide(ctx, func(s settings.Settings) settings.Settings {
			t.Errorf("it judges %v", s)
			return s
		})
		require.Error(t, err)
	})
}

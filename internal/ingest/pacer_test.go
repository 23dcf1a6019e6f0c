package ingest

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func pacerOf(shards int) *pacer { return newPacer(func() int { return shards }) }

func (p *pacer) wait(leader string) time.Duration { return time.Until(p.book(leader, time.Now())) }

func TestPacerHoldsBatchesOnlyUnderLoad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const shards = 48
		cycle := shards * batchSpacing
		p := pacerOf(shards)
		leader := func(id int) string { return fmt.Sprint("store-", id/3) }
		for id := range shards {
			require.Zero(t, p.wait(leader(id)), "an idle node waits for nothing")
		}
		var waits []time.Duration
		for id := range shards {
			waits = append(waits, p.wait(leader(id)))
			require.Equal(t, waits[id/3*3], waits[id], "shards with one leader go together")
		}
		require.Equal(t, cycle-2*batchSpacing, waits[shards-1])

		time.Sleep(2 * cycle)
		require.Zero(t, p.wait(leader(0)))
	})
}

func TestEachLeaderHasOneTurnInARoundHoweverManyShardsThereAre(t *testing.T) {
	for _, shards := range []int{300, 1200} {
		bubble.Test(t, func(t *testing.T) {
			nodes, end := []*pacer{pacerOf(shards), pacerOf(shards)}, time.Now().Add(time.Second)
			turns := make([][]time.Time, 2*shards)
			var queues sync.WaitGroup
			for i := range turns {
				queues.Go(func() {
					for time.Now().Before(end) {
						time.Sleep(nodes[i/shards].wait(fmt.Sprint("store-", i%shards/3)))
						turns[i] = append(turns[i], time.Now())
						time.Sleep(time.Duration(5+i/shards) * time.Millisecond) // until its receipt
					}
				})
			}
			queues.Wait()
			for id := range shards {
				here, there := turns[id], turns[shards+id]
				require.Equal(t, round, here[len(here)-2].Sub(here[len(here)-3]))
				require.Contains(t, there, here[len(here)-2], "query nodes send together")
			}
		})
	}
}

package ingest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestPacerHoldsBatchesOnlyUnderLoad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const shards = 300
		round := shards * time.Second / batchesPerSecond
		p := newPacer(shards)
		leader := func(id int) string { return fmt.Sprint("store-", id/3) }
		for id := range shards {
			require.Zero(t, p.wait(leader(id)), "an idle node waits for nothing")
		}
		var waits []time.Duration
		for id := range shards {
			waits = append(waits, p.wait(leader(id)))
			require.Equal(t, waits[id/3*3], waits[id], "shards with one leader go together")
		}
		require.InEpsilon(t, round, waits[shards-1], 0.01)

		time.Sleep(2 * round)
		require.Zero(t, p.wait(leader(0)))
	})
}

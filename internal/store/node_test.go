package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples"
)

func TestHeadsShareTheirMemoryWithShardsThatMoveIn(t *testing.T) {
	layout := layOut(t, 6)
	n, err := openAlone(t, t.TempDir(), layout, "store-0")
	require.NoError(t, err)
	edited := layOut(t, 6)
	edited.Cluster, edited.Nodes[3].Retired = layout.Cluster, true // the other store of its zone
	next, err := edited.Rebalanced()
	require.NoError(t, err)
	require.NoError(t, n.SetTopology(next))
	require.Eventually(t, func() bool { return len(n.Shards()) == 6 }, time.Minute, 10*time.Millisecond)

	var total int64
	for _, r := range n.Shards() {
		db := r.Samples() // With no peers nothing is applied, so the test is its one writer.
		for i := 0; !db.Due(); i++ {
			id, err := db.Create(samples.AppendLabel(nil, "i", fmt.Sprint(i)))
			require.NoError(t, err)
			for _, at := range []int64{0, 1, 1 << 32, 1<<32 + 1} { // These take 256 bytes, which is more than its labels do.
				_, err = db.Append(id, at, float64(at)*1e6)
				require.NoError(t, err)
			}
		}
		total += db.Stats().HeadBytes
	}
	require.EqualValues(t, testHeadBytes, total)
}

package store_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// The leader's last write names one series by an id that no checkpoint has, and a new one by its labels.
func TestAStoreKeepsTheSamplesThatItDropsUntilAPurge(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startWatched(t)
		i := slices.IndexFunc(c.Stores, func(s *storetest.Store) bool { return s.Shard(0).Status().Leader })
		leader, now := c.Stores[i], time.Now().UnixMilli()
		var batch write.RecordWriter
		var want prompb.WriteRequest
		for _, series := range []int{3, 42} {
			name := strconv.Itoa(series)
			batch.Write(&write.Record{Labels: samples.AppendLabel(nil, "i", name), T: now, F: 7})
			want.Timeseries = append(want.Timeseries, prompb.TimeSeries{
				Labels: prompb.FromLabels(labels.FromStrings("i", name), nil), Samples: []prompb.Sample{{Timestamp: now, Value: 7}},
			})
		}
		for _, s := range c.Stores {
			if s != leader {
				s.Stop()
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := leader.Shard(0).Write(ctx, batch.B, write.Origin{After: leader.Shard(0).Status().SafeTime})
		require.Error(t, err)
		dir := leader.Dir()
		leader.Stop()
		leader.Folder = t.TempDir()
		for j, s := range c.Stores {
			c.Restart(t, j, s.Folder)
		}
		c.settle()
		c.Restart(t, i, dir)
		c.requireWhole()

		kept := func() []string {
			paths, err := filepath.Glob(filepath.Join(dir, "dropped", "*"))
			require.NoError(t, err)
			return paths
		}
		require.Len(t, kept(), 1)
		compressed, err := os.ReadFile(kept()[0])
		require.NoError(t, err)
		body, err := snappy.Decode(nil, compressed)
		require.NoError(t, err)
		var got prompb.WriteRequest
		require.NoError(t, got.Unmarshal(body))
		require.ElementsMatch(t, want.Timeseries, got.Timeseries)

		_, err = deletion.Leftovers(t.Context(), c.peers.Get(c.Layout.Nodes[i].Name), tenant.Scope{}, now)
		require.NoError(t, err)
		require.Empty(t, kept())
	})
}

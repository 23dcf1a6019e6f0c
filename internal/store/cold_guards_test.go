package store_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/place"
	"github.com/fanoutdb/fanout/internal/store/bucket"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

func (c *chilled) keysUnder(prefix string) []string {
	stored, err := c.folder.List(c.t.Context(), prefix)
	require.NoError(c.t, err)
	return slices.Sorted(maps.Keys(stored))
}

func TestNothingGoesIntoTheFolderBeneathAMountThatHasGone(t *testing.T) {
	for _, seriesInBucket := range []coldSeries{0, 1} { // so that all shards or some have no object
		bubble.Test(t, func(t *testing.T) {
			c := startChilled(t, 0)
			c.store(slices.Concat(history(0, seriesInBucket, daysAgo(9), daysAgo(8), 24), history(0, 10, daysAgo(4), daysAgo(3), 24)), true)
			c.set(settings.LocalRetentionName, 6)
			c.awaitCold()
			time.Sleep(10 * time.Second)

			volume := c.folder.String() + ".volume"
			require.NoError(t, os.Rename(c.folder.String(), volume))
			c.restartAll()
			c.set(settings.LocalRetentionName, 2)
			time.Sleep(40 * time.Second)
			require.Empty(t, c.keysUnder("./"))

			require.NoError(t, os.Rename(volume, c.folder.String()))
			c.awaitCold()
			c.requireModel()
		})
	}
}

func TestAnUploadDoesNotCountIfTheMountWentDuringIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 10, daysAgo(4), daysAgo(3), 24), true)
		volume, gone := c.folder.String()+".volume", false
		c.setFaults(func(r bucketRequest) bucketFault {
			if r.verb == "put" && bucket.IsKey(r.key) && !gone {
				gone = os.Rename(c.folder.String(), volume) == nil
			}
			return noFault
		})
		c.set(settings.LocalRetentionName, 2)
		time.Sleep(40 * time.Second)
		for _, r := range c.Stores[0].Shards() {
			require.Empty(t, r.Samples().Stubs())
		}
	})
}

// A twin's claims lack what it has uploaded within the last hour. That may be in the backup that this cluster came from, or not.
func TestBesideATwinThePrunerDeletesOnlyWhatItsHistoryHasMade(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 3, daysAgo(4), daysAgo(3), 24), true)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		inherited := c.awaitPruned()

		c.setFaults(func(bucketRequest) bucketFault { return refuses })
		time.Sleep(time.Second)
		require.NoError(t, os.RemoveAll(c.folder.Path("claims")))
		var claims bytes.Buffer
		packed := gzip.NewWriter(&claims)
		fmt.Fprint(packed, "{}")
		require.NoError(t, packed.Close())
		require.NoError(t, c.folder.Put(t.Context(), "claims/"+c.Layout.Cluster+"-0123456789abcdef.json.gz", &claims, 0))
		twins := c.Layout.Cluster + "/shard-0/2000-01-01/0123456789abcdef.block"
		require.NoError(t, c.folder.Put(t.Context(), twins, strings.NewReader("x"), 1))
		c.setFaults(nil)

		for _, perDay := range []int64{48, 96} {
			time.Sleep(coldDeleteDelay)
			c.store(history(0, 3, daysAgo(4), daysAgo(3), perDay), true)
			c.awaitCold()
		}
		time.Sleep(2 * coldDeleteDelay)
		require.Subset(t, c.keysUnder(c.Layout.Cluster+"/"), append(inherited, twins))
		require.Positive(t, c.requests("remove block"), "its own first upload")

		c.forgetOtherClaims()
		c.awaitPruned()
		c.requireModel()
	})
}

func TestOneWallClockDoesNotEndTheDeleteDelay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.set(settings.LocalRetentionName, 2)
		time.Sleep(time.Minute) // for the leaders to spread
		stray := c.Layout.Cluster + "/shard-0/2000-01-01/0123456789abcdef.block"
		require.NoError(t, c.folder.Put(t.Context(), stray, strings.NewReader("x"), 1))
		time.Sleep(coldDeleteDelay * 2 / 5)
		for _, s := range c.Stores {
			if s.Shard(0).Status().Leader {
				s.Ahead.Store(int64(time.Hour))
			}
		}
		time.Sleep(coldDeleteDelay / 2)
		require.FileExists(t, c.folder.Path(stray))
		time.Sleep(2 * coldDeleteDelay)
		require.NoFileExists(t, c.folder.Path(stray))
	})
}

func TestAReadsErrorNamesTheObjectAndNotWhatTheBucketSaid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 3, daysAgo(4), daysAgo(3), 24), true)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		c.setFaults(func(bucketRequest) bucketFault { return refuses })
		_, err := c.answer("requests", 6)
		require.ErrorContains(t, err, ".block has failed")
		require.NotContains(t, err.Error(), "refused")
		_, text := c.post([]coldSample{{1, daysAgo(4) + 7, 7}}, true)
		require.Contains(t, text, ".block has failed")
		require.NotContains(t, text, "refused")
	})
}

func TestAStoreWithoutTheClustersBucketIsNotReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var forgotten atomic.Bool
		folder := place.Folder(t.TempDir())
		cluster := storetest.StartWithBucket(t, 3, placement.Hash, func(string) (o bucket.Options) {
			if !forgotten.Load() {
				o = bucket.Options{Place: folder, CacheBytes: 64 << 20, DeleteDelay: coldDeleteDelay}
			}
			return o
		})
		c := &chilled{routed: &routed{Cluster: cluster, t: t}}
		c.startQueryNode()
		require.NoError(t, c.node(0).router.Admin().RaiseVersion(t.Context(), c.node(0).Watcher, version.V4))
		c.set(settings.LocalRetentionName, 2)
		forgotten.Store(true)
		c.Restart(t, 1, c.Stores[1].Folder)
		time.Sleep(15 * time.Second)
		require.ErrorContains(t, c.Stores[1].Ready(), "--objstore.config-file")
		require.NoError(t, c.Stores[0].Ready())
	})
}

func TestReadsOfThePresentDoNotWaitBehindThoseOfAHungBucket(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startChilled(t, 0)
		c.store(history(0, 3, daysAgo(4), daysAgo(0), 24), true)
		c.set(settings.LocalRetentionName, 2)
		c.awaitCold()
		c.setFaults(func(bucketRequest) bucketFault { return hangs })
		var panels sync.WaitGroup
		defer panels.Wait()
		for i := range 40 {
			panels.Go(func() { _, _ = c.answer(fmt.Sprintf(`max_over_time(requests{other!="%d"}[10m])`, i), 5) })
			time.Sleep(30 * time.Millisecond) // or they would leave together
		}
		began := time.Now()
		_, err := c.answer("requests", 1)
		require.NoError(t, err)
		require.Less(t, time.Since(began), time.Second)
	})
}

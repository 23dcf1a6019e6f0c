package store_test

import (
	"bytes"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/cluster/deletion"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

const secret = "s3cret"

// plantSecret writes thousands of series to each shard, and a late one that has the secret.
func (c *scraped) plantSecret() {
	c.eachLeader(func(r *shard.Replica, status shard.Status) {
		var batch write.RecordWriter
		for i := scrapedSeries; i < 9000; i++ {
			if !status.Range.Has(hashOfSeries(i)) {
				continue
			}
			record := write.Record{Labels: samples.AppendLabel(nil, "i", strconv.Itoa(i)), T: time.Now().UnixMilli()}
			if len(batch.B) == 0 {
				record.Labels, record.T = samples.AppendKey(nil, labels.FromStrings("__name__", secret, "i", strconv.Itoa(i))), record.T-200_000
			}
			batch.Write(&record)
		}
		receipt, err := r.Write(c.t.Context(), batch.B, write.Origin{After: status.SafeTime, Range: status.Range})
		require.NoError(c.t, err)
		require.Empty(c.t, receipt.Refusals)
	})
	require.NotEmpty(c.t, c.filesWithSecret())
}

func (c *scraped) eachLeader(f func(*shard.Replica, shard.Status)) {
	for _, s := range c.Stores {
		for _, r := range s.Shards() {
			if status := r.Status(); status.Leader {
				f(r, status)
			}
		}
	}
}

func (c *scraped) deleteSecret() {
	d := shard.Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", secret)}}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	var deleted int64
	c.eachLeader(func(r *shard.Replica, status shard.Status) {
		reply, err := r.Delete(c.t.Context(), status.Range, d, math.MaxUint32, nil)
		require.NoError(c.t, err)
		deleted += reply.Series
	})
	require.EqualValues(c.t, c.Layout.FirstShards(), deleted)
}

func (c *scraped) awaitPurge() {
	began := time.Now()
	for _, s := range c.Stores {
		for ; slices.ContainsFunc(s.Shards(), (*shard.Replica).HurryPurge); time.Sleep(10 * time.Millisecond) {
			require.Less(c.t, time.Since(began), 30*time.Second, "the purge does not end")
		}
	}
}

func (c *scraped) filesWithSecret() (paths []string) {
	for _, s := range c.Stores {
		_ = filepath.WalkDir(s.Folder, func(path string, _ fs.DirEntry, _ error) error { // files come and go
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

// beginMove takes all shards from the first store to the fourth, or back.
func (c *scraped) beginMove() (from *storetest.Store) {
	next := *c.Layout
	next.Version, next.Shards = next.Version+1, slices.Clone(next.Shards)
	to := map[bool]int{true: 3}[len(c.Stores[3].Shards()) == 0]
	for i := range next.Shards {
		next.Shards[i] = []string{next.Stores()[to], next.Stores()[1], next.Stores()[2]}
	}
	next.Record(c.Layout)
	c.SetTopology(c.t, &next)
	return c.Stores[3-to]
}

func TestAPurgeLeavesNoLabelAfterAnyTwoOperations(t *testing.T) {
	operations := map[string]func(*scraped){
		"split": func(c *scraped) { c.SplitTo(c.t, len(c.Layout.Shards)+3) },
		"move": func(c *scraped) {
			from := c.beginMove()
			time.Sleep(15 * time.Second)
			require.Empty(c.t, from.Shards())
		},
		"abandoned backup": func(c *scraped) { c.Stores[1].AbandonBackup(c.t) },
		"restart":          func(c *scraped) { c.Restart(c.t, 2, c.Stores[2].Folder) },
	}
	for first := range operations {
		for second := range operations {
			t.Run(first+", "+second, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					c := startScraped(t, 4)
					c.plantSecret()
					for _, name := range []string{first, second} {
						operations[name](c)
						time.Sleep(2 * time.Second)
					}
					c.deleteSecret()
					time.Sleep(time.Second)
					c.awaitPurge()
					require.Empty(t, c.filesWithSecret())
				})
			})
		}
	}
}

func TestAPurgeEndsAlthoughItsShardSplits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startScraped(t, 3)
		c.plantSecret()
		c.deleteSecret()
		c.SplitTo(t, 9)
		c.awaitPurge()
		require.Empty(t, c.filesWithSecret())
	})
}

func TestAStoreAnswersForWhatItHasOfAShardThatHasLeft(t *testing.T) {
	for _, snapshot := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			c := startScraped(t, 4)
			c.plantSecret()
			if snapshot {
				c.Stores[3].AbandonBackup(t)
			}
			from := c.beginMove()
			require.Eventually(t, func() bool { return len(from.Shards()) == 0 }, time.Minute, time.Millisecond)
			isThere := func(path string) bool { return strings.HasPrefix(path, from.Folder) }
			require.True(t, slices.ContainsFunc(c.filesWithSecret(), isThere))
			peers := c.Peers("query-0")
			defer peers.Close()
			require.Eventually(t, func() bool {
				left, err := deletion.Leftovers(t.Context(), peers.Get("store-3"), tenant.Scope{}, 0)
				return err == nil && left == ""
			}, time.Minute, time.Millisecond)
			require.False(t, slices.ContainsFunc(c.filesWithSecret(), isThere))
		})
	}
}

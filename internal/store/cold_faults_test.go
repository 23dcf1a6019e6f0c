package store_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

var (
	coldSeeds     = flag.Uint64("cold.seeds", 2, "how many runs are made of stores with a failing bucket")
	coldFirstSeed = flag.Uint64("cold.first-seed", 0, "the seed of the first of those")
)

// Each round backfills a cold day, so that it is downloaded, written, uploaded, checked, swapped and pruned once more.
func TestEachRequestToTheBucketMayFailOrBeItsStoresLast(t *testing.T) {
	kinds := []string{
		"get fanout-history", "get block", "put block", "put cold.block", "put labels.gz", "put cells", "put cold.cells", "get labels.gz", "get cells",
		"get cold.block", "get cold.cells", "read block", "list objects", "list claims", "get json.gz", "put json.gz", "remove block",
	}
	for _, fault := range []bucketFault{refuses, losesAnswer, damages, hangs} {
		t.Run(fmt.Sprint("fault=", fault), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startChilled(t, 0)
				c.store(history(0, 1, daysAgo(4), daysAgo(3), 960), true)
				c.set(settings.LocalRetentionName, 2)
				c.awaitCold()
				for round, kind := range kinds {
					if kind == "read block" {
						c.restartAll()
					}
					// One of the first few is hit, and so are its repeats. A store whose request hangs is stopped there.
					var first *bucketRequest
					passed, left, hit := int(fault)%2, 3, make(chan string, 1)
					c.setFaults(func(r bucketRequest) bucketFault {
						switch {
						case first != nil && r == *first && left > 1 && fault != hangs:
							left--
							return fault
						case first != nil || r.kind() != kind:
							return noFault
						case passed > 0 && strings.HasPrefix(kind, "get") && strings.Contains(kind, ".block"):
							passed--
							return noFault
						}
						first = &r
						hit <- r.store
						return fault
					})
					c.store([]coldSample{{0, daysAgo(4) + int64(round+1), 1}}, true)
					select {
					case name := <-hit:
						if i := slices.IndexFunc(c.Stores, func(s *storetest.Store) bool { return s.Name() == name }); fault == hangs {
							c.Restart(t, i, c.Stores[i].Folder)
							c.awaitStores()
						}
					case <-time.After(5 * time.Minute):
						require.Fail(t, "no such request was made", kind)
					}
					c.awaitCold()
					c.setFaults(nil)
				}
				c.awaitPruned()
				c.requireModel()
			})
		})
	}
}

// The bucket fails at random while the cluster changes. Nothing waits for the last step's uploads, so each meets the next step half done.
func TestStoresWithAFailingBucketKeepWhatTheModelHas(t *testing.T) {
	for seed := *coldFirstSeed; seed < *coldFirstSeed+*coldSeeds; seed++ {
		t.Run(fmt.Sprint("first-seed=", seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startChilled(t, seed)
				c.store(history(0, 12, daysAgo(9), daysAgo(1), 24), true)
				c.store(history(12, 14, daysAgo(5), daysAgo(2), 960), true)
				c.set(settings.RetentionName, 10)
				c.set(settings.LocalRetentionName, 2)
				dice := rand.New(rand.NewPCG(seed, 1))
				c.setFaults(func(bucketRequest) bucketFault {
					return []bucketFault{refuses, losesAnswer, damages, hangs, noFault}[min(dice.IntN(60), 4)]
				})
				steps := []func(){
					c.fillGaps, c.fillGaps, c.fillGaps, c.deleteFew, c.purge, c.splitOnce, c.move, c.restartOne, c.restartOne, c.restoreAfterChanges,
					func() { c.passDays(1) }, c.raiseRetention,
				}
				for range 12 {
					steps[c.IntN(len(steps))]()
					if time.Sleep(time.Duration(c.IntN(45_000)) * time.Millisecond); c.IntN(3) == 0 {
						c.requireModel()
					}
				}
				c.setFaults(nil)
				c.writeNow() // which the seal waits for after a restore
				c.awaitCold()
				c.forgetOtherClaims()
				c.awaitPruned()
				c.requireModel()
			})
		})
	}
}

// fillGaps backfills times that are new, and times that have the same value or another.
func (c *chilled) fillGaps() {
	c.t.Log("backfill")
	first, from := coldSeries(c.IntN(14)), daysAgo(2+c.IntN(7))
	some := history(first, first+3, from, from+coldDay*int64(1+c.IntN(2)), []int64{24, 48, 100}[c.IntN(3)])
	if c.IntN(2) == 0 {
		some[c.IntN(len(some))].v++
	}
	c.store(some, true)
}

func (c *chilled) deleteFew() {
	c.t.Log("delete")
	c.delete(fmt.Sprintf(".*[%d%d%d]", c.IntN(10), c.IntN(10), c.IntN(10)))
}

func (c *chilled) purge() {
	c.t.Log("purge")
	c.until(10, func() error { return c.node(0).router.Admin().AwaitPurge(c.t.Context()) })
}

func (c *chilled) splitOnce() {
	if len(c.Layout.Shards) < 6 {
		c.split()
	}
}

func (c *chilled) restartOne() {
	c.t.Log("restart a store")
	i := c.IntN(len(c.Stores))
	c.Restart(c.t, i, c.Stores[i].Folder)
	c.awaitStores()
}

// raiseRetention backfills the oldest day that it then covers, which may have been deleted.
func (c *chilled) raiseRetention() {
	c.t.Log("raise the retention")
	c.requireModel()
	days := int(c.node(0).Watcher.Settings().Retention/(24*time.Hour)) + 3
	c.set(settings.RetentionName, days)
	time.Sleep(3 * time.Second)
	has, hidden := c.modelOfStores(), daysAgo(days-3)+coldDay
	for series, values := range c.model { // Some of the hidden samples come back.
		maps.DeleteFunc(values, func(t int64, _ float64) bool { _, kept := has[series][t]; return t < hidden && !kept })
	}
	c.store(history(0, 3, daysAgo(days-1), daysAgo(days-4), 24), true)
}

func (c *chilled) modelOfStores() (has map[coldSeries]map[int64]float64) {
	c.until(60, func() (err error) {
		has, err = c.contentsOf(c.Stores[0])
		return err
	})
	return has
}

// restoreAfterChanges goes back to a backup, and puts back the objects that the pruner has deleted since, as `fanout restore` does.
func (c *chilled) restoreAfterChanges() {
	c.t.Log("restore")
	c.modelOfStores() // so that the store has applied all
	bases, fill := c.Stores[0].BackUp(c.t)
	model, objects := map[coldSeries]map[int64]float64{}, map[string][]byte{}
	for series, values := range c.model {
		model[series] = maps.Clone(values)
	}
	for id := range bases {
		for _, o := range c.Stores[0].ObjectsInBackup(c.t, id, fill) {
			objects[o.Key], _ = os.ReadFile(c.folder.Path(o.Key))
		}
	}
	c.fillGaps()
	c.deleteFew()
	time.Sleep(time.Duration(c.IntN(90)) * time.Second)
	c.node(0).close()
	for _, s := range c.Stores {
		s.Stop()
	}
	for key, data := range objects {
		require.NoError(c.t, os.WriteFile(c.folder.Path(key), data, 0o644))
	}
	folder := (&watched{loaded: &loaded{Cluster: c.Cluster, t: c.t}}).restorer(bases, fill)
	for i := range c.Stores {
		c.Restart(c.t, i, folder(i))
	}
	c.model = model
	c.awaitStores()
	c.startQueryNode()
}

// forgetOtherClaims does what an operator does after a restore.
func (c *chilled) forgetOtherClaims() {
	files, err := filepath.Glob(c.folder.Path("claims/*"))
	require.NoError(c.t, err)
	for _, file := range files {
		if !strings.HasSuffix(file, fmt.Sprintf("-%016x.json.gz", c.Stores[0].Shard(0).Status().History)) {
			require.NoError(c.t, os.Remove(file))
		}
	}
}

package store_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/replica"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/shard"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

var apiKey = placement.Key{Job: "api"}.ID()

// A placed cluster has shards 0 to 2 on its first three stores, and 3 to 5 on the others. The test decides one key's row.
type placed struct{ *loaded }

var lowStores, highStores = []int{0, 1, 2}, []int{3, 4, 5}

func startPlaced(t *testing.T) *placed {
	c := &placed{&loaded{Cluster: storetest.StartPlacing(t, 6, placement.Windows), t: t}}
	c.awaitReads()
	return c
}

// awaitReads returns once every replica answers reads. At no moment before do two that answer have kin.
func (c *placed) awaitReads() {
	c.t.Helper()
	c.until("every replica answers", func() bool {
		c.requireNoDoubles()
		return !slices.ContainsFunc(c.Stores, func(s *storetest.Store) bool {
			return s.Ready() != nil || slices.ContainsFunc(s.Shards(), func(r *shard.Replica) bool { return !answers(r) })
		})
	})
}

func answers(r *shard.Replica) bool { s := r.Status(); return s.Serving && !s.Unconfirmed }

func (c *placed) requireNoDoubles() {
	homes := map[topology.Hash]*shard.Replica{}
	for _, s := range c.Stores {
		for _, r := range s.Shards() {
			if !answers(r) {
				continue
			}
			view := r.Samples().View()
			hashes := maps.Collect(view.Hashes(0))
			view.Close()
			for _, hash := range hashes {
				if other := homes[hash]; other != nil { // A replica that has yet to split has its child's too.
					require.LessOrEqual(c.t, max(other.Range().First, r.Range().First), min(other.Range().Last, r.Range().Last), "shards %d and %d both answer for some kin", other.ID, r.ID)
				}
				homes[hash] = r
			}
		}
	}
}

// owner returns the leader of the shard that has a place.
func (c *placed) owner(place topology.Hash) (owner *shard.Replica) {
	c.until("the shard has a leader", func() bool {
		for _, s := range c.Stores {
			for _, r := range s.Shards() {
				if status := r.Status(); status.Leader && status.Serving && status.Range.Has(place) {
					owner = r
				}
			}
		}
		return owner != nil
	})
	return owner
}

func first(shard int) topology.Range { return topology.FirstRange(shard, 6) }

// moveTo gives the key a new generation.
func (c *placed) moveTo(shards ...int) {
	var w placement.Window
	for _, id := range shards {
		w = append(w, first(id))
	}
	deciding := c.owner(0)
	t := deciding.Table()
	row := &placement.Row{ID: apiKey, Windows: []placement.Window{w}}
	if old, _ := t.Row(apiKey); old != nil {
		row.Windows = append(slices.Clone(old.Windows), w)
	}
	require.NoError(c.t, deciding.ChangeTable(c.t.Context(), t, t.With([]*placement.Row{row}, t.Terms)))
}

func pod(name string, pod int) []byte {
	return samples.AppendKey(nil, labels.FromStrings("__name__", name, "job", "api", "pod", fmt.Sprint(pod)))
}

// ask has the shard that owns a place say whether it has kin. Like a query node, it asks again if the lead has just moved.
func (c *placed) ask(place topology.Hash, t *placement.Table, hash topology.Hash) (answer *write.LocateAnswer) {
	row, _ := t.Row(apiKey)
	var err error
	c.until("a leader answers", func() bool {
		answer, err = c.owner(place).Locate(c.t.Context(), &write.LocateQuestion{Epoch: t.Epoch, Keys: []*write.Sought{{Row: row.Proto(), Job: []byte("api"), Hashes: []uint64{uint64(hash)}}}})
		_, moved := errors.AsType[*replica.NotLeaderError](err)
		return !moved
	})
	require.NoError(c.t, err)
	require.Nil(c.t, answer.Fence)
	return answer
}

// locate does what a query node does before it sends labels. The result sends them, and returns the refusals.
func (c *placed) locate(key []byte) (send func(records ...write.Record) []write.Refusal) {
	t, hash := c.owner(0).Table(), samples.PlacedOf(key).Hash
	row, _ := t.Row(apiKey)
	place := row.Newest().Place(hash)
	for _, w := range row.Windows[:row.Generations()-1] {
		var answer *write.LocateAnswer
		c.until("the shard promises", func() bool {
			answer = c.ask(w.Place(hash), t, hash)
			return !answer.Provisional
		})
		if answer.Present[0] {
			place = w.Place(hash)
		}
	}
	return func(records ...write.Record) []write.Refusal {
		var batch write.RecordWriter
		for _, r := range records {
			r.Labels = key
			batch.Write(&r)
		}
		for {
			to := c.owner(place)
			p := &write.Placement{Epoch: t.Epoch}
			p.Rows, p.Insists = append(p.Rows, row.Proto()), append(p.Insists, apiKey.Proto())
			receipt, err := to.Write(c.t.Context(), batch.B, write.Origin{Backfill: true, After: to.Status().SafeTime, Range: to.Range(), Placement: p})
			if err == nil && !receipt.Again && !receipt.Moved {
				return receipt.Refusals
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// longAgo is so old that a deletion leaves no grave.
var longAgo = time.Date(1999, 12, 30, 0, 0, 0, 0, time.UTC).UnixMilli()

// load gives a series a float at an even time, and a histogram at an odd one.
func (c *placed) load(key []byte, times ...int64) {
	var records []write.Record
	for _, t := range times {
		r := write.Record{T: longAgo + t, F: float64(t)}
		if t%2 == 1 {
			message := prompb.FromIntHistogram(r.T, tsdbutil.GenerateTestHistogram(t))
			r.Histogram, _ = message.Marshal()
		}
		records = append(records, r)
	}
	require.Empty(c.t, c.locate(key)(records...))
}

func (c *placed) delete(name string) {
	d := shard.Deletion{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", name)}}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	ranges, err := c.Layout.Ranges()
	require.NoError(c.t, err)
	for _, own := range ranges {
		_, err := c.owner(own.First).Delete(c.t.Context(), own, d, math.MaxUint32, nil)
		require.NoError(c.t, err)
	}
	time.Sleep(time.Second)
}

// storedOn returns the times of each series' samples in one store.
func (c *placed) storedOn(i int) map[string][]int64 {
	all := map[string][]int64{}
	for _, r := range c.Stores[i].Shards() {
		querier, err := r.Samples().Querier(math.MinInt64, math.MaxInt64)
		require.NoError(c.t, err)
		for set := querier.Select(c.t.Context(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "job", "api")); set.Next(); {
			key, it := string(samples.AppendKey(nil, set.At().Labels())), set.At().Iterator(nil)
			for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
				t := it.AtT() - longAgo
				all[key] = append(all[key], t)
				if kind == chunkenc.ValFloat {
					_, v := it.At()
					require.EqualValues(c.t, t, v)
				} else {
					_, h := it.AtFloatHistogram(nil)
					require.True(c.t, tsdbutil.GenerateTestFloatHistogram(t).Compact(0).Equals(h.Compact(0)))
				}
			}
		}
		require.NoError(c.t, querier.Close())
	}
	return all
}

// stored is storedOn for the cluster, whose replicas must agree.
func (c *placed) stored() map[string][]int64 {
	c.awaitReads()
	time.Sleep(time.Second)
	c.requireNoDoubles()
	for i := range c.Stores {
		require.Equal(c.t, c.storedOn(i-i%3), c.storedOn(i))
	}
	all := c.storedOn(0)
	maps.Copy(all, c.storedOn(3))
	return all
}

func (c *placed) backUp(meanwhile func()) func(int) string {
	time.Sleep(time.Second)
	return c.backUpSixStores(func() { meanwhile(); time.Sleep(time.Second) })
}

// replace starts some stores on other folders, and returns those that they had.
func (c *placed) replace(folder func(int) string, stores ...int) func(int) string {
	kept := map[int]string{}
	for _, i := range stores {
		kept[i] = c.Stores[i].Folder
	}
	(&scraped{loaded: c.loaded}).replaceDisks(folder, stores...)
	c.awaitReads()
	return func(i int) string { return kept[i] }
}

func TestARestoredShardHandsOverSeriesThatHaveBegunAgainElsewhere(t *testing.T) {
	for name, test := range map[string]struct {
		from, to int
		restored []int
	}{
		"an ordinary shard":  {4, 1, highStores},
		"the deciding shard": {0, 4, lowStores},
		"one on its stores":  {2, 4, lowStores},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startPlaced(t)
				c.moveTo(test.from)
				c.load(pod("a", 1), 1, 2, 3)
				c.load(pod("kin", 1), 4)
				c.load(pod("a", 2), 5)
				restore := c.backUp(func() {})
				c.delete(".+")
				c.moveTo(test.to)
				c.load(pod("a", 1), 2, 10)

				c.replace(restore, test.restored...)
				c.load(pod("a", 2), 11)
				c.load(pod("kin", 1), 12)
				require.Equal(t, map[string][]int64{string(pod("a", 1)): {1, 2, 3, 10}, string(pod("kin", 1)): {4, 12}, string(pod("a", 2)): {5, 11}}, c.stored())
				require.Equal(t, 1, c.owner(first(test.from).First).Samples().Stats().Series)
				table := c.owner(0).Table()
				row, _ := table.Row(apiKey)
				require.Equal(t, 2, row.Generations())
				require.False(t, table.RingFirst)
			})
		})
	}
}

func TestABackupThatHasASeriesOnTwoShardsRestoresItOnce(t *testing.T) {
	for _, shards := range []int{6, 15} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, want := startPlaced(t), map[string][]int64{}
				c.moveTo(0, 1)
				for i := range 20 {
					c.load(pod("a", i), 1, 2)
				}
				restore := c.backUp(func() {
					c.delete("a")
					c.moveTo(3, 5)
					for i := range 20 {
						c.load(pod("a", i), 3, 4)
						want[string(pod("a", i))] = []int64{1, 2, 3, 4, 6}
					}
				})
				if shards > 6 {
					c.SplitTo(t, shards)
				}
				c.replace(restore, 0, 1, 2, 3, 4, 5)
				for i := range 20 {
					c.load(pod("a", i), 6)
				}
				require.Equal(t, want, c.stored())
			})
		})
	}
}

func TestWhatAQueryNodeWasToldBeforeARestoreIsVoid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		c.moveTo(4)
		c.load(pod("a", 1), 2)
		restore := c.backUp(func() {})
		underTheOldRow := c.locate(pod("a", 2))
		c.delete("a")
		c.moveTo(1)
		c.load(pod("a", 2), 4)
		foundAbsent := c.locate(pod("a", 1))

		c.replace(restore, highStores...)
		for _, send := range []func(...write.Record) []write.Refusal{underTheOldRow, foundAbsent} {
			require.Equal(t, []write.Refusal{{Reason: write.Elsewhere}}, send(write.Record{T: longAgo + 6, F: 6}))
		}
		require.Equal(t, map[string][]int64{string(pod("a", 1)): {2}, string(pod("a", 2)): {4}}, c.stored())
	})
}

func TestAGenerationThatOnlyAQueryNodeRemembersIsVoid(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		restore := c.backUp(func() {})
		c.moveTo(4)
		paused := c.locate(pod("a", 1))
		c.replace(restore, lowStores...)
		c.moveTo(5)
		c.load(pod("a", 1), 2)
		require.Equal(t, []write.Refusal{{Reason: write.Elsewhere}}, paused(write.Record{T: longAgo + 4, F: 4}))
		require.Len(t, c.stored(), 1)
	})
}

func TestAGraveThatComesBackGivesWayToTheSeries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		c.moveTo(4)
		empty, now := c.backUp(func() {}), time.Now().UnixMilli()-longAgo
		c.load(pod("a", 1), now-now%2)
		c.delete("a")
		withGrave := c.backUp(func() {})
		c.moveTo(1)
		c.replace(empty, highStores...) // which ends the grave sooner than the seal would
		c.load(pod("a", 1), 2)
		c.replace(withGrave, highStores...)
		c.load(pod("a", 1), 4)
		require.Equal(t, map[string][]int64{string(pod("a", 1)): {2, 4}}, c.stored())
	})
}

func TestUndoingARestoreLeavesNoDoubles(t *testing.T) {
	for name, test := range map[string]struct {
		from, to int
		restored []int
	}{"of ordinary shards": {4, 1, highStores}, "of the deciding shard and its neighbours": {2, 4, lowStores}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startPlaced(t)
				c.moveTo(test.from)
				restore := c.backUp(func() {})
				c.load(pod("a", 1), 2)
				undo := c.replace(restore, test.restored...)
				c.moveTo(test.to)
				c.load(pod("a", 1), 4)

				c.replace(undo, test.restored...)
				c.load(pod("a", 1), 6)
				require.Equal(t, map[string][]int64{string(pod("a", 1)): {2, 4, 6}}, c.stored())
			})
		})
	}
}

func TestARecoveredShardWaitsForTheShardsThatMayHaveItsSeries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		c.moveTo(1)
		c.load(pod("a", 1), 2)
		time.Sleep(time.Second)
		old := (&watched{loaded: c.loaded}).copyOf(0)
		c.awaitReads()
		c.delete("a")
		c.moveTo(4)
		c.load(pod("a", 1), 4)

		(&scraped{loaded: c.loaded}).replaceDisks(func(i int) string { return []string{old, t.TempDir(), t.TempDir()}[i] }, lowStores...)
		time.Sleep(2 * time.Second)
		for _, id := range []int{1, 2} {
			require.NoError(t, store.Recover(t.Context(), old, id))
		}
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, c.Stores[0].Ready(), "shard 1 on store-0: it has gone back")
		c.requireNoDoubles()
		require.NoError(t, store.Recover(t.Context(), old, 0))
		require.Equal(t, map[string][]int64{string(pod("a", 1)): {2, 4}}, c.stored())
	})
}

// copyFolders stops some stores for a moment.
func (c *placed) copyFolders(stores ...int) func(int) string {
	old := map[int]string{}
	c.replace(func(i int) string {
		old[i] = c.t.TempDir()
		require.NoError(c.t, os.CopyFS(old[i], os.DirFS(c.Stores[i].Folder)))
		return c.Stores[i].Folder
	}, stores...)
	return func(i int) string { return old[i] }
}

func TestAShardNoticesThatAllItsDisksLackADeletion(t *testing.T) {
	for name, test := range map[string]struct {
		from, to int
		stores   []int
	}{"an ordinary one": {4, 1, highStores}, "the deciding one": {0, 4, lowStores}, "one on its stores": {2, 4, lowStores}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startPlaced(t)
				c.moveTo(test.from)
				c.load(pod("a", 1), 2)
				c.moveTo(test.to)
				old := c.copyFolders(test.stores...)
				c.delete("a")
				c.load(pod("a", 1), 4)

				c.replace(old, test.stores...)
				require.Equal(t, map[string][]int64{string(pod("a", 1)): {2, 4}}, c.stored())
			})
		})
	}
}

func TestTheDecidingShardNoticesThatAllItsDisksLackARow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		old := c.copyFolders(lowStores...)
		c.moveTo(4)
		c.load(pod("a", 1), 2)

		c.replace(old, lowStores...)
		c.moveTo(5)
		c.load(pod("a", 1), 4)
		require.Equal(t, map[string][]int64{string(pod("a", 1)): {2, 4}}, c.stored())
	})
}

func TestARestartOfAllStoresRaisesNoEpoch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		c.moveTo(4)
		c.load(pod("a", 1), 2)
		c.delete("a")
		c.replace(func(i int) string { return c.Stores[i].Folder }, 0, 1, 2, 3, 4, 5)
		require.Zero(t, c.owner(0).Table().Epoch)

		for _, i := range lowStores {
			c.Stores[i].Stop()
		}
		c.Restart(t, 3, c.Stores[3].Folder)
		time.Sleep(5 * time.Second)
		require.True(t, answers(c.Stores[3].Shard(4)), "a replica that restarts alone needs no other shard")
	})
}

// Their checkpoints are from before the first row, so only their logs tell of it.
func TestAShardWhoseReplicasHaveAllRestartedAsksBeforeItAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startPlaced(t)
		c.moveTo(4)
		c.load(pod("a", 1), 2)
		for _, i := range lowStores {
			c.Stores[i].Stop()
		}
		(&scraped{loaded: c.loaded}).replaceDisks(func(i int) string { return c.Stores[i].Folder }, highStores...)
		time.Sleep(10 * time.Second)
		for _, i := range highStores {
			require.NoError(t, c.Stores[i].Ready())
			require.False(t, answers(c.Stores[i].Shard(4)))
		}
		c.replace(func(i int) string { return c.Stores[i].Folder }, lowStores...)
		require.Len(t, c.stored(), 1)
	})
}

// Whatever has gone back, and to when, the cluster has all samples of the states that its shards went back to.
func TestNoOrderOfRestoresLeavesDoublesOrLosesSamples(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c, random := startPlaced(t), rand.New(rand.NewPCG(seed, 822))
				c.moveTo(random.IntN(6))
				type backup struct {
					restore func(int) string
					has     [2]map[string][]int64 // in each triple of stores
				}
				var backups []backup
				at := int64(0)
				for round := range 9 {
					for range 12 {
						at++
						c.load(pod(fmt.Sprint("m", random.IntN(2)), random.IntN(6)), at)
					}
					backups = append(backups, backup{c.backUp(func() {}), [2]map[string][]int64{c.storedOn(0), c.storedOn(3)}})
					c.delete([]string{"m0", "m1", ".+"}[random.IntN(3)])
					c.moveTo(random.IntN(3), 3+random.IntN(3))
					for range 6 {
						at++
						c.load(pod(fmt.Sprint("m", random.IntN(2)), random.IntN(6)), at)
					}
					if round%2 == 0 {
						continue
					}
					time.Sleep(time.Second)
					from, has := [2]backup{backups[random.IntN(len(backups))], backups[random.IntN(len(backups))]}, [2]map[string][]int64{c.storedOn(0), c.storedOn(3)}
					stores := [][]int{lowStores, highStores, {0, 1, 2, 3, 4, 5}}[random.IntN(3)]
					for _, i := range stores {
						has[i/3] = from[i/3].has[i/3]
					}
					c.replace(func(i int) string { return from[i/3].restore(i) }, stores...)
					want := maps.Clone(has[0])
					for key, times := range has[1] {
						want[key] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(want[key], times))))
					}
					require.Equal(t, want, c.stored())
				}
			})
		})
	}
}

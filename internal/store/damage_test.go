package store_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/feed"
	"github.com/fanoutdb/fanout/internal/cluster/scatter"
	"github.com/fanoutdb/fanout/internal/cluster/snapshot"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store"
	"github.com/fanoutdb/fanout/internal/store/storetest"
)

// cutSeries new series make a checkpoint due.
const cutSeries = 4096

// A loaded cluster has written to shard 0. A sample's value is its series' label.
type loaded struct {
	*storetest.Cluster
	t       *testing.T
	samples int // acknowledged
}

// write gives each of some series a sample, and sends it again until it is acknowledged.
func (c *loaded) write(from, to int) {
	time.Sleep(time.Millisecond)
	var batch write.RecordWriter
	for i := from; i < to; i++ {
		batch.Write(&write.Record{Labels: samples.AppendLabel(nil, "i", strconv.Itoa(i)), T: time.Now().UnixMilli(), F: float64(i)})
	}
	c.until("a write is acknowledged", func() bool {
		return slices.ContainsFunc(c.Stores, func(s *storetest.Store) bool {
			receipt, err := s.Shard(0).Write(c.t.Context(), batch.B, write.Origin{After: s.Shard(0).Status().SafeTime})
			require.False(c.t, err != nil && failure.KindOf(err) == failure.BadData, "%v", err)
			require.Empty(c.t, receipt.Refusals)
			return err == nil && !receipt.Again
		})
	})
	c.samples += to - from
}

func (c *loaded) until(what string, done func() bool) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		require.True(c.t, time.Now().Before(end), what)
	}
}

// read requires that a store has every sample under its own labels, unless it gives an error.
func (c *loaded) read(s *storetest.Store, strong bool) error {
	var e wire.Encoder
	now := time.Now().UnixMilli()
	plan.NewLookup(plan.SendSamples, plan.Lookup{Matchers: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, "i", "")}}, MinT: now - 3_600_000, MaxT: now}).Encode(&e)
	result, err := s.Scan(c.t.Context(), scatter.Job{Fragment: e.B, GetReadIndexes: strong, Demand: feed.Demand{MaxT: math.MaxInt64}, Ticket: scatter.Ticket{Class: scatter.Heavy}}, scatter.Shard{})
	if err != nil || result.Partial == nil {
		return fmt.Errorf("%s%w", result.Problem, err)
	}
	all, err := result.Partial.Samples()
	require.NoError(c.t, err)
	for _, series := range all {
		for _, p := range series.Floats {
			if strconv.Itoa(int(p.F)) != series.Metric.Get("i") || p.F != math.Trunc(p.F) {
				c.t.Fatalf("%s is %v", series.Metric, p.F)
			}
		}
	}
	require.Equal(c.t, c.samples, all.TotalSamples())
	return nil
}

func startLoaded(t *testing.T) *loaded {
	c := &loaded{Cluster: storetest.Start(t), t: t}
	c.write(0, cutSeries)
	time.Sleep(time.Second)
	return c
}

func TestBitsThatFlipUnderARunningStoreChangeNoAnswerAndNoPeer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, rng := startLoaded(t), rand.New(rand.NewPCG(1, 1))
		for round, pattern := range []string{"*.index", "*.block", "*.spans", "manifest", "*.index", "*.block"} {
			require.NoError(t, c.read(c.Stores[0], true))
			synctest.Wait() // for any compaction
			paths, err := filepath.Glob(filepath.Join(store.SamplesDir(c.Stores[0].Dir(), 0), pattern))
			require.NoError(t, err)
			content, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			fd, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
			require.NoError(t, err)
			for range 8 {
				at := rng.IntN(len(content))
				_, err = fd.WriteAt([]byte{content[at] ^ 1<<rng.IntN(8)}, int64(at))
				require.NoError(t, err)
			}
			require.NoError(t, fd.Close())

			if round < 4 {
				_ = c.read(c.Stores[0], true) // right, or refused
			}
			c.write(0, cutSeries+round+1)
			c.until("the store heals", func() bool {
				err := samples.VerifyFile(paths[0])
				_, gone := os.Stat(paths[0])
				return (err == nil || gone != nil) && c.Stores[0].Ready() == nil && c.read(c.Stores[0], true) == nil
			})
		}
		for _, s := range c.Stores {
			require.NoError(t, c.read(s, true))
		}
	})
}

// goBack has a store's shard 0 install its last checkpoint, as a repair installs a peer's before it replays the log.
func goBack(t *testing.T, s *storetest.Store) {
	synctest.Wait()
	require.NoError(t, s.Shard(0).Samples().Reload(store.SamplesDir(s.Dir(), 0)))
}

func TestAReadIsVoidIfItsReplicaIsReplacedAfterItHasVouched(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startLoaded(t)
		c.write(0, 10)
		s := c.Stores[0]
		require.NoError(t, c.read(s, true))
		s.AfterNextStatus(func() { goBack(t, s) })
		require.ErrorContains(t, c.read(s, false), "stopped serving")
	})
}

func TestAReportVouchesForNoChangesThatAReplacementHasTakenAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, since := startLoaded(t).Stores[0], map[int]int64{0: 0}
		require.True(t, s.Report(since)[0].Serving)
		s.AfterNextStatus(func() { goBack(t, s) })
		require.False(t, s.Report(since)[0].Serving)
	})
}

func TestAStoreWhoseCheckpointsFailIsNotReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := &loaded{Cluster: storetest.Start(t), t: t}
		s := c.Stores[0]
		dir := store.SamplesDir(s.Dir(), 0)
		require.NoError(t, os.Rename(dir, dir+"-away"))
		require.NoError(t, os.WriteFile(dir, nil, 0o644)) // so that no file can be made in it, even by root
		c.write(0, cutSeries)
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, s.Ready(), "cannot write a checkpoint")

		require.NoError(t, os.Remove(dir))
		require.NoError(t, os.Rename(dir+"-away", dir))
		c.until("it is ready again", func() bool { return s.Ready() == nil })
	})
}

func TestABackupGetsNoFileThatWasDamagedWhileItWasRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startLoaded(t)
		s := c.Stores[0]
		reply, err := s.OpenSnapshot(t.Context(), snapshot.Open{})
		require.NoError(t, err)
		var offer snapshot.Snapshot
		require.NoError(t, json.Unmarshal(reply, &offer))
		block := offer.Files[slices.IndexFunc(offer.Files, func(f snapshot.File) bool { return filepath.Ext(f.Name) == ".block" })]
		read := snapshot.Read{ID: offer.ID, Name: block.Name, MaxBytes: 1}
		_, err = s.ReadSnapshot(t.Context(), read)
		require.NoError(t, err)

		fd, err := os.OpenFile(filepath.Join(store.SamplesDir(s.Dir(), 0), block.Name), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = fd.WriteAt([]byte("damage"), 1)
		require.NoError(t, errors.Join(err, fd.Close()))
		read.Offset, read.MaxBytes = 1, 0
		_, err = s.ReadSnapshot(t.Context(), read)
		require.ErrorAs(t, err, new(*samples.CorruptError))

		c.until("the store heals", func() bool { return c.read(s, true) == nil })
		_, err = s.ReadSnapshot(t.Context(), read)
		require.ErrorContains(t, err, "no longer has that snapshot", "which would mark it again")
	})
}

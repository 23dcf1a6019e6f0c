package samples

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestAFlushExtendsAShortBlockUnlessAMergeHasIt(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	db.extendSamples = 1
	for n := range 3 {
		scrape(t, db, 0, 10, n)
		checkpoint(t, db, n)
		require.Equal(t, 1, db.Stats().Blocks)
	}
	short := db.layout.Load().blocks
	require.True(t, db.claim(short))
	require.False(t, db.claim(short))
	scrape(t, db, 0, 10, 3)
	checkpoint(t, db, 3)
	require.Equal(t, 2, db.Stats().Blocks)
	db.unclaim(short)
	require.NoError(t, db.compact(t.Context()))
	require.False(t, db.claim(short), "it has been replaced")
	requireCount(t, db, 40)
}

func TestFlushesAndMergesAtOnceKeepEachSampleOnce(t *testing.T) {
	const series, flushes = 50, 40
	dir := t.TempDir()
	db := openTest(t, dir, Options{HeadBytes: func() int64 { return 64 << 20 }})
	db.extendSamples = 1
	var merging sync.WaitGroup
	for n := range flushes {
		scrape(t, db, 0, series, n)
		merging.Go(func() { assert.NoError(t, db.compact(t.Context())) })
		checkpoint(t, db, n)
		merging.Wait()
	}
	require.NoError(t, db.Close())
	db = openTest(t, dir, Options{})
	var stored int64
	for _, b := range db.layout.Load().blocks {
		stored += b.samples
	}
	require.EqualValues(t, series*flushes, stored)
	requireCount(t, db, series*flushes)
}

func TestPacedWorkTakesAQuarterOfACoreUntilItIsHurried(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var db DB
		work := func() time.Duration {
			began := time.Now()
			for range db.flushPacer.over(slices.Values(make([]ID, 800))) {
				time.Sleep(125 * time.Microsecond)
			}
			return time.Since(began)
		}
		db.flushPacer.on.Store(true)
		require.InEpsilon(t, 400*time.Millisecond, work(), 0.05)
		db.Hurry()
		require.Equal(t, 100*time.Millisecond, work())
	})
}

func TestAMergeGivesWayWhileAWriterWaitsButAFlushDoesNot(t *testing.T) {
	db, other := openTest(t, t.TempDir(), Options{}), openTest(t, t.TempDir(), Options{})
	require.False(t, other.mergePacer.isOn())
	db.flushing.Lock()
	waited := make(chan error)
	go func() { waited <- db.awaitFlush() }()
	require.Eventually(t, other.mergePacer.isOn, time.Minute, time.Millisecond)
	require.False(t, other.flushPacer.isOn() || db.flushPacer.isOn())
	db.flushing.Unlock()
	require.NoError(t, <-waited)
	require.False(t, other.mergePacer.isOn())
}

func TestPacedJobsShareTheirQuarterOfACore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		var jobs sync.WaitGroup
		for range mostSharing {
			jobs.Go(func() {
				var p pacer
				p.on.Store(true)
				for range p.over(slices.Values(make([]ID, 800))) {
					time.Sleep(125 * time.Microsecond)
				}
			})
		}
		jobs.Wait()
		require.InEpsilon(t, mostSharing*400*time.Millisecond, time.Since(began), 0.25)
	})
}

func TestACutWaitsAMomentForABurstOfNewSeries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newHead(0, leastCapacity)
		for range minCutNewSeries {
			h.recent.Add(nil, Digest{})
		}
		require.False(t, h.due(17*minCutNewSeries), "they are few beside the others")
		require.False(t, h.due(10*minCutNewSeries))
		require.True(t, h.due(2*minCutNewSeries), "the shard has doubled")
		time.Sleep(burstWait)
		require.True(t, h.due(10*minCutNewSeries))
	})
}

func TestSortByIDAgreesWithSort(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, idBits := range []int{0, 11, 12, 22, 32} {
		list := make([]uint64, 3000)
		for i := range list {
			list[i] = r.Uint64N(1<<idBits)<<32 | uint64(i)
		}
		require.Equal(t, slices.Sorted(slices.Values(list)), sortByID(nil, list))
	}
}

func TestNothingKeepsTheLabelsOfAFlushedHead(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	_, err := db.Create(AppendLabel(nil, "__name__", "new"))
	require.NoError(t, err)
	labels := weak.Make(db.writer.head.recent)
	checkpoint(t, db, 1)
	runtime.GC()
	require.True(t, labels.Value() == nil)
}

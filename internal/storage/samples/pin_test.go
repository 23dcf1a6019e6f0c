package samples

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// put stores a sample of a numbered series. Its value is its time.
func put(t testing.TB, db *DB, series int, at int64, native bool) (id ID, stored bool) {
	id, err := db.Create(AppendKey(nil, numbered(series)))
	require.NoError(t, err)
	v := value{float: float64(at)}
	if native {
		v = value{histogram: &histogram.FloatHistogram{Count: 1, ZeroCount: 1, Sum: float64(at)}}
	}
	outcome, err := db.append(id, at, v)
	require.NoError(t, err)
	return id, outcome == Stored
}

func pinned(t testing.TB, db *DB, index uint64) *View {
	v := db.View()
	t.Cleanup(v.Close)
	require.NoError(t, v.Pin(index))
	return v
}

// timesOf returns the times of a series' samples, by their values.
func timesOf(v *View, id ID, mint, maxt int64) (times []int64, _ error) {
	it := v.Series(id, mint, maxt).Iterator(nil)
	for kind := it.Next(); kind != chunkenc.ValNone; kind = it.Next() {
		if kind == chunkenc.ValFloat {
			_, f := it.At()
			times = append(times, int64(f))
		} else {
			_, h := it.AtFloatHistogram(nil)
			times = append(times, int64(h.Sum))
		}
	}
	return times, it.Err()
}

type loggedSample struct {
	index uint64
	id    ID
	at    int64
}

// checkPin compares each way of reading a window at a pin with the log.
func checkPin(t *testing.T, db *DB, log []loggedSample, pin uint64, mint, maxt int64) {
	want := map[ID][]int64{}
	for _, s := range log {
		if s.index <= pin && mint <= s.at && s.at <= maxt {
			want[s.id] = append(want[s.id], s.at)
		}
	}
	v := db.View()
	defer v.Close()
	assert.NoError(t, v.Pin(pin))
	listed := map[ID]bool{}
	assert.NoError(t, v.Search(nil, mint, maxt, nil).Series(t.Context(), func(id ID) error { listed[id] = true; return nil }))
	ids := selected(v, 0)
	var r Reader
	var ends chunk.Ends
	r.Reset(v, mint, maxt)
	ends.Reset(len(ids), steps.Grid{Start: maxt, Len: 1}, maxt-mint+1, mint, chunk.NeedRising)
	assert.NoError(t, r.Ends(ids, &ends))
	for i, id := range ids {
		slices.Sort(want[id])
		times, err := timesOf(v, id, mint, maxt)
		assert.NoError(t, err)
		assert.Equal(t, want[id], times, "series %d at pin %d", id, pin)
		assert.Equal(t, len(want[id]) > 0, listed[id], "series %d at pin %d", id, pin)
		if !ends.Skipped[i] {
			assert.EqualValues(t, len(want[id]), ends.Last.Rank[i]+1, "series %d at pin %d", id, pin)
		}
	}
}

func TestAPinnedViewReadsOnePrefixOfTheLogBesideWritesAndFlushes(t *testing.T) {
	t.Parallel()
	const entries, width = 600, 20 * 60_000
	db := openTest(t, t.TempDir(), Options{})
	db.KeepPins(time.Hour)
	var published atomic.Pointer[[]loggedSample]
	checkAny := func(random *rand.Rand) {
		if log := published.Load(); log != nil {
			newest, mint := (*log)[len(*log)-1].index, start+random.Int64N(width)
			checkPin(t, db, *log, newest-random.Uint64N(min(newest, pick[uint64](random, 1, 5, entries))), mint, mint+pick[int64](random, 2000, width))
		}
	}
	var done atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer done.Store(true)
	reader.Go(func() {
		for random := rand.New(rand.NewPCG(2, 2)); !done.Load() && !t.Failed(); {
			checkAny(random)
		}
	})

	var log []loggedSample
	random := rand.New(rand.NewPCG(1, 1))
	for index := uint64(1); index <= entries && !t.Failed(); index++ {
		db.BeginEntry(index)
		for range 4 {
			series := random.IntN(3 + int(index)/20)
			at := start + pick(random, int64(index)*width/entries, random.Int64N(width), width/4-int64(index)*400)
			for range pick(random, 1, 1, 6) {
				native := series%3 == 0 || series%3 == 1 && random.IntN(4) == 0
				if id, stored := put(t, db, series, at, native); stored {
					log = append(log, loggedSample{index, id, at})
				}
				at += random.Int64N(3000) - 500
			}
		}
		published.Store(new(log))
		if index%40 == 0 {
			checkpoint(t, db, int(index))
			require.NoError(t, db.compact(t.Context()))
		}
		checkAny(random)
	}
}

func TestTablesOfCellsFollowThePin(t *testing.T) {
	t.Parallel()
	dir, day, _ := buildCounters(t)
	db := openTest(t, dir, Options{})
	const late = dayMillis + 30_002
	db.BeginEntry(5)
	_, err := db.Append(0, day+late, math.Sqrt(late/30_000))
	require.NoError(t, err)
	put(t, db, 1, day+3*dayMillis+1, false)
	checkpoint(t, db, 5)
	db.flushes.Add(int64(db.quietFlushes))
	require.NoError(t, db.compact(t.Context()))

	read := func(id ID, pin uint64) *Reader {
		r := new(Reader)
		r.Reset(pinned(t, db, pin), day, math.MaxInt64)
		require.NoError(t, r.ReadCells(id, chunk.WholeCells))
		return r
	}
	require.Len(t, read(0, 5).Tables, 1)
	require.Empty(t, read(0, 4).Tables, "a table has the hidden sample")
	require.Len(t, readFloats(read(0, 4)), 3*2880)
	require.Len(t, read(1, 4).Tables, 1, "the hidden sample is after them")
	require.Empty(t, readFloats(read(1, 4)))
}

func TestViewsAtTwoPinsShareOnlyWhatNoWriteBetweenThemTouches(t *testing.T) {
	t.Parallel()
	db := openTest(t, t.TempDir(), Options{})
	db.BeginEntry(1)
	still, _ := put(t, db, 0, start, false)
	db.BeginEntry(2)
	written, _ := put(t, db, 1, start, false)
	before, after := pinned(t, db, 1), pinned(t, db, 2)
	require.False(t, before.Borrow(after, []ID{still, written}, start, start))
	require.False(t, after.Borrow(before, []ID{written}, start, start))
	require.True(t, before.Borrow(after, []ID{still}, start, start))
	require.True(t, before.Borrow(after, []ID{written}, start-dayMillis, start-1))
	require.True(t, after.Borrow(pinned(t, db, 3), []ID{written}, start, start))
}

func TestAPinLastsForAsLongAsItIsAskedFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		db := openTest(t, t.TempDir(), Options{})
		index := uint64(0)
		writeFor := func(d time.Duration, series int) {
			for range d / time.Second {
				time.Sleep(time.Second)
				index++
				db.BeginEntry(index)
				for i := range series {
					put(t, db, i, start+int64(index)+int64(i%2), false) // so that no two share a record
				}
			}
		}
		writeFor(undoMargin, 200)
		db.KeepPins(time.Hour)
		writeFor(3*time.Minute, 200)
		v := pinned(t, db, 1)
		times, err := timesOf(v, 0, start, math.MaxInt64)
		require.NoError(t, err)
		require.Equal(t, []int64{start + 1}, times)

		db.KeepPins(0)
		lastWrite := index
		for range 3 { // before and after the series' pages are swept
			writeFor(time.Minute+time.Second, 0)
			_, err = timesOf(v, 0, start, math.MaxInt64)
			require.ErrorIs(t, err, ErrPinLost)
		}
		require.ErrorIs(t, v.Pin(lastWrite-1), ErrPinLost)
		require.NoError(t, v.Pin(lastWrite))
		require.LessOrEqual(t, db.writer.undo.reserved, undoRecordsBytes+undoPageBytes)
	})
}

func TestAFullUndoListFailsOnlyTheReadsThatNeedWhatItDropped(t *testing.T) {
	t.Parallel()
	const headBytes, series, scrapes = 256 << 10, 500, 60
	memory := budget.NewPool("store", 1<<30).Share(1 << 30)
	free := memory.Left()
	db := openTest(t, t.TempDir(), Options{HeadBytes: func() int64 { return headBytes }, Memory: memory})
	db.KeepPins(time.Hour)
	busy, _ := put(t, db, 0, start-2*dayMillis, false)
	quiet, _ := put(t, db, series, start+1, false)

	db.BeginEntry(2)
	for i := range int64(series * scrapes) {
		put(t, db, series, start-dayMillis+i, false)
	}
	require.EqualValues(t, 1, db.writer.undo.count.Load(), "a backfill takes one record for each series")
	for n := range int64(scrapes) {
		db.BeginEntry(uint64(3 + n))
		for i := range series {
			put(t, db, i, start+1+n-int64(i%2), false) // so that no two share a record
		}
	}
	require.InDelta(t, headBytes/mostUndoShare, db.writer.undo.reserved, headBytes/10)

	v := pinned(t, db, 2)
	_, err := timesOf(v, busy, start, start+scrapes)
	require.ErrorIs(t, err, ErrPinLost)
	times, err := timesOf(v, busy, start-3*dayMillis, start-2*dayMillis)
	require.NoError(t, err, "nothing was written into this window")
	require.Equal(t, []int64{start - 2*dayMillis}, times)
	times, err = timesOf(v, quiet, start, start+scrapes)
	require.NoError(t, err, "nothing was written to this series")
	require.Equal(t, []int64{start + 1}, times)

	v.Close()
	require.NoError(t, db.Close())
	require.Equal(t, free, memory.Left())
}

func TestNoPinReachesBackBeyondALoadedCheckpoint(t *testing.T) {
	t.Parallel()
	db := openTest(t, t.TempDir(), Options{})
	db.BeginEntry(7)
	put(t, db, 0, start, false)
	checkpoint(t, db, 7)
	require.NoError(t, db.Reload(db.dir))
	require.ErrorIs(t, pinned(t, db, 7).Pin(6), ErrPinLost)
}

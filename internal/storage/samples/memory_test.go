package samples

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// allocatedBy returns the bytes of heap that work takes, garbage included.
func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestOldSeriesTakeNoHeap(t *testing.T) {
	const series = 200_002
	dir := t.TempDir()
	b, err := NewBuilder(dir)
	require.NoError(t, err)
	for i := range series {
		ts := []int64{start + int64(min(i%3, 1))*dayMillis}
		require.NoError(t, b.Add(numbered(i), ts, []float64{1}))
	}
	require.NoError(t, b.Finish(Checkpoint{}))

	var db *DB
	require.Less(t, allocatedBy(func() { db = openTest(t, dir, Options{}) }), 3*series, "opening")
	db.Expire(start+dayMillis/2, start+dayMillis/2) // a third are forgotten, so the index is rewritten
	scrape(t, db, 1, 2, dayMillis/interval+1)
	require.Less(t, allocatedBy(func() { checkpoint(t, db, 1) }), 4<<20, "rewriting")
	db.quietFlushes = 0
	require.NoError(t, db.compact(t.Context()))

	v := db.View()
	defer v.Close()
	require.Len(t, v.blocks, 1)
	require.Equal(t, series/3*2, v.segments[0].Len())
	for _, i := range []int{1, 2, series - 2} {
		id, ok := v.Lookup(new(DigestOf(AppendKey(nil, numbered(i)))))
		require.True(t, ok)
		require.EqualValues(t, i, id)
	}
	requireCount(t, db, series/3*2+1)
}

func TestADenseSeriesIsCompactedInSlices(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	const floats, histograms, buckets = 1_500_000, 60, 50_000
	id, err := db.Create(AppendKey(nil, numbered(0)))
	require.NoError(t, err)
	wide := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: buckets}}, PositiveBuckets: slices.Repeat([]float64{1}, buckets)}
	for half := range int64(2) { // two blocks whose samples alternate
		for at := half; at < floats+histograms; at += 2 {
			if at%(floats/histograms+1) == 7 {
				_, err = db.AppendHistogram(id, start+at, wide)
			} else {
				err = db.writer.head.add(id, start+at, value{float: float64(at)}, db.makeRoom) // Append would look for a duplicate
				db.writer.spans.include(id, start+at)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		db.Cut(Checkpoint{})
		require.NoError(t, db.Flush())
	}
	require.Less(t, allocatedBy(func() { require.NoError(t, db.compact(t.Context())) }), 3*floats*floatBytes)

	v := db.View()
	defer v.Close()
	require.Len(t, v.blocks, 1)
	var r Reader
	r.Reset(v, math.MinInt64, math.MaxInt64)
	require.NoError(t, r.Read(id))
	r.decodeFrom(0)
	require.True(t, r.Histograms)
	read, err := r.ReadHistograms(id)
	require.NoError(t, err)
	require.Len(t, read.T, histograms)
	require.Equal(t, floats, len(r.T))
	for i, at := range r.T {
		if r.V[i] != float64(at-start) || i > 0 && at <= r.T[i-1] {
			t.Fatalf("sample %d is %v at %d", i, r.V[i], at)
		}
	}
}

func TestTheWriterWaitsForMemory(t *testing.T) {
	const own = 4 << 20
	pool := budget.NewPool("the store", own)
	db := openTest(t, t.TempDir(), Options{Memory: pool.Share(own)})
	next := 0
	fill := func() {
		for ; !db.Due(); next++ {
			_, err := db.Create(AppendLabel(nil, "long", fmt.Sprintf("%010000d", next)))
			require.NoError(t, err)
		}
	}
	fill()
	require.InDelta(t, own/2, pool.Used(), own/16, "it borrows half of the pool, and then asks for a cut")

	db.Cut(Checkpoint{Applied: 1})
	scrape(t, db, next, next+1, 0)
	require.EqualValues(t, 1, db.Checkpoint().Applied, "the next write waited for the flush")
	require.Zero(t, pool.Used())

	next++
	fill()
	slow := db.View()
	db.Cut(Checkpoint{Applied: 2})
	_, err := db.Append(0, start+dayMillis, 1)
	require.ErrorIs(t, err, errNoMemory, "a reader still has the old head")
	slow.Close()
	scrape(t, db, next, next+1, 1)
	require.NoError(t, db.Close())
	require.Zero(t, pool.Used())
}

// Three shards have the memory of a store of 128 MiB. Each flush takes as long as 8,000 more series do to arrive.
func TestABurstOfSeriesLeavesRoomToWriteDuringAFlush(t *testing.T) {
	const own, shards, entry, flushEntries = 32 << 20, 3, 1000, 8
	pool := budget.NewPool("the store", 48<<20)
	options := Options{Memory: pool.Share(own), HeadBytes: func() int64 { return own / shards }}
	var dbs [shards]*DB
	for i := range dbs {
		dbs[i] = openTest(t, t.TempDir(), options)
	}
	for index := 1; index <= 70; index++ {
		for _, db := range dbs {
			pending := db.pending.Load()
			for n := index * entry; n < (index+1)*entry; n++ {
				key := AppendLabel(nil, "request", fmt.Sprintf("%080d", n))
				id, err := db.CreateNew(key, DigestOf(key))
				if err == nil {
					_, err = db.Append(id, start, 1)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			require.True(t, pending == db.pending.Load(), "entry %d waited for a flush", index)
			require.Less(t, pool.Used(), pool.Size()/8, "which leaves the pool to queries")
			if pending != nil && int(pending.Applied)+flushEntries == index {
				require.NoError(t, db.Flush())
			}
			if db.Due() {
				db.Cut(Checkpoint{Applied: uint64(index)})
			}
		}
	}
}

// Each sector that has to be copied again is garbage.
func TestAListOfSeriesCopiesFewSectorsTwice(t *testing.T) {
	const series = 100_000
	dir := t.TempDir()
	b, err := NewBuilder(dir)
	require.NoError(t, err)
	for i := range series {
		l := labels.FromStrings("__name__", "m", "a", strconv.Itoa(i%97), "b", strconv.Itoa(i/97), "c", "1", "d", "1", "e", "1", "f", "1", "g", "1")
		require.NoError(t, b.Add(l, []int64{start}, []float64{1}))
	}
	require.NoError(t, b.Finish(Checkpoint{}))
	v := openTest(t, dir, Options{}).View()
	defer v.Close()
	defer mapped.LimitCopies(mapped.LimitCopies(2 << 20)) // as in the smallest store

	seen, key := make([]int, series), []byte(nil)
	require.Less(t, allocatedBy(func() {
		require.NoError(t, v.Search(nil, start, start, nil).Series(t.Context(), func(id ID) error {
			seen[id], key = seen[id]+1, v.AppendKey(key[:0], id)
			return nil
		}))
	}), 400*series)
	require.Equal(t, []int{1}, slices.Compact(seen))
}

// A reader that lacks a cursor would miss that block's samples.
func TestAReaderThatWasRefusedItsCursorsReadsNothing(t *testing.T) {
	v := openTest(t, buildMany(t), Options{}).View()
	defer v.Close()
	const room = 1 << 20
	account := budget.NewPool("the store", 8*room).Open().WithQuota(room)
	require.NoError(t, account.Reserve(room))
	var r Reader
	r.ReserveFrom(account)
	r.Reset(v, start, start+dayMillis)
	account.Release(room)
	var e chunk.Ends
	e.Reset(1, steps.Grid{Start: start + dayMillis, Len: 1}, dayMillis, start, chunk.NeedLatest)
	require.ErrorIs(t, r.Read(0), budget.ErrOverQuota)
	require.ErrorIs(t, r.Ends([]ID{0}, &e), budget.ErrOverQuota)
	r.Reset(v, start, start+dayMillis)
	require.NoError(t, r.Read(0))
}

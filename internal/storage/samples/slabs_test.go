package samples

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// addPods gives each of some new series one sample.
func addPods(t testing.TB, db *DB, from, to int) {
	for i := from; i < to; i++ {
		id, err := db.Create(AppendKey(nil, labels.FromStrings("__name__", fmt.Sprint("m", i%100), "job", "web", "pod", fmt.Sprint("web-", i/100))))
		require.NoError(t, err)
		_, err = db.Append(id, 1000, float64(i))
		require.NoError(t, err)
	}
}

func TestASmallHeadStaysWithinItsShare(t *testing.T) {
	const share, series = 80 << 10, 150 // one of 400 shards, on a store of 128 MiB
	pool := budget.NewPool("store-0", 1<<30)
	db, err := open(t.TempDir(), Options{HeadBytes: func() int64 { return share }, Memory: pool.Share(share)})
	require.NoError(t, err)
	defer db.Close()
	addPods(t, db, 0, series)
	require.Zero(t, pool.Used())
	require.False(t, db.Due())
	for id := range ID(series) {
		outcome, err := db.Check(id, 1000, float64(id))
		require.NoError(t, err)
		require.Equal(t, Duplicate, outcome)
	}
}

func TestIdleSeriesAreCharged(t *testing.T) {
	const series = 6400
	memory := budget.NewPool("store-0", 1<<30).Share(1 << 30)
	db, err := open(t.TempDir(), Options{Memory: memory})
	require.NoError(t, err)
	empty := memory.Left()
	addPods(t, db, 0, series)
	db.Cut(Checkpoint{Applied: 1})
	require.NoError(t, db.Flush())
	require.InDelta(t, 1.75*series, empty-memory.Left(), 0.25*series)
	require.NoError(t, db.Close())
	require.Equal(t, empty, memory.Left())
}

// BenchmarkIdleSeries measures what series that get no more samples cost: heap, disk, and the time of a checkpoint.
func BenchmarkIdleSeries(b *testing.B) {
	const series, batch = 8_000_000, 500_000
	heap := func() float64 {
		var stats runtime.MemStats
		mapped.LimitCopies(mapped.LimitCopies(0)) // That cache has a limit of its own.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	db, err := open(b.TempDir(), Options{})
	require.NoError(b, err)
	defer db.Close()
	checkpoint := func() {
		db.Cut(Checkpoint{Applied: db.Checkpoint().Applied + 1})
		require.NoError(b, db.Flush())
	}
	before := heap()
	for i := 0; i < series; i += batch {
		addPods(b, db, i, i+batch)
		checkpoint()
	}
	for b.Loop() {
		checkpoint()
	}
	b.ReportMetric((heap()-before)/series, "heap-B/series")
	b.ReportMetric(float64(db.Stats().DiskBytes)/series, "disk-B/series")
}

package samples

import (
	"math"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

func TestAStoreMayHaveMoreBlocksThanMappings(t *testing.T) {
	const days, room = 60, 24
	others := mapped.Mappings()
	defer mapped.LimitMappings(mapped.LimitMappings(2 * (others + room)))
	dir := t.TempDir()
	db := openTest(t, dir, Options{})
	for day := range days {
		scrape(t, db, 0, 1, day*dayMillis/interval)
	}
	checkpoint(t, db, 1)
	require.NoError(t, db.Close())
	db = openTest(t, dir, Options{})
	readDay := func(v *View, day int64) (n int, err error) {
		defer v.Catch(debug.SetPanicOnFault(true), &err)
		var r Reader
		r.Reset(v, start+day*dayMillis, start+day*dayMillis)
		err = r.Read(0)
		return len(r.Chunks), err
	}
	requireDay := func(v *View, day int64) {
		n, err := readDay(v, day)
		require.NoError(t, err)
		require.Equal(t, 1, n)
	}
	readEach := func(from int64) {
		for day := from; day < days; day++ {
			v := db.View()
			requireDay(v, day)
			v.Close()
			require.LessOrEqual(t, mapped.Mappings(), others+room)
		}
	}
	readEach(0)

	before := db.View()
	defer before.Close()
	db.Expire(start+5*dayMillis, start+5*dayMillis)
	checkpoint(t, db, 2)
	readEach(5)
	for day := range int64(5) {
		requireDay(before, day) // though its file is gone
	}

	mapped.LimitMappings(room)
	checkpoint(t, db, 3) // which opens a file, and so unmaps the idle ones
	v := db.View()
	defer v.Close()
	var err error
	for day := int64(5); day < days && err == nil; day++ {
		_, err = readDay(v, day)
	}
	require.ErrorContains(t, err, "vm.max_map_count", "one read that needs too many")
	require.Error(t, v.Verify())
	require.NoError(t, db.Contents().Err())
}

func TestForgottenIDsTakeNoMemory(t *testing.T) {
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	db := openTest(t, t.TempDir(), Options{})
	before := heap()
	db.writer.spans.next.Store(500_000_000) // stands for that much churn and expiry
	checkpoint(t, db, 1)
	scrape(t, db, 0, 10, 1)
	require.Less(t, allocatedBy(func() { db.Cut(Checkpoint{Applied: 2}) }), 16<<20)
	require.Less(t, heap()-before, int64(4<<20))
	require.Less(t, allocatedBy(func() { require.NoError(t, db.Flush()) }), 16<<20)
	requireCount(t, db, 10)
}

func TestSegmentsAreMergedOnlyAsFarAsOneCanHold(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	db.mergeBytes = 40 << 10
	for n := range 40 {
		scrape(t, db, 50*n, 50*n+50, n)
		checkpoint(t, db, n)
	}
	segments := db.layout.Load().segments
	require.Less(t, len(segments), 10)
	for _, s := range segments {
		require.LessOrEqual(t, s.Size(), db.mergeBytes)
	}
	db.Expire(math.MaxInt64, start+39*interval)
	checkpoint(t, db, 40)
	require.Len(t, db.layout.Load().segments, 1, "full ones are still rid of forgotten series")
}

func TestAFlushMayHaveMoreDaysThanTheProcessMayOpenFiles(t *testing.T) {
	const files = 64
	db := openTest(t, t.TempDir(), Options{})
	id, err := db.Create(AppendKey(nil, numbered(0)))
	require.NoError(t, err)
	for day := range int64(files + 1) {
		_, err := db.Append(id, start+day*dayMillis, 1)
		require.NoError(t, err)
	}
	db.Cut(Checkpoint{Applied: 1})

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: limit.Max}))
	err = db.Flush()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, err)
	requireCount(t, db, files+1)
}

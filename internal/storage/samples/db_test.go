package samples

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	start    = 20_000 * dayMillis
	interval = 15_000
)

func openTest(t testing.TB, dir string, o Options) *DB {
	db, err := open(dir, o)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func numbered(i int) labels.Labels { return labels.FromStrings("__name__", "m", "i", strconv.Itoa(i)) }

// scrape gives series lo to hi-1 their nth sample, whose value is n.
func scrape(t testing.TB, db *DB, lo, hi, n int) {
	for i := lo; i < hi; i++ {
		id, err := db.Create(AppendKey(nil, numbered(i)))
		require.NoError(t, err)
		outcome, err := db.Append(id, start+int64(n)*interval, float64(n))
		require.NoError(t, err)
		require.Equal(t, Stored, outcome)
	}
}

func checkpoint(t testing.TB, db *DB, applied int) {
	db.Cut(Checkpoint{Applied: uint64(applied)})
	require.NoError(t, db.Flush())
	require.NoError(t, db.compact(t.Context()))
}

// count returns how many samples db holds.
func count(db *DB) (n int, err error) {
	v := db.View()
	defer v.Close()
	var r Reader
	r.Reset(v, math.MinInt64, math.MaxInt64)
	for _, id := range selected(v, 0) {
		if err := r.Read(id); err != nil {
			return 0, err
		}
		n += len(readFloats(&r))
	}
	return n, nil
}

func requireCount(t *testing.T, db *DB, want int) {
	t.Helper()
	n, err := count(db)
	require.NoError(t, err)
	require.Equal(t, want, n)
}

func TestReadersSeeEachSampleOnceBesideWritesCutsAndCompactions(t *testing.T) {
	db, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	const series, scrapes = 40, 1500
	var (
		written atomic.Int64
		others  sync.WaitGroup
	)
	defer others.Wait()
	defer written.Store(-1)
	for range 2 {
		others.Go(func() {
			var r Reader
			for n := written.Load(); n >= 0 && !t.Failed(); n = written.Load() {
				v := db.View()
				r.Reset(v, start, math.MaxInt64)
				ids := selected(v, 0)
				assert.GreaterOrEqual(t, len(ids), min(int(n), 1)*series)
				for _, id := range ids {
					assert.Equal(t, numbered(int(id)).String(), v.Labels(id).String())
					assert.NoError(t, r.Read(id))
					r.decodeFrom(0)
					assert.True(t, id >= series || len(r.V) >= int(n), "series %d lacks a sample", id)
					for i := 0; id < series && i < len(r.V); i++ {
						if r.V[i] != float64(i) {
							t.Errorf("sample %d of series %d is %v", i, id, r.V[i])
							break
						}
					}
				}
				v.Close()
			}
		})
	}
	for n := range scrapes {
		scrape(t, db, 0, series+n/10, n)
		written.Store(int64(n + 1))
		if n%23 == 0 {
			db.Cut(Checkpoint{Applied: uint64(n)})
			others.Go(func() { assert.NoError(t, db.Flush()) })
		}
		if n%100 == 0 {
			require.NoError(t, db.Flush()) // or the writer would finish before the first compaction
		}
	}
}

func TestAReaderSeesNoHoleWhileASlotOverflows(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	const series = 20_000
	scrape(t, db, 0, series, 0)
	var (
		filling atomic.Uint32
		readers sync.WaitGroup
	)
	for range 4 {
		readers.Go(func() {
			v := db.View()
			defer v.Close()
			var r Reader
			r.Reset(v, start, math.MaxInt64)
			for id := filling.Load(); id < series; id = filling.Load() {
				if !assert.NoError(t, r.Read(ID(id))) || r.V[len(r.V)-1] != float64(len(r.V)-1) {
					t.Errorf("series %d has %v", id, r.V)
					return
				}
			}
		})
	}
	for id := range ID(series) {
		for n := 1; n <= leastCapacity; n++ {
			_, err := db.Append(id, start+int64(n)*interval, float64(n))
			assert.NoError(t, err)
		}
		filling.Add(1)
	}
	readers.Wait()
}

func TestCompactionEndsDuringAFlush(t *testing.T) {
	dir := t.TempDir()
	db := openTest(t, dir, Options{})
	for n := range 3 {
		require.NoError(t, db.Flush())
		scrape(t, db, 0, 5, n)
		db.Cut(Checkpoint{})
	}
	v := db.View()
	defer v.Close()
	require.NoError(t, db.compact(t.Context()))
	require.Equal(t, 1, db.Stats().Blocks)
	require.NoError(t, db.flush(v, db.pending.Load()))
	require.NoError(t, db.Close())
	requireCount(t, openTest(t, dir, Options{}), 15)
}

// A long merge outlasts the file of spans that it began with.
func TestFlushesEndDuringAMergeOfSegments(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	scrape(t, db, 0, 5, 0)
	checkpoint(t, db, 0)
	live := db.layout.Load().spanFile.living()
	unmapped := new(atomic.Bool)
	runtime.AddCleanup(db.layout.Load().spanFile.File, unmapped.Store, true)
	for n := 1; n <= 2; n++ {
		scrape(t, db, 0, 5, n)
		checkpoint(t, db, n)
	}
	require.Eventually(t, func() bool { runtime.GC(); return unmapped.Load() }, time.Minute, time.Millisecond)
	v := db.View()
	defer v.Close()
	require.NoError(t, db.mergeSegments(v.segments, live))
}

// Series come and go for ten days; retention is two.
func TestChurnLevelsOff(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	db.quietFlushes = 2
	const perDay = dayMillis / interval
	var days []Stats
	for n := 0; n < 10*perDay; n += perDay / 8 {
		scrape(t, db, n/10, n/10+200, n)
		db.Expire(start+int64(n)*interval-dayMillis, start+int64(n)*interval-2*dayMillis)
		checkpoint(t, db, n)
		if n%perDay == 0 {
			days = append(days, db.Stats())
		}
	}
	require.Equal(t, days[3].Series, days[9].Series)
	require.Equal(t, days[3].Blocks, days[9].Blocks)
	require.InEpsilon(t, days[3].DiskBytes, days[9].DiskBytes, 0.3)
	require.LessOrEqual(t, len(db.layout.Load().segments), 4)

	// With nothing more written, the rest goes too.
	require.False(t, db.Due())
	db.Expire(start+20*dayMillis, start+20*dayMillis)
	require.True(t, db.Due())
	checkpoint(t, db, 0)
	require.Equal(t, Stats{}, db.Stats())
}

func TestShortBlocksAreMergedSoonerButNotForATrickle(t *testing.T) {
	const series = 100
	db := openTest(t, t.TempDir(), Options{})
	var n int
	flush := func(written, scrapes int) (blocks int) {
		for end := n + scrapes; n < end; n++ {
			scrape(t, db, 0, written, n)
		}
		checkpoint(t, db, n)
		return db.Stats().Blocks
	}
	for range 7 {
		require.Equal(t, 1, flush(series, leastCapacity), "after %d scrapes", n)
	}
	require.Equal(t, 2, flush(1, 1), "one sample is no reason to rewrite every series")
	require.Equal(t, 2, flush(series, leastCapacity), "the first block is no longer short")
}

func TestCutsComeBeforeSlotsOverflowAndBlocksStayFew(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	const series, scrapes = minCutNewSeries, 20 * mostCapacity
	cuts := 0
	for n := range scrapes {
		if n == 0 {
			scrape(t, db, 0, series, n)
		}
		for id := ID(0); n > 0 && id < series; id++ {
			_, err := db.Append(id, start+int64(n)*interval, 1)
			require.NoError(t, err)
		}
		require.Empty(t, db.writer.head.spills)
		if db.Due() {
			cuts++
			checkpoint(t, db, n)
			require.LessOrEqual(t, db.Stats().Blocks, 5)
		}
	}
	require.InDelta(t, 22, cuts, 1)
	requireCount(t, db, series*scrapes)
}

func TestHeadStaysWithinItsMemory(t *testing.T) {
	const limit = 100 * slotSize
	db := openTest(t, t.TempDir(), Options{HeadBytes: func() int64 { return int64(limit) }})
	for i := range 1000 {
		scrape(t, db, i%250, i%250+1, i/250)
		require.LessOrEqual(t, db.Stats().HeadBytes, int64(limit))
		if db.Due() {
			checkpoint(t, db, i)
		}
	}
	requireCount(t, db, 1000)
}

// A new epoch empties the caches of a store, so routine expiry must not start one.
func TestEpochChangesOnlyWhenManySeriesAreForgotten(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	db.staleShare = 8
	generation := func() Generation {
		v := db.View()
		defer v.Close()
		return v.Generation()
	}
	epoch := generation().Epoch
	for n := range 100 { // each series has one sample, later than the last one's
		scrape(t, db, n, n+1, n)
	}
	checkpoint(t, db, 1)
	db.Expire(start+100*interval, start)
	checkpoint(t, db, 2)
	requireCount(t, db, 0)
	db.Expire(start, start+10*interval)
	checkpoint(t, db, 3)
	requireCount(t, db, 90)
	require.Equal(t, Generation{epoch, 100}, generation())
	db.Expire(start, start+12*interval)
	require.NotEqual(t, epoch, generation().Epoch, "cached selections would fill with forgotten series")
}

func TestMissingManifestDeletesNothing(t *testing.T) {
	dir := t.TempDir()
	db := openTest(t, dir, Options{})
	scrape(t, db, 0, 3, 0)
	checkpoint(t, db, 1)
	require.NoError(t, db.Close())
	manifest, aside := filepath.Join(dir, manifestName), filepath.Join(t.TempDir(), manifestName)
	require.NoError(t, os.Rename(manifest, aside))

	_, err := Open(dir, Options{})
	require.ErrorAs(t, err, new(*CorruptError))
	require.NoError(t, os.Rename(aside, manifest))
	requireCount(t, openTest(t, dir, Options{}), 3)
}

func TestExtremeTimes(t *testing.T) {
	db := openTest(t, t.TempDir(), Options{})
	id, err := db.Create(nil)
	require.NoError(t, err)
	for _, want := range []Outcome{Stored, Duplicate} {
		for _, at := range []int64{math.MinInt64, math.MaxInt64, -1, 0, math.MinInt64 + 1} {
			outcome, err := db.Append(id, at, 1)
			require.NoError(t, err)
			require.Equal(t, want, outcome, at)
		}
		checkpoint(t, db, 1)
	}
	requireCount(t, db, 5)
}

// fullDisk makes any file in this process fail to grow past size, until the returned function is called.
func fullDisk(t *testing.T, size uint64) func() {
	var old syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &old))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: size, Max: old.Max}))
	return func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &old)) }
}

func TestFullDiskLosesNothing(t *testing.T) {
	// The limit would also hit the files that go test keeps, so this runs in a process of its own.
	if os.Getenv("FANOUT_TEST_CHILD") == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "FANOUT_TEST_CHILD=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	dir := t.TempDir()
	db := openTest(t, dir, Options{})
	listing := func() []string {
		paths, err := filepath.Glob(filepath.Join(dir, "*"))
		require.NoError(t, err)
		return paths
	}
	// retry gives the disk a little more room each time, so that different files are the one to fail.
	retry := func(work func() error, samples int) {
		before := listing()
		for size := uint64(0); ; size = 2*size + 50 {
			restore := fullDisk(t, size)
			err := work()
			restore()
			requireCount(t, db, samples)
			if err == nil {
				require.NotZero(t, size)
				return
			}
			require.ErrorIs(t, err, syscall.EFBIG)
			require.Equal(t, before, listing())
		}
	}
	for n := range 2 {
		scrape(t, db, 0, 300, n)
		db.Cut(Checkpoint{Applied: uint64(n + 1)})
		retry(db.Flush, 300*(n+1))
	}
	retry(func() error { return db.compact(t.Context()) }, 600)
	require.NoError(t, db.Close())

	db = openTest(t, dir, Options{})
	require.Equal(t, uint64(2), db.Checkpoint().Applied)
	require.Equal(t, 1, db.Stats().Blocks)
	requireCount(t, db, 600)
}

func TestOpenSweepsUpAfterACrash(t *testing.T) {
	dir := t.TempDir()
	db := openTest(t, dir, Options{})
	scrape(t, db, 0, 3, 0)
	checkpoint(t, db, 1)
	scrape(t, db, 0, 3, 1)
	var files draft
	_, err := db.write(t.Context(), rewrite{heads: []*head{db.writer.head}, next: db.writer.head.table.end()}, &files)
	require.NoError(t, err)
	defer files.close()
	require.NoError(t, db.Close())

	requireCount(t, openTest(t, dir, Options{}), 3)
	require.NoFileExists(t, files.paths[0])
}

// build makes a folder whose blocks are many pages long.
func build(t *testing.T) (dir string, samples int) {
	dir = filepath.Join(t.TempDir(), "built")
	b, err := NewBuilder(dir)
	require.NoError(t, err)
	var (
		ts []int64
		vs []float64
	)
	for n := range 3 * 1440 {
		ts, vs = append(ts, start+int64(n)*60_000), append(vs, math.Sqrt(float64(n)))
	}
	for i := range 20 {
		require.NoError(t, b.Add(numbered(i), ts, vs))
	}
	require.ErrorContains(t, b.Add(numbered(20), []int64{2, 2}, []float64{0, 0}), "follows")
	require.NoError(t, b.Finish(Checkpoint{Applied: 7}))
	return dir, 20 * len(ts)
}

func TestBuiltFolderTakesWrites(t *testing.T) {
	dir, samples := build(t)
	_, err := NewBuilder(dir)
	require.ErrorContains(t, err, "not empty")
	db := openTest(t, dir, Options{})
	require.Equal(t, uint64(7), db.Checkpoint().Applied)
	require.Equal(t, 3, db.Stats().Blocks)

	outcome, err := db.Append(4, start+60_000, 2)
	require.NoError(t, err)
	require.Equal(t, Conflict, outcome)
	scrape(t, db, 10, 30, 1)
	require.Equal(t, 30, db.Stats().Series)
	requireCount(t, db, samples+20)

	v := db.View()
	defer v.Close()
	require.Len(t, selected(v, 0, labels.MustNewMatcher(labels.MatchRegexp, "i", "[0-4]")), 5)
	require.InEpsilon(t, 720, v.Volume([]ID{0, 1}, start, start+dayMillis/2).Samples/2, 0.1)
}

func TestAnEntryKnowsItsSize(t *testing.T) {
	for floats := 1; floats <= chunkFloats; floats++ {
		bytes := floats * floatBytes
		e := entry{minT: sizeClass(bytes), maxT: (dayMillis - 1) | sizeOffset(bytes) | uint32(floats%2)*histogramRun}
		require.InEpsilon(t, bytes, e.estimatedBytes(), 0.05)
		_, maxt := e.times(0)
		require.EqualValues(t, dayMillis-1, maxt)
	}
}

func selected(v *View, from ID, ms ...*labels.Matcher) []ID {
	ids, _ := v.Select(ms, from, nil) // only an account can refuse
	return ids
}

func damage(t *testing.T, dir, pattern string) {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	require.NoError(t, err)
	for _, path := range paths {
		b, err := os.ReadFile(path)
		require.NoError(t, err)
		b[len(b)/3] ^= 1
		require.NoError(t, os.Remove(path)) // it may be a hard link
		require.NoError(t, os.WriteFile(path, b, 0o644))
	}
}

func TestDamageToAnyFileIsRefused(t *testing.T) {
	for _, pattern := range []string{manifestName, "*" + indexSuffix, "*" + spansSuffix, "*" + blockSuffix} {
		dir, _ := build(t)
		damage(t, dir, pattern)
		db := openTest(t, t.TempDir(), Options{})
		scrape(t, db, 0, 1, 0)
		require.ErrorAs(t, db.Restore(dir), new(*CorruptError), pattern)
		requireCount(t, db, 1)

		db, err := Open(dir, Options{})
		if err == nil {
			_, err = count(db)
			require.NoError(t, db.Close())
		}
		require.ErrorAs(t, err, new(*CorruptError), pattern)
	}
}

func TestDamageFoundWhileOpenIsReportedAndHealed(t *testing.T) {
	dir, samples := build(t)
	healthy := filepath.Join(t.TempDir(), "snapshot")
	db := openTest(t, dir, Options{})
	_, err := db.Snapshot(healthy)
	require.NoError(t, err)
	require.NoError(t, db.Close())

	damage(t, dir, "*"+blockSuffix)
	reports := make(chan error, 1)
	db = openTest(t, dir, Options{OnCorrupt: func(err error) { reports <- err }})
	_, err = count(db)
	require.ErrorAs(t, err, new(*CorruptError))
	require.Equal(t, err, <-reports)

	require.NoError(t, db.Restore(healthy))
	requireCount(t, db, samples)
}

func TestScrubFindsDamageToWhatWasAlreadyRead(t *testing.T) {
	dir, samples := build(t)
	db := openTest(t, dir, Options{})
	requireCount(t, db, samples)
	b := db.layout.Load().blocks[1]
	fd, err := os.OpenFile(b.Path(), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fd.Close()
	_, err = fd.WriteAt([]byte{^b.Section(0)[100]}, 100)
	require.NoError(t, err)

	for part := range uint(scrubParts) {
		db.scrub(part)
	}
	require.Error(t, db.Contents().Err())
	_, err = count(db)
	require.ErrorAs(t, err, new(*CorruptError))
}

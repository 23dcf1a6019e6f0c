package samples

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// buildCounters makes a folder with three days of counters. The last series is a gauge.
func buildCounters(t *testing.T) (dir string, day int64, gauge ID) {
	dir, day, gauge = filepath.Join(t.TempDir(), "built"), floorTo(start, dayMillis), 100
	b, err := NewBuilder(dir)
	require.NoError(t, err)
	var ts []int64
	var rising, waving []float64
	for n := range 3 * 2880 {
		ts, rising, waving = append(ts, day+1+int64(n)*30_000), append(rising, math.Sqrt(float64(n))), append(waving, float64(n%7))
	}
	for i := range int(gauge) {
		require.NoError(t, b.Add(numbered(i), ts, rising))
	}
	require.NoError(t, b.Add(numbered(int(gauge)), ts, waving))
	require.NoError(t, b.Finish(Checkpoint{}))
	return dir, day, gauge
}

// tabledDays returns how many days each of a series' tables spans.
func tabledDays(t *testing.T, db *DB, id ID, mint int64, reach chunk.Reach) (days []int64) {
	v := db.View()
	defer v.Close()
	var r Reader
	r.Reset(v, mint, math.MaxInt64)
	require.NoError(t, r.Read(id))
	first, last, _ := r.Bounds()
	require.NoError(t, r.ReadCells(id, reach))
	for _, table := range r.Tables {
		days = append(days, (table.MaxT-table.MinT)/dayMillis+1)
	}
	from, to, _ := r.Bounds()
	require.True(t, from <= first && to == last, "the tables and the chunks beside them span all samples")
	return days
}

// settle has db merge and tabulate all its days.
func settle(t *testing.T, db *DB, applied int) {
	checkpoint(t, db, applied)
	db.flushes.Add(int64(db.quietFlushes))
	require.NoError(t, db.compact(t.Context()))
}

func TestTablesStandForTheChunksThatTheyCan(t *testing.T) {
	t.Parallel()
	dir, day, gauge := buildCounters(t)
	db := openTest(t, dir, Options{})
	require.Equal(t, []int64{2, 1}, tabledDays(t, db, gauge-1, day, chunk.WholeCells+30_000), "the last day may still be written")
	require.Equal(t, []int64{1}, tabledDays(t, db, gauge-1, day+2*dayMillis, chunk.WholeCells))
	require.Equal(t, []int64{2, 1}, tabledDays(t, db, gauge, day, chunk.OnlyLatest))
	require.Empty(t, tabledDays(t, db, gauge, day, chunk.WholeCells), "a gauge")
	require.Empty(t, tabledDays(t, db, 0, day, chunk.WholeCells+60_000), "the lead takes in two samples")

	const late = dayMillis + 30_002
	_, err := db.Append(0, day+late, math.Sqrt(late/30_000))
	require.NoError(t, err)
	put(t, db, 1, day+late, true)
	for _, where := range []string{"the head", "a block of its own"} {
		require.Empty(t, tabledDays(t, db, 0, day, chunk.WholeCells), "a late sample is in %s", where)
		require.Empty(t, tabledDays(t, db, 1, day, chunk.WholeCells), "a histogram is in %s", where)
		require.Equal(t, []int64{2, 1}, tabledDays(t, db, 2, day, chunk.WholeCells), "other series keep their tables")
		checkpoint(t, db, 1)
	}
	settle(t, db, 2)
	require.Equal(t, []int64{3}, tabledDays(t, db, 0, day, chunk.WholeCells), "it has been merged")
	require.Empty(t, tabledDays(t, db, 1, day, chunk.OnlyLatest), "a table has no histogram")
}

func cellFilesIn(t *testing.T, db *DB) int {
	paths, err := filepath.Glob(filepath.Join(db.dir, "*"+cellsSuffix))
	require.NoError(t, err)
	require.Len(t, db.layout.Load().cells, len(paths))
	return len(paths)
}

// Otherwise a longer retention would bring deleted samples back.
func TestACellFileGoesWithTheFirstOfItsBlocks(t *testing.T) {
	t.Parallel()
	dir, day, _ := buildCounters(t)
	db := openTest(t, dir, Options{})
	settle(t, db, 1)
	require.Equal(t, 1, cellFilesIn(t, db))
	earlier := db.View()
	defer earlier.Close()

	db.Expire(day+dayMillis+hourMillis, day+dayMillis+hourMillis)
	db.Cut(Checkpoint{Applied: 2})
	require.NoError(t, db.Flush())
	require.Zero(t, cellFilesIn(t, db))
	var r Reader
	r.Reset(earlier, day, math.MaxInt64)
	require.NoError(t, r.ReadCells(0, chunk.WholeCells))
	require.Len(t, r.Tables, 1, "a view keeps its files")

	settle(t, db, 3)
	require.Equal(t, []int64{1, 1}, tabledDays(t, db, 0, day, chunk.WholeCells), "the days of a period that is being deleted have a file each")
	require.NoError(t, db.Reopen(day))
	require.Equal(t, 1, cellFilesIn(t, db))
}

func TestAFolderWithoutCellFilesGetsThemUnwritten(t *testing.T) {
	t.Parallel()
	dir, day, _ := buildCounters(t)
	m, err := readManifest(dir)
	require.NoError(t, err)
	m.files = slices.DeleteFunc(m.files, func(name string) bool { return filepath.Ext(name) == cellsSuffix })
	_, err = m.write(dir)
	require.NoError(t, err)
	bubble.Test(t, func(t *testing.T) {
		db, err := Open(dir, Options{})
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		require.Zero(t, cellFilesIn(t, db))
		time.Sleep(5*patrolInterval + time.Second)
		require.Equal(t, []int64{1, 1, 1}, tabledDays(t, db, 0, day, chunk.WholeCells))
	})
}

func TestTablesAndChunksAreCheckedApart(t *testing.T) {
	db, rng := openTest(t, buildMany(t), Options{}), rand.New(rand.NewPCG(1, 1))
	chunks, tables := fileOf(db, blockSuffix), fileOf(db, cellsSuffix)
	for section := range 7 {
		flip(t, chunks.Path(), bitIn(chunks, section, rng))
	}
	v := db.View()
	defer v.Close()
	_, err := readBy(v, "cells")
	require.NoError(t, err, "a scan of tables reads nothing of their block")
	flip(t, tables.Path(), bitIn(tables, cellTables, rng))
	_, err = readBy(v, "cells")
	require.ErrorAs(t, err, new(*CorruptError))
}

func TestNoMisreadGetsIntoACellFile(t *testing.T) {
	db, rng := openTest(t, buildMany(t), Options{}), rand.New(rand.NewPCG(1, 1))
	l := db.layout.Load()
	write := func(misread func(*cellWriter)) error {
		files := new(draft)
		defer files.close()
		return mapped.WithScratch(db.dir, func(scratch *mapped.Scratch) error {
			mapped.Make[byte](scratch, 2<<20) // all that the heap gives
			w := newCellWriter(files.newPath(db.dir, cellsSuffix), []*leasedBlock{l.blocks[0].read(new(mapped.Lease))}, scratch)
			for id := range ID(manySeries) {
				if err := w.add([]ID{id}); err != nil {
					w.Abort()
					return err
				}
			}
			misread(w)
			_, err := w.finish(files)
			return err
		})
	}
	require.NoError(t, write(func(*cellWriter) {}))
	require.ErrorIs(t, write(func(w *cellWriter) { w.ids[7] ^= 1 << 20 }), mapped.ErrMisread)
	require.ErrorIs(t, write(func(w *cellWriter) { w.entries[7].reach ^= 1 }), mapped.ErrMisread)
	flip(t, l.blocks[0].Path(), bitIn(l.blocks[0].File, 0, rng))
	require.ErrorAs(t, write(func(*cellWriter) {}), new(*CorruptError))
}

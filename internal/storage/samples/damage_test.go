package samples

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

const (
	manySeries  = 1100 // so that each table is a sector or more
	manySamples = 48   // of each: the fewest that get tables of cells
)

// buildMany makes a folder with one file of each kind. Its series are counters, and have tables of cells.
func buildMany(t *testing.T) (dir string) { return buildShifted(t, 0) }

// buildShifted is buildMany with other labels and times, in files of the same sizes.
func buildShifted(t *testing.T, by int) (dir string) {
	dir = filepath.Join(t.TempDir(), "built")
	b, err := NewBuilder(dir)
	require.NoError(t, err)
	for i := range manySeries {
		var ts []int64
		var vs []float64
		for n := range manySamples {
			ts, vs = append(ts, start+dayMillis+int64((n-manySamples)*80_000+i+by)), append(vs, float64(i*n))
		}
		require.NoError(t, b.Add(numbered(i^by), ts, vs))
	}
	require.NoError(t, b.Finish(Checkpoint{Applied: 1}))
	return dir
}

func fileOf(db *DB, suffix string) *mapped.File {
	l := db.layout.Load()
	files := append(l.files(), l.spanFile.File)
	return files[slices.IndexFunc(files, func(f *mapped.File) bool { return strings.HasSuffix(f.Path(), suffix) })]
}

// flip changes a bit in place, as a disk does that returns wrong bytes for a page that had left the page cache.
func flip(t *testing.T, path string, bit int64) (undo func()) {
	undo = func() {
		fd, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		defer fd.Close()
		var b [1]byte
		_, err = fd.ReadAt(b[:], bit/8)
		require.NoError(t, err)
		_, err = fd.WriteAt([]byte{b[0] ^ 1<<(bit%8)}, bit/8)
		require.NoError(t, err)
	}
	undo()
	return undo
}

// bitIn picks a bit of a section.
func bitIn(f *mapped.File, section int, rng *rand.Rand) int64 {
	var at int
	for i := range section {
		at += (len(f.Section(i)) + 7) &^ 7
	}
	return int64(8*at + rng.IntN(8*len(f.Section(section))))
}

// evict drops the verified copies that reads share.
func evict() { mapped.LimitCopies(mapped.LimitCopies(0)) }

// forgive has an open DB forget that it has met damage, and nothing else.
func forgive(db *DB) { db.Contents().damage.Store(nil) }

// Each of these reads by another way, and returns all that it has seen.
var waysToRead = map[string]func(v *View, all []ID) (any, error){
	"labels": func(v *View, all []ID) (seen any, _ error) {
		var keys []byte
		for _, id := range all {
			keys = append(v.AppendKey(keys, id), v.Label("i")(id)...)
		}
		return keys, nil
	},
	"postings": func(v *View, _ []ID) (any, error) {
		return v.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m"), labels.MustNewMatcher(labels.MatchRegexp, "i", ".*[1-8]")}, 0, nil)
	},
	"values": func(v *View, _ []ID) (any, error) {
		var values []string
		err := v.Search(nil, math.MinInt64, math.MaxInt64, nil).LabelValues(context.Background(), "i", func(s string) error {
			values = append(values, strings.Clone(s))
			return nil
		})
		return values, err
	},
	"lookups": func(v *View, all []ID) (any, error) {
		var found []ID
		for _, id := range all {
			if got, ok := v.Lookup(&manyDigests()[id]); ok {
				found = append(found, got)
			}
		}
		return found, nil
	},
	"spans": func(v *View, all []ID) (any, error) {
		var spans []int64
		for _, id := range all {
			first, last, _ := v.spans.get(id)
			spans = append(spans, first, last)
		}
		return spans, nil
	},
	"directory": func(v *View, all []ID) (any, error) { return v.Within(nil, all, start, start+dayMillis), nil },
	"chunks": func(v *View, all []ID) (any, error) {
		var r Reader
		var data []byte
		r.Reset(v, math.MinInt64, math.MaxInt64)
		for batch := range slices.Chunk(all, 32) {
			r.Prefetch(batch)
			for _, id := range batch {
				if err := r.Read(id); err != nil {
					return nil, err
				}
				for _, c := range r.Chunks {
					data = append(append(data, byte(c.MinT), byte(c.MaxT)), c.Data...)
				}
			}
		}
		return data, nil
	},
	"cells": func(v *View, all []ID) (any, error) {
		var r Reader
		var data []byte
		r.Reset(v, math.MinInt64, math.MaxInt64)
		for _, id := range all {
			if err := r.ReadCells(id, chunk.WholeCells); err != nil {
				return nil, err
			}
			for _, table := range r.Tables {
				data = append(data, table.Data...)
			}
		}
		return data, nil
	},
	"ends": func(v *View, all []ID) (any, error) {
		var r Reader
		var e chunk.Ends
		r.Reset(v, math.MinInt64, math.MaxInt64)
		e.Reset(len(all), steps.Grid{Start: start + dayMillis, Len: 1}, hourMillis, math.MinInt64, chunk.NeedLatest)
		err := r.Ends(all, &e)
		return e.Last, err
	},
}

var manyDigests = sync.OnceValue(func() (digests []Digest) {
	for i := range manySeries {
		digests = append(digests, DigestOf(AppendKey(nil, numbered(i))))
	}
	return digests
})

func readBy(v *View, way string) (seen any, err error) {
	defer v.Catch(debug.SetPanicOnFault(true), &err)
	all := make([]ID, manySeries)
	for i := range all {
		all[i] = ID(i)
	}
	return waysToRead[way](v, all)
}

var sectionsOf = map[string]int{indexSuffix: index.SegmentSections, blockSuffix: blockSections, spansSuffix: spansSections, cellsSuffix: cellsSections}

// The flip is undone before the view is verified: it is one misread, which does not repeat.
func TestNoReadBelievesABitThatFlippedAfterAnEarlierRead(t *testing.T) {
	db, rng := openTest(t, buildMany(t), Options{}), rand.New(rand.NewPCG(1, 1))
	for _, way := range slices.Sorted(maps.Keys(waysToRead)) {
		v := db.View()
		want, err := readBy(v, way)
		require.NoError(t, err)
		require.NotEmpty(t, want, way)
		v.Close()
		refused := 0
		for _, suffix := range slices.Sorted(maps.Keys(sectionsOf)) {
			for section := range 3 * sectionsOf[suffix] {
				if len(fileOf(db, suffix).Section(section/3)) == 0 {
					continue
				}
				evict()
				f, v := fileOf(db, suffix), db.View()
				undo := flip(t, f.Path(), bitIn(f, section/3, rng))
				got, err := readBy(v, way)
				undo()
				if damage := v.Verify(); damage != nil {
					refused++
				} else {
					require.NoError(t, err)
					require.True(t, reflect.DeepEqual(want, got), "%s are wrong after a flip in section %d of %s", way, section/3, suffix)
				}
				v.Close()
				forgive(db)
			}
		}
		require.NotZero(t, refused, way)
	}
}

// The bytes are sound, and have all their checksums: a file system has crossed two files, or somebody has copied a peer's.
func TestNoFilePassesForAnother(t *testing.T) {
	other := openTest(t, buildShifted(t, 1), Options{})
	for way, suffix := range map[string]string{"labels": indexSuffix, "spans": spansSuffix, "chunks": blockSuffix, "ends": blockSuffix, "cells": cellsSuffix} {
		db := openTest(t, buildMany(t), Options{})
		own, v := fileOf(db, suffix), db.View()
		foreign, err := os.ReadFile(fileOf(other, suffix).Path())
		require.NoError(t, err)
		require.Len(t, foreign, int(own.Size()), way)
		require.NoError(t, os.WriteFile(own.Path(), foreign, 0o644))

		_, err = readBy(v, way)
		v.Close()
		assert.ErrorAs(t, err, new(*CorruptError), "%s, of an open DB", way)
		assert.ErrorAs(t, db.Reload(db.dir), new(*CorruptError), way)
		assert.False(t, LinkIfSound(own.Path(), t.TempDir()), way)
	}
}

// A backup would keep it, and could not be restored.
func TestNoManifestPassesInAnotherSnapshot(t *testing.T) {
	own := filepath.Join(buildMany(t), manifestName)
	require.NoError(t, VerifyFile(own))
	require.NoError(t, os.Rename(filepath.Join(buildMany(t), manifestName), own))
	require.ErrorAs(t, VerifyFile(own), new(*CorruptError))
}

func TestAReadThatMeetsDamageVoidsAllOthers(t *testing.T) {
	db, rng := openTest(t, buildMany(t), Options{}), rand.New(rand.NewPCG(1, 1))
	for way, suffix := range map[string]string{"labels": indexSuffix, "chunks": blockSuffix} {
		f, v := fileOf(db, suffix), db.View()
		_, err := readBy(v, way)
		require.NoError(t, err)
		undo := flip(t, f.Path(), bitIn(f, map[string]int{"labels": 2}[way], rng)) // the pairs, or the chunks
		evict()
		_, err = readBy(v, way)
		require.ErrorAs(t, err, new(*CorruptError), way)
		require.ErrorAs(t, v.Verify(), new(*CorruptError), way)
		undo()
		v.Close()

		v = db.View()
		require.Error(t, v.Verify(), "the damage may have got into a cache, so no later read is believed")
		v.Close()
		require.NoError(t, db.Reload(db.dir))
		require.NoError(t, db.Contents().Err())
	}
}

func TestAnUnreadablePageIsAnErrorOfTheRead(t *testing.T) {
	for way, suffix := range map[string]string{"labels": indexSuffix, "lookups": indexSuffix, "spans": spansSuffix, "chunks": blockSuffix, "ends": blockSuffix} {
		db := openTest(t, buildMany(t), Options{})
		v := db.View()
		_, err := readBy(v, way)
		require.NoError(t, err)
		evict()
		require.NoError(t, os.Truncate(fileOf(db, suffix).Path(), 0))
		_, err = readBy(v, way)
		require.ErrorContains(t, err, "the disk cannot read it", way)
		require.Error(t, db.Contents().Err())
		v.Close()
	}
}

func TestADamagedIndexGivesNoSeriesAnotherID(t *testing.T) {
	db, rng := openTest(t, buildMany(t), Options{}), rand.New(rand.NewPCG(1, 1))
	f := fileOf(db, indexSuffix)
	for _, section := range slices.Repeat([]int{0, 8, 10}, 10) { // ids, the hash table, digests
		undo := flip(t, f.Path(), bitIn(f, section, rng))
		for i := range manySeries {
			if id, err := db.Create(AppendKey(nil, numbered(i))); err == nil && id != ID(i) {
				t.Fatalf("series %d has id %d after a flip in section %d", i, id, section)
			}
		}
		undo()
		forgive(db)
	}
}

func TestDamageGetsNoFreshChecksum(t *testing.T) {
	db := openTest(t, buildMany(t), Options{})
	flip(t, fileOf(db, spansSuffix).Path(), 0)
	write := func() (err error) {
		defer db.Catch(debug.SetPanicOnFault(true), &err)
		_, err = db.Append(1, start+dayMillis, 1) // which copies the spans of its neighbours
		return err
	}
	require.ErrorAs(t, write(), new(*CorruptError))
	forgive(db)
	db.Cut(Checkpoint{Applied: 2})
	require.ErrorAs(t, db.Flush(), new(*CorruptError))
	require.EqualValues(t, 1, db.Checkpoint().Applied)
}

// The bit flips after the merge has verified its input, and is right again before the merge has ended.
func TestAMergeOfTheIndexBelievesNoMisread(t *testing.T) {
	db, rng := openTest(t, buildMany(t), Options{}), rand.New(rand.NewPCG(1, 1))
	v := db.View()
	defer v.Close()
	f := v.segments[0]
	for _, section := range slices.Repeat([]int{0, 2, 6}, 3) { // ids, pairs, rows
		var undo func()
		_, err := index.Merge(filepath.Join(t.TempDir(), "merged"), v.segments, nil, 0, func(id ID) bool {
			if undo == nil {
				undo = flip(t, f.Path(), bitIn(f.File, section, rng))
			}
			return id < manySeries
		})
		undo()
		require.Error(t, err, "section %d", section)
	}
}

func TestAMisreadOfAWorkingFileGetsIntoNoBlock(t *testing.T) {
	for name, misread := range map[string]func(d *dayWriter){
		"nothing": nil,
		"an id":   func(d *dayWriter) { d.ids[7] ^= 1 << 20 },
		"an end":  func(d *dayWriter) { d.entries[7].end ^= 1 },
		"a time":  func(d *dayWriter) { d.entries[7].maxT ^= 1 },
	} {
		dir, files := t.TempDir(), new(draft)
		err := mapped.WithScratch(dir, func(scratch *mapped.Scratch) error {
			mapped.Make[byte](scratch, 2<<20) // all that the heap gives
			w := newBlockWriter(dir, scratch)
			for id := range ID(manySeries) {
				w.addFloats(id, []int64{start}, []float64{1})
			}
			require.True(t, scratch.OnDisk())
			if misread != nil {
				misread(w.days[start])
			}
			_, err := w.finish(files)
			return err
		})
		files.close()
		if misread == nil {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, mapped.ErrMisread, name)
		}
	}
}

func TestAnIdleFolderIsWatched(t *testing.T) {
	harms := map[string]func(t *testing.T, db *DB){
		"a block is deleted":      func(t *testing.T, db *DB) { require.NoError(t, os.Remove(fileOf(db, blockSuffix).Path())) },
		"the manifest is deleted": func(t *testing.T, db *DB) { require.NoError(t, os.Remove(filepath.Join(db.dir, manifestName))) },
		"the folder is deleted":   func(t *testing.T, db *DB) { require.NoError(t, os.RemoveAll(db.dir)) },
		"the index is replaced":   func(t *testing.T, db *DB) { damage(t, db.dir, "*"+indexSuffix) },
		"the manifest is damaged": func(t *testing.T, db *DB) { damage(t, db.dir, manifestName) },
	}
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			dir, peers := buildMany(t), buildMany(t)
			bubble.Test(t, func(t *testing.T) {
				db, err := Open(dir, Options{})
				require.NoError(t, err)
				defer db.Close()
				time.Sleep(3 * patrolInterval / 2)
				require.NoError(t, db.Contents().Err())
				harm(t, db)
				time.Sleep(2 * patrolInterval)
				require.Error(t, db.Contents().Err())

				require.NoError(t, db.Restore(peers))
				time.Sleep(2 * patrolInterval)
				require.NoError(t, db.Contents().Err())
				requireCount(t, db, manySamples*manySeries)
			})
		})
	}
}

func TestNoCheckpointOrSnapshotNamesAMissingFile(t *testing.T) {
	db := openTest(t, buildMany(t), Options{})
	require.NoError(t, os.Remove(fileOf(db, blockSuffix).Path()))
	_, err := db.Snapshot(filepath.Join(t.TempDir(), "snapshot"))
	require.ErrorAs(t, err, new(*CorruptError))
	forgive(db)
	db.Cut(Checkpoint{Applied: 2})
	require.ErrorAs(t, db.Flush(), new(*CorruptError))
}

func TestAReloadThatFailsDeletesNothing(t *testing.T) {
	db := openTest(t, buildMany(t), Options{})
	undo := flip(t, fileOf(db, blockSuffix).Path(), 0)
	require.ErrorAs(t, db.Reload(db.dir), new(*CorruptError))
	undo()
	require.NoError(t, db.Reload(db.dir))
	requireCount(t, db, manySamples*manySeries)
}

// The bit flips after the view has read it, and is right again before the view is verified. With
// little room for copies, the view has to fetch it again.
func TestABitThatFlipsTwiceWithinOneReadIsNotBelieved(t *testing.T) {
	db, rng := openTest(t, buildMany(t), Options{}), rand.New(rand.NewPCG(1, 1))
	defer mapped.LimitCopies(mapped.LimitCopies(0))
	for _, room := range []int64{64 << 10, 1 << 20} {
		mapped.LimitCopies(room)
		for _, way := range slices.Sorted(maps.Keys(waysToRead)) {
			for _, suffix := range slices.Sorted(maps.Keys(sectionsOf)) {
				for section := range sectionsOf[suffix] {
					if len(fileOf(db, suffix).Section(section)) == 0 {
						continue
					}
					f, v := fileOf(db, suffix), db.View()
					want, err := readBy(v, way)
					require.NoError(t, err)
					undo := flip(t, f.Path(), bitIn(f, section, rng))
					got, err := readBy(v, way)
					undo()
					require.True(t, err != nil || reflect.DeepEqual(want, got), "%s are wrong after a flip in section %d of %s", way, section, suffix)
					v.Close()
					forgive(db)
				}
			}
		}
	}
}

// What a read verifies, it must fetch from memory. A rule reads a few series of each shard, hundreds of times a second.
func TestOneSeriesCostsAFewLinesOfABlocksTables(t *testing.T) {
	const id, spared = manySeries / 2, 128 // bytes on each side of its entries
	db := openTest(t, buildMany(t), Options{})
	f, at := fileOf(db, blockSuffix), 0
	for section := range blockSections {
		size := len(f.Section(section))
		if slices.Contains([]int{1, 4, 6}, section) { // which have an item for each series
			for _, away := range []int{-spared, spared} {
				flip(t, f.Path(), int64(8*(at+size/manySeries*id+away)))
			}
		}
		at += (size + 7) &^ 7
	}
	evict()
	v := db.View()
	defer v.Close()
	var r Reader
	r.Reset(v, math.MinInt64, math.MaxInt64)
	r.Prefetch([]ID{id})
	require.NoError(t, r.Read(id))
	require.Len(t, r.Chunks, 1)
	require.NoError(t, v.Verify())
	require.ErrorAs(t, r.Read(id+spared/16), new(*CorruptError))
}

// A block's tables keep the last line that they have read, so each reader needs its own.
func TestGoroutinesMayShareAView(t *testing.T) {
	v := openTest(t, buildMany(t), Options{}).View()
	defer v.Close()
	var readers sync.WaitGroup
	for way := range waysToRead {
		want, err := readBy(v, way)
		require.NoError(t, err)
		for range 2 {
			readers.Go(func() {
				v.Volume([]ID{0, manySeries - 1}, math.MinInt64, math.MaxInt64)
				v.present(math.MinInt64, math.MaxInt64)
				if got, err := readBy(v, way); err != nil || !reflect.DeepEqual(want, got) {
					t.Errorf("%s differ: %v", way, err)
				}
			})
		}
	}
	readers.Wait()
}

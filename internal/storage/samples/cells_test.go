package samples

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// buildCounters makes a folder with three days of counters, whose tables outgrow a spool's memory. The last series is a gauge.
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

func TestTablesStandForTheFirstChunksThatTheyCan(t *testing.T) {
	dir, day, gauge := buildCounters(t)
	db := openTest(t, dir, Options{})
	expect := func(id ID, mint, lead int64, tables int, why string) {
		t.Helper()
		v := db.View()
		defer v.Close()
		var r Reader
		r.Reset(v, mint, math.MaxInt64)
		require.NoError(t, r.ReadCells(id, lead))
		require.Len(t, r.Tables, tables, why)
		for _, c := range r.Tables {
			require.Equal(t, math.Sqrt(float64((c.MaxT-day)/30_000)), c.Value(c.Len))
		}
	}
	expect(gauge-1, day, 30_000, 3, "a counter")
	expect(gauge, day, 0, 0, "a gauge")
	expect(0, day, 60_000, 0, "the lead takes in two samples")

	const late = dayMillis + 30_002
	_, err := db.Append(0, day+late, math.Sqrt(late/30_000))
	require.NoError(t, err)
	expect(0, day, 0, 1, "a late sample is in the head")
	checkpoint(t, db, 1)
	db.flushes.Add(int64(db.quietFlushes))
	require.NoError(t, db.compact(t.Context()))
	expect(0, day, 0, 3, "it has been merged")
}

func TestTablesAndChunksAreCheckedApart(t *testing.T) {
	for _, inTables := range []bool{true, false} {
		dir, _, gauge := buildCounters(t)
		db := openTest(t, dir, Options{})
		b := db.layout.Load().blocks[0].read(new(mapped.Lease))
		at := int64(len(b.data) / 2)
		if inTables {
			at = b.Size() - int64(len(b.cells)/2)
		}
		fd, err := os.OpenFile(b.Path(), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = fd.WriteAt([]byte("damage"), at)
		require.NoError(t, err)
		require.NoError(t, fd.Close())

		v := db.View()
		var r Reader
		r.Reset(v, math.MinInt64, math.MaxInt64)
		for id := ID(0); id < gauge && err == nil; id++ {
			r.PrefetchCells([]ID{id}, 0)
			err = r.ReadCells(id, 0)
		}
		if v.Close(); inTables {
			require.ErrorAs(t, err, new(*CorruptError))
		} else {
			require.NoError(t, err, "a scan of tables reads no chunk")
		}
	}
}

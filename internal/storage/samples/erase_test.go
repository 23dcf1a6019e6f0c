package samples

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

func idSet(ids ...ID) *index.Set {
	return index.NewSet(1<<16, func(yield func(ID, uint64) bool) {
		for _, id := range ids {
			yield(id&^(pageIDs-1), bit(id))
		}
	})
}

func TestErasingAgainstTwin(t *testing.T) {
	for seed := range uint64(*seeds / 4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{T: t, rand: rand.New(rand.NewPCG(seed, 2)), twin: newTwin(), durable: newTwin(), now: 1_800_000_000_000}
			m.open(t.TempDir())
			defer func() { require.NoError(t, m.db.Close()) }()
			for range 16 {
				for range m.rand.IntN(30) {
					m.step()
				}
				ids := slices.DeleteFunc(slices.Collect(m.db.Members(StoredSeries)), func(ID) bool { return m.rand.IntN(8) > 0 })
				m.db.Erase(idSet(ids...))
				for _, id := range ids {
					delete(m.twin.series, id)
				}
				m.read()
			}
		})
	}
}

func TestPinsBeforeAnEraseKeepItsSeries(t *testing.T) {
	const series = 4
	db := openWithSeries(t, series)
	for id := range ID(series - 1) { // Entries 1, 3 and 5 write to all that are left, and 2, 4 and 6 each erase one.
		entry := uint64(2*id + 1)
		db.BeginEntry(entry)
		for other := id; other < series; other++ {
			_, err := db.Append(other, int64(entry), 1)
			require.NoError(t, err)
		}
		db.BeginEntry(entry + 1)
		db.Erase(idSet(id))
		checkpoint(t, db, int(entry+1))
		require.NoError(t, db.compact(t.Context()))
		require.False(t, db.Purging())
	}
	for pin := range 2 * series {
		v := pinned(t, db, uint64(pin))
		ids := selected(v, 0)
		require.Len(t, ids, series-pin/2)
		var r Reader
		r.Reset(v, 0, math.MaxInt64)
		for _, id := range ids {
			require.Equal(t, fmt.Sprint(id), v.Labels(id).Get("pod"))
			require.NoError(t, r.Read(id))
			require.Len(t, readFloats(&r), min((pin+1)/2, series-1))
		}
		v.Close()
	}
	require.EqualValues(t, series, db.heads.Load())

	db.KeepPins(-time.Hour)
	db.BeginEntry(7)
	require.EqualValues(t, 1, db.heads.Load())
	db.KeepPins(0)
	db.BeginEntry(8)
	db.Erase(idSet(series - 1))
	for _, half := range []*DB{db, halve(t, db, 9)} {
		v := half.View()
		require.ErrorIs(t, v.Pin(7), ErrPinLost)
		require.NoError(t, v.Pin(8))
		v.Close()
	}
}

func TestAnErasedSeriesLeavesEveryFile(t *testing.T) {
	const series, days, step, secret = 200, 3, 5 * 60_000, "s3cret"
	for _, restarts := range []bool{false, true} {
		db := openWithSeries(t, series)
		leaked, err := db.Create(AppendKey(nil, labels.FromStrings("__name__", "up", "pod", secret)))
		require.NoError(t, err)
		for id := range leaked + 1 {
			for at := int64(0); at < days*dayMillis; at += step {
				_, err := db.Append(id, at, float64(at)*float64(id))
				require.NoError(t, err)
			}
		}
		checkpoint(t, db, 1)
		require.NoError(t, db.compact(t.Context()))
		hasSecret := func() bool {
			paths, _ := filepath.Glob(filepath.Join(db.dir, "*"))
			return slices.ContainsFunc(paths, func(path string) bool {
				content, _ := os.ReadFile(path)
				return bytes.Contains(content, []byte(secret))
			})
		}
		db.Expire(step, step) // An ordinary purge would pass over the first day.
		db.Erase(idSet(leaked))
		require.NoError(t, db.compact(t.Context()))
		require.True(t, db.Purging() && hasSecret(), "the last checkpoint still has the series")
		require.True(t, db.Due())
		checkpoint(t, db, 2)
		if restarts {
			require.NoError(t, db.Reload(db.dir))
			db.ResumePurge()
		}
		require.NoError(t, db.compact(t.Context()))
		require.False(t, db.Purging() || hasSecret())
		v := db.View()
		require.Len(t, v.blocks, days)
		for _, b := range v.blocks {
			require.EqualValues(t, series*dayMillis/step, b.samples)
		}
		v.Close()
	}
}

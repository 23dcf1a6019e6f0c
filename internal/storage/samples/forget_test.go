package samples

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// TestSplitsAgainstTwin is TestAgainstTwin with splits, after each of which it goes on with one of the halves.
func TestSplitsAgainstTwin(t *testing.T) {
	for seed := range uint64(*seeds / 2) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := &model{T: t, rand: rand.New(rand.NewPCG(seed, 1)), twin: newTwin(), durable: newTwin(), now: 1_800_000_000_000}
			m.open(t.TempDir())
			defer func() { require.NoError(t, m.db.Close()) }()
			for range 8 {
				from := topology.Hash(m.rand.Uint64())
				var upper *Upper
				for range 2 { // The second search starts from the first.
					for range 20 {
						m.step()
					}
					var err error
					upper, err = m.db.Upper(from, atHash, upper)
					require.NoError(t, err)
				}
				m.split(upper)
				m.read()
			}
		})
	}
}

func hashOf(ls labels.Labels) (h topology.Hash) {
	ls.Range(func(l labels.Label) { h.Add(l.Name, l.Value) })
	return h
}

func (m *model) split(upper *Upper) {
	asChild := m.rand.IntN(2) == 0
	if asChild {
		m.db.Cut(Checkpoint{Applied: math.MaxUint64})
		require.NoError(m, m.db.Flush())
		parent := m.db
		m.open(m.TempDir())
		m.cuts++
		for range 1 + m.rand.IntN(2) {
			require.NoError(m, m.db.Inherit(parent, upper.Set, Checkpoint{m.cuts, []byte{byte(m.cuts)}}))
		}
		require.NoError(m, parent.Clear())
		require.NoError(m, parent.Close())
	} else {
		m.db.Forget(upper.Set)
	}
	maps.DeleteFunc(m.twin.series, func(_ ID, s *twinSeries) bool { return (hashOf(s.labels) >= upper.from) != asChild })
	if asChild {
		m.durable, m.durableCuts, m.cut = m.twin.clone(), m.cuts, nil
		m.twin = m.durable.clone()
		m.flush()
	}
}

func openWithSeries(t *testing.T, series int) *DB {
	db, err := open(t.TempDir(), Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	db.quietFlushes = 0
	for i := range series {
		_, err := db.Create(AppendKey(nil, labels.FromStrings("__name__", "up", "pod", fmt.Sprint(i))))
		require.NoError(t, err)
	}
	return db
}

// halve returns the child, and leaves the other series to the parent.
func halve(t *testing.T, parent *DB, index uint64) *DB {
	parent.Cut(Checkpoint{Applied: index - 1})
	require.NoError(t, parent.Flush())
	upper, err := parent.Upper(1<<63, atHash, nil)
	require.NoError(t, err)
	child := openWithSeries(t, 0)
	require.NoError(t, child.Inherit(parent, upper.Set, Checkpoint{Applied: index}))
	parent.Forget(upper.Set)
	return child
}

func TestAPurgeLeavesEachHalfItsOwnBytes(t *testing.T) {
	const series, days, step = 200, 3, 5 * 60_000
	parent := openWithSeries(t, series)
	for id := range ID(series) {
		for at := int64(0); at < days*dayMillis; at += step {
			_, err := parent.Append(id, at, float64(at)*float64(id))
			require.NoError(t, err)
		}
	}
	parent.Cut(Checkpoint{Applied: 1})
	require.NoError(t, parent.Flush())
	require.NoError(t, parent.compact(t.Context()))
	whole := parent.Stats().DiskBytes
	child := halve(t, parent, 2)

	require.NoError(t, parent.compact(t.Context()))
	require.Equal(t, whole, parent.Stats().DiskBytes, "the last checkpoint still has every series")
	require.True(t, parent.Due())
	parent.Cut(Checkpoint{Applied: 2})
	require.NoError(t, parent.Flush())

	for _, db := range []*DB{parent, child} {
		done, err := db.purge(t.Context())
		require.NoError(t, err)
		require.False(t, done)
		v := db.View()
		require.Len(t, v.cells, 1, "the tables are replaced along with their blocks")
		require.Len(t, v.cells[0].blocks, days)
		for _, b := range v.blocks {
			require.Equal(t, db.Stats().Series, b.series)
			require.EqualValues(t, b.series*dayMillis/step, b.samples)
		}
		v.Close()
		require.NoError(t, db.compact(t.Context()))
		require.Equal(t, db.Stats().Series, db.layout.Load().segments[0].Len())
	}
	require.Equal(t, series, parent.Stats().Series+child.Stats().Series)
	require.InEpsilon(t, whole, parent.Stats().DiskBytes+child.Stats().DiskBytes, 0.1)
}

func TestBothHalvesCanBePinnedBeforeTheSplit(t *testing.T) {
	const series, splitAt = 700, 4 // so that the last page of the undo list is partly full
	write := func(db *DB, index uint64) {
		db.BeginEntry(index)
		for _, id := range slices.Collect(db.Members(StoredSeries)) {
			_, err := db.Append(id, int64(index)*1000+int64(id), 1)
			require.NoError(t, err)
		}
	}
	parent := openWithSeries(t, series)
	for index := uint64(1); index < splitAt; index++ {
		write(parent, index)
	}
	halves := []*DB{parent, halve(t, parent, splitAt)}
	for _, db := range halves {
		write(db, splitAt+1)
	}
	for _, db := range halves {
		for pin, want := range []int{0, 1, 2, 3, 3, 4} {
			v := db.View()
			require.NoError(t, v.Pin(uint64(pin)))
			var r Reader
			r.Reset(v, 0, math.MaxInt64)
			for _, id := range selected(v, 0) {
				require.NoError(t, r.Read(id))
				require.Len(t, readFloats(&r), want)
			}
			v.Close()
		}
	}
}

func atHash(hash topology.Hash, _ func() placement.Key) topology.Hash { return hash }

package samples

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

const hugeSlabSlots = mapped.HugePage / slotSize

// withLargeHead returns a DB whose series have two samples, and whose calm head is ready to be cut.
func withLargeHead(t testing.TB, series int, o Options) *DB {
	db := openTest(t, t.TempDir(), o)
	scrape(t, db, 0, series, 0)
	checkpoint(t, db, 1)
	db.writer.head.fill = 1
	scrape(t, db, 0, series, 1)
	db.writer.head.began = time.Now().Add(-calmHeadAge)
	return db
}

func awaitDue(db *DB) {
	for !db.Due() {
		time.Sleep(time.Millisecond)
	}
}

func TestALargeHeadsSuccessorIsStocked(t *testing.T) {
	const series, own = leastHugeSlabs*hugeSlabSlots + 100, 256 << 20
	open := func(t *testing.T) (*DB, *budget.Share) {
		memory := budget.NewPool("the store", own).Share(own)
		return withLargeHead(t, series, Options{Memory: memory}), memory
	}
	t.Run("before its first write", func(t *testing.T) {
		db, memory := open(t)
		left := memory.Left()
		awaitDue(db)
		require.EqualValues(t, leastHugeSlabs*mapped.HugePage, left-memory.Left())
		checkpoint(t, db, 2)
		for i := range leastHugeSlabs {
			require.True(t, db.writer.head.slabs.Load().has(uint32(i*hugeSlabSlots)))
		}
		requireCount(t, db, 2*series)
		scrape(t, db, 0, series, 2)
		requireCount(t, db, 3*series)
		require.InDelta(t, left, memory.Left(), 2*reserveAhead, "it is charged once")
	})
	t.Run("in vain", func(t *testing.T) {
		db, memory := open(t)
		db.Due()
		require.NoError(t, db.Close())
		require.Equal(t, budget.NewPool("the store", own).Share(own).Left(), memory.Left())
	})
	t.Run("unless memory is short", func(t *testing.T) {
		db, memory := open(t)
		memory.Overdraw(memory.Left())
		require.True(t, db.Due())
		require.Nil(t, db.writer.head.stock)
	})
}

// BenchmarkFirstEntryAfterACut times a cut of 375,000 series and a batch of 1,000 samples, which a shard's writes wait for.
func BenchmarkFirstEntryAfterACut(b *testing.B) {
	const series = 375_000
	for b.Loop() {
		b.StopTimer()
		db := withLargeHead(b, series, Options{})
		awaitDue(db)
		b.StartTimer()
		db.Cut(Checkpoint{Applied: 2})
		for id := ID(0); id < series; id += series / 1000 {
			if _, err := db.Append(id, start+2*interval, 2); err != nil {
				b.Fatal(err)
			}
		}
	}
}

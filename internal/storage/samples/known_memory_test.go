package samples

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/test/known"
)

// A head may overdraw until its log entry ends. That is bounded only if a sample then takes about what it took in the entry.
func TestKnownFractionsAfterConstantsOverdrawByLittle(t *testing.T) {
	const series, own, entryBytes = 4000, 1 << 20, 4000 * 30
	pool := budget.NewPool("the store", 0)
	db := openTest(t, t.TempDir(), Options{Memory: pool.Share(own), HeadBytes: func() int64 { return own }})
	n := int64(0)
	write := func(v float64) {
		for i := range series {
			id, err := db.Create(AppendKey(nil, numbered(i)))
			require.NoError(t, err)
			_, err = db.Append(id, start+n*interval, v)
			require.NoError(t, err)
		}
		n++
	}
	for range 22 {
		write(1)
	}
	checkpoint(t, db, 1)
	write(1)
	require.False(t, db.Due())
	write(0.1)
	known.Bug(t, "XS2", func(t known.T) {
		require.LessOrEqual(t, db.writer.head.granted-own, int64(4*entryBytes), "bytes beyond the share")
	})
}

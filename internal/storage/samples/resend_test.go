package samples

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The twin is a map.
func TestResendsAreComparedAheadAndGetTheRightOutcomes(t *testing.T) {
	db, random := openTest(t, t.TempDir(), Options{}), rand.New(rand.NewPCG(2, 2))
	twin, stretches, compared := map[[2]int64]float64{}, map[int64]bool{}, 0
	for run := range 100 {
		id, err := db.Create(AppendKey(nil, numbered(random.IntN(2))))
		require.NoError(t, err)
		at := start + random.Int64N(5000)*1000
		for range random.IntN(2000) {
			at += (1 + random.Int64N(3)) * 1000
			key, v, want := [2]int64{int64(id), at}, float64(random.IntN(2)), Conflict
			if old, has := twin[key]; !has {
				twin[key], want = v, Stored
			} else if compared++; old == v {
				want = Duplicate
			}
			got, err := db.Append(id, at, v)
			require.NoError(t, err)
			require.Equal(t, want, got, "run %d", run)
			stretches[db.writer.reader.MaxT] = true
		}
		if run%20 == 19 {
			checkpoint(t, db, run)
		}
	}
	require.Less(t, len(stretches), compared/50, "the windows that were read")
}

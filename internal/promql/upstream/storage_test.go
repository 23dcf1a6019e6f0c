package upstream

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
)

func TestFloatsAreIteratedAsPrometheusDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var ours chunkenc.Iterator
	for range 2000 {
		var s promql.Series
		for at := int64(-20); random.IntN(40) > 0; {
			at += 1 + random.Int64N(5)
			s.Floats = append(s.Floats, promql.FPoint{T: at, F: random.Float64()})
		}
		ours = stored(s).Iterator(ours)
		theirs := promql.NewStorageSeries(s).Iterator(nil)
		for at, ends := int64(-25), 0; ends < 3; {
			move, to := chunkenc.Iterator.Next, at-5+random.Int64N(60)
			if random.IntN(2) == 0 {
				move = func(it chunkenc.Iterator) chunkenc.ValueType { return it.Seek(to) }
			}
			kind := move(theirs)
			require.Equal(t, kind, move(ours))
			if kind == chunkenc.ValNone {
				ends++
			}
			var want, got promql.FPoint
			want.T, want.F = theirs.At()
			got.T, got.F = ours.At()
			require.Equal(t, want, got)
			at = ours.AtT()
			require.Equal(t, want.T, at)
		}
	}
}

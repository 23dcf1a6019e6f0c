package chunk_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/storage/chunk"
)

// An edge just after a late slot is in doubt between it and the slot before, and the first slot has none before it.
func TestAnEdgeJustAfterALateFirstSample(t *testing.T) {
	const n, interval = 400, 500
	var ts []int64
	var vs []float64
	for i := range int64(n) {
		ts, vs = append(ts, i*interval), append(vs, float64(i*i))
	}
	ts[0], ts[100] = ts[0]+2, ts[100]+30
	data := chunk.Encode(nil, ts, vs)
	for _, slack := range []int{0, chunk.Slack / 2, chunk.Slack} {
		for _, stride := range []int{1, 20} {
			padded := slices.Concat(data, make([]byte, slack))[: len(data) : len(data)+slack]
			series := &chunk.Series{Chunks: []chunk.Chunk{{MinT: ts[0], MaxT: ts[n-1], Data: padded}}, Floor: math.MinInt64}
			var k chunk.Seeker
			k.Windows(series, steps.Grid{Start: ts[0], Step: int64(stride) * interval, Len: 4}, interval, false)
			require.Equal(t, []float64{vs[0], vs[stride], vs[2*stride], vs[3*stride]}, k.Last.V)
		}
	}
}

package api

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage/remote"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// noise takes about 7 bytes a sample in a chunk.
func noise(samples int) promql.Series {
	s, random := promql.Series{Metric: labels.FromStrings("__name__", "x")}, rand.New(rand.NewPCG(1, 1))
	for i := range samples {
		s.Floats = append(s.Floats, promql.FPoint{T: int64(i), F: random.NormFloat64()})
	}
	return s
}

func callWith(t *testing.T, memory int64) *call {
	pool := budget.NewPool("test", memory)
	c := &call{header: http.Header{}, account: pool.Open(), body: response.NewSpooler(pool, t.TempDir(), new(response.Disk), 1<<30).Open(t.Context(), budget.Bulk)}
	t.Cleanup(c.body.Close)
	return c
}

func TestALongSeriesComesInFramesThatAClientTakes(t *testing.T) {
	require.EqualValues(t, config.DefaultChunkedReadLimit, maxFrame)
	const limit = 20_000
	for samples, split := range map[int]bool{2_000: false, 20_000: true} {
		c, s, w := callWith(t, 1<<30), noise(samples), httptest.NewRecorder()
		require.NoError(t, c.replyChunks([]promql.Matrix{nil, {s}}, limit))
		require.Zero(t, c.account.Held())
		c.body.Send(w)

		var got []promql.FPoint
		frames := 0
		for reader := remote.NewChunkedReader(w.Body, limit, nil); ; frames++ {
			var frame prompb.ChunkedReadResponse
			err := reader.NextProto(&frame)
			if err == io.EOF {
				break
			}
			require.NoError(t, err)
			require.EqualValues(t, 1, frame.QueryIndex)
			require.Equal(t, prompb.FromLabels(s.Metric, nil), frame.ChunkedSeries[0].Labels)
			for _, each := range frame.ChunkedSeries[0].Chunks {
				chunk, err := chunkenc.FromData(chunkenc.Encoding(each.Type), each.Data)
				require.NoError(t, err)
				for it := chunk.Iterator(nil); it.Next() != chunkenc.ValNone; {
					at, v := it.At()
					got = append(got, promql.FPoint{T: at, F: v})
				}
			}
		}
		require.Equal(t, s.Floats, got)
		require.Equal(t, split, frames > 1)
	}
}

func TestAFrameIsReserved(t *testing.T) {
	err := callWith(t, 100_000).replyChunks([]promql.Matrix{{noise(20_000)}}, maxFrame)
	require.Equal(t, failure.Execution, failure.KindOf(err))
}

func TestHintsNarrowARemoteRead(t *testing.T) {
	for hints, want := range map[*prompb.ReadHints][2]int64{
		nil:                        {100, 900},
		{Func: "rate"}:             {100, 900},
		{StartMs: 200, EndMs: 300}: {200, 300},
		{StartMs: 200}:             {200, 900},
		{StartMs: 50, EndMs: 950}:  {100, 900},
	} {
		l, err := readLookup(&prompb.Query{StartTimestampMs: 100, EndTimestampMs: 900, Hints: hints})
		require.NoError(t, err)
		require.Equal(t, want, [2]int64{l.MinT, l.MaxT}, hints)
	}
}

func TestARemoteReadSkipsTypesOfReplyThatAreUnknown(t *testing.T) {
	type types = []prompb.ReadRequest_ResponseType
	streams, err := wantsChunks(types{7, prompb.ReadRequest_STREAMED_XOR_CHUNKS, prompb.ReadRequest_SAMPLES})
	require.NoError(t, err)
	require.True(t, streams)
	_, err = wantsChunks(types{7})
	require.Equal(t, failure.BadData, failure.KindOf(err))
}

package ingest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/ingest/decode"
)

func TestARequestThatIsCutShortIsNotRefusedForGood(t *testing.T) {
	var gzipped bytes.Buffer
	z := gzip.NewWriter(&gzipped)
	_, _ = z.Write([]byte("{}"))
	require.NoError(t, z.Close())
	zstandard, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	bodies := map[string][]byte{
		"snappy": compress(&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{point("a", 1, 1)}}),
		"gzip":   gzipped.Bytes(), "zstd": zstandard.EncodeAll([]byte("{}"), nil), "identity": []byte("{}"),
	}
	bubble.Test(t, func(t *testing.T) {
		c := startCluster(t)
		take := func(ctx context.Context, encoding string, body io.Reader) int {
			p, err := c.router.otlp.Protocol(http.Header{"Content-Type": {"application/json"}, "Content-Encoding": {encoding}})
			if encoding == "snappy" {
				p, err = decode.RemoteWrite(nil)
			}
			require.NoError(t, err)
			account := c.pool.OpenBesideLasting().Until(ctx)
			defer account.Close()
			status, _ := c.router.take(arrival{Protocol: p, ctx: ctx, body: body, account: account, header: http.Header{}})
			return status
		}
		late, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		for encoding, body := range bodies {
			require.Equal(t, http.StatusServiceUnavailable, take(late, encoding, bytes.NewReader(body)), encoding)
			for n := range len(body) {
				for _, cause := range []error{errors.New("of no known kind"), io.ErrUnexpectedEOF} {
					require.Equal(t, http.StatusServiceUnavailable, take(t.Context(), encoding, io.MultiReader(bytes.NewReader(body[:n]), iotest.ErrReader(cause))), encoding)
				}
			}
			require.Equal(t, http.StatusBadRequest, take(t.Context(), encoding, bytes.NewReader(body[:len(body)-1])), encoding)
		}
	})
}

func TestAnEarlierReleaseIsNotBelievedThatABodyIsBad(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var helper *transport.Server
		p := startPair(t, func(config *Config) { helper = config.Server })
		p.strain(t)
		synctest.Wait()
		helper.Handle(methodHandOff, func(context.Context, []byte) ([]byte, error) {
			var reply wire.Encoder
			reply.Uvarint(http.StatusBadRequest)
			for range handedHeaders {
				reply.String("")
			}
			return append(reply.B, context.DeadlineExceeded.Error()...), nil
		})
		p.run(t, time.Second, p.slow, p.helper)
		require.NotZero(t, p.slow.handedOff("given_back"))
	})
}

package api

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// maxRead bounds a remote read request after decompression, in bytes.
const maxRead = 64 << 10

// remoteRead serves Prometheus's remote read, so that raw samples can leave again.
func (s *server) remoteRead(c *call) error {
	request, err := decodeRead(c.Body)
	if failure.KindOf(err) == failure.Busy {
		return err
	}
	if err != nil {
		return failure.New(failure.BadData, "the body is not a remote read request: %w", err)
	}
	if err := c.checkPatterns(request); err != nil {
		return err
	}
	options := c.options()
	return s.read(c, request.String(), func(ctx context.Context) (stats query.Stats, err error) {
		results := make([]promql.Matrix, len(request.Queries))
		for i, q := range request.Queries {
			l, err := readLookup(q)
			if err != nil {
				return stats, err
			}
			read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, options, c.account)
			if err != nil {
				return stats, err
			}
			if i == 0 { // The seal does not move back, so this one holds for all.
				c.setSealed(read.SealedThrough())
			}
			results[i], err = root.Samples(ctx, l, read, c.account)
			if stats = read.Stats(); err != nil {
				return stats, err
			}
		}
		// The client lists what it accepts in the order that it prefers.
		if slices.Index(request.AcceptedResponseTypes, prompb.ReadRequest_STREAMED_XOR_CHUNKS) == 0 {
			return stats, c.replyChunks(results, maxFrame)
		}
		return stats, c.replySamples(results)
	})
}

func decodeRead(body io.Reader) (*prompb.ReadRequest, error) {
	b, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	if n, _ := snappy.DecodedLen(b); n > maxRead {
		return nil, snappy.ErrTooLarge
	}
	if b, err = snappy.Decode(nil, b); err != nil {
		return nil, err
	}
	request := new(prompb.ReadRequest)
	return request, request.Unmarshal(b)
}

func (c *call) checkPatterns(request *prompb.ReadRequest) error {
	if err := c.account.Reserve(plan.BytesPerChar * int64(request.Size())); err != nil {
		return err
	}
	var patterns []string
	for _, q := range request.Queries {
		for _, m := range q.Matchers {
			patterns = append(patterns, m.Value)
		}
	}
	if err := plan.CheckPatterns(patterns); err != nil {
		return failure.New(failure.BadData, "%w", err)
	}
	return nil
}

var matchTypes = map[prompb.LabelMatcher_Type]labels.MatchType{
	prompb.LabelMatcher_EQ: labels.MatchEqual, prompb.LabelMatcher_NEQ: labels.MatchNotEqual,
	prompb.LabelMatcher_RE: labels.MatchRegexp, prompb.LabelMatcher_NRE: labels.MatchNotRegexp,
}

func readLookup(q *prompb.Query) (plan.Lookup, error) {
	var selector []*labels.Matcher
	for _, m := range q.Matchers {
		kind, ok := matchTypes[m.Type]
		if !ok {
			return plan.Lookup{}, failure.New(failure.BadData, "the matcher of %q has the unknown type %d", m.Name, m.Type)
		}
		matcher, err := labels.NewMatcher(kind, m.Name, m.Value)
		if err != nil {
			return plan.Lookup{}, failure.New(failure.BadData, "the matcher of %q: %w", m.Name, err)
		}
		selector = append(selector, matcher)
	}
	bound := func(t int64) int64 { return max(minTime, min(t, maxTime)) }
	return plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MinT: bound(q.StartTimestampMs), MaxT: bound(q.EndTimestampMs)}, nil
}

// replySamples makes one message of everything.
func (c *call) replySamples(results []promql.Matrix) error {
	// A point is held three more times: as a struct, encoded, and compressed.
	// So is a label, however short, and its struct may stand in a list that has doubled. Its text was reserved with the samples.
	const bytesPerPoint, bytesPerLabel, bytesPerSeries = 3 * 40, 2*64 + 2*8, 160
	var response prompb.ReadResponse
	for _, matrix := range results {
		if err := c.account.Reserve(bytesPerPoint * int64(matrix.TotalSamples())); err != nil {
			return err
		}
		result := new(prompb.QueryResult)
		for _, s := range matrix {
			if err := c.account.Reserve(bytesPerSeries + bytesPerLabel*int64(s.Metric.Len())); err != nil {
				return err
			}
			series := &prompb.TimeSeries{Labels: prompb.FromLabels(s.Metric, nil), Samples: make([]prompb.Sample, len(s.Floats))}
			for i, p := range s.Floats {
				series.Samples[i] = prompb.Sample{Timestamp: p.T, Value: p.F}
			}
			for _, p := range s.Histograms {
				series.Histograms = append(series.Histograms, prompb.FromFloatHistogram(p.T, p.H))
			}
			result.Timeseries = append(result.Timeseries, series)
		}
		response.Results = append(response.Results, result)
	}
	b, err := response.Marshal()
	if err != nil {
		return err
	}
	c.header.Set("Content-Type", "application/x-protobuf")
	c.header.Set("Content-Encoding", "snappy")
	_, err = c.body.Write(snappy.Encode(nil, b))
	return err
}

// maxFrame is the largest frame that Prometheus's client takes by default. Smaller ones would not do better: it does not join the
// frames of a series again.
const maxFrame = 50_000_000

// replyChunks makes a frame of each series, or several if that would have over limit bytes.
func (c *call) replyChunks(results []promql.Matrix, limit int) error {
	const framing = 32 // at most, around a chunk or a series
	c.header.Set("Content-Type", "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse")
	for i, matrix := range results {
		for _, s := range matrix {
			series, err := chunked(s) // which takes the room that was reserved for an engine's copy
			if err != nil {
				return err
			}
			for rest := series.Chunks; len(rest) > 0; rest = rest[len(series.Chunks):] {
				series.Chunks = rest[:1]
				for size := series.Size() + framing; len(series.Chunks) < len(rest); {
					if size += rest[len(series.Chunks)].Size() + framing; size > limit {
						break
					}
					series.Chunks = rest[:len(series.Chunks)+1]
				}
				if err := c.writeFrame(&prompb.ChunkedReadResponse{ChunkedSeries: []*prompb.ChunkedSeries{series}, QueryIndex: int64(i)}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c *call) writeFrame(response *prompb.ChunkedReadResponse) error {
	size := int64(response.Size())
	if err := c.account.Reserve(size); err != nil {
		return err
	}
	defer c.account.Release(size)
	message, err := response.Marshal()
	if err != nil {
		return err
	}
	head := binary.AppendUvarint(nil, uint64(len(message)))
	if _, err := c.body.Write(binary.BigEndian.AppendUint32(head, crc32.Checksum(message, crc32.MakeTable(crc32.Castagnoli)))); err != nil {
		return err
	}
	_, err = c.body.Write(message)
	return err
}

func chunked(s promql.Series) (*prompb.ChunkedSeries, error) {
	series := &prompb.ChunkedSeries{Labels: prompb.FromLabels(s.Metric, nil)}
	it := storage.NewSeriesToChunkEncoder(promql.NewStorageSeries(s)).Iterator(nil)
	for it.Next() {
		c := it.At()
		series.Chunks = append(series.Chunks, prompb.Chunk{
			MinTimeMs: c.MinTime, MaxTimeMs: c.MaxTime, Type: prompb.Chunk_Encoding(c.Chunk.Encoding()), Data: c.Chunk.Bytes(),
		})
	}
	return series, it.Err()
}

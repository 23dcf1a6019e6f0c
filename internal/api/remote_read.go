package api

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"net/url"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/remotewrite"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/root"
)

// maxRead bounds a remote read request after decompression, in bytes. It has room for the matchers of any query.
const maxRead = plan.LongestText + 1<<10

// These headers are for a client that copies all samples.
const (
	// HiddenHeader has the warning that a query of the same time would get: that hours which only some shards have are left out.
	HiddenHeader = "Fanout-Hidden"
	// ReplicaLabelHeader names each label by which a selector would read HA senders' copies.
	ReplicaLabelHeader = "Fanout-Replica-Label"
	// PlainReadHeader, in a request, says that it is not a sender's that reads its own series back. Selectors then mean what they do in a query.
	PlainReadHeader = "Fanout-Plain-Read"
)

// remoteRead serves Prometheus's remote read, so that raw samples can leave again.
func (s *server) remoteRead(c *call) error {
	request, err := c.decodeRead()
	if err != nil {
		return err
	}
	streams, err := wantsChunks(request.AcceptedResponseTypes)
	if err != nil {
		return err
	}
	options, pairs := c.options(), s.Ingest.HALabels()
	for _, pair := range pairs {
		c.header.Add(ReplicaLabelHeader, url.QueryEscape(pair.Replica))
	}
	if c.Header.Get(PlainReadHeader) == "true" {
		pairs = nil
	}
	return s.read(c, request.String(), func(ctx context.Context) (stats query.Stats, err error) {
		results := make([]promql.Matrix, len(request.Queries))
		for i, q := range request.Queries {
			l, err := readLookup(q)
			if err != nil {
				return stats, err
			}
			selector := l.Matchers[0]
			l.Matchers = pairs.Selectors(selector)
			read, err := s.Query.Begin(ctx, l.MinT, l.MaxT, options, c.account)
			if err != nil {
				return stats, err
			}
			if i == 0 { // The seal does not move back, so this one holds for all.
				c.setSealed(read.SealedThrough())
			}
			if warnings := read.View.Warnings(l.MinT); len(warnings) > 0 {
				c.header.Set(HiddenHeader, warnings[0])
			}
			if q.Hints.GetFunc() == "series" { // Prometheus too sends only labels then.
				results[i], err = s.readLabels(ctx, l, read, c.account)
			} else {
				s.noteRead(c, l)
				results[i], err = root.Samples(ctx, l, read, c.account)
			}
			if stats = read.Stats(); err != nil {
				return stats, err
			}
			results[i] = pairs.Rejoin(selector, results[i])
		}
		if streams {
			return stats, c.replyChunks(results, maxFrame)
		}
		return stats, c.replySamples(results)
	})
}

// readLabels returns the series of a look-up without their samples.
func (s *server) readLabels(ctx context.Context, l plan.Lookup, read *dispatch.Read, account *budget.Account) (series promql.Matrix, err error) {
	found, err := root.LookUp(ctx, plan.SendSeries, l, s.Query.Sources(read), account)
	for _, row := range found.Rows {
		series = append(series, promql.Series{Metric: row.Labels})
	}
	return series, err
}

// wantsChunks goes by the first known type of those that a client accepts.
func wantsChunks(accepted []prompb.ReadRequest_ResponseType) (bool, error) {
	for _, kind := range accepted {
		if kind == prompb.ReadRequest_SAMPLES || kind == prompb.ReadRequest_STREAMED_XOR_CHUNKS {
			return kind == prompb.ReadRequest_STREAMED_XOR_CHUNKS, nil
		}
	}
	if len(accepted) > 0 {
		return false, failure.New(failure.BadData, "the remote read request accepts neither SAMPLES nor STREAMED_XOR_CHUNKS")
	}
	return false, nil
}

func (c *call) decodeRead() (*prompb.ReadRequest, error) {
	b, err := io.ReadAll(c.Body)
	if err != nil {
		return nil, blameBody(err)
	}
	size, _ := snappy.DecodedLen(b) // Decode reports a broken length.
	if size > maxRead {
		return nil, failure.New(failure.BadData, "the remote read request is over %d KiB long: use fewer or shorter matchers", maxRead>>10)
	}
	if err := c.account.Reserve(plan.BytesPerChar * int64(size)); err != nil {
		return nil, err
	}
	request := new(prompb.ReadRequest)
	if b, err = snappy.Decode(nil, b); err == nil {
		err = request.Unmarshal(b)
	}
	if err != nil {
		return nil, failure.New(failure.BadData, "the body is not a remote read request: %w", err)
	}
	return request, checkPatterns(request)
}

func checkPatterns(request *prompb.ReadRequest) error {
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
	// Prometheus sends the range of its whole query, and that of the selector as a hint. Other clients leave a hint's bounds at zero.
	start, end := q.StartTimestampMs, q.EndTimestampMs
	if hint := q.Hints.GetStartMs(); hint != 0 {
		start = max(start, hint)
	}
	if hint := q.Hints.GetEndMs(); hint != 0 {
		end = min(end, hint)
	}
	bound := func(t int64) int64 { return max(minTime, min(t, maxTime)) }
	return plan.Lookup{Matchers: [][]*labels.Matcher{selector}, MinT: bound(start), MaxT: bound(end)}, nil
}

// replySamples makes one message of everything.
func (c *call) replySamples(results []promql.Matrix) error {
	// Encoded bytes are held in their series, their result and the response, each of which grows by copying, and then compressed.
	const copies = 6
	var response []byte
	for _, matrix := range results {
		var result remotewrite.Request
		for _, s := range matrix {
			if err := c.account.Reserve(copies * encodedSize(s)); err != nil {
				return err
			}
			result.Series(s.Metric)
			result.Keep() // The hint "series" asks for no samples.
			for _, p := range s.Floats {
				result.Float(p.T, p.F)
			}
			for _, p := range s.Histograms {
				result.FloatHistogram(p.T, p.H)
			}
		}
		const resultsField = 1 // of a ReadResponse
		response = protowire.AppendBytes(protowire.AppendTag(response, resultsField, protowire.BytesType), result.Bytes())
	}
	c.header.Set("Content-Type", "application/x-protobuf")
	c.header.Set("Content-Encoding", "snappy")
	_, err := c.body.Write(snappy.Encode(nil, response))
	return err
}

// encodedSize is about the length of a series in protobuf.
func encodedSize(s promql.Series) int64 {
	const bytesPerFloat, bytesPerLabel = 18, 6
	size := int(s.Metric.ByteSize()) + bytesPerLabel*s.Metric.Len() + bytesPerFloat*len(s.Floats)
	for _, p := range s.Histograms {
		size += p.H.Size()
	}
	return int64(size)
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

// chunked gives a series that has no samples one empty chunk, as Prometheus does.
func chunked(s promql.Series) (*prompb.ChunkedSeries, error) {
	series := &prompb.ChunkedSeries{Labels: prompb.FromLabels(s.Metric, nil)}
	if len(s.Floats)+len(s.Histograms) == 0 {
		series.Chunks = []prompb.Chunk{{Type: prompb.Chunk_XOR, Data: chunkenc.NewXORChunk().Bytes()}}
		return series, nil
	}
	it := storage.NewSeriesToChunkEncoder(promql.NewStorageSeries(s)).Iterator(nil)
	for it.Next() {
		c := it.At()
		series.Chunks = append(series.Chunks, prompb.Chunk{
			MinTimeMs: c.MinTime, MaxTimeMs: c.MaxTime, Type: prompb.Chunk_Encoding(c.Chunk.Encoding()), Data: c.Chunk.Bytes(),
		})
	}
	return series, it.Err()
}

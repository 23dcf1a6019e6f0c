// Package remoteread fetches raw samples from any server that has Prometheus's remote read.
//
// A reply is taken whole or not at all, and only up to a fixed size. A selection that
// is too large can be divided into two that have each of its series exactly once.
package remoteread

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"mime"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/cli/client"
)

// A Server can be read by several goroutines at once.
type Server struct {
	// MaxBytes bounds a reply, after decompression.
	MaxBytes int
	// Account describes whatever else decides which tenant the client reads.
	Account string
	// RefuseHidden makes each Read fail as CheckShown does.
	RefuseHidden bool

	api      *client.Client
	endpoint *url.URL
	trailer  atomic.Pointer[prompb.Query] // see whole.go; nil until a stream has had a series
	// unfit has the labels that replies have shown not to divide a selection: see divide.go.
	unfit sync.Map
}

// New takes a client whose URL is that of a server, or of its endpoint for remote read.
func New(c client.Client) *Server {
	s := &Server{MaxBytes: 32 << 20, api: &c, endpoint: c.URL}
	switch {
	case strings.HasSuffix(c.URL.Path, "/api/v1/read"):
		c.URL = c.URL.JoinPath("../../..")
	case !strings.HasSuffix(c.URL.Path, "/read"):
		s.endpoint = c.URL.JoinPath("api/v1/read")
	}
	// With this header, Fanout and Mimir answer with every sample that they have acknowledged.
	header := http.Header{"X-Read-Consistency": {"strong"}, "X-Prometheus-Remote-Read-Version": {"0.1.0"}, "Accept-Encoding": {"snappy"}, api.PlainReadHeader: {"true"}}
	maps.Copy(header, c.Header)
	c.Header = header
	return s
}

// Identity tells the server and its tenant from others. It may hold secrets, since a token can decide the tenant.
func (s *Server) Identity() string {
	header := s.api.Header.Clone()
	header.Del(api.PlainReadHeader) // which the last release did not send
	return fmt.Sprint(s.endpoint.Redacted(), header, s.Account)
}

// Tenant is the one that requests name as Mimir and Cortex expect, or empty.
func (s *Server) Tenant() string { return s.api.Header.Get("X-Scope-OrgID") }

// Check makes a read of next to nothing, which finds a wrong URL or password at once. A server that is only busy passes.
func (s *Server) Check(ctx context.Context) error {
	now := time.Now().UnixMilli()
	_, err := s.ask(ctx, queryOf(nothing, now-1000, now), nil)
	status, answered := errors.AsType[*client.StatusError](err)
	switch {
	case !answered:
		return err
	case status.Code == http.StatusTooManyRequests || status.Code >= http.StatusInternalServerError && status.Code != http.StatusNotImplemented:
		return nil
	}
	return fmt.Errorf("%s refuses a remote read at %s: %w", s.endpoint.Host, path.Join("/", s.endpoint.Path), err)
}

// CheckShown fails with ErrHidden unless the server shows all that it has from some time on.
func (s *Server) CheckShown(ctx context.Context, start int64) error {
	_, err := s.request(ctx, queryOf(nothing, start, start+1), nil, true)
	return err
}

// ErrTooLarge means that the server, or MaxBytes, allows only a smaller read.
var ErrTooLarge = errors.New("too much for one read")

// ErrHidden means that a Fanout has samples of the time that was asked for, and does not show them.
var ErrHidden = errors.New("the copy would lack samples")

// overLimit matches how Prometheus, Cortex, Mimir and Fanout word their limits. They do not agree on a status.
var overLimit = regexp.MustCompile(`(?i)exceed|limit|too (many|large|long)|timed out|ran out`)

// nothing selects a metric that no server has.
var nothing = Selector{labels.MustNewMatcher(labels.MatchEqual, "__name__", "fanout_import_check")}

func queryOf(selector Selector, start, end int64) *prompb.Query {
	query := &prompb.Query{StartTimestampMs: start, EndTimestampMs: end - 1}
	for _, m := range selector.withName() {
		query.Matchers = append(query.Matchers, &prompb.LabelMatcher{Type: matchTypes[m.Type], Name: m.Name, Value: m.Value})
	}
	return query
}

// A reply has the series of a request's first query.
type reply struct {
	series []storage.Series
	whole  bool // it shows that none is missing
}

// ask makes one request. The trailer may be nil.
func (s *Server) ask(ctx context.Context, query, trailer *prompb.Query) (reply, error) {
	return s.request(ctx, query, trailer, s.RefuseHidden)
}

func (s *Server) request(ctx context.Context, query, trailer *prompb.Query, refuseHidden bool) (reply, error) {
	queries := []*prompb.Query{query}
	if trailer != nil {
		queries = append(queries, trailer)
	}
	body, err := (&prompb.ReadRequest{
		Queries:               queries,
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS, prompb.ReadRequest_SAMPLES},
	}).Marshal()
	if err != nil {
		return reply{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	resp, err := s.api.Open(ctx, http.MethodPost, s.endpoint, snappy.Encode(nil, body))
	if status, ok := errors.AsType[*client.StatusError](err); ok && isTooLarge(status) {
		return reply{}, fmt.Errorf("%w: %w", ErrTooLarge, err)
	} else if err != nil {
		return reply{}, err
	}
	defer resp.Body.Close()
	for _, escaped := range resp.Header.Values(api.ReplicaLabelHeader) {
		label, _ := url.QueryUnescape(escaped)
		s.unfit.Store(label, true)
	}
	if why := resp.Header.Get(api.HiddenHeader); why != "" && refuseHidden {
		return reply{}, fmt.Errorf("%w: %s", ErrHidden, why)
	}
	switch media, _, _ := mime.ParseMediaType(resp.Header.Get("Content-Type")); {
	case media == "application/x-streamed-protobuf":
		return readFrames(bufio.NewReaderSize(resp.Body, 64<<10), s.MaxBytes)
	case media == "application/x-protobuf" || resp.Header.Get("Content-Encoding") == "snappy":
		series, err := readSamples(resp.Body, s.MaxBytes/samplesGrowth, len(queries))
		return reply{series, true}, err // Snappy states its length.
	default:
		return reply{}, s.api.Misdirected(fmt.Errorf("its reply to a remote read is of type %q", media))
	}
}

// readTimeout outlasts the servers' own, so that it ends only a connection that has died.
const readTimeout = 3 * time.Minute

var matchTypes = map[labels.MatchType]prompb.LabelMatcher_Type{
	labels.MatchEqual: prompb.LabelMatcher_EQ, labels.MatchNotEqual: prompb.LabelMatcher_NEQ,
	labels.MatchRegexp: prompb.LabelMatcher_RE, labels.MatchNotRegexp: prompb.LabelMatcher_NRE,
}

func isTooLarge(status *client.StatusError) bool {
	switch status.Code {
	case http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity, http.StatusGatewayTimeout:
		return true
	case http.StatusBadRequest, http.StatusInternalServerError, http.StatusServiceUnavailable:
		return overLimit.MatchString(status.Message)
	}
	return false
}

// seriesBytes is what a decoded series takes beyond its frame.
const seriesBytes = 200

// readFrames reads streamed chunks. Prometheus's own reader comes with all of its service discovery, and takes a damaged chunk for a short one.
func readFrames(r *bufio.Reader, room int) (all reply, err error) {
	var frame []byte
	var builder labels.ScratchBuilder
	for {
		size, err := binary.ReadUvarint(r)
		switch {
		case err == io.EOF:
			return all, nil
		case err != nil:
			return reply{}, err
		case room < 0 || size > uint64(room):
			return reply{}, ErrTooLarge
		}
		frame = slices.Grow(frame[:0], crc32.Size+int(size))[:crc32.Size+size]
		if _, err := io.ReadFull(r, frame); err != nil {
			return reply{}, fmt.Errorf("the reply is cut short: %w", err)
		}
		if binary.BigEndian.Uint32(frame) != crc32.Checksum(frame[crc32.Size:], crc32.MakeTable(crc32.Castagnoli)) {
			return reply{}, errors.New("the reply fails its checksum")
		}
		var response prompb.ChunkedReadResponse
		if err := response.Unmarshal(frame[crc32.Size:]); err != nil {
			return reply{}, err
		}
		room -= int(size) + seriesBytes*len(response.ChunkedSeries)
		if response.QueryIndex > 0 {
			all.whole = true
			continue
		}
		for _, s := range response.ChunkedSeries {
			if len(s.Chunks) == 0 {
				continue
			}
			series, err := fromChunks(s.ToLabels(&builder, nil), s.Chunks)
			if err != nil {
				return reply{}, err
			}
			all.series = append(all.series, series)
		}
	}
}

// A Chunked series came in chunks, and still has them.
type Chunked struct {
	storage.Series
	Chunks []prompb.Chunk
}

func fromChunks(name labels.Labels, encoded []prompb.Chunk) (_ storage.Series, err error) {
	chunks := make([]chunkenc.Iterable, len(encoded))
	for i, c := range encoded {
		if len(c.Data) < 2 {
			return nil, fmt.Errorf("a chunk of %s has no header", name)
		}
		if chunks[i], err = chunkenc.FromData(chunkenc.Encoding(c.Type), c.Data); err != nil {
			return nil, fmt.Errorf("a chunk of %s: %w", name, err)
		}
	}
	return Chunked{&storage.SeriesEntry{Lset: name, SampleIteratorFn: func(it chunkenc.Iterator) chunkenc.Iterator {
		return storage.ChainSampleIteratorFromIterables(it, chunks) // Chunks may overlap.
	}}, encoded}, nil
}

// samplesGrowth is about how much more memory plain samples take once they are decoded.
const samplesGrowth = 2

func readSamples(r io.Reader, room, queries int) (all []storage.Series, err error) {
	body, err := io.ReadAll(io.LimitReader(r, int64(room)+1))
	if err != nil {
		return nil, err
	}
	if size, _ := snappy.DecodedLen(body); max(size, len(body)) > room {
		return nil, ErrTooLarge
	}
	if body, err = snappy.Decode(nil, body); err != nil {
		return nil, err
	}
	var response prompb.ReadResponse
	if err := response.Unmarshal(body); err != nil {
		return nil, err
	}
	if len(response.Results) != queries {
		return nil, fmt.Errorf("the reply has %d results for %d queries", len(response.Results), queries)
	}
	var builder labels.ScratchBuilder
	for _, s := range response.Results[0].Timeseries {
		series := promql.Series{Metric: s.ToLabels(&builder, nil), Floats: make([]promql.FPoint, len(s.Samples))}
		for i, sample := range s.Samples {
			series.Floats[i] = promql.FPoint{T: sample.Timestamp, F: sample.Value}
		}
		for _, h := range s.Histograms {
			series.Histograms = append(series.Histograms, promql.HPoint{T: h.Timestamp, H: h.ToFloatHistogram()})
		}
		all = append(all, promql.NewStorageSeries(series))
	}
	return all, nil
}

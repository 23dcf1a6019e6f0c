package client

import (
	"context"
	"encoding/binary"
	"math"
	"net/http"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
)

// Protobuf tags in a remote write 1.0 request: a field's number and wire type.
const (
	tagSeries     = 1<<3 | 2
	tagLabel      = 1<<3 | 2
	tagSample     = 2<<3 | 2
	tagLabelName  = 1<<3 | 2
	tagLabelValue = 2<<3 | 2
	tagValue      = 1<<3 | 1
	tagTimestamp  = 2 << 3
)

// A Batch is a remote write 1.0 request being put together. It is encoded by
// hand: the generated types would cost several allocations for each series.
// The zero value is empty.
type Batch struct {
	request, series []byte
	samples         int
}

// Add appends a series. The labels must be sorted by name.
func (b *Batch) Add(pairs []labels.Label, ts []int64, vs []float64) {
	s := b.series[:0]
	for _, l := range pairs {
		s = binary.AppendUvarint(append(s, tagLabel), uint64(fieldSize(l.Name)+fieldSize(l.Value)))
		s = append(binary.AppendUvarint(append(s, tagLabelName), uint64(len(l.Name))), l.Name...)
		s = append(binary.AppendUvarint(append(s, tagLabelValue), uint64(len(l.Value))), l.Value...)
	}
	for i, t := range ts {
		s = append(s, tagSample, 0, tagValue)
		size := len(s) - 2 // a sample is short, so its size is this one byte
		s = binary.LittleEndian.AppendUint64(s, math.Float64bits(vs[i]))
		s = binary.AppendUvarint(append(s, tagTimestamp), uint64(t))
		s[size] = byte(len(s) - size - 1)
	}
	b.request = append(binary.AppendUvarint(append(b.request, tagSeries), uint64(len(s))), s...)
	b.series, b.samples = s, b.samples+len(ts)
}

// AddHistogram appends a series of one native histogram.
func (b *Batch) AddHistogram(pairs []labels.Label, t int64, h *histogram.Histogram) {
	b.AddHistograms(pairs, []int64{t}, []*histogram.Histogram{h})
}

// AddHistograms appends a series of native histograms.
func (b *Batch) AddHistograms(pairs []labels.Label, ts []int64, hs []*histogram.Histogram) {
	series := prompb.TimeSeries{Labels: prompb.FromLabels(labels.New(pairs...), nil)}
	for i, t := range ts {
		series.Histograms = append(series.Histograms, prompb.FromIntHistogram(t, hs[i]))
	}
	s, _ := series.Marshal() // it has no field that can fail
	b.request = append(binary.AppendUvarint(append(b.request, tagSeries), uint64(len(s))), s...)
	b.samples += len(ts)
}

func fieldSize(text string) int {
	size := 2 + len(text)
	for n := len(text); n >= 0x80; n >>= 7 {
		size++
	}
	return size
}

// Samples returns the number of samples in the batch.
func (b *Batch) Samples() int { return b.samples }

// Take returns the compressed request, and leaves the batch empty.
func (b *Batch) Take() []byte {
	// The encoder needs room for the worst case; the copy keeps only what it used.
	b.series = s2.EncodeSnappy(b.series[:cap(b.series)], b.request)
	b.request, b.samples = b.request[:0], 0
	return append([]byte(nil), b.series...)
}

// Write sends a request from Batch.Take by remote write.
func (c *Client) Write(ctx context.Context, request []byte) (*Reply, error) {
	return c.post(ctx, "/api/v1/write", request)
}

// Backfill sends a request from Batch.Take to Fanout's backfill endpoint.
func (c *Client) Backfill(ctx context.Context, request []byte) (*Reply, error) {
	return c.post(ctx, "/api/v1/backfill", request)
}

func (c *Client) post(ctx context.Context, path string, request []byte) (*Reply, error) {
	return c.do(ctx, http.MethodPost, path, http.Header{
		"Content-Type":                      {"application/x-protobuf"},
		"Content-Encoding":                  {"snappy"},
		"X-Prometheus-Remote-Write-Version": {"0.1.0"},
	}, request)
}

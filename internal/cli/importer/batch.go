package importer

import (
	"cmp"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// A request holds about batchBytes before compression, and a float takes about sampleBytes of them.
const batchBytes, sampleBytes = 2 << 20, 18

// A batcher cuts series into remote write requests. A long series spans several.
type batcher struct {
	set    storage.SeriesSet
	labels map[string]string

	current []prompb.Label    // of the series that is being read; nil between series
	it      chunkenc.Iterator // over that series
	whole   uint64            // series that have been skipped, or read to their end
	samples int64
	err     error
}

func (b *batcher) skip(series uint64) {
	for b.whole < series && b.set.Next() {
		b.whole++
	}
}

// next returns a request's body, which is nil if it would be empty.
func (b *batcher) next() (body []byte, more bool) {
	var request prompb.WriteRequest
	room := batchBytes
	for more = b.advance(); more && room > 0; more = b.advance() {
		series := prompb.TimeSeries{Labels: b.current}
		room = b.fill(&series, room-series.Size())
		if n := len(series.Samples) + len(series.Histograms); n > 0 {
			request.Timeseries = append(request.Timeseries, series)
			b.samples += int64(n)
		}
	}
	if len(request.Timeseries) == 0 {
		return nil, more
	}
	raw, err := request.Marshal()
	if err != nil {
		b.err = err
		return nil, false
	}
	return snappy.Encode(nil, raw), more
}

// advance reports whether there is a series to read from.
func (b *batcher) advance() bool {
	if b.current != nil || b.err != nil {
		return b.err == nil
	}
	if !b.set.Next() {
		b.err = b.set.Err()
		return false
	}
	series := b.set.At()
	builder := labels.NewBuilder(series.Labels())
	for name, value := range b.labels {
		builder.Set(name, cmp.Or(builder.Get(name), value))
	}
	b.current, b.it = prompb.FromLabels(builder.Labels(), nil), series.Iterator(b.it)
	return true
}

// fill takes at least one sample, if the series has any left, and returns the room that remains.
func (b *batcher) fill(series *prompb.TimeSeries, room int) int {
	for first := true; first || room > 0; first = false {
		var h prompb.Histogram
		switch b.it.Next() {
		case chunkenc.ValFloat:
			t, v := b.it.At()
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: t, Value: v})
			room -= sampleBytes
			continue
		case chunkenc.ValHistogram:
			h = prompb.FromIntHistogram(b.it.AtHistogram(nil))
		case chunkenc.ValFloatHistogram:
			h = prompb.FromFloatHistogram(b.it.AtFloatHistogram(nil))
		default:
			if b.current, b.err = nil, b.it.Err(); b.err == nil {
				b.whole++
			}
			return room
		}
		series.Histograms = append(series.Histograms, h)
		room -= h.Size()
	}
	return room
}

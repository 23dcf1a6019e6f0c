package ingest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// otlpProtocol reads OTLP over HTTP. Prometheus's translator names the series, with that server's defaults.
func otlpProtocol(header http.Header) (protocol, error) {
	media, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	encoding := header.Get("Content-Encoding")
	if media != mediaType && media != "application/json" || encoding != "" && encoding != "gzip" {
		return protocol{}, fmt.Errorf("OTLP is %s or application/json, with gzip or no compression", mediaType)
	}
	read := func(body io.Reader, d *decoder) (err error) {
		if encoding == "gzip" {
			if body, err = gzip.NewReader(body); err != nil {
				return err
			}
		}
		held := d.out.account.Scope()
		defer held.Close()
		var b buffers
		if _, err := b.read(body, held, d.out.account.Spare(), 0); err != nil {
			return cmp.Or(corruptGzip(err), err)
		}
		request, err := parseOTLP(b.body, media == mediaType, held)
		if err != nil {
			return err
		}
		return d.translate(request, held)
	}
	return protocol{read: read, acknowledge: func(w http.ResponseWriter, _ int) {
		// The reply is an empty message.
		if w.Header().Set("Content-Type", media); media != mediaType {
			_, _ = io.WriteString(w, "{}")
		}
	}}, nil
}

// corruptGzip tells a body that will never be good from one that did not arrive.
func corruptGzip(err error) error {
	if _, corrupt := errors.AsType[flate.CorruptInputError](err); corrupt || errors.Is(err, gzip.ErrChecksum) || errors.Is(err, gzip.ErrHeader) {
		return errors.New("the body is not compressed with gzip")
	}
	return nil
}

// parseOTLP reserves what the library will allocate, which can be a hundred times the message.
func parseOTLP(message []byte, protobuf bool, account *budget.Account) (pmetricotlp.ExportRequest, error) {
	request := pmetricotlp.NewExportRequest()
	size, err, unmarshal := jsonSize(message), error(nil), request.UnmarshalJSON
	if protobuf {
		size, err = exportRequest.size(message, 0)
		unmarshal = request.UnmarshalProto
	} else if !json.Valid(message) { // which bounds its depth
		err = errors.New("it is not JSON")
	}
	if err == nil {
		if err := awaitMemory(account, size); err != nil {
			return request, err
		}
		err = unmarshal(message)
	}
	if err != nil {
		return request, fmt.Errorf("the body is not an OTLP request for metrics: %v", err)
	}
	return request, nil
}

func jsonSize(message []byte) int64 {
	return int64(2*len(message) + largestStruct*bytes.Count(message, []byte("{")) + fieldBytes*bytes.Count(message, []byte(",")))
}

const (
	largestStruct = 256 // bytes that a decoded message takes, with the pointer to it
	fieldBytes    = 32  // the same for an element of a list, as the list grows
	deepest       = 32  // messages within messages
)

// A messageShape lists the fields of a protobuf message that are messages themselves, by number.
type messageShape map[uint64]messageShape

var exportRequest = func() messageShape {
	value, leaf := messageShape{}, messageShape{}
	pair := messageShape{2: value}
	value[5], value[6] = messageShape{1: value}, messageShape{1: pair}
	exemplar := messageShape{7: pair}
	numbers := messageShape{1: {7: pair, 5: exemplar}}
	metric := messageShape{
		5: numbers, 7: numbers, 12: pair,
		9:  {1: {9: pair, 8: exemplar}},                  // histograms
		10: {1: {1: pair, 8: nil, 9: nil, 11: exemplar}}, // exponential ones; nil has packed varints
		11: {1: {7: pair, 6: leaf}},                      // summaries
	}
	scope := messageShape{1: {3: pair}, 2: metric}
	return messageShape{1: {1: {1: pair, 3: leaf}, 2: scope, 1000: scope}}
}()

// size bounds the memory of a decoded message.
func (shape messageShape) size(message []byte, depth int) (int64, error) {
	if shape == nil {
		return largestStruct + fieldBytes*int64(len(message)), nil
	}
	if depth > deepest {
		return 0, errors.New("its values are nested too deeply")
	}
	size, f := int64(largestStruct), fields{message: message}
	for f.next() {
		size += fieldBytes
		if f.tag&7 != asBytes {
			continue
		}
		if inner, ok := shape[f.tag>>3]; ok {
			innerSize, err := inner.size(f.bytes(), depth+1)
			if err != nil {
				return 0, err
			}
			size += innerSize
		} else {
			size += 2 * int64(f.number)
		}
	}
	if f.broken {
		return 0, errors.New("it is not protobuf")
	}
	return size, nil
}

// translate adds a request's samples. A metric that Prometheus does not take, such as one with deltas, is refused by itself.
func (d *decoder) translate(request pmetricotlp.ExportRequest, account *budget.Account) error {
	p := pruner{refusals: &d.out.refusals}
	p.prune(request.Metrics())
	if err := awaitMemory(account, p.retained); err != nil {
		return err
	}
	return d.out.fill(func() error { return d.convert(request) })
}

func (d *decoder) convert(request pmetricotlp.ExportRequest) error {
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	defaults := config.DefaultOTLPConfig
	_, err := translator.NewPrometheusConverter(&translated{decoder: d, stop: stop}).FromMetrics(ctx, request.Metrics(), translator.Settings{
		AddMetricSuffixes:                    defaults.TranslationStrategy.ShouldAddSuffixes(),
		AllowUTF8:                            !defaults.TranslationStrategy.ShouldEscape(),
		PromoteResourceAttributes:            translator.NewPromoteResourceAttributes(defaults),
		LabelNameUnderscoreSanitization:      defaults.LabelNameUnderscoreSanitization,
		LabelNamePreserveMultipleUnderscores: defaults.LabelNamePreserveMultipleUnderscores,
	})
	if err != nil && ctx.Err() == nil {
		d.out.refuse(invalid, func() string { return fmt.Sprintf("%.*s", maxNamedBytes, firstOf(err)) })
	}
	return context.Cause(ctx)
}

// firstOf returns the first of the translator's errors. It nests them one in another, so printing
// them all would take time by the square of their number.
func firstOf(err error) error {
	for {
		joined, ok := err.(interface{ Unwrap() []error })
		if !ok {
			return err
		}
		err = joined.Unwrap()[0]
	}
}

// translated takes the translator's samples, by way of remote write's encoding.
type translated struct {
	*decoder
	storage.AppenderTransaction // never used
	stop                        context.CancelCauseFunc
	spelledBytes                uint64 // of the labels so far, also of series that were refused and so hold no memory
}

func (t *translated) Append(_ storage.SeriesRef, ls labels.Labels, _, at int64, v float64, h *histogram.Histogram, _ *histogram.FloatHistogram, o storage.AOptions) (storage.SeriesRef, error) {
	if t.spelledBytes += ls.ByteSize(); t.spelledBytes > maxRecordBytes {
		t.stop(errTooLarge)
		return 0, errTooLarge
	}
	t.series.reset()
	ls.Range(func(l labels.Label) { t.series.add(l.Name, l.Value) })
	s := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: at, Value: v}}}
	if h != nil {
		s = prompb.TimeSeries{Histograms: []prompb.Histogram{prompb.FromIntHistogram(at, h)}}
	}
	message, err := s.Marshal()
	if err == nil {
		err = t.samples(message, v1Histogram)
	}
	if err != nil {
		t.stop(err)
	}
	t.describe(metadata.Entry{Name: o.MetricFamilyName, Type: string(o.Metadata.Type), Help: o.Metadata.Help, Unit: o.Metadata.Unit})
	return 0, err
}

package ingest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/storage"
	translator "github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/ingest/metadata"
)

// otlpProtocol reads OTLP over HTTP. Prometheus's translator names the series, with that server's defaults.
func otlpProtocol(header http.Header) (protocol, error) {
	media, _, _ := mime.ParseMediaType(header.Get("Content-Type"))
	encoding := header.Get("Content-Encoding")
	if media != mediaType && media != "application/json" || encoding != "" && encoding != "gzip" {
		return protocol{}, fmt.Errorf("OTLP is %s or application/json, with gzip or no compression", mediaType)
	}
	read := func(body io.Reader, account *budget.Account, begin func() *decoder) (err error) {
		if encoding == "gzip" {
			if body, err = gzip.NewReader(body); err != nil {
				return blameGzip(err)
			}
		}
		held := account.Scope()
		defer held.Close()
		message, _, err := readBody(body, nil, held, account.Spare(), 0)
		if err != nil {
			return blameGzip(err)
		}
		request, err := parseOTLP(message, media == mediaType, held)
		if err != nil {
			return err
		}
		return begin().translate(request, held)
	}
	return protocol{read: read, acknowledge: func(w http.ResponseWriter, _ int) {
		// The reply is an empty message.
		if w.Header().Set("Content-Type", media); media != mediaType {
			_, _ = io.WriteString(w, "{}")
		}
	}}, nil
}

// blameGzip words the error of a body that has arrived, and will never be good.
func blameGzip(err error) error {
	if failure.KindOf(err) == failure.Internal {
		return fmt.Errorf("the body is not compressed with gzip: %v", err)
	}
	return err
}

// parseOTLP reserves what the library will allocate, which can be a hundred times the message.
func parseOTLP(message []byte, protobuf bool, account *budget.Account) (pmetricotlp.ExportRequest, error) {
	request := pmetricotlp.NewExportRequest()
	measure, unmarshal := jsonSize, request.UnmarshalJSON
	if protobuf {
		measure, unmarshal = protobufSize, request.UnmarshalProto
	}
	size, err := measure(message)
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

// jsonSize bounds the memory of a decoded message. The library makes a struct for each element of a list, be
// it null or a number, and after an error reads on, even inside strings. So only the commas that would end
// such a list are cheap: those before a name or a quoted number.
func jsonSize(message []byte) (int64, error) {
	if !json.Valid(message) {
		return 0, errors.New("it is not JSON")
	}
	// Once it has lost its place, the library can take any list or map for one inside the last, and recurse.
	// It then reads no name that has an escape.
	nests := 0
	for _, name := range []string{"arrayValue", "array_value", "kvlistValue", "kvlist_value"} {
		nests += bytes.Count(message, []byte(name))
	}
	if nests > mostNests {
		return 0, fmt.Errorf("over %d of its values are lists or maps", mostNests)
	}
	size, depth, quoted := int64(2*len(message)+nestBytes*nests), 0, false
	for i, escaped := 0, false; i < len(message); i++ {
		c := message[i]
		if c == '{' || c == '[' {
			size += largestStruct
		}
		if c == ',' || c == '[' {
			size += elementBytes(bytes.TrimLeft(message[i+1:], " \t\r\n"))
		}
		switch {
		case quoted:
			quoted, escaped = c != '"' || escaped, c == '\\' && !escaped
		case c == '"':
			quoted = true
		case c == '}' || c == ']':
			depth--
		case c == '{' || c == '[':
			if depth++; depth > 2*deepest {
				return 0, errNested
			}
		}
	}
	return size, nil
}

func elementBytes(text []byte) int64 {
	if len(text) >= 2 && (text[0] == '{' || text[0] == '"' && isAlphanumeric(rune(text[1]))) {
		return fieldBytes
	}
	return largestStruct
}

func isAlphanumeric(c rune) bool {
	return 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
}

func protobufSize(message []byte) (int64, error) { return exportRequest.size(message, 0) }

var errNested = errors.New("its values are nested too deeply")

const (
	largestStruct = 256     // bytes that a decoded message takes, with the pointer to it
	fieldBytes    = 32      // the same for an element of a list, as the list grows
	deepest       = 32      // messages within messages
	nestBytes     = 1024    // the stack for one more level, with the smaller stacks that it has outgrown
	mostNests     = 1 << 19 // A stack may have 1 GB.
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
		return 0, errNested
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
	return d.out.fill(func() error { return d.convert(request, p.targets) })
}

func (d *decoder) convert(request pmetricotlp.ExportRequest, targets []target) error {
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	note := func(err error) {
		if err != nil && ctx.Err() == nil {
			d.out.refuse(invalid, func() string { return fmt.Sprintf("%.*s", maxNamedBytes, firstOf(err)) })
		}
	}
	out, withoutTargets := &translated{decoder: d, stop: stop}, otlpSettings
	withoutTargets.DisableTargetInfo = true
	_, err := translator.NewPrometheusConverter(out).FromMetrics(ctx, request.Metrics(), withoutTargets)
	note(err)
	for _, t := range targets {
		if ctx.Err() == nil {
			note(targetAppender{out, t}.translate(ctx, otlpSettings))
		}
	}
	return context.Cause(ctx)
}

var otlpSettings = translator.Settings{
	AddMetricSuffixes:                    config.DefaultOTLPConfig.TranslationStrategy.ShouldAddSuffixes(),
	AllowUTF8:                            !config.DefaultOTLPConfig.TranslationStrategy.ShouldEscape(),
	PromoteResourceAttributes:            translator.NewPromoteResourceAttributes(config.DefaultOTLPConfig),
	LabelNameUnderscoreSanitization:      config.DefaultOTLPConfig.LabelNameUnderscoreSanitization,
	LabelNamePreserveMultipleUnderscores: config.DefaultOTLPConfig.LabelNamePreserveMultipleUnderscores,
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

// labelCopies is how often the translator copies a sample's labels, at most.
const labelCopies = 4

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
	t.out.account.Litter(labelCopies * int64(ls.ByteSize()))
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
	if err == nil {
		err = t.describe(metadata.Entry{Name: o.MetricFamilyName, Type: string(o.Metadata.Type), Help: o.Metadata.Help, Unit: o.Metadata.Unit})
	}
	if err != nil {
		t.stop(err)
	}
	return 0, err
}

package response

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/fanoutdb/fanout/internal/api/decimal"
	"github.com/fanoutdb/fanout/internal/api/deflate"
	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/query/shuffle"
	"github.com/fanoutdb/fanout/internal/storage/exemplars"
)

// flushBytes is how much JSON gathers before it goes on to be compressed, while it is still in the CPU's cache.
const flushBytes = 128 << 10

// An Encoder writes the same bytes as Prometheus's JSON codec. Its first error
// sticks, and ends all further work.
type Encoder struct {
	out  io.Writer
	gzip *deflate.Writer // out, if the reply is compressed
	b    []byte
	err  error

	account *budget.Account
	written int64 // for the account's limit on a result
	piece   int   // the longest that Marshal has made, which is reserved

	// The rows of a table share their times, as a dashboard's panels often do. So each is formatted once.
	heads   []head
	headsOf steps.Grid
	bounds  []int32 // in b, of the points of one row
	digits  decimal.Batch
}

var encoders = sync.Pool{New: func() any { return new(Encoder) }}

// Success writes a successful response, within an account's limits.
func Success(w io.Writer, account *budget.Account, data func(*Encoder), warnings, infos []string) error {
	e := encoders.Get().(*Encoder)
	defer encoders.Put(e)
	e.out, e.err, e.account, e.written, e.piece = w, nil, account, 0, 0
	e.gzip, _ = w.(*deflate.Writer)
	e.success(data, warnings, infos)
	e.flush()
	return e.err
}

// Raw writes JSON as it is.
func (e *Encoder) Raw(s string) { e.b = append(e.b, s...) }

func (e *Encoder) flush() {
	e.send(e.b)
	e.b = e.b[:0]
}

func (e *Encoder) send(b []byte) {
	if e.written += int64(len(b)); e.err == nil {
		e.err = e.account.CheckResult(e.written)
	}
	if e.err == nil {
		_, e.err = e.out.Write(b)
	}
}

// Marshal writes what encoding/json would, but in pieces, so that the whole text is never in memory.
func (e *Encoder) Marshal(v any) {
	if e.err == nil {
		err := json.MarshalWrite(e, v, jsonv1.DefaultOptionsV1())
		e.err = cmp.Or(e.err, err)
	}
}

// Write takes a piece from Marshal: a few KiB, or a few times the longest string.
func (e *Encoder) Write(piece []byte) (int, error) {
	if len(e.b)+len(piece) < flushBytes {
		e.b = append(e.b, piece...)
		return len(piece), e.err
	}
	if more := len(piece) - e.piece; more > 0 {
		e.piece, e.err = len(piece), cmp.Or(e.err, e.account.Reserve(2*int64(more))) // as its buffer grows
	}
	e.flush()
	e.send(piece)
	return len(piece), e.err
}

// Text is Marshal for a string, and quick where nothing needs escaping.
func (e *Encoder) Text(s string) {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			e.Marshal(s)
			return
		}
	}
	e.b = append(append(append(e.b, '"'), s...), '"')
}

// List writes a JSON array of items.
func List[T any](e *Encoder, items []T, write func(T)) {
	e.Raw("[")
	for i, item := range items {
		if e.err != nil {
			return
		}
		if i > 0 {
			e.Raw(",")
		}
		if write(item); len(e.b) >= flushBytes {
			e.flush()
		}
	}
	e.Raw("]")
}

// success wraps what data writes in the API's envelope.
func (e *Encoder) success(data func(*Encoder), warnings, infos []string) {
	e.Raw(`{"status":"success","data":`)
	data(e)
	if len(warnings) > 0 {
		e.Raw(`,"warnings":`)
		e.Marshal(warnings)
	}
	if len(infos) > 0 {
		e.Raw(`,"infos":`)
		e.Marshal(infos)
	}
	e.Raw("}")
}

// Value writes the result of a query.
func (e *Encoder) Value(v parser.Value) {
	switch v := v.(type) {
	case promql.Vector:
		List(e, v, e.sample)
	case promql.Matrix:
		List(e, v, e.series)
	case promql.Scalar, promql.String:
		e.Marshal(v)
	default:
		panic(fmt.Sprintf("api: a result of type %T", v))
	}
}

func (e *Encoder) sample(s promql.Sample) {
	e.Raw(`{"metric":`)
	e.Labels(s.Metric)
	if s.H == nil {
		e.Raw(`,"value":`)
		e.floatPoint(promql.FPoint{T: s.T, F: s.F})
	} else {
		e.Raw(`,"histogram":`)
		e.histogramPoint(promql.HPoint{T: s.T, H: s.H})
	}
	e.Raw("}")
}

func (e *Encoder) series(s promql.Series) {
	e.Raw(`{"metric":`)
	e.Labels(s.Metric)
	if len(s.Floats) > 0 {
		e.Raw(`,"values":`)
		List(e, s.Floats, e.floatPoint)
	}
	e.histograms(s.Histograms)
	e.Raw("}")
}

func (e *Encoder) histograms(points []promql.HPoint) {
	if len(points) > 0 {
		e.Raw(`,"histograms":`)
		List(e, points, e.histogramPoint)
	}
}

// Table writes rows, none of them empty, as a matrix.
func (e *Encoder) Table(g steps.Grid, rows []steps.Row) {
	if len(rows) > 0 {
		e.formatTimes(g)
	}
	List(e, rows, func(r steps.Row) { e.row(g, r) })
}

// Runs writes the first so many rows as a vector or a matrix, one at a time.
func (e *Encoder) Runs(runs *shuffle.Runs, instant bool, limit int) {
	e.formatTimes(runs.Grid)
	e.Raw("[")
	comma := ""
	for row, err := range runs.All() {
		if e.err = cmp.Or(e.err, err); e.err != nil || limit == 0 {
			break
		}
		if e.Raw(comma); !instant {
			e.row(runs.Grid, row)
		} else if s := (promql.Sample{Metric: row.Labels, T: runs.Grid.Start, F: row.Floats[0]}); row.Histograms == nil {
			e.sample(s)
		} else {
			s.H = row.Histograms[0]
			e.sample(s)
		}
		if comma, limit = ",", limit-1; len(e.b) >= flushBytes {
			e.flush()
		}
	}
	e.Raw("]")
}

func (e *Encoder) row(g steps.Grid, r steps.Row) {
	e.Raw(`{"metric":`)
	e.Labels(r.Labels)
	e.floatRow(r.Floats)
	var points []promql.HPoint
	for i, h := range r.Histograms {
		if h != nil {
			points = append(points, promql.HPoint{T: g.At(i), H: h})
		}
	}
	e.histograms(points)
	e.Raw("}")
}

func (e *Encoder) floatPoint(p promql.FPoint) {
	e.b = append(appendTime(append(e.b, '['), p.T), ',')
	e.float(p.F)
	e.Raw("]")
}

func (e *Encoder) histogramPoint(p promql.HPoint) {
	e.b = appendTime(append(e.b, '['), p.T)
	e.Raw(`,{"count":`)
	e.float(p.H.Count)
	e.Raw(`,"sum":`)
	e.float(p.H.Sum)
	var buckets []histogram.Bucket[float64]
	for it := p.H.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			buckets = append(buckets, b)
		}
	}
	if len(buckets) > 0 {
		e.Raw(`,"buckets":`)
		List(e, buckets, e.bucket)
	}
	e.Raw("}]")
}

func (e *Encoder) bucket(b histogram.Bucket[float64]) {
	// The API's code for which of the two bounds belong to the bucket.
	switch {
	case b.LowerInclusive && b.UpperInclusive:
		e.Raw("[3")
	case b.LowerInclusive:
		e.Raw("[1")
	case b.UpperInclusive:
		e.Raw("[0")
	default:
		e.Raw("[2")
	}
	for _, v := range [...]float64{b.Lower, b.Upper, b.Count} {
		e.Raw(",")
		e.float(v)
	}
	e.Raw("]")
}

// Exemplars writes one series with its exemplars.
func (e *Encoder) Exemplars(series exemplars.Series) {
	e.Raw(`{"seriesLabels":`)
	e.Labels(series.Labels)
	e.Raw(`,"exemplars":`)
	List(e, series.Exemplars, func(x exemplars.Exemplar) {
		e.Raw(`{"labels":`)
		e.Labels(x.Labels)
		e.Raw(`,"value":`)
		e.float(math.Float64frombits(x.Bits))
		e.Raw(`,"timestamp":`)
		e.b = appendTime(e.b, x.T)
		e.Raw("}")
	})
	e.Raw("}")
}

// Labels writes a set of labels as an object.
func (e *Encoder) Labels(set labels.Labels) {
	e.Raw("{")
	comma := ""
	set.Range(func(l labels.Label) {
		e.Raw(comma)
		e.label(l.Name)
		e.Raw(":")
		e.label(l.Value)
		comma = ","
	})
	e.Raw("}")
}

// label escapes only what JSON demands. Prometheus does so in label sets,
// though everywhere else it escapes HTML too.
func (e *Encoder) label(s string) {
	b := append(e.b, '"')
	if len(b)+len(s) < flushBytes && !needsEscapes(s) {
		e.b = append(append(b, s...), '"')
		return
	}
	for i := range len(s) {
		if len(b) >= flushBytes { // PromQL can make a label of any length
			e.b = b
			if e.flush(); e.err != nil {
				return
			}
			b = e.b
		}
		switch c := s[i]; {
		case c == '"' || c == '\\':
			b = append(b, '\\', c)
		case c >= ' ':
			b = append(b, c)
		case c == '\n':
			b = append(b, `\n`...)
		case c == '\r':
			b = append(b, `\r`...)
		case c == '\t':
			b = append(b, `\t`...)
		default:
			b = fmt.Appendf(b, `\u%04x`, c)
		}
	}
	e.b = append(b, '"')
}

// escaped is 1 for the bytes that label escapes.
var escaped = func() (table [256]byte) {
	for c := range table {
		if c < ' ' || c == '"' || c == '\\' {
			table[c] = 1
		}
	}
	return table
}()

func needsEscapes(s string) bool {
	var found byte
	for i := range len(s) {
		found |= escaped[s[i]]
	}
	return found != 0
}

func (e *Encoder) float(v float64) { e.b = append(decimal.Append(append(e.b, '"'), v), '"') }

// appendTime writes milliseconds as seconds, with three decimals or none.
func appendTime(b []byte, ms int64) []byte {
	if ms < 0 {
		b, ms = append(b, '-'), -ms
	}
	b = strconv.AppendInt(b, ms/1000, 10)
	if ms %= 1000; ms != 0 {
		b = append(b, '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10))
	}
	return b
}

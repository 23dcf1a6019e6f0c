package api

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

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
)

// flushBytes is how much JSON gathers before it goes on to be compressed, while it is still in the CPU's cache.
const flushBytes = 128 << 10

// An encoder writes the same bytes as Prometheus's JSON codec. Its first error
// sticks, and ends all further work.
type encoder struct {
	out  io.Writer
	gzip *deflate.Writer // out, if the reply is compressed
	b    []byte
	err  error

	account *budget.Account
	written int64 // for the account's limit on a result
	piece   int   // the longest that marshal has made, which is reserved

	// The rows of a table share their times, as a dashboard's panels often do. So each is formatted once.
	heads   []head
	headsOf steps.Grid
	bounds  []int32 // in b, of the points of one row
	digits  decimal.Batch
}

func (e *encoder) raw(s string) { e.b = append(e.b, s...) }

func (e *encoder) flush() {
	e.send(e.b)
	e.b = e.b[:0]
}

func (e *encoder) send(b []byte) {
	if e.written += int64(len(b)); e.err == nil {
		e.err = e.account.CheckResult(e.written)
	}
	if e.err == nil {
		_, e.err = e.out.Write(b)
	}
}

// marshal writes what encoding/json would, but in pieces, so that the whole text is never in memory.
func (e *encoder) marshal(v any) {
	if e.err == nil {
		err := json.MarshalWrite(e, v, jsonv1.DefaultOptionsV1())
		e.err = cmp.Or(e.err, err)
	}
}

// Write takes a piece from marshal: a few KiB, or a few times the longest string.
func (e *encoder) Write(piece []byte) (int, error) {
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

// text is marshal for a string, and quick where nothing needs escaping.
func (e *encoder) text(s string) {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			e.marshal(s)
			return
		}
	}
	e.b = append(append(append(e.b, '"'), s...), '"')
}

// list writes a JSON array of items.
func list[T any](e *encoder, items []T, write func(T)) {
	e.raw("[")
	for i, item := range items {
		if e.err != nil {
			return
		}
		if i > 0 {
			e.raw(",")
		}
		if write(item); len(e.b) >= flushBytes {
			e.flush()
		}
	}
	e.raw("]")
}

// success wraps what data writes in the API's envelope.
func (e *encoder) success(data func(*encoder), warnings, infos []string) {
	e.raw(`{"status":"success","data":`)
	data(e)
	if len(warnings) > 0 {
		e.raw(`,"warnings":`)
		e.marshal(warnings)
	}
	if len(infos) > 0 {
		e.raw(`,"infos":`)
		e.marshal(infos)
	}
	e.raw("}")
}

func (e *encoder) value(v parser.Value) {
	switch v := v.(type) {
	case promql.Vector:
		list(e, v, e.sample)
	case promql.Matrix:
		list(e, v, e.series)
	case promql.Scalar, promql.String:
		e.marshal(v)
	default:
		panic(fmt.Sprintf("api: a result of type %T", v))
	}
}

func (e *encoder) sample(s promql.Sample) {
	e.raw(`{"metric":`)
	e.labels(s.Metric)
	if s.H == nil {
		e.raw(`,"value":`)
		e.floatPoint(promql.FPoint{T: s.T, F: s.F})
	} else {
		e.raw(`,"histogram":`)
		e.histogramPoint(promql.HPoint{T: s.T, H: s.H})
	}
	e.raw("}")
}

func (e *encoder) series(s promql.Series) {
	e.raw(`{"metric":`)
	e.labels(s.Metric)
	if len(s.Floats) > 0 {
		e.raw(`,"values":`)
		list(e, s.Floats, e.floatPoint)
	}
	e.histograms(s.Histograms)
	e.raw("}")
}

func (e *encoder) histograms(points []promql.HPoint) {
	if len(points) > 0 {
		e.raw(`,"histograms":`)
		list(e, points, e.histogramPoint)
	}
}

// table writes rows, none of them empty, as a matrix.
func (e *encoder) table(g steps.Grid, rows []steps.Row) {
	if len(rows) > 0 {
		e.formatTimes(g)
	}
	list(e, rows, func(r steps.Row) { e.row(g, r) })
}

// runs writes the first so many rows as a vector or a matrix, one at a time.
func (e *encoder) runs(runs *shuffle.Runs, instant bool, limit int) {
	e.formatTimes(runs.Grid)
	e.raw("[")
	comma := ""
	for row, err := range runs.All() {
		if e.err = cmp.Or(e.err, err); e.err != nil || limit == 0 {
			break
		}
		if e.raw(comma); !instant {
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
	e.raw("]")
}

func (e *encoder) row(g steps.Grid, r steps.Row) {
	e.raw(`{"metric":`)
	e.labels(r.Labels)
	e.floatRow(r.Floats)
	var points []promql.HPoint
	for i, h := range r.Histograms {
		if h != nil {
			points = append(points, promql.HPoint{T: g.At(i), H: h})
		}
	}
	e.histograms(points)
	e.raw("}")
}

func (e *encoder) floatPoint(p promql.FPoint) {
	e.b = append(appendTime(append(e.b, '['), p.T), ',')
	e.float(p.F)
	e.raw("]")
}

func (e *encoder) histogramPoint(p promql.HPoint) {
	e.b = appendTime(append(e.b, '['), p.T)
	e.raw(`,{"count":`)
	e.float(p.H.Count)
	e.raw(`,"sum":`)
	e.float(p.H.Sum)
	var buckets []histogram.Bucket[float64]
	for it := p.H.AllBucketIterator(); it.Next(); {
		if b := it.At(); b.Count != 0 {
			buckets = append(buckets, b)
		}
	}
	if len(buckets) > 0 {
		e.raw(`,"buckets":`)
		list(e, buckets, e.bucket)
	}
	e.raw("}]")
}

func (e *encoder) bucket(b histogram.Bucket[float64]) {
	// The API's code for which of the two bounds belong to the bucket.
	switch {
	case b.LowerInclusive && b.UpperInclusive:
		e.raw("[3")
	case b.LowerInclusive:
		e.raw("[1")
	case b.UpperInclusive:
		e.raw("[0")
	default:
		e.raw("[2")
	}
	for _, v := range [...]float64{b.Lower, b.Upper, b.Count} {
		e.raw(",")
		e.float(v)
	}
	e.raw("]")
}

func (e *encoder) labels(set labels.Labels) {
	e.raw("{")
	comma := ""
	set.Range(func(l labels.Label) {
		e.raw(comma)
		e.label(l.Name)
		e.raw(":")
		e.label(l.Value)
		comma = ","
	})
	e.raw("}")
}

// label escapes only what JSON demands. Prometheus does so in label sets,
// though everywhere else it escapes HTML too.
func (e *encoder) label(s string) {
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

func (e *encoder) float(v float64) { e.b = append(decimal.Append(append(e.b, '"'), v), '"') }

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

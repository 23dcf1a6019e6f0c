package response

import (
	"cmp"
	"slices"

	"github.com/fanoutdb/fanout/internal/api/decimal"
	"github.com/fanoutdb/fanout/internal/base/steps"
)

// A head is the text between two values of a row, such as `"],[1700000400,"`, and in its last byte that text's length.
type head [headBytes]byte

const (
	headBytes  = 32
	pointBytes = headBytes + decimal.Room // at most
	closing    = `"],`                    // of the point before
)

// formatTimes prepares for rows of g. It reserves the heads, and the text of one row, which is not flushed in parts.
func (e *Encoder) formatTimes(g steps.Grid) {
	const boundBytes = 4
	if e.err = cmp.Or(e.err, e.account.Reserve(int64(g.Len)*(headBytes+boundBytes+pointBytes))); e.err != nil || g == e.headsOf {
		return
	}
	e.heads, e.headsOf = slices.Grow(e.heads[:0], g.Len)[:g.Len], g
	e.bounds = slices.Grow(e.bounds[:0], g.Len+1)
	for i := range e.heads {
		h := &e.heads[i]
		h[headBytes-1] = byte(len(append(appendTime(append(h[:0], closing+"["...), g.At(i)), `,"`...)))
	}
}

// floatRow is where a dashboard's response spends its time. A point costs one copy and one number.
func (e *Encoder) floatRow(row []float64) {
	first := slices.IndexFunc(row, func(v float64) bool { return !steps.IsAbsent(v) })
	if first < 0 {
		return
	}
	const opening = `,"values":[`
	// The room for one more point covers the opening, and what the compressor reads beyond the end.
	b := slices.Grow(e.b, (len(row)-first+1)*pointBytes)
	b = b[:cap(b)]
	end := len(e.b) + len(opening) - len(closing)
	bounds := append(e.bounds[:0], int32(end))
	for i := first; i < len(row); i += decimal.BatchLen {
		bounds = putPoints(b, bounds, &e.digits, e.heads[i:], row[i:min(i+decimal.BatchLen, len(row))])
	}
	end = int(bounds[len(bounds)-1])
	copy(b[len(e.b):], opening) // The first head has no point to close.
	if e.gzip != nil {
		e.gzip.Records(b[:end], bounds)
	}
	e.b = append(b[:end], `"]]`...)
}

// putPoints writes a batch of points into b, from the last of the bounds on, and appends where each ends.
func putPoints(b []byte, bounds []int32, digits *decimal.Batch, heads []head, values []float64) []int32 {
	digits.Fill(values)
	heads = heads[:len(values)]
	end := int(bounds[len(bounds)-1])
	for i := range values {
		point, h := (*[pointBytes]byte)(b[end:end+pointBytes:end+pointBytes]), &heads[i]
		*(*[16]byte)(point[:]) = *(*[16]byte)(h[:]) // A larger copy would be a call.
		*(*[16]byte)(point[16:]) = *(*[16]byte)(h[16:])
		at := int(h[headBytes-1] % headBytes)
		switch value := (*[decimal.Room]byte)(point[at:]); {
		case digits.Has(i):
			end += at + digits.Put(value, i)
		case steps.IsAbsent(values[i]):
			continue
		default:
			end += at + decimal.Put(value, values[i])
		}
		bounds = append(bounds, int32(end))
	}
	return bounds
}

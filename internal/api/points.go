package api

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
func (e *encoder) formatTimes(g steps.Grid) {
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
func (e *encoder) floatRow(row []float64) {
	first := slices.IndexFunc(row, func(v float64) bool { return !steps.IsAbsent(v) })
	if first < 0 {
		return
	}
	const opening = `,"values":[`
	// The room for one more point covers the opening, and what the compressor reads beyond the end.
	b := slices.Grow(e.b, (len(row)-first+1)*pointBytes)
	b = b[:cap(b)]
	end := len(e.b) + len(opening) - len(closing)
	heads, bounds := e.heads[:len(row)], append(e.bounds[:0], int32(end))
	for i := first; i < len(row); i++ {
		if steps.IsAbsent(row[i]) {
			continue
		}
		point, h := (*[pointBytes]byte)(b[end:end+pointBytes]), &heads[i]
		*(*head)(point[:]) = *h
		value := int(h[headBytes-1] % headBytes)
		end += value + decimal.Put((*[decimal.Room]byte)(point[value:]), row[i])
		bounds = append(bounds, int32(end))
	}
	copy(b[len(e.b):], opening) // The first head has no point to close.
	if e.gzip != nil {
		e.gzip.Records(b[:end], bounds)
	}
	e.b = append(b[:end], `"]]`...)
}

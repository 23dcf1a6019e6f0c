package cache

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/promql/plan"
)

const (
	// roundTo is what the ends of a sliding window are rounded to, in ms.
	roundTo = 60_000
	// A look-up that comes again within oftenWithin is worth two reads that later ones can share.
	oftenWithin = 2 * time.Second
	askedBytes  = 1 << 20
)

// A Search reads a look-up over [mint, maxt]. Its table has one step, at maxt, and a row for each item found.
// A longer window must find all that a shorter one does, unless a limit cuts both off after their least items.
type Search = func(ctx context.Context, mint, maxt int64) (Value, error)

// LookUp is Reuse for a look-up of series or labels, which text names.
//
// A window that slides with the clock never comes twice, but its answer lies between those for the window
// rounded inward and rounded outward, which do. Where these two agree, as they mostly do, that is the exact answer.
func (c *Cache) LookUp(ctx context.Context, r Reader, text string, mint, maxt int64, search Search) (*steps.Table, error) {
	over := func(mint, maxt int64) (Value, error) {
		key := plan.Key{Text: fmt.Sprint("#", maxt-mint, " ", text), Back: maxt - mint}
		value, _, err := c.Reuse(ctx, r, key, steps.Range(maxt, maxt, 0), func(ctx context.Context, _ steps.Grid) (Value, error) {
			return search(ctx, mint, maxt)
		})
		return value, err
	}
	down := func(t int64) int64 { return t - (t%roundTo+roundTo)%roundTo }
	up := func(t int64) int64 { return -down(-t) }

	if up(mint) < down(maxt) && c.comesOften(fmt.Sprint(down(maxt-mint+roundTo/2), " ", r.own(text)), maxt, r.Arrived) {
		inner, err := over(up(mint), down(maxt))
		if err != nil {
			return nil, err
		}
		r.Watermark = max(r.Watermark, min(inner.Version.pin, r.Pin.Watermark))
		outer, err := over(down(mint), up(maxt))
		switch {
		case err != nil && failure.KindOf(err) != failure.Execution: // it may be over a budget that the window itself is not
			return nil, err
		case outer.Version.watermark < inner.Version.pin: // An older state of the longer window is no bound.
		case err == nil && slices.EqualFunc(inner.Rows, outer.Rows, func(a, b steps.Row) bool { return labels.Equal(a.Labels, b.Labels) }):
			return inner.Table, nil
		}
	}
	value, err := over(mint, maxt)
	return value.Table, err
}

// A sighting is when a look-up first came with its latest end.
type sighting struct {
	at    time.Time
	maxt  int64
	often bool
}

// comesOften notes a look-up, and reports whether it came with another end shortly before it came with this one.
func (c *Cache) comesOften(text string, maxt int64, now time.Time) bool {
	last, seen := c.asked.Get(text)
	if seen && last.maxt == maxt {
		return last.often
	}
	often := now.Sub(last.at) < oftenWithin
	c.asked.Put(text, sighting{now, maxt, often}, int64(len(text))+entryOverhead)
	return often
}

package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/placement"
)

// A Size is what a key has in the whole cluster.
type Size struct {
	Series  int64 // that are active
	Samples int64 // in some recent span of time, which is the same for all keys
}

const (
	// A review makes a window so many times as wide as it must be. A deploy doubles a job's active series for some
	// minutes, so a key that keeps getting generations gets more slack, until its deploys fit.
	slack, slackPerGeneration = 1.0, 0.15
	// A review widens a window once the key has so many times what it should on each triple.
	tooDense = 1.5
	// A window is narrowed once it has more than so many times the triples that the review would give it.
	tooWide = 2
)

// MostReviewed bounds the rows that one review changes.
const MostReviewed = 2000

// Review returns the table in which windows fit the sizes of their keys, or t itself if they do already. Keys that sizes lacks are empty.
//
// No series ever moves. So the review goes by the loads that there will be once all series have been replaced, each in its key's newest window.
func (p *Planner) Review(t *placement.Table, sizes map[placement.ID]Size, day int32) *placement.Table {
	p.indexed = nil // Windows that have been left no longer count as near.
	p.index(t)
	clear(p.shunned)
	var rows []*placement.Row
	if p.narrow {
		rows = p.refit(t, sizes, day)
	} else {
		for row := range t.All() {
			if row.Narrow() && len(rows) < MostReviewed {
				rows = append(rows, with(row, nil, 0, 0))
			}
		}
	}
	if len(rows) > 0 {
		p.indexed = t.With(rows, t.Terms)
	}
	return p.indexed
}

// An outlook has the loads of the triples, once in series and once in samples. Samples are scaled so that both have the same mean.
type outlook struct {
	*Planner
	series, samples []float64
	perSample       float64
}

// weight returns the greater of a key's two loads.
func (o outlook) weight(s Size) float64 {
	return max(float64(s.Series), float64(s.Samples)*o.perSample)
}

// add counts a key in a window if sign is 1, or no longer if it is -1. The planner then sees the greater load of each triple.
func (o outlook) add(w placement.Window, s Size, sign float64) {
	for triple, part := range o.parts(w) {
		o.series[triple] += sign * part * float64(s.Series)
		o.samples[triple] += sign * part * float64(s.Samples) * o.perSample
		o.seen[triple] = max(o.series[triple], o.samples[triple])
	}
}

func (p *Planner) refit(t *placement.Table, sizes map[placement.ID]Size, day int32) (rows []*placement.Row) {
	reported := p.seen
	defer func() { p.seen = reported }()
	p.seen = make([]float64, len(p.triples))
	o := outlook{Planner: p, series: slices.Clone(p.seen), samples: slices.Clone(p.seen)}
	var all Size
	for _, size := range sizes {
		all = Size{all.Series + size.Series, all.Samples + size.Samples}
	}
	o.perSample = float64(all.Series) / float64(max(all.Samples, 1))
	ids := slices.SortedFunc(maps.Keys(sizes), func(a, b placement.ID) int {
		return cmp.Or(cmp.Compare(o.weight(sizes[b]), o.weight(sizes[a])), a.Compare(b))
	})
	for _, id := range ids {
		row, _ := t.Row(id)
		o.add(row.Newest(), sizes[id], 1)
	}
	most := p.most()
	for _, id := range ids {
		row, _ := t.Row(id)
		if row == nil || row.Generations() >= settledAfter || t.Bytes() >= mostTableBytes || len(rows) == MostReviewed {
			continue
		}
		if next := o.refitted(row, sizes[id], most, day); next != row {
			rows = append(rows, next)
			p.join(next)
		}
	}
	return rows
}

// refitted returns a row with a better window, or the row itself.
func (o outlook) refitted(row *placement.Row, size Size, most float64, day int32) *placement.Row {
	old, weight := row.Newest(), o.weight(size)
	width, wanted := o.width(old), max(o.firstWidth(), (slack+slackPerGeneration*float64(row.Generations()))*weight/most)
	w := wish{width: width, own: o.touched(old), near: o.near(row.ID)}
	// The more generations a key has had, the longer it keeps the next, or a job that runs once a day would use them all up.
	settling := day-row.Day <= 1<<(row.Generations()/2)
	switch {
	case !settling && float64(w.own.Len()) > tooWide*wanted, row.Day == 0 && !row.Narrow():
		w.width = wanted
	case !row.Narrow():
		return row
	case weight/width > tooDense*most:
		w.width = wanted
	case !o.overfills(old, 0):
		return row
	}
	o.add(old, size, -1)
	w.adding = weight / w.width
	window := o.choose(w)
	o.add(window, size, 1)
	if slices.Equal(window, old) {
		return row
	}
	level := float64(size.Series)/min(width, o.width(window)) + most/4
	return with(row, window, level*o.width(window), day)
}

package feed

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// maxChanges bounds the writes in a changeLog that were on time. That is two hours at full detail.
	maxChanges = 512
	// These bound the others.
	maxNamed, maxNamedBytes = 512, 2 << 20
)

// Changes are sorted by stamp, newest first, and never modified.
type Changes []Change

// Since returns the changes stamped at or after stamp.
func (cs Changes) Since(stamp int64) Changes {
	n := slices.IndexFunc(cs, func(c Change) bool { return c.Stamp < stamp })
	if n < 0 {
		return cs
	}
	return cs[:n]
}

// newest returns the stamp of the last change to a sample time in [mint, maxt].
func (cs Changes) newest(mint, maxt int64) int64 {
	for _, c := range cs {
		if mint <= maxt && c.MinT <= maxt && c.MaxT >= mint {
			return c.Stamp
		}
	}
	return math.MinInt64
}

// A changeLog holds the changes of all shards together. It never forgets one. To stay small it merges
// neighbouring changes into one wider change, which can only make a cache drop more.
type changeLog struct {
	cells  map[cell]Change // of the writes that were on time
	named  Named
	timely []Change // the cells by stamp, or nil after a change to them
	sorted Changes  // nil after a change
}

// A cell gathers the changes that begin and end at about the same sample times. Its bounds are those of the shards' cells.
type cell struct {
	first, last int64
	backfill    bool
	lateness    uint8
}

func (c Change) cell() cell {
	const width = 15_000
	return cell{(c.MinT - 1) / width, (c.MaxT - 1) / width, c.Backfill, c.Lateness}
}

func (c Change) join(other Change) Change {
	if c.First == 0 || other.First == 0 {
		c.First, c.Last, other.First, other.Last = 0, 0, 0, 0
	}
	detail := Coarse
	if c.Backfill || other.Backfill {
		detail = Fine
	}
	return Change{
		First: min(c.First, other.First), Last: max(c.Last, other.Last),
		MinT: min(c.MinT, other.MinT), MaxT: max(c.MaxT, other.MaxT),
		Stamp: max(c.Stamp, other.Stamp), Backfill: c.Backfill || other.Backfill,
		Lateness: min(c.Lateness, other.Lateness), Shared: Common(c.Shared, other.Shared), Kinds: c.Kinds.union(other.Kinds, detail),
	}
}

// Common returns the labels that a and b both have, with the same value.
func Common(a, b labels.Labels) labels.Labels {
	var differ []string
	a.Range(func(l labels.Label) {
		if b.Get(l.Name) != l.Value {
			differ = append(differ, l.Name)
		}
	})
	if differ == nil {
		return a
	}
	return labels.NewBuilder(a).Del(differ...).Labels()
}

func (l *changeLog) add(c Change) {
	if c.IsNamed() {
		if l.named.Add(c) {
			l.sorted = nil
		}
		return
	}
	if old, ok := l.cells[c.cell()]; ok {
		if c = c.join(old); c == old {
			return
		}
	}
	if l.cells == nil {
		l.cells = map[cell]Change{}
	}
	l.cells[c.cell()], l.timely, l.sorted = c, nil, nil
}

func (l *changeLog) list() Changes {
	if l.sorted == nil {
		l.sorted = MergeByStamp(l.byStamp(), l.named.Since(math.MinInt64))
		slices.Reverse(l.sorted)
	}
	return l.sorted
}

func (l *changeLog) byStamp() []Change {
	if l.timely == nil {
		l.timely = slices.SortedFunc(maps.Values(l.cells), func(a, b Change) int { return cmp.Compare(a.Stamp, b.Stamp) })
	}
	return l.timely
}

// trim joins the older half of a full log in pairs, by sample time. It spares the quarter of the pairs
// that would claim most, such as an hour that expired with one that was written a month later.
func (l *changeLog) trim() {
	if l.named.Trim(maxNamed, maxNamedBytes) {
		l.sorted = nil
	}
	width := func(c Change) float64 { return float64(c.MaxT) - float64(c.MinT) } // it may span all of time
	growth := func(pair Changes) float64 {
		a, b := pair[0], pair[len(pair)-1]
		return width(a.join(b)) - min(width(a), width(b))
	}
	for len(l.cells) > maxChanges {
		old := Changes(slices.Clone(l.byStamp()[:len(l.cells)-maxChanges/2]))
		slices.SortFunc(old, func(a, b Change) int { return cmp.Or(cmp.Compare(a.MaxT, b.MaxT), cmp.Compare(a.MinT, b.MinT)) })
		pairs := slices.SortedFunc(slices.Chunk(old, 2), func(a, b Changes) int { return cmp.Compare(growth(a), growth(b)) })
		pairs, l.timely, l.sorted = pairs[:len(pairs)*3/4], nil, nil
		for _, c := range slices.Concat(pairs...) {
			delete(l.cells, c.cell())
		}
		for _, pair := range pairs {
			l.add(pair[0].join(pair[len(pair)-1]))
		}
	}
}

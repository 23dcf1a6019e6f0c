package feed

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// maxChanges bounds a changeLog. With writes on time, that is two hours at
// full detail.
const maxChanges = 512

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
	cells  map[cell]Change
	sorted Changes // nil after a change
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
	return Change{
		First: min(c.First, other.First), Last: max(c.Last, other.Last),
		MinT: min(c.MinT, other.MinT), MaxT: max(c.MaxT, other.MaxT),
		Stamp: max(c.Stamp, other.Stamp), Backfill: c.Backfill || other.Backfill,
		Lateness: min(c.Lateness, other.Lateness), Shared: Common(c.Shared, other.Shared),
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
	if old, ok := l.cells[c.cell()]; ok {
		if c = c.join(old); c == old {
			return
		}
	}
	if l.cells == nil {
		l.cells = map[cell]Change{}
	}
	l.cells[c.cell()], l.sorted = c, nil
}

func (l *changeLog) list() Changes {
	if l.sorted == nil {
		l.sorted = slices.SortedFunc(maps.Values(l.cells), func(a, b Change) int { return cmp.Compare(b.Stamp, a.Stamp) })
	}
	return l.sorted
}

// trim joins the older half of a full log in pairs, by sample time. It spares the quarter of the pairs
// that would claim most, such as an hour that expired with one that was written a month later.
func (l *changeLog) trim() {
	width := func(c Change) float64 { return float64(c.MaxT) - float64(c.MinT) } // it may span all of time
	growth := func(pair Changes) float64 {
		a, b := pair[0], pair[len(pair)-1]
		return width(a.join(b)) - min(width(a), width(b))
	}
	for len(l.cells) > maxChanges {
		old := slices.Clone(l.list()[maxChanges/2:])
		slices.SortFunc(old, func(a, b Change) int { return cmp.Or(cmp.Compare(a.MaxT, b.MaxT), cmp.Compare(a.MinT, b.MinT)) })
		pairs := slices.SortedFunc(slices.Chunk(old, 2), func(a, b Changes) int { return cmp.Compare(growth(a), growth(b)) })
		pairs, l.sorted = pairs[:len(pairs)*3/4], nil
		for _, c := range slices.Concat(pairs...) {
			delete(l.cells, c.cell())
		}
		for _, pair := range pairs {
			l.add(pair[0].join(pair[len(pair)-1]))
		}
	}
}

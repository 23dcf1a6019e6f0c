// Package index finds series by their labels, and labels by their series.
//
// An index is a list of parts over ascending, disjoint ranges of ids:
// immutable segments on disk, then the few series created since the last of
// them was written. Nearly all of it is therefore page cache, not heap. Only the
// labels that queries test most are also kept in memory, as columns (column.go, cache.go).
// It knows nothing of time, nor of which series have been forgotten; callers
// pass that in.
//
// A string that this package returns shares a whole sector's memory, so whoever keeps
// it should clone it.
package index

import (
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
)

// An ID names a series within its shard.
type ID uint32

// A Part is a *Segment or a *Recent.
type Part interface {
	first() ID
	match(dst []ID, ms []*labels.Matcher, in Bounds, account *budget.Account) ([]ID, error)
	appendKey(dst []byte, id ID) []byte
	label(name string) func(ID) string
	namesOf(ids iter.Seq[ID], c *Collector)
	valuesOf(name string, ids iter.Seq[ID], about int, c *Collector)
	countPairs(ids []ID, account *budget.Account, visit func(name, value string, series int) error) error
}

// An Index lists its parts in the order of their ids.
type Index []Part

// Lookup finds a series by its digest. A forgotten series that comes back gets a
// new id, so a digest may occur in several parts, and alive tells which one counts.
//
// A wrong id, or a wrong miss, would spread to other replicas. So it believes no byte that could change after
// its check. It panics on damage: see mapped.Catch.
func Lookup(files []*SegmentFile, recent []*Recent, d *Digest, alive func(ID) bool) (ID, bool) {
	finder := Finder{Files: files, Recent: recent}
	if id, ok := finder.search(d, alive); ok {
		return id, true
	}
	return LookupMissed(files, d, alive)
}

// LookupMissed is Lookup for a digest that a Finder has just failed to find.
func LookupMissed(files []*SegmentFile, d *Digest, alive func(ID) bool) (ID, bool) {
	for _, f := range files {
		if id, ok := f.lookup(d); ok && alive(id) {
			return id, true
		}
	}
	return 0, false
}

// Bounds limit a selection.
type Bounds struct {
	From, To ID // the ids from one up to the other
	// Wanted may be nil. It returns a set outside which series may be left out. It is
	// called only by a selection that would otherwise look at many.
	Wanted func() *Set
}

// Select returns, in order, the ids within bounds that satisfy every matcher.
// The list stays reserved in account.
func (x Index) Select(ms []*labels.Matcher, in Bounds, account *budget.Account) (ids []ID, err error) {
	for i, p := range x {
		if i+1 == len(x) || x[i+1].first() > in.From {
			if ids, err = p.match(ids, ms, in, account); err != nil {
				return nil, err
			}
		}
	}
	return ids, nil
}

// SortByLabels takes ascending ids that the index has, and sorts long stretches of them in the order of their labels.
// A stretch is short enough for its rows to be copied, and to stay among the verified sectors while its labels are read.
func (x Index) SortByLabels(ids []ID, account *budget.Account) (err error) {
	const stretchPairs = 1 << 17
	type series struct {
		id       ID
		from, to uint32 // in pairs
	}
	scope := account.Scope()
	defer scope.Close()
	var stretch []series
	var pairs []uint32
	for p, ids := range x.split(ids) {
		for s, ok := p.(*Segment); ok && len(ids) > 1; ids = ids[len(stretch):] {
			for stretch, pairs = stretch[:0], pairs[:0]; len(stretch) < len(ids) && len(pairs) < stretchPairs; {
				id := ids[len(stretch)]
				row, _ := s.row(id)
				own := s.rows.at(row)
				if pairs, err = budget.Grow(scope, pairs, len(own)); err != nil {
					return err
				}
				if stretch, err = budget.Grow(scope, stretch, 1); err != nil {
					return err
				}
				stretch, pairs = append(stretch, series{id, uint32(len(pairs)), uint32(len(pairs) + len(own))}), append(pairs, own...)
			}
			slices.SortFunc(stretch, func(a, b series) int { return slices.Compare(pairs[a.from:a.to], pairs[b.from:b.to]) })
			for i, e := range stretch {
				ids[i] = e.id
			}
		}
	}
	return nil
}

// Labels returns a copy of a series' labels, or none if the index lacks it.
func (x Index) Labels(id ID) labels.Labels { return KeyLabels(x.AppendKey(make([]byte, 0, 256), id)) }

// AppendKey appends a series' key, or nothing if the index lacks it.
func (x Index) AppendKey(dst []byte, id ID) []byte {
	if p := x.part(id); p != nil {
		return p.appendKey(dst, id)
	}
	return dst
}

// Label returns a function, for one goroutine, that gives a series' value of one label, or "". It reads no
// other label: the values of those may lie all over a segment, and each would cost the copy of a sector.
func (x Index) Label(name string) func(ID) string {
	return x.labelBy(func(p Part) func(ID) string { return p.label(name) })
}

func (x Index) labelBy(inPart func(Part) func(ID) string) func(ID) string {
	var last Part
	var value func(ID) string
	return func(id ID) string {
		p := x.part(id)
		if p == nil {
			return ""
		}
		if p != last {
			last, value = p, inPart(p)
		}
		return value(id)
	}
}

// LabelOfAll is Label for a pass over most series, in any order. It first unpacks that label for all of a segment, in a few bits for each series.
func (x Index) LabelOfAll(name string) func(ID) string {
	values := map[Part]func(ID) string{}
	return x.labelBy(func(p Part) func(ID) string {
		if values[p] != nil {
			return values[p]
		}
		if s, ok := p.(*Segment); ok && s.column(name).values() > 0 {
			c := s.column(name)
			values[p] = s.labelBy(codeReader{c, s, s.pack(c)})
		} else {
			values[p] = p.label(name)
		}
		return values[p]
	})
}

func (x Index) part(id ID) Part {
	for i := len(x) - 1; i >= 0; i-- {
		if x[i].first() <= id {
			return x[i]
		}
	}
	return nil
}

package scan

import (
	"cmp"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A selector says which series a fragment reads, and which of their labels it needs.
type selector struct {
	matchers []*labels.Matcher
	needed   plan.Grouping // it has the unhashed labels
	hashBy   plan.Grouping // if it is not empty, each series has a hash

	key      identity
	matchKey identity // of the matchers alone
}

// newSelector overwrites e.
func newSelector(e *wire.Encoder, matchers []*labels.Matcher, needed, hashBy plan.Grouping) selector {
	e.B = e.B[:0]
	e.Count(len(matchers))
	for _, m := range matchers {
		e.Byte(byte(m.Type))
		e.String(m.Name)
		e.String(m.Value)
	}
	matching := len(e.B)
	for _, g := range [...]plan.Grouping{needed, hashBy} {
		e.Bool(g.Without)
		e.Count(len(g.Names))
		for _, name := range g.Names {
			e.String(name)
		}
	}
	return selector{matchers, needed, hashBy, identify(e.B), identify(e.B[:matching])}
}

// A selection is what a selector finds in one shard, at any time. Series that
// agree on the needed labels are one class, so that a fragment works out
// labels once for each class, and not for each series.
//
// Its lists lie in its record. The zero value has no series.
type selection struct {
	record
	*selectionHead
	ids     []samples.ID
	classOf []int32  // beside ids
	hashes  []uint32 // beside ids, or empty; a shuffle asks for hundreds of partitions in a row
	ends    []uint32 // by class: where its labels end in text
	text    []byte
}

type selectionHead struct {
	// next is the first id that has not been looked at. It alone may change.
	next  atomic.Uint32
	mixed bool // its series differ in their metadata
	// flood is not zero in a record that stands in for a selection of that many series.
	flood mostlyEnded
}

const headWords = int(unsafe.Sizeof(selectionHead{}) / 4)

func (r record) selection() selection {
	rest := r
	return selection{
		r, &cutList[selectionHead](&rest)[0], cutList[samples.ID](&rest), cutList[int32](&rest), cutList[uint32](&rest),
		cutList[uint32](&rest), cutList[byte](&rest),
	}
}

// visible returns the series that a view has.
func (s *selection) visible(v *samples.View) []samples.ID {
	n, _ := slices.BinarySearch(s.ids, v.Generation().Next)
	return s.ids[:n]
}

// class returns the labels of a class. They share the record's memory.
func (s *selection) class(i int) labels.Labels {
	var start uint32
	if i > 0 {
		start = s.ends[i-1]
	}
	text := unsafe.String(unsafe.SliceData(s.text[start:]), s.ends[i]-start)
	return *(*labels.Labels)(unsafe.Pointer(&text))
}

// Labels are one string, which their method Bytes copies. This does not compile under Prometheus's other build tags.
var _ [unsafe.Sizeof("")]byte = [unsafe.Sizeof(labels.Labels{})]byte{}

// find returns a selection that has all of a view's series in a reading's window, and perhaps others.
// It reserves the selection's size, since the cache may drop it while it is in use.
func (c *Selections) find(v *samples.View, r *reading, account *budget.Account) (s selection, err error) {
	if kept := c.get(r.key.in(v)); kept != nil {
		s = kept.selection()
	}
	if s.record == nil || samples.ID(s.next.Load()) < v.Generation().Next {
		scope := account.Scope()
		s, err = c.update(v, r, s, scope)
		if scope.Close(); err != nil {
			return s, err
		}
	}
	return s, account.Reserve(s.size())
}

// mostlyEnded is kept in place of a selection of which very few series were alive in a query's window,
// as after a flood of short-lived series. Its value is the size of that selection. Such a selector is
// looked up anew for each window.
type mostlyEnded uint32

const (
	floodSeries = 1 << 15 // the fewest for which that is worth while
	endedShare  = 16      // series for each one in the window
)

// beside reports whether a selection of all series would be mostly ended, with so many in the window.
func (all mostlyEnded) beside(inWindow int) bool {
	return all >= floodSeries && inWindow < int(all)/endedShare
}

// update brings what is kept of a selector, if anything, up to a view.
func (c *Selections) update(v *samples.View, r *reading, s selection, account *budget.Account) (selection, error) {
	if s.record != nil && s.flood > 0 {
		ids, err := v.SelectWithin(r.matchers, r.mint, r.maxt, account)
		if err != nil {
			return s, err
		}
		if s.flood.beside(len(ids)) {
			return s.with(v, &r.selector, ids, account)
		}
		s = selection{}
	}
	var from samples.ID
	if s.record != nil {
		from = samples.ID(s.next.Load())
	}
	added, err := v.Select(r.matchers, from, account)
	if err != nil {
		return s, err
	}
	next := uint32(max(from, v.Generation().Next))
	if s.record != nil && len(added) == 0 {
		if err = v.Verify(); err == nil {
			s.next.Store(next)
		}
		return s, err
	}
	if all := mostlyEnded(len(added)); s.record == nil && all.beside(0) {
		if err := account.Reserve(4 * int64(len(added))); err != nil {
			return s, err
		}
		if ids := v.Within(make([]samples.ID, 0, len(added)), added, r.mint, r.maxt); all.beside(len(ids)) {
			standIn := s.extended(nil, nil, nil, nil)
			standIn.flood = all
			c.keep(v, r.key.in(v), standIn.record)
			return s.with(v, &r.selector, ids, account)
		}
	}
	if s, err = s.with(v, &r.selector, added, account); err == nil {
		s.next.Store(next)
		c.keep(v, r.key.in(v), s.record)
	}
	return s, err
}

// with returns a copy of s that has some newer series too. What it reserves, the caller gives back.
func (s *selection) with(v *samples.View, sel *selector, added []samples.ID, account *budget.Account) (selection, error) {
	const classBytes = 96 // beside its text: its end, and its entries in known and classes
	seriesBytes := 12     // in the record, and on its way there
	if !sel.hashBy.Empty() {
		seriesBytes += 8
	}
	if err := account.Reserve(s.size() + int64(classBytes*len(s.ends)+seriesBytes*len(added))); err != nil {
		return selection{}, err
	}

	var hashes []uint32
	if !sel.hashBy.Empty() {
		hash := func(id samples.ID) uint32 {
			if account.Err() != nil { // Then the selection fails below.
				return 0
			}
			return sel.hashBy.Hash(v.Labels(id))
		}
		hashes = tabulate(make([]uint32, 0, len(added)), v, added, sel.hashBy, hash)
	}

	known := make(map[labels.Labels]int32, len(s.ends))
	for class := range s.ends {
		known[s.class(class)] = int32(class)
	}
	var classes []labels.Labels
	var b labels.ScratchBuilder
	project := projection(&b, v, sel.needed)
	var projected labels.Labels
	var err error
	classOf := tabulate(make([]int32, 0, len(added)), v, added, sel.needed, func(id samples.ID) int32 {
		if err = cmp.Or(err, account.Err()); err != nil {
			return 0
		}
		project(id)
		b.Overwrite(&projected)
		class, ok := known[projected]
		if ok {
			return class
		}
		if err = account.Reserve(classBytes + 2*int64(projected.ByteSize())); err == nil {
			class, classes = int32(len(known)), append(classes, projected.Copy())
			known[classes[len(classes)-1]] = class
		}
		return class
	})
	if err != nil {
		return selection{}, err
	}
	return s.extended(added, classOf, hashes, classes), nil
}

// extended returns a new record of s with more series and classes.
func (s *selection) extended(ids []samples.ID, classOf []int32, hashes []uint32, classes []labels.Labels) selection {
	var start int
	if len(s.ends) > 0 {
		start = int(s.ends[len(s.ends)-1])
	}
	ends, end := make([]uint32, len(classes)), start
	for i, l := range classes {
		end += int(l.ByteSize())
		ends[i] = uint32(end)
	}
	textWords := (end + 3) / 4
	r := newRecord(6, headWords+2*(len(s.ids)+len(ids))+len(s.hashes)+len(hashes)+len(s.ends)+len(ends)+textWords)
	r = r.withBlank(headWords)
	r = appendList(r, s.ids, ids)
	r = appendList(r, s.classOf, classOf)
	r = appendList(r, s.hashes, hashes)
	r = appendList(r, s.ends, ends)
	t := r.withBlank(textWords).selection()
	at := copy(t.text, s.text[:start])
	t.mixed = s.record != nil && s.mixed
	for _, l := range classes {
		at += len(l.Bytes(t.text[at:]))
		t.mixed = t.mixed || schema.NewMetadataFromLabels(l) != schema.NewMetadataFromLabels(t.class(0))
	}
	return t
}

// tabulate appends f of each id, for an f that depends only on some labels.
func tabulate[T any](dst []T, v *samples.View, ids []samples.ID, on plan.Grouping, f func(samples.ID) T) []T {
	if !on.Without {
		return samples.Tabulate(dst, v, ids, on.Names, f)
	}
	for _, id := range ids {
		dst = append(dst, f(id))
	}
	return dst
}

// projection returns a function that leaves b with some of a series' labels.
func projection(b *labels.ScratchBuilder, v *samples.View, onto plan.Grouping) func(samples.ID) {
	if onto.Without {
		return func(id samples.ID) {
			b.Reset()
			v.Labels(id).Range(func(l labels.Label) {
				if onto.Has(l.Name) {
					b.Add(l.Name, l.Value)
				}
			})
		}
	}
	values := make([]func(samples.ID) string, len(onto.Names))
	for i, name := range onto.Names {
		values[i] = v.Label(name)
	}
	return func(id samples.ID) {
		b.Reset()
		for i, name := range onto.Names {
			if value := values[i](id); value != "" {
				b.Add(name, value)
			}
		}
	}
}

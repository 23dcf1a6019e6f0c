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
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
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
// labels once for each class, and not for each series. A series gets its class and its hash only
// once some window has had it: where targets come and go, most series never do.
//
// Its lists lie in its record. The zero value has no series.
type selection struct {
	record
	*selectionHead
	ids     []samples.ID
	classOf []int32  // beside ids, or unclassed
	hashes  []uint32 // beside ids, or empty; a shuffle asks for hundreds of partitions in a row
	ends    []uint32 // by class: where its labels end in text
	text    []byte
}

const unclassed = -1

type selectionHead struct {
	// next is the first id that has not been looked at. It alone may change.
	next    atomic.Uint32
	classed uint32 // series
	mixed   bool   // those differ in their metadata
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

// A finding is a selection, and those of its series that may have a sample in one window. They all have their classes.
type finding struct {
	selection
	view   *samples.View // through which its series are read
	live   []samples.ID
	places []int32 // beside live: in the selection
}

// find returns a selection that has all of a view's series in a reading's window, and perhaps others.
// It reserves the selection's size too, since the cache may drop it while it is in use.
func (c *Selections) find(v *samples.View, r *reading, numbers *arena[int32], account *budget.Account) (f finding, err error) {
	f.view = v
	if kept := c.get(r.key.in(v)); kept != nil {
		f.selection = kept.selection()
	}
	var added []samples.ID
	next, isNew, keeps := f.end(), f.record == nil, true
	if f.record != nil && f.flood == 0 && next < v.Generation().Next {
		next = v.SkipUnmatched(r.matchers, next)
	}
	if f.record == nil || next < v.Generation().Next {
		scope := account.Scope()
		defer scope.Close()
		if added, keeps, err = c.additions(v, r, &f.selection, next, scope); err != nil {
			return f, err
		}
		next = v.Generation().Next
	}
	missing, err := f.narrow(v, r, added, numbers, account)
	if err != nil {
		return f, err
	}
	if r.mostSeries > 0 && len(f.live) > r.mostSeries {
		return f, errTooManySeries
	}
	if f.record == nil || len(added)+missing > 0 {
		if f.selection, err = f.with(v, &r.selector, added, missing, account); err != nil {
			return f, err
		}
		if f.next.Store(uint32(next)); keeps {
			c.keep(v, r.key.in(v), f.record)
			if isNew {
				c.put(r.matchKey.in(v), recordOf(r.key))
			}
		}
	} else if next > f.end() && v.Verify() == nil {
		f.next.Store(uint32(next))
	}
	return f, account.Reserve(f.size())
}

// end returns the first id that has not been looked at.
func (s *selection) end() samples.ID {
	if s.record == nil {
		return 0
	}
	return samples.ID(s.next.Load())
}

// narrow sets live and places, as if some newer series had been added to the selection. It returns how many of them have no class yet.
func (f *finding) narrow(v *samples.View, r *reading, added []samples.ID, numbers *arena[int32], account *budget.Account) (missing int, err error) {
	const atOnce = 1 << 14
	visible, likely := f.visible(v), min(len(added), atOnce)
	if f.record != nil {
		likely += min(len(visible), int(f.classed)+int(f.classed)/8+8)
	}
	most := 4 * int64(len(visible)+len(added))
	if err := account.Reserve(most); err != nil || most == 0 {
		return 0, err
	}
	live := v.Within(mapped.Cast[samples.ID](numbers.take(likely))[:0], visible, r.mint, r.maxt)
	live = v.Within(live, added, r.mint, r.maxt)
	if err := account.Reserve(4 * int64(len(live))); err != nil {
		return 0, err
	}
	f.live, f.places = live, numbers.take(len(live))[:0]
	rest, place := visible, 0
	for _, id := range live {
		if len(added) > 0 && id >= added[0] {
			rest, added, place = added, nil, len(f.ids)
		}
		if rest[0] != id {
			skipped := index.Gallop(rest, id)
			rest, place = rest[skipped:], place+skipped
		}
		f.places = append(f.places, int32(place))
		if place >= len(f.ids) || f.classOf[place] == unclassed {
			missing++
		}
		rest, place = rest[1:], place+1
	}
	return missing, nil
}

// mostlyEnded is kept in place of a selection of which very few series were alive in a query's window,
// as after a flood of short-lived series. Its value is the size of that selection. Such a selector is
// looked up anew for each window.
type mostlyEnded uint32

const (
	floodSeries = 1 << 15 // the fewest for which that is worth while
	endedShare  = 64      // series for each one in the window. A month of ordinary churn leaves 16
)

// beside reports whether a selection of all series would be mostly ended, with so many in the window.
func (all mostlyEnded) beside(inWindow int) bool {
	return all >= floodSeries && inWindow < int(all)/endedShare
}

// additions returns the view's series that s lacks, which are those from an id on, and whether a selection
// that has them is worth keeping. It empties an s that is only a stand-in.
func (c *Selections) additions(v *samples.View, r *reading, s *selection, from samples.ID, account *budget.Account) (_ []samples.ID, keeps bool, _ error) {
	if s.record != nil && s.flood > 0 {
		flood := s.flood
		*s = selection{}
		if ids, err := v.SelectWithin(r.matchers, r.mint, r.maxt, account); err != nil || flood.beside(len(ids)) {
			return ids, false, err
		}
	}
	added, err := c.matching(v, &r.selector, from, account)
	if all := mostlyEnded(len(added)); err == nil && s.record == nil && all.beside(0) {
		if err := account.Reserve(4 * int64(len(added))); err != nil {
			return nil, false, err
		}
		if ids := v.Within(nil, added, r.mint, r.maxt); all.beside(len(ids)) {
			standIn := s.extended(nil, false, nil)
			standIn.flood = all
			c.keep(v, r.key.in(v), standIn.record)
			return ids, false, nil
		}
	}
	return added, true, err
}

// matching is View.Select. Panels and rules group the same series in many ways, so a new selector starts from one that has its matchers.
func (c *Selections) matching(v *samples.View, sel *selector, from samples.ID, account *budget.Account) ([]samples.ID, error) {
	if from > 0 {
		return v.Select(sel.matchers, from, account)
	}
	alike := c.alike(v, sel)
	if alike.record == nil {
		return v.Select(sel.matchers, 0, account)
	}
	var newer []samples.ID
	var err error
	if from = v.SkipUnmatched(sel.matchers, alike.end()); from < v.Generation().Next {
		newer, err = v.Select(sel.matchers, from, account)
	}
	known := alike.visible(v)
	if err = cmp.Or(err, account.Reserve(4*int64(len(known)+len(newer)))); err != nil {
		return nil, err
	}
	return slices.Concat(known, newer), nil
}

// alike returns a kept selection that has a selector's matchers, or the zero value. A stand-in has looked at no series.
func (c *Selections) alike(v *samples.View, sel *selector) selection {
	if key := c.get(sel.matchKey.in(v)); key != nil {
		if kept := c.get(valueOf[identity](key).in(v)); kept != nil {
			return kept.selection()
		}
	}
	return selection{}
}

// with returns a copy of the selection that has some newer series too, and classes for the so many live ones that lack them.
func (s *finding) with(v *samples.View, sel *selector, added []samples.ID, missing int, account *budget.Account) (selection, error) {
	const classBytes = 96 // beside its text: its end, and its entries in known and classes
	seriesBytes := 8      // in the record, or on its way there
	if !sel.hashBy.Empty() {
		seriesBytes += 4
	}
	account = account.Scope()
	defer account.Close()
	if err := account.Reserve(s.size() + int64(classBytes*len(s.ends)+seriesBytes*(len(added)+missing))); err != nil {
		return selection{}, err
	}
	fresh := make([]samples.ID, 0, missing)
	for i, place := range s.places {
		if int(place) >= len(s.ids) || s.classOf[place] == unclassed {
			fresh = append(fresh, s.live[i])
		}
	}

	var hashes []uint32
	if !sel.hashBy.Empty() {
		hash := func(id samples.ID) uint32 {
			if account.Err() != nil { // Then the selection fails below.
				return 0
			}
			return sel.hashBy.Hash(v.Labels(id))
		}
		hashes = tabulate(make([]uint32, 0, len(fresh)), v, fresh, sel.hashBy, hash)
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
	classOf := tabulate(make([]int32, 0, len(fresh)), v, fresh, sel.needed, func(id samples.ID) int32 {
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
	t, n := s.extended(added, !sel.hashBy.Empty(), classes), 0
	for _, place := range s.places {
		if t.classOf[place] != unclassed {
			continue
		}
		if t.classOf[place] = classOf[n]; hashes != nil {
			t.hashes[place] = hashes[n]
		}
		n++
	}
	t.classed += uint32(n)
	return t, nil
}

// extended returns a new record of s with more series, which are unclassed, and more classes.
func (s *selection) extended(ids []samples.ID, hashed bool, classes []labels.Labels) selection {
	var start int
	if len(s.ends) > 0 {
		start = int(s.ends[len(s.ends)-1])
	}
	ends, end := make([]uint32, len(classes)), start
	for i, l := range classes {
		end += int(l.ByteSize())
		ends[i] = uint32(end)
	}
	textWords, series, hashes := (end+3)/4, len(s.ids)+len(ids), 0
	if hashed {
		hashes = series
	}
	r := newRecord(6, headWords+2*series+hashes+len(s.ends)+len(ends)+textWords)
	r = appendList(r.withBlank(headWords), s.ids, ids)
	r = appendList(r.withBlank(series).withBlank(hashes), s.ends, ends)
	t := r.withBlank(textWords).selection()
	for i := copy(t.classOf, s.classOf); i < series; i++ {
		t.classOf[i] = unclassed
	}
	copy(t.hashes, s.hashes)
	at := copy(t.text, s.text[:start])
	if s.record != nil {
		t.classed, t.mixed = s.classed, s.mixed
	}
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

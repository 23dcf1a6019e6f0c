package scan

import (
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A selector says which series a fragment reads, and which of their labels it needs.
type selector struct {
	matchers []*labels.Matcher
	needed   plan.Grouping // it has the unhashed labels
	hashBy   plan.Grouping // if it is not empty, each series has a hash

	key      string
	matchKey string // the part of key that says which series
}

func newSelector(matchers []*labels.Matcher, needed, hashBy plan.Grouping) selector {
	e := wire.Encoder{B: make([]byte, 0, 128)}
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
	key := string(e.B)
	return selector{matchers, needed, hashBy, key, key[:matching]}
}

// A selection is what a selector finds in one shard, at any time. Series that
// agree on the needed labels are one class, so that a fragment works out
// labels once for each class, and not for each series.
type selection struct {
	ids     []samples.ID
	classOf []int32  // beside ids
	hashes  []uint32 // beside ids, or nil; a shuffle asks for hundreds of partitions in a row
	classes []labels.Labels
	size    int64

	metadata schema.Metadata // of the first series
	mixed    bool            // another has other metadata

	// next is the first id that has not been looked at. It alone may change.
	next atomic.Uint32
}

// visible returns how many of the series a view has.
func (s *selection) visible(v *samples.View) int {
	n, _ := slices.BinarySearch(s.ids, v.Generation().Next)
	return n
}

// selectionBytes bounds the selections that a store keeps. A series takes 8 or 12 bytes.
const selectionBytes = 24 << 20

type selectionKey struct {
	epoch    uint64
	selector string // or the keys of several, for their pairing
	paired   bool
}

// Selections remembers which series each selector finds, and which of them are one unit. It holds
// nothing of their samples, so even a query that may use no cache uses it. It is safe for
// concurrent use, and may serve any number of shards.
type Selections struct {
	kept *lru.Cache[selectionKey, any] // a *selection, a *pairing or a mostlyEnded
}

// NewSelections returns one that holds up to limit bytes, and no more than selectionBytes.
func NewSelections(limit int64) *Selections {
	return &Selections{lru.New[selectionKey, any](min(limit, selectionBytes))}
}

// find returns a selection that has all of a view's series in a reading's window, and perhaps others.
// It reserves the selection's size, since the cache may drop it while it is in use.
func (c *Selections) find(v *samples.View, r reading, account *budget.Account) (*selection, error) {
	scope := account.Scope()
	s, err := c.update(v, r, scope)
	if scope.Close(); err != nil {
		return nil, err
	}
	return s, account.Reserve(s.size)
}

// mostlyEnded is kept in place of a selection of which very few series were alive in a query's window,
// as after a flood of short-lived series. Its value is the size of that selection. Such a selector is
// looked up anew for each window.
type mostlyEnded int

const (
	floodSeries = 1 << 15 // the fewest for which that is worth while
	endedShare  = 16      // series for each one in the window
)

// beside reports whether a selection of all series would be mostly ended, with so many in the window.
func (all mostlyEnded) beside(inWindow int) bool {
	return all >= floodSeries && inWindow < int(all)/endedShare
}

func (c *Selections) update(v *samples.View, r reading, account *budget.Account) (*selection, error) {
	generation, sel := v.Generation(), r.selector
	key := selectionKey{epoch: generation.Epoch, selector: sel.key}
	found, _ := c.kept.Get(key)
	s, kept := found.(*selection)
	if !kept {
		s = &selection{size: 320 + int64(len(sel.key))}
	}
	from := samples.ID(s.next.Load())
	if from >= generation.Next {
		return s, nil
	}

	if all, ok := found.(mostlyEnded); ok {
		ids, err := v.SelectWithin(sel.matchers, r.mint, r.maxt, account)
		if err != nil {
			return nil, err
		}
		if all.beside(len(ids)) {
			return s.with(v, sel, ids, account)
		}
	}
	added, err := v.Select(sel.matchers, from, account)
	if err != nil {
		return nil, err
	}
	if all := mostlyEnded(len(added)); !kept && all.beside(0) {
		if err := account.Reserve(4 * int64(len(added))); err != nil {
			return nil, err
		}
		if ids := v.Within(make([]samples.ID, 0, len(added)), added, r.mint, r.maxt); all.beside(len(ids)) {
			c.kept.Put(key, all, s.size)
			return s.with(v, sel, ids, account)
		}
	}
	if len(added) > 0 {
		if s, err = s.with(v, sel, added, account); err != nil {
			return nil, err
		}
		kept = false
	}
	s.next.Store(uint32(generation.Next))
	if !kept && s.size <= selectionBytes/2 {
		c.kept.Put(key, s, s.size)
	}
	return s, nil
}

// with returns a copy of s that has some newer series too. What it reserves, the caller gives back.
func (s *selection) with(v *samples.View, sel selector, added []samples.ID, account *budget.Account) (*selection, error) {
	reserved := s.size + 8*int64(len(added))
	if !sel.hashBy.Empty() {
		reserved += 4 * int64(len(added))
	}
	if err := account.Reserve(reserved); err != nil {
		return nil, err
	}
	t := &selection{
		ids: slices.Concat(s.ids, added), classOf: append(make([]int32, 0, len(s.ids)+len(added)), s.classOf...),
		classes: slices.Clip(s.classes), size: reserved, metadata: s.metadata, mixed: s.mixed,
	}

	if !sel.hashBy.Empty() {
		hash := func(id samples.ID) uint32 { return sel.hashBy.Hash(v.Labels(id)) }
		t.hashes = tabulate(append(make([]uint32, 0, len(t.ids)), s.hashes...), v, added, sel.hashBy, hash)
	}

	known := make(map[labels.Labels]int32, len(s.classes))
	for class, l := range s.classes {
		known[l] = int32(class)
	}
	var b labels.ScratchBuilder
	var projected labels.Labels
	var err error
	t.classOf = tabulate(t.classOf, v, added, sel.needed, func(id samples.ID) int32 {
		project(&b, v, id, sel.needed)
		b.Overwrite(&projected)
		class, ok := known[projected]
		if ok || err != nil {
			return class
		}
		if err = account.Reserve(int64(80 + projected.ByteSize())); err == nil { // with its entry in known
			class = t.addClass(projected.Copy())
			known[t.classes[class]] = class
		}
		return class
	})
	return t, err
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

// project leaves b with some of a series' labels.
func project(b *labels.ScratchBuilder, v *samples.View, id samples.ID, onto plan.Grouping) {
	if b.Reset(); onto.Without {
		v.Labels(id).Range(func(l labels.Label) {
			if onto.Has(l.Name) {
				b.Add(l.Name, l.Value)
			}
		})
		return
	}
	for _, name := range onto.Names {
		if value := v.Value(id, name); value != "" {
			b.Add(name, value)
		}
	}
}

func (s *selection) addClass(l labels.Labels) int32 {
	if metadata := schema.NewMetadataFromLabels(l); len(s.classes) == 0 {
		s.metadata = metadata
	} else if metadata != s.metadata {
		s.mixed = true
	}
	s.classes, s.size = append(s.classes, l), s.size+int64(32+l.ByteSize())
	return int32(len(s.classes) - 1)
}

package scan

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/cpu"
)

// A selector says which series a pipeline reads, and which of their labels it needs.
type selector struct {
	matchers []*labels.Matcher
	names    []string      // sorted; the metadata labels are needed too
	hashBy   plan.Grouping // if it is not empty, each series has a hash
	key      string
}

func newSelector(matchers []*labels.Matcher, names []string, hashBy plan.Grouping) selector {
	slices.Sort(names)
	names = slices.Compact(names)
	e := wire.Encoder{B: make([]byte, 0, 128)}
	e.Count(len(matchers))
	for _, m := range matchers {
		e.Byte(byte(m.Type))
		e.String(m.Name)
		e.String(m.Value)
	}
	e.Bool(hashBy.Without)
	e.Count(len(hashBy.Names))
	for _, name := range slices.Concat(hashBy.Names, names) {
		e.String(name)
	}
	return selector{matchers, names, hashBy, string(e.B)}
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

// holds reports whether series i is in a partition by the selector's hash.
func (s *selection) holds(i int, p *plan.Partition) bool { return p.Count == 0 || p.Holds(s.hashes[i]) }

// selectionBytes bounds the selections that a store keeps. A series takes 8 or 12 bytes.
const selectionBytes = 24 << 20

type selectionKey struct {
	epoch    uint64
	selector string
}

// Selections remembers which series each selector finds. It holds nothing of their samples, so
// even a fragment that may use no Memo uses it. It is safe for concurrent use, and may serve any
// number of shards.
type Selections struct {
	kept *lru.Cache[selectionKey, *selection]
}

// NewSelections returns one that holds up to limit bytes, and no more than selectionBytes.
func NewSelections(limit int64) *Selections {
	return &Selections{lru.New[selectionKey, *selection](min(limit, selectionBytes))}
}

// find returns a selection that has all of a view's series, and perhaps newer ones. It
// reserves the selection's size, since the cache may drop it while it is in use.
func (c *Selections) find(ctx context.Context, v *samples.View, sel selector, account *budget.Account) (*selection, error) {
	scope := account.Scope()
	s, err := c.update(ctx, v, sel, scope)
	if scope.Close(); err != nil {
		return nil, err
	}
	return s, account.Reserve(s.size)
}

func (c *Selections) update(ctx context.Context, v *samples.View, sel selector, account *budget.Account) (*selection, error) {
	generation := v.Generation()
	key := selectionKey{generation.Epoch, sel.key}
	s, kept := c.kept.Get(key)
	if !kept {
		s = &selection{size: 320 + int64(len(sel.key))}
	}
	from := samples.ID(s.next.Load())
	if from >= generation.Next {
		return s, nil
	}

	if err := cpu.Yield(ctx, samples.SeriesPoints*int64(v.MostMatches(sel.matchers, from))); err != nil {
		return nil, err
	}
	added, err := v.Select(sel.matchers, from, account)
	if err != nil {
		return nil, err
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
		t.hashes = appendHashes(append(make([]uint32, 0, len(t.ids)), s.hashes...), v, added, sel.hashBy)
	}

	names := append([]string{model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel}, sel.names...)
	var key wire.Encoder
	known := make(map[string]int32, len(s.classes))
	for class, l := range s.classes {
		known[string(classKey(&key, names, l.Get))] = int32(class)
	}
	b := labels.NewBuilder(labels.EmptyLabels())
	var err error
	t.classOf = samples.Tabulate(t.classOf, v, added, names, func(id samples.ID) int32 {
		value := func(name string) string { return v.Value(id, name) }
		class, ok := known[string(classKey(&key, names, value))]
		if ok || err != nil {
			return class
		}
		b.Reset(labels.EmptyLabels())
		for _, name := range names {
			b.Set(name, value(name))
		}
		class = t.addClass(b.Labels())
		size := int64(64 + 2*t.classes[class].ByteSize()) // with its entry in known
		if err = account.Reserve(size); err == nil {
			known[string(key.B)] = class
		}
		return class
	})
	return t, err
}

func appendHashes(dst []uint32, v *samples.View, ids []samples.ID, by plan.Grouping) []uint32 {
	hash := func(id samples.ID) uint32 { return by.Hash(v.Labels(id)) }
	if !by.Without {
		return samples.Tabulate(dst, v, ids, by.Names, hash)
	}
	for _, id := range ids {
		dst = append(dst, hash(id))
	}
	return dst
}

func classKey(e *wire.Encoder, names []string, value func(name string) string) []byte {
	e.B = e.B[:0]
	for _, name := range names {
		e.String(value(name))
	}
	return e.B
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

package summary

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/lru"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// A Directory has, for one pin, each shard's summary that covers it. It is never modified.
type Directory struct {
	layout    *topology.Layout
	summaries []*Summary        // by shard
	serials   []uint32          // of those, or 0
	unknown   topology.ShardSet // the layout's shards that have none
}

// NewDirectory keeps summaries, which is by shard. It returns last if that has the same, and nil if there are none.
func NewDirectory(layout *topology.Layout, summaries []*Summary, last *Directory) *Directory {
	if last != nil && last.layout == layout && slices.Equal(last.summaries, summaries) {
		return last
	}
	d := &Directory{layout: layout, summaries: summaries, serials: make([]uint32, len(summaries))}
	for shard := range layout.All() {
		if s := summaries[shard]; s != nil {
			d.serials[shard] = s.serial
		} else {
			d.unknown.Add(shard)
		}
	}
	if d.unknown.Len() == layout.Len() {
		return nil
	}
	return d
}

// Versions returns the version of each shard's summary, or 0 where it has none. d may be nil.
func (d *Directory) Versions() (versions []uint64) {
	if d == nil {
		return nil
	}
	for _, s := range d.summaries {
		versions = append(versions, s.VersionAt(math.MaxUint64))
	}
	return versions
}

// A Finder remembers which shards each selector has matched, and looks again only at the summaries that
// have changed since. It is safe for concurrent use.
type Finder struct {
	found *lru.Cache[string, *finding]
}

// A finding is what one directory says of one selector.
type finding struct {
	serials []uint32 // the directory's own
	hits    []hit
}

// A hit is a shard with keys that match, and the span of all those.
type hit struct {
	shard int
	Span
}

// NewFinder returns a Finder that keeps up to so many bytes. A selector takes about 5 KiB on 1,200 shards.
func NewFinder(bytes int64) *Finder { return &Finder{lru.New[string, *finding](bytes)} }

// Shards returns those of a directory on which a read of [mint, maxt] can see a series that matches any of some selectors.
func (f *Finder) Shards(d *Directory, tenants tenant.Scope, selectors [][]*labels.Matcher, mint, maxt int64) topology.ShardSet {
	// A sample of an HA sender can decide what shows some time before it, and after.
	window := Span{max(mint, math.MinInt64+pairs.Foresight) - pairs.Foresight, min(maxt, math.MaxInt64-pairs.Hindsight) + pairs.Hindsight}
	shards := d.unknown.Clone()
	for _, matchers := range selectors {
		for _, h := range f.find(d, tenants, matchers).hits {
			if h.overlaps(window) {
				shards.Add(h.shard)
			}
		}
	}
	return shards
}

func (f *Finder) find(d *Directory, tenants tenant.Scope, matchers []*labels.Matcher) *finding {
	name := nameOf(tenants, matchers)
	old, known := f.found.Get(name)
	if !known {
		old = new(finding)
	} else if &old.serials[0] == &d.serials[0] {
		return old
	}
	same := func(shard int) bool {
		return shard < min(len(old.serials), len(d.serials)) && old.serials[shard] == d.serials[shard]
	}
	found := &finding{d.serials, slices.DeleteFunc(slices.Clone(old.hits), func(h hit) bool { return !same(h.shard) })}
	var test *filter
	for shard, s := range d.summaries {
		if s == nil || same(shard) {
			continue
		}
		if test == nil {
			test = newFilter(tenants, matchers)
		}
		if span, matches := test.spanIn(s); matches {
			found.hits = append(found.hits, hit{shard, span})
		}
	}
	const findingBytes, hitBytes, serialBytes = 256, 24, 4
	f.found.Put(name, found, int64(findingBytes+len(name)+hitBytes*cap(found.hits)+serialBytes*len(found.serials)))
	return found
}

package samples

import (
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	promvalue "github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
)

// A past is the pairs.Past of the series that a Reader merges. A slow copy may have no sample near the window, and
// is then not among the series' relatives. So copies are found by their digests.
type past struct {
	of     *Reader
	reader Reader
	found  decodedCopy
	key    []byte
	asked  bool  // since it was last cleared
	err    error // of the current merge
}

// Last implements pairs.Past.
func (p *past) Last(of pairs.Source, mint, maxt int64, butZeros bool) (t int64, ends, found bool) {
	v := &p.of.merger.stored
	p.asked, p.key, t = true, v.index().AppendKey(p.key[:0], p.of.view.kin.ids[p.of.merger.place]), math.MinInt64
	search := func() {
		for _, of.StandIn = range [...]bool{false, true} {
			p.key = index.SetLabel(p.key, pairs.StoredLabel, of.Value())
			if id, exists := v.Lookup(new(index.DigestOf(p.key))); exists && id < v.next {
				if at, isMarker, has := p.lastOf(id, timeRange{max(mint, t), maxt}, butZeros); has {
					t, ends, found = at, isMarker && (at > t || ends), true
				}
			}
		}
	}
	search()
	for _, le := range p.otherSpellings() {
		p.key = index.SetLabel(p.key, labels.BucketLabel, le)
		search()
	}
	return t, ends, found
}

// otherSpellings returns those of the le in p.key that the shard has for its series.
func (p *past) otherSpellings() (others []string) {
	le, x := index.KeyValue(p.key, labels.BucketLabel), p.of.merger.stored.index()
	rivals := pairs.Rivals(le)
	if rivals == nil || p.err != nil {
		return nil
	}
	scope := p.of.account.Scope()
	defer scope.Close()
	var ids []ID
	ids, p.err = x.Select(append(familySelector(index.KeyLabels(p.key)), rivals...), index.Bounds{To: p.of.view.next}, scope)
	valueOf := x.Label(labels.BucketLabel)
	for _, id := range ids {
		if other := valueOf(id); pairs.Bound(other) == pairs.Bound(le) && !slices.Contains(others, other) {
			others = append(others, strings.Clone(other))
		}
	}
	return others
}

// lastOf finds a stored series' last sample in some times. It reads them from their end, in parts that grow to a day.
func (p *past) lastOf(id ID, times timeRange, butZeros bool) (t int64, isMarker, found bool) {
	v := &p.of.merger.stored
	first, last, _ := v.spans.get(id)
	times = times.clip(timeRange{max(first, v.floor), last})
	for length := int64(hourMillis); !times.isEmpty() && p.err == nil; length = min(2*length, dayMillis) {
		part := timeRange{times.to, times.to}.widened(length, 0).clip(times)
		p.reader.Reset(v, part.from, part.to)
		if p.err = p.reader.Read(id); p.err == nil {
			p.err = p.of.decode(&p.found, &p.reader, 0)
		}
		for n := len(p.found.ts) - 1; p.err == nil && n >= 0; n-- {
			if !butZeros || p.found.vs[n] != 0 {
				return p.found.ts[n], promvalue.IsStaleNaN(p.found.vs[n]), true
			}
		}
		times.to = part.from - 1
	}
	return 0, false, false
}

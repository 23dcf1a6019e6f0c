package index

import (
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Recent holds new series until they are written to a segment. It has no
// postings, and a selection looks at every series, so its owner keeps it short.
// It may have one writer, and any number of readers.
type Recent struct {
	base   ID
	signed ID // at most base: see After

	writer keyWriter // only Add changes it

	mu         sync.RWMutex
	keys       keyList     // of base, base+1, ...
	signatures []Signature // of signed, signed+1, ...
	digests    digestTable // beside keys

	hashing sync.Mutex
	hashes  []topology.Hash // beside keys, and 0 until a search has needed one: see FindHashes
}

// NewRecent returns an empty part whose first series will be next.
func NewRecent(next ID) *Recent { return &Recent{base: next, signed: next} }

// inheritedSignatures is a quarter of an hour's new series, in a large shard that replaces half of its series each day.
const inheritedSignatures = 2048

// After gives an empty part that nobody reads yet the last signatures of the part before it. So a selection that
// is renewed every minute need not search the segment that those series are written to.
func (r *Recent) After(before *Recent) {
	all := before.signedSoFar()
	if before.signed+ID(len(all)) == r.base {
		r.signatures = slices.Clone(all[max(len(all)-inheritedSignatures, 0):])
		r.signed = r.base - ID(len(r.signatures))
	}
}

func (r *Recent) signedSoFar() []Signature {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.signatures
}

// Skip passes over the series from one id up to another that are known to lack some wanted label. It returns the id at which it stops.
func (r *Recent) Skip(wanted Signature, from, to ID) ID {
	if from >= r.signed {
		all := r.signedSoFar()
		for to = min(to, r.signed+ID(len(all))); from < to && !all[from-r.signed].covers(wanted); {
			from++
		}
	}
	return from
}

// Add copies a valid key that has some digest, and gives it the next id.
func (r *Recent) Add(key []byte, digest Digest) ID {
	signature := r.writer.add(alias(key))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.keys = r.writer.keyList
	r.digests.add(digest)
	r.signatures = append(doubled(r.signatures, 1), signature)
	return r.base + ID(r.keys.len()-1)
}

func (r *Recent) snapshot() keyList {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.keys
}

func (r *Recent) Len() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.keys.len()
}

// Bytes bounds the memory of the series so far, with what sorted returns for them. Only the writer may call it.
func (r *Recent) Bytes() int {
	const seriesBytes = 2*20 + 4*8 + 2*16 + 8 // its digest, that one's slots, its signature and its hash
	return r.writer.bytes() + seriesBytes*r.writer.len()
}

// sorted returns the tables that a merge reads, or nil if there is no series.
func (r *Recent) sorted() *tables {
	r.mu.RLock()
	keys, digests := r.keys, r.digests.list
	r.mu.RUnlock()
	if keys.len() == 0 {
		return nil
	}
	ids := make([]ID, keys.len())
	for i := range ids {
		ids[i] = r.base + ID(i)
	}
	t := keys.sorted(ids)
	t.known = digests
	return t
}

func (r *Recent) first() ID { return r.base }

// Prefetch makes the coming lookups of these digests cheaper.
func (r *Recent) Prefetch(digests []*Digest) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	r.digests.prefetch(digests)
}

func (r *Recent) lookup(d *Digest) (ID, bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	place, ok := r.digests.find(d)
	return r.base + ID(place), ok
}

func (r *Recent) match(dst []ID, ms []*labels.Matcher, in Bounds, account *budget.Account) (_ []ID, err error) {
	var space [8]pattern.Matcher
	keys, matchers, scope := r.snapshot(), space[:0], account.Scope()
	defer scope.Close()
	var wanted Signature
	for _, m := range ms {
		wanted.Require(m)
		matchers = append(matchers, pattern.Matcher{Matcher: m})
		if last := len(matchers) - 1; m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual { // which begins a key, and rules out most
			matchers[0], matchers[last] = matchers[last], matchers[0]
		}
	}
	signatures := r.signedSoFar() // after keys, so that it has all of theirs
	for id := max(in.From, r.base); id < min(in.To, r.base+ID(keys.len())); id++ {
		matches := signatures[id-r.signed].covers(wanted)
		for i := 0; i < len(matchers) && matches; i++ {
			if matches, err = matchers[i].Match(scope, keys.value(int(id-r.base), matchers[i].Name)); err != nil {
				return nil, err
			}
		}
		if matches {
			if dst, err = budget.Grow(account, dst, 1); err != nil {
				return nil, err
			}
			dst = append(dst, id)
		}
	}
	return dst, nil
}

func (r *Recent) appendKey(dst []byte, id ID) []byte {
	keys := r.snapshot()
	for pair := range keys.pairsOf(int(id - r.base)) {
		dst = append(dst, pair...)
	}
	return dst
}

func (r *Recent) label(name string) func(ID) string {
	return func(id ID) string {
		keys := r.snapshot()
		return keys.value(int(id-r.base), name)
	}
}

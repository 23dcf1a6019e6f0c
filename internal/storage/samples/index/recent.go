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
// It is safe for concurrent use.
type Recent struct {
	base   ID
	signed ID // at most base: see After

	mu         sync.RWMutex
	keys       []string    // of base, base+1, ...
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
	r.mu.Lock()
	defer r.mu.Unlock()
	id := r.base + ID(len(r.keys))
	r.keys = append(r.keys, string(key))
	r.digests.add(digest)
	r.signatures = append(r.signatures, signatureOf(key))
	return id
}

func (r *Recent) snapshot() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.keys
}

func (r *Recent) Len() int { return len(r.snapshot()) }

// RecentBytes bounds the memory of a series in a Recent: its key, its signature, its hash, its place in
// the table, and its share of what sorted returns.
func RecentBytes(key []byte) int { return 96 + 3*len(key) }

// batchBytes is the keys that one Builder takes. Its map can be twenty times their size.
const batchBytes = 256 << 10

func (r *Recent) sorted() (batches []*tables) {
	var b Builder
	r.mu.RLock()
	keys, digests, bytes := r.keys, r.digests.list, 0
	r.mu.RUnlock()
	for i, key := range keys {
		b.add(r.base+ID(i), key)
		if bytes += len(key); bytes >= batchBytes || i+1 == len(keys) {
			t := b.finish()
			t.known = digests[i+1-len(t.ids) : i+1]
			batches, bytes = append(batches, t), 0
		}
	}
	return batches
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
	for id := max(in.From, r.base); id < min(in.To, r.base+ID(len(keys))); id++ {
		matches := signatures[id-r.signed].covers(wanted)
		for i := 0; i < len(matchers) && matches; i++ {
			if matches, err = matchers[i].Match(scope, keyValue(keys[id-r.base], matchers[i].Name)); err != nil {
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

func (r *Recent) key(id ID) string {
	if keys := r.snapshot(); int(id-r.base) < len(keys) {
		return keys[id-r.base]
	}
	return ""
}

func (r *Recent) appendKey(dst []byte, id ID) []byte { return append(dst, r.key(id)...) }

func (r *Recent) label(name string) func(ID) string {
	return func(id ID) string { return keyValue(r.key(id), name) }
}

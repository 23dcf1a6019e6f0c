package eval

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// recent keeps the values that were used last, up to a number of bytes. It is safe for concurrent use.
type recent[K comparable, V any] struct {
	mu           sync.Mutex
	lru          *simplelru.LRU[K, sized[V]]
	bytes, limit int64
}

type sized[V any] struct {
	value V
	bytes int64
}

func newRecent[K comparable, V any](limit int64) *recent[K, V] {
	r := &recent[K, V]{limit: limit}
	r.lru, _ = simplelru.NewLRU(math.MaxInt, func(_ K, s sized[V]) { r.bytes -= s.bytes })
	return r
}

func (r *recent[K, V]) get(key K) (value V, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, ok := r.lru.Get(key)
	return s.value, ok
}

// put keeps a value of the given size, in place of any other.
func (r *recent[K, V]) put(key K, value V, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	old, _ := r.lru.Peek(key)
	r.lru.Add(key, sized[V]{value, bytes})
	for r.bytes += bytes - old.bytes; r.bytes > r.limit; {
		r.lru.RemoveOldest()
	}
}

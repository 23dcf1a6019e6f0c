package eval

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// An lru keeps the values that were used last, up to a number of bytes. It is safe for concurrent use.
type lru[K comparable, V any] struct {
	mu           sync.Mutex
	entries      *simplelru.LRU[K, sized[V]]
	bytes, limit int64
}

type sized[V any] struct {
	value V
	bytes int64
}

func newLRU[K comparable, V any](limit int64) *lru[K, V] {
	c := &lru[K, V]{limit: limit}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, s sized[V]) { c.bytes -= s.bytes })
	return c
}

func (c *lru[K, V]) get(key K) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, ok := c.entries.Get(key)
	return s.value, ok
}

// put keeps a value of the given size, in place of any other.
func (c *lru[K, V]) put(key K, value V, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, _ := c.entries.Peek(key)
	c.entries.Add(key, sized[V]{value, bytes})
	for c.bytes += bytes - old.bytes; c.bytes > c.limit; {
		c.entries.RemoveOldest()
	}
}

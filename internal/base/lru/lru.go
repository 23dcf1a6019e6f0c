// Package lru keeps the values that were used last, up to a number of bytes.
package lru

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mu           sync.Mutex
	entries      *simplelru.LRU[K, sized[V]]
	bytes, limit int64
}

type sized[V any] struct {
	value V
	bytes int64
}

// New returns a cache that holds up to limit bytes.
func New[K comparable, V any](limit int64) *Cache[K, V] {
	c := &Cache[K, V]{limit: limit}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, s sized[V]) { c.bytes -= s.bytes })
	return c
}

// Get counts as a use.
func (c *Cache[K, V]) Get(key K) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, ok := c.entries.Get(key)
	return s.value, ok
}

// Put keeps a value of the given size, in place of any other.
func (c *Cache[K, V]) Put(key K, value V, bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, _ := c.entries.Peek(key)
	c.entries.Add(key, sized[V]{value, bytes})
	for c.bytes += bytes - old.bytes; c.bytes > c.limit; {
		c.entries.RemoveOldest()
	}
}

// Bytes returns the size of all that is kept.
func (c *Cache[K, V]) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}

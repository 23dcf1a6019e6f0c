package index

import (
	"sync"
	"sync/atomic"
	"time"
)

// A Cache keeps tables that are derived from verified bytes of immutable files, and that make reading those
// quicker. A table is made only once going without it has cost as much as making it does. So however
// small the cache is, reads take at most about twice what they would without one.
//
// It is safe for concurrent use. A nil Cache keeps nothing.
type Cache struct {
	limit int64
	grown func()
	bytes atomic.Int64
	// making is the size of the tables that are being made.
	making atomic.Int64

	mu      sync.RWMutex
	entries map[CacheKey]*cacheEntry
	swept   time.Time
}

// A CacheKey names a table.
type CacheKey struct {
	kind     tableKind
	Source   uint64 // what it is derived from; unique in the process
	From, To int64  // which part of that
}

type tableKind uint64

const (
	setTable tableKind = iota
	codesTable
	dictionaryTable
	literalsTable
	hashesTable
	groupsTable
)

func (s *Segment) cacheKey(kind tableKind, c column) CacheKey {
	return CacheKey{kind, s.Serial(), int64(c.lo), int64(c.hi)}
}

type cacheEntry struct {
	table atomic.Value // empty until it has been made
	lost  atomic.Int64 // the time that going without it has cost
	used  atomic.Bool  // since the last sweep
	bytes int64
}

const (
	cacheEntryBytes = 160
	// largestShare is the part of a cache that one table may take, and also all that are being made.
	largestShare = 8
	// sweepEvery is how long an unused table is kept at least. Rules come round once a minute.
	sweepEvery = 90 * time.Second
)

// NewCache returns a cache of up to limit bytes. It calls grown, under no lock, when it has added a table.
func NewCache(limit int64, grown func()) *Cache {
	return &Cache{limit: limit, grown: grown, entries: map[CacheKey]*cacheEntry{}}
}

// Bytes returns the memory that the cache takes.
func (c *Cache) Bytes() int64 { return c.bytes.Load() }

// A Need describes a table that a read could use.
type Need struct {
	Key     CacheKey
	Bytes   int64         // at most
	Making  time.Duration // about
	Without time.Duration // about how much longer this read takes without it
}

// Fetch returns a table, or nil if the read should go without it. build returns the table and its size, or nil if it cannot make it now.
func Fetch[T any](c *Cache, need Need, build func() (*T, int64)) *T {
	if c == nil || need.Bytes > c.limit/largestShare {
		return nil
	}
	e := c.entry(need.Key)
	if table, ok := e.table.Load().(*T); ok {
		return table
	}
	lost := e.lost.Add(int64(need.Without))
	if lost < int64(need.Making) || !e.lost.CompareAndSwap(lost, 0) {
		return nil
	}
	defer c.making.Add(-need.Bytes)
	if c.making.Add(need.Bytes) > c.limit/largestShare {
		return nil
	}
	table, bytes := build()
	if table == nil {
		return nil
	}
	made := &cacheEntry{bytes: cacheEntryBytes + bytes}
	made.table.Store(table)
	c.put(need.Key, made)
	c.grown()
	return table
}

func (c *Cache) entry(key CacheKey) *cacheEntry {
	c.mu.RLock()
	e := c.entries[key]
	c.mu.RUnlock()
	if e == nil {
		e = &cacheEntry{bytes: cacheEntryBytes}
		c.put(key, e)
	} else if !e.used.Load() {
		e.used.Store(true)
	}
	return e
}

// put drops what has not been used lately, such as the tables of files that are gone, and then evicts at random.
func (c *Cache) put(key CacheKey, e *cacheEntry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); now.Sub(c.swept) > sweepEvery {
		c.swept = now
		for other, e := range c.entries {
			if !e.used.Swap(false) {
				c.remove(other)
			}
		}
	}
	c.remove(key)
	for other := range c.entries {
		if c.Bytes()+e.bytes <= c.limit {
			break
		}
		c.remove(other)
	}
	e.used.Store(true)
	c.entries[key] = e
	c.bytes.Add(e.bytes)
}

func (c *Cache) remove(key CacheKey) {
	if e := c.entries[key]; e != nil {
		c.bytes.Add(-e.bytes)
		delete(c.entries, key)
	}
}

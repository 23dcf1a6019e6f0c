// Package budget keeps a node inside its memory.
//
// Whatever grows with the data or the query is reserved before it is
// allocated. A request that is too large by itself fails for good; one that
// only finds the pool taken by others may be sent again.
package budget

import (
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/fanoutdb/fanout/internal/failure"
)

// A Pool is the memory that one node shares among its requests.
type Pool struct {
	node string
	size int64
	used atomic.Int64
}

// NewPool returns a pool of size bytes. Refusals name the node.
func NewPool(node string, size int64) *Pool { return &Pool{node: node, size: size} }

func (p *Pool) Size() int64 { return p.size }
func (p *Pool) Used() int64 { return p.used.Load() }

// Open starts an account that may hold limit bytes, or the whole pool if limit
// is 0. A nil pool gives a nil account.
func (p *Pool) Open(limit int64) *Account {
	if p == nil {
		return nil
	}
	if limit <= 0 || limit > p.size {
		limit = p.size
	}
	return &Account{pool: p, limit: limit}
}

// An Account is one request's share of a pool. It is safe for concurrent use,
// and a nil account has no limit.
type Account struct {
	pool  *Pool
	limit int64
	used  atomic.Int64
}

// Reserve takes n more bytes, or takes nothing and says why.
func (a *Account) Reserve(n int64) error {
	if a == nil {
		return nil
	}
	if need := a.used.Add(n); need > a.limit {
		a.used.Add(-n)
		return failure.New(failure.Execution,
			"query needs at least %s of memory, but %s allows %s: select fewer series or steps, or raise --memory-limit",
			humanize.IBytes(uint64(need)), a.pool.node, humanize.IBytes(uint64(a.limit)))
	}
	if a.pool.used.Add(n) > a.pool.size {
		a.Release(n)
		return failure.New(failure.Busy,
			"other requests hold the memory of %s: try again, or raise --memory-limit", a.pool.node)
	}
	return nil
}

// Release gives back n bytes that Reserve took.
func (a *Account) Release(n int64) {
	if a != nil {
		a.used.Add(-n)
		a.pool.used.Add(-n)
	}
}

// Close gives back everything. Nothing may use the account afterwards.
func (a *Account) Close() {
	if a != nil {
		a.pool.used.Add(-a.used.Swap(0))
	}
}

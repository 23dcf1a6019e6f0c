package running

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A List has the queries that one node is working on. It is safe for concurrent use, and its zero value is empty.
type List struct {
	mu      sync.Mutex
	lastID  uint64
	queries map[uint64]*Query
}

// An Entry is a query as it was when it was listed.
type Entry struct {
	Description
	ID    uint64 // unique on its node until that restarts
	Began time.Time
	// Background says that its request has ended, and its computation goes on for the cache.
	Background bool
}

// Begin lists a query, and returns the context for its request. The caller must call q.Leave.
func (l *List) Begin(ctx context.Context, q *Query, d Description) context.Context {
	ctx, q.cancelRequest = context.WithCancelCause(ctx)
	q.list, q.Description, q.began = l, d, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queries == nil {
		l.queries = map[uint64]*Query{}
	}
	l.lastID++
	q.id = l.lastID
	if !d.Tenants.IsZero() { // A sequence would tell how many queries the others have sent.
		q.id = rand.Uint64N(1 << 53)
	}
	l.queries[q.id] = q
	return ctx
}

func (l *List) remove(q *Query) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.queries, q.id)
}

// Len counts the queries of all tenants.
func (l *List) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.queries)
}

// Of returns the queries of some tenants, the oldest first.
func (l *List) Of(tenants tenant.Scope) []Entry {
	return slices.DeleteFunc(l.All(), func(e Entry) bool { return !tenants.Includes(e.Tenants.String()) })
}

// All returns those of every tenant, the oldest first.
func (l *List) All() (entries []Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, q := range l.queries {
		q.mu.Lock()
		entries = append(entries, Entry{q.Description, q.id, q.began, q.phase != asked})
		q.mu.Unlock()
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(a.Began.Compare(b.Began), cmp.Compare(a.ID, b.ID)) })
	return entries
}

// Cancel cancels a query of some tenants, and reports whether it has found one with that id.
func (l *List) Cancel(id uint64, tenants tenant.Scope) bool {
	l.mu.Lock()
	q := l.queries[id]
	l.mu.Unlock()
	if q == nil || !tenants.Includes(q.Tenants.String()) {
		return false
	}
	q.Cancel()
	return true
}

package api

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

// A RunningQuery is one element of /api/v1/queries.
type RunningQuery struct {
	ID      uint64  `json:"id"` // unique on its node until that restarts
	Path    string  `json:"path"`
	Query   string  `json:"query"`
	Client  string  `json:"client"`
	Tenant  string  `json:"tenant,omitempty"` // or several, as a|b
	Seconds float64 `json:"seconds"`          // since it began

	began  time.Time
	cancel context.CancelCauseFunc
}

// running holds the reads that a node is working on.
type running struct {
	mu      sync.Mutex
	lastID  uint64
	queries map[uint64]RunningQuery
}

func (r *running) add(c *call, text string, began time.Time, cancel context.CancelCauseFunc) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.queries == nil {
		r.queries = map[uint64]RunningQuery{}
	}
	r.lastID++
	id := r.lastID
	if !c.tenants.IsZero() { // A sequence would tell how many queries the others have sent.
		id = rand.Uint64N(1 << 53)
	}
	r.queries[id] = RunningQuery{ID: id, Tenant: c.tenants.String(), Path: c.URL.Path, Query: abridge(text), Client: c.RemoteAddr, began: began, cancel: cancel}
	return id
}

func (r *running) remove(id uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.queries, id)
}

func (r *running) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.queries)
}

// list returns those of some tenants, the oldest first.
func (r *running) list(of tenant.Scope) []RunningQuery {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := make([]RunningQuery, 0, len(r.queries))
	for _, q := range r.queries {
		if of.Includes(q.Tenant) {
			q.Seconds = time.Since(q.began).Seconds()
			all = append(all, q)
		}
	}
	slices.SortFunc(all, func(a, b RunningQuery) int { return cmp.Or(a.began.Compare(b.began), cmp.Compare(a.ID, b.ID)) })
	return all
}

func (r *running) cancel(id uint64, of tenant.Scope) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	q, ok := r.queries[id]
	if ok = ok && of.Includes(q.Tenant); ok {
		q.cancel(cache.ErrUnwanted)
	}
	return ok
}

func (s *server) listQueries(c *call) error { return c.replyWith(s.running.list(c.tenants)) }

func (s *server) cancelQuery(w http.ResponseWriter, r *http.Request) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	tenants, unknown := s.tenantsOf(r)
	if err != nil || unknown != nil || !s.running.cancel(id, tenants) {
		writeError(w, http.StatusNotFound, "not_found", s.Name+" is not running a query with that id: it may have ended, or be on another query node")
		return
	}
	s.Logger.Info("cancelled a query", "id", id, "client", r.RemoteAddr)
	w.WriteHeader(http.StatusNoContent)
}

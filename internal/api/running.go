package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/query/cache"
)

// A RunningQuery is one element of /api/v1/queries.
type RunningQuery struct {
	ID      uint64  `json:"id"` // unique on its node until that restarts
	Path    string  `json:"path"`
	Query   string  `json:"query"`
	Client  string  `json:"client"`
	Seconds float64 `json:"seconds"` // since it began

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
	r.queries[r.lastID] = RunningQuery{ID: r.lastID, Path: c.URL.Path, Query: abridge(text), Client: c.RemoteAddr, began: began, cancel: cancel}
	return r.lastID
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

// list returns the oldest first.
func (r *running) list() []RunningQuery {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := make([]RunningQuery, 0, len(r.queries))
	for _, q := range r.queries {
		q.Seconds = time.Since(q.began).Seconds()
		all = append(all, q)
	}
	slices.SortFunc(all, func(a, b RunningQuery) int { return cmp.Compare(a.ID, b.ID) })
	return all
}

func (r *running) cancel(id uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	q, ok := r.queries[id]
	if ok {
		q.cancel(cache.ErrUnwanted)
	}
	return ok
}

func (s *server) listQueries(c *call) error { return c.replyWith(s.running.list()) }

func (s *server) cancelQuery(w http.ResponseWriter, r *http.Request) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil || !s.running.cancel(id) {
		writeError(w, http.StatusNotFound, "not_found", s.Name+" is not running a query with that id: it may have ended, or be on another query node")
		return
	}
	s.Logger.Info("cancelled a query", "id", id, "client", r.RemoteAddr)
	w.WriteHeader(http.StatusNoContent)
}

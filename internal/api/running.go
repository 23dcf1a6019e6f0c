package api

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// read runs work that goes to the stores, within the request's timeout and its tenants' limits. All of that work must be
// for c.payer. It is listed at /api/v1/queries for as long as any of it goes on, and is charged and logged after that.
func (s *server) read(c *call, text string, work func(context.Context) (query.Stats, error)) (err error) {
	timeout := min(s.Timeout, c.timeout())
	if c.err != nil {
		return c.err
	}
	if err := s.checkOverrides(c, overrides.Read{}); err != nil {
		return err
	}
	ctx, stop := context.WithTimeout(s.list(c, text), timeout)
	defer stop()
	c.deadline, _ = ctx.Deadline()
	c.body.Deadline = c.deadline

	var stats query.Stats
	var endRead func()
	began := time.Now()
	defer func() { c.payer.Leave(endRead, s.settlement(c, time.Since(began), stats.CachedSteps, err)) }()
	if !c.tenants.IsZero() {
		read, err := s.Tenants.BeginRead(ctx, c.tenants)
		if err != nil {
			return s.wordFailure(c, began, timeout, err)
		}
		endRead = read.End
		defer func() { read.Answered(stats) }()
	}
	if stats, err = work(ctx); err != nil {
		return s.wordFailure(c, began, timeout, err)
	}
	if endRead != nil { // What an answer leaves behind is the cache's own small work, which must not refuse the next request.
		endRead()
		endRead = nil
	}
	return s.checkTenant(c.Request, false) // Another may have claimed the cluster since the read was let in.
}

const dashboardHeader = "X-Dashboard-Uid"

// list begins c.payer, and returns the context that ends if an operator cancels it.
func (s *server) list(c *call, text string) context.Context {
	asker := running.Asker{ // The dashboard and the panel are in headers that Grafana sends.
		Client: c.client, Dashboard: nameIn(c.Header, dashboardHeader), DashboardTitle: nameIn(c.Header, "X-Dashboard-Title"),
		Panel: nameIn(c.Header, "X-Panel-Id"), PanelTitle: nameIn(c.Header, "X-Panel-Title"),
	}
	return s.Query.Running.Begin(c.Context(), c.payer, running.Description{Tenants: c.tenants, Asker: asker, Address: c.RemoteAddr, Path: c.URL.Path, Text: abridge(text)})
}

// wordFailure returns what to tell the client of a read that has failed with err.
func (s *server) wordFailure(c *call, began time.Time, timeout time.Duration, err error) error {
	switch {
	case c.payer.Cancelled():
		return running.ErrCancelled
	case failure.KindOf(err) != failure.Timeout:
		return err
	case s.Query.Overloaded(began):
		return failure.New(failure.Shed, "the cluster is too busy to answer this query within %s: try again", timeout)
	}
	return failure.New(failure.Timeout, "query timed out after %s: select less, or raise the timeout parameter or --query-timeout", timeout)
}

// settlement returns what charges for a read, and logs it if it was slow. Its client has waited for some time, and got err.
func (s *server) settlement(c *call, waited time.Duration, cachedSteps int64, err error) func(worked time.Duration) {
	q, start, end, step := c.payer, c.Form.Get("start"), c.Form.Get("end"), c.Form.Get("step")
	return func(worked time.Duration) {
		cost := q.TakeCost()
		s.charge(q.Description, 1, cost)
		if s.SlowQuery == 0 || worked < s.SlowQuery {
			return
		}
		log := s.Logger
		if !q.Tenants.IsZero() {
			log = log.With("tenant", abridge(q.Tenants.String()))
		}
		log.Warn("slow query", "seconds", waited.Seconds(), "workedSeconds", worked.Seconds(), "path", q.Path, "query", q.Text,
			"start", start, "end", end, "step", step, "client", q.Address, "user", q.Client,
			"series", cost.Series, "cpuSeconds", cost.CPU.Seconds(), "networkBytes", cost.NetworkBytes, "hedges", cost.Hedges, "cachedSteps", cachedSteps, "err", err)
	}
}

// charge adds the cost of so many requests to their tenants' usage, and to the lists of costs.
func (s *server) charge(d running.Description, requests int64, cost running.Cost) {
	if cost.CPU == 0 {
		return
	}
	if !d.Tenants.IsZero() && s.Tenants != nil {
		s.Tenants.Charge(d.Tenants, cost.CPU)
	}
	s.costs.note(s.Now(), d.Asker, cmp.Or(d.Text, d.Path), Cost{Requests: requests, CPUSeconds: cost.CPU.Seconds(), Tenant: d.Tenants.String()})
}

// A RunningQuery is one element of /api/v1/queries.
type RunningQuery struct {
	ID      uint64  `json:"id"` // unique on its node until that restarts
	Path    string  `json:"path"`
	Query   string  `json:"query"`
	Client  string  `json:"client"`           // its address, or the query node that asks for it
	User    string  `json:"user"`             // the name under which it gets its share, and is charged
	Tenant  string  `json:"tenant,omitempty"` // or several, as a|b
	Seconds float64 `json:"seconds"`          // since it began
	// Background says that its request has ended, and its computation goes on for the cache.
	Background bool `json:"background,omitempty"`
}

func (s *server) listQueries(c *call) error {
	all := []RunningQuery{}
	for _, q := range s.Query.Running.Of(c.tenants) {
		all = append(all, RunningQuery{
			ID: q.ID, Path: q.Path, Query: abridge(q.Text), Client: q.Address, User: q.Client, Tenant: q.Tenants.String(),
			Seconds: time.Since(q.Began).Seconds(), Background: q.Background,
		})
	}
	return c.replyWith(all)
}

func (s *server) cancelQuery(w http.ResponseWriter, r *http.Request) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	tenants, unknown := s.tenantsOf(r)
	if err != nil || unknown != nil || !s.Query.Running.Cancel(id, tenants) {
		writeError(w, http.StatusNotFound, "not_found", s.Name+" is not running a query with that id: it may have ended, or be on another query node")
		return
	}
	s.logChange(r, "cancelled a query", "id", id)
	w.WriteHeader(http.StatusNoContent)
}

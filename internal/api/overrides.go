package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

func (s *server) overridesRoutes() {
	s.handle(Operators, administering, "/runtime_config", s.runtimeConfig, http.MethodGet)
	s.handle(OneTenant, reading, "/api/v1/user_limits", s.userLimits, http.MethodGet)
	s.Overrides.OnChange(s.cancelBlocked)
}

func (s *server) runtimeConfig(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = w.Write(s.Overrides.Text()) // The client has left.
}

// userLimits has no envelope, as in Mimir.
func (s *server) userLimits(w http.ResponseWriter, r *http.Request) {
	one, err := s.tenantsOf(r)
	known := s.Query.Settings()
	if err == nil && known.Version == 0 {
		err = failure.New(failure.Unavailable, "%s has not heard the cluster's settings from any store yet", s.Name)
	}
	if err != nil {
		writeFailure(w, err)
		return
	}
	var limits settings.Limits
	if s.Tenants != nil {
		limits = s.Tenants.Limits().Of(one.String())
	}
	keep := known.Retentions.Policy().OfTenant(cmp.Or(one.String(), known.Heir()), known.Retention)
	w.Header().Set("Content-Type", "application/json")
	_ = json.MarshalWrite(w, s.Overrides.Of(one).InForce(limits, keep, s.Pool.Limits), json.Deterministic(true)) // The client has left.
}

// checkOverrides returns why a call's tenants may not make a read, or nil. It comes before any cache.
func (s *server) checkOverrides(c *call, r overrides.Read) error {
	if s.Overrides == nil {
		return nil
	}
	r.Dashboard = nameIn(c.Header, dashboardHeader)
	err := s.Overrides.Refusal(c.tenants, r)
	if err != nil && s.Tenants != nil {
		s.Tenants.NoteBlocked(c.tenants)
	}
	return err
}

// cancelBlocked ends the reads that new overrides block. They could otherwise go on for the cache until their timeout.
func (s *server) cancelBlocked(o *overrides.Overrides) {
	for _, q := range s.Query.Running.All() {
		read := overrides.Read{Dashboard: q.Dashboard}
		if path := strings.TrimSuffix(q.Path, "/"); strings.HasSuffix(path, "/query") || strings.HasSuffix(path, "/query_range") {
			read.Query = q.Text
		}
		names := q.Tenants.Names()
		if s.Tenants == nil {
			names = []string{s.Query.Settings().Heir()}
		}
		blocks := func(name string) bool { return errors.Is(o.Of(name).Refusal(read), overrides.ErrBlocked) }
		if slices.ContainsFunc(names, blocks) && s.Query.Running.Cancel(q.ID, q.Tenants) {
			s.Logger.Info("cancelled a query that the overrides now block", "tenant", strings.Join(names, "|"), "query", q.Text)
		}
	}
}

package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fanoutdb/fanout/internal/api/tenancy"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/query"
)

// Without --tenants, a cluster holds one set of series, so it must never serve two tenants. The first tenant that
// writes is recorded in the cluster's settings, and every node refuses any other.
// Until then, a tenant sees series only if an operator's flag or an import says that they are its own.

// FirstTenant is the value of Access.SingleTenant that accepts whichever tenant writes first.
const FirstTenant = "*"

// claimTimeout outlasts an election.
const claimTimeout = 8 * time.Second

// tenantOf returns the tenant that a request names, or "".
func tenantOf(header http.Header) (string, error) {
	tenant, err := tenancy.NamedBy(header)
	if err != nil || tenant == "" {
		return "", err
	}
	return settings.ParseTenant(tenant)
}

// checkTenant refuses a request that names any tenant but the cluster's.
func (s *server) checkTenant(r *http.Request, writes bool) error {
	if s.Tenants != nil {
		return nil
	}
	tenant, err := tenantOf(r.Header)
	switch accepted := s.Access.SingleTenant; {
	case err != nil:
		return failure.New(failure.BadData, "a request may name only the one tenant of --single-tenant: %w", err)
	case tenant == "":
		return nil
	case accepted == "":
		return failure.New(failure.BadData, "a header names the tenant %q, but without --tenants Fanout keeps all series together, and would mix this tenant's with any other's: "+
			"drop the header or, if there is only one tenant, start the query nodes with --single-tenant=%[1]s", tenant)
	case accepted != FirstTenant && accepted != tenant:
		return failure.New(failure.BadData, "a header names the tenant %q, but this node has --single-tenant=%s: several tenants need --tenants", tenant, accepted)
	}
	owner := s.knownOwner()
	if owner == "" {
		if err := s.vet(r.Context(), tenant, writes); err != nil {
			return err
		}
	}
	switch {
	case owner != "":
	case s.Access.SingleTenant == FirstTenant:
		owner, err = s.findOwner(r.Context(), tenant, writes)
	case writes:
		owner, err = s.claim(tenant)
	}
	if err == nil && owner != "" && owner != tenant {
		return failure.New(failure.BadData, "a header names the tenant %q, but this cluster holds the series of another: several tenants need --tenants. "+
			"If the tenant has been renamed, run `fanout settings --single-tenant=%[1]s`", tenant)
	}
	return err
}

// tenantClaims lets concurrent requests share one claim, and keeps its result until the stores' reports have it too.
type tenantClaims struct {
	flight  singleflight.Group
	decided atomic.Pointer[settings.Settings]
	vetted  atomic.Value // the name that last passed vet
	// recording is set while recordTenants is at work.
	recording atomic.Bool
}

// recordTenants has the settings say that the cluster has tenants, in the background. If that fails, the next write tries again.
func (s *server) recordTenants() {
	if s.Query.Settings().HasTenants || !s.claims.recording.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.claims.recording.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), claimTimeout)
		defer cancel()
		_ = s.Admin.RecordTenants(ctx, s.Query.Watcher)
	}()
}

// vet is checkHeir for a cluster that has recorded no tenant, since it may have run with --tenants. That
// state can last, so a reader is checked only once. A writer is about to end it.
func (s *server) vet(ctx context.Context, tenant string, writes bool) error {
	if !writes && s.claims.vetted.Load() == tenant {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), claimTimeout) // as in lookUpOne
	defer cancel()
	err := s.checkHeir(ctx, tenant)
	if err == nil {
		s.claims.vetted.Store(tenant)
	}
	return err
}

// knownOwner returns the cluster's tenant, or "" if this node has heard of none.
func (s *server) knownOwner() string {
	if owner := s.Query.Settings().Tenant; owner != "" {
		s.claims.decided.Store(nil)
		return owner
	}
	if decided := s.claims.decided.Load(); decided != nil {
		return decided.Tenant
	}
	return ""
}

// claim asks the stores for the cluster's tenant. A cluster that has none is given to candidate, unless that is empty.
func (s *server) claim(candidate string) (string, error) {
	owner, err, _ := s.claims.flight.Do(candidate, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), claimTimeout)
		defer cancel()
		var files settings.Files
		if candidate != "" && candidate != s.Query.Settings().Heir() {
			files = s.surveyFiles(ctx, candidate)
		}
		decided, err := s.Admin.ClaimTenant(ctx, s.Query.Watcher, candidate, files)
		if err == nil && decided.Tenant != "" {
			s.claims.decided.Store(&decided)
			s.Logger.Info("the cluster belongs to one tenant, and refuses all others", "tenant", decided.Tenant)
		}
		return decided.Tenant, err
	})
	return owner.(string), err
}

// surveyFiles asks what the query nodes' overrides say. next is the name that the heir is about to get, or "".
func (s *server) surveyFiles(ctx context.Context, next string) settings.Files {
	files := s.Overrides.Survey(ctx, s.Query, next)
	if heir := s.Query.Settings().Heir(); next != heir && files.Longest[next] > 0 {
		own, parseErr := tenant.Parse(heir, heir)
		series, err := s.Query.CountSeries(ctx, query.Options{Tenants: own, Strong: true}, minTime, maxTime)
		files.HeirHasSeries = series > 0 || err != nil || parseErr != nil
	}
	return files
}

package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/api/response"
	"github.com/fanoutdb/fanout/internal/api/tenancy"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
	"github.com/fanoutdb/fanout/internal/query"
)

// An Audience says whose a route is, in a cluster with tenants.
type Audience string

const (
	// Tenants must be named, and the route has only their data.
	Tenants Audience = "tenants"
	// OneTenant is Tenants, for a route that takes only one.
	OneTenant Audience = "one tenant"
	// Anybody may ask, with or without a tenant. One that names a tenant learns nothing of the others.
	Anybody Audience = "anybody"
	// Operators name no tenant. So a proxy that sets the header keeps its clients out.
	Operators Audience = "operators"
)

// checkAudience returns why a request may not use a route, with the status for that.
func (s *server) checkAudience(audience Audience, r *http.Request) (status int, err error) {
	scope, err := s.Tenants.ScopeOf(r.Header)
	if audience == OneTenant {
		scope, err = s.Tenants.SenderOf(r)
	}
	switch unnamed := errors.Is(err, tenancy.ErrNoTenant); {
	case audience == Operators:
		return http.StatusForbidden, s.Access.checkOperator(r)
	case unnamed && audience == Anybody && s.Access.checkOperator(r) == nil:
		return 0, nil
	case unnamed:
		return http.StatusUnauthorized, err
	case err != nil:
		return statuses[failure.KindOf(err)].code, err
	}
	return http.StatusForbidden, s.Access.checkTenants(r, scope)
}

// forAudience serves h to the requests that name the tenants which its route asks for, and may.
func (s *server) forAudience(audience Audience, needs permission, h http.HandlerFunc) http.HandlerFunc {
	if s.Tenants == nil {
		return h
	}
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Add("Vary", tenant.Header)
		status, err := s.checkAudience(audience, r)
		if needs != writing && status == http.StatusServiceUnavailable { // The settings are unknown, so some shard has not been heard.
			if _, err = s.Query.CouldCover(r.Context()); err == nil {
				status, err = s.checkAudience(audience, r)
			}
		}
		switch {
		case err == nil:
			if audience == OneTenant && r.Method != http.MethodGet {
				s.recordTenants()
			}
			h(w, r)
		case needs == writing && status == http.StatusServiceUnavailable:
			s.Query.TurnedAway()
			turnaway.Reply(w, r, status, err.Error())
		case needs == writing:
			s.TurnedAway.RefuseWith(w, r, turnaway.Tenant, status, err.Error())
		case status == http.StatusUnauthorized || status == http.StatusForbidden:
			writeError(w, status, strings.ToLower(http.StatusText(status)), err.Error())
		default:
			writeFailure(w, err)
		}
	}
}

// tenantsOf returns the tenants of a request that forAudience has let in. An operator's has the zero Scope.
func (s *server) tenantsOf(r *http.Request) (tenant.Scope, error) {
	if s.Tenants == nil {
		return tenant.Scope{}, nil
	}
	scope, err := s.Tenants.ScopeOf(r.Header)
	if errors.Is(err, tenancy.ErrNoTenant) {
		return scope, nil
	}
	return scope, err
}

// checkHeir refuses to give the series that are stored under no name to a tenant that has some under its own, or rule groups.
// It would see another's, and its own would be out of reach.
func (s *server) checkHeir(ctx context.Context, name string) error {
	named, err := tenant.Parse(name, "")
	if err != nil { // Nothing is stored under such a name.
		return nil
	}
	refuse := func(what string) error {
		return failure.New(failure.BadData, "the tenant %q has %s of its own, which need --tenants, so it cannot also be given those that are stored under no name", named, what)
	}
	series, err := s.Query.CountSeries(ctx, query.Options{Tenants: named, Strong: true}, minTime, maxTime)
	if series > 0 {
		return refuse("series")
	}
	if err != nil || !s.Query.Settings().StoresRules {
		return err
	}
	groups, err := s.Rules.StoredGroups(ctx, named)
	if len(groups) > 0 {
		return refuse("rule groups")
	}
	return err
}

// AnyTenant is the binding of a user who may name every tenant, as a proxy in front of them all must.
const AnyTenant = "*"

// Bind reads a value of --tenant-users, such as alice=team-a|team-b.
func (u *Users) Bind(text string) error {
	i := strings.LastIndex(text, "=")
	if i <= 0 {
		return fmt.Errorf("%.200q is not a user and its tenants, such as 'alice=team-a|team-b'", text)
	}
	if u.Bindings == nil {
		u.Bindings = map[string][]string{}
	}
	for name := range strings.SplitSeq(text[i+1:], "|") {
		if _, err := tenant.ParseName(name); err != nil {
			return err
		}
		u.Bindings[text[:i]] = append(u.Bindings[text[:i]], name)
	}
	return nil
}

// isUnbound reports whether a user may name any tenant. Once some users are bound, one that was forgotten may name none.
func (u Users) isUnbound(user string) bool {
	own, bound := u.Bindings[user]
	if u.listed {
		return slices.Contains(own, AnyTenant) || len(u.Bindings) == 0 && !u.HasTenants
	}
	return len(u.Bindings) == 0 || slices.Contains(own, AnyTenant) || !bound && slices.Contains(u.Admins, user)
}

// bindingsDo is the subject and the verb of a sentence about the bindings.
func (u Users) bindingsDo() string {
	if u.listed {
		return "--" + UsersFlag + " does"
	}
	return "--tenant-users do"
}

func (u Users) checkTenants(r *http.Request, scope tenant.Scope) error {
	u = u.inForce()
	user, _, _ := r.BasicAuth()
	if u.isUnbound(user) {
		return nil
	}
	for one := range scope.Each() {
		if !slices.Contains(u.Bindings[user], one.String()) {
			return fmt.Errorf("this node's %s not give the tenant %q to the user %q", u.bindingsDo(), one, abridge(user))
		}
	}
	return nil
}

// checkOperator returns why a request may not see or change what is common to all tenants, or nil.
func (u Users) checkOperator(r *http.Request) error {
	u = u.inForce()
	if user, _, _ := r.BasicAuth(); !u.isUnbound(user) {
		return fmt.Errorf("this concerns all tenants, and this node's %s not give them all to the user %q", u.bindingsDo(), abridge(user))
	}
	if names, err := tenancy.NamedBy(r.Header); u.HasTenants && (names != "" || err != nil) {
		return errors.New("this concerns all tenants, so the request must name none")
	}
	return nil
}

// flagsOfTenants begin the names of the flags that a tenant is shown. Others may name tenants, users or files.
var flagsOfTenants = []string{"enable-", "ha-", "max-", "otlp.", "query-timeout", "lookback-delta", "client-header", "rule-interval", "rule-query-offset", "tenants"}

func (s *server) flags(c *call) error {
	shown := maps.Clone(s.Flags)
	maps.DeleteFunc(shown, func(name, _ string) bool {
		return !c.tenants.IsZero() && !slices.ContainsFunc(flagsOfTenants, func(start string) bool { return strings.HasPrefix(name, start) })
	})
	return c.replyWith(shown)
}

const methodUsage = "tenants/usage"

// A TenantStatus is one element of /api/v1/status/tenants. Its counters are sums over the query nodes, since each started.
type TenantStatus struct {
	Name           string           `json:"name"`
	ActiveSeries   int64            `json:"activeSeries"`
	Samples        int64            `json:"samples"`
	Queries        int64            `json:"queries"`
	RunningQueries int64            `json:"runningQueries"`
	CPUSeconds     float64          `json:"cpuSeconds"`
	Refusals       map[string]int64 `json:"refusals"` // requests, by the limit that they met
}

func (t *TenantStatus) add(u tenancy.Usage) {
	t.Samples += u.Samples
	t.Queries += u.Queries
	t.RunningQueries += u.Running
	t.CPUSeconds += u.CPUSeconds
	t.Refusals[tenancy.Surge] += u.SurgeRefusals
	t.Refusals[tenancy.Blocked] += u.BlockedReads
	for limit, n := range u.Refusals {
		t.Refusals[settings.Limit(limit).String()] += n
	}
}

// usageOf returns this node's usage by some tenants, or by all for an operator.
func (s *server) usageOf(asker tenant.Scope) []tenancy.Usage {
	if s.Tenants == nil {
		return nil
	}
	return slices.DeleteFunc(s.Tenants.Usage(), func(u tenancy.Usage) bool { return !asker.IsZero() && !asker.Includes(u.Name) })
}

// tenantStatus lists the request's tenants or, for an operator, all that any query node has served.
func (s *server) tenantStatus(c *call) error {
	const longestReply, countsAtOnce = 4 << 20, 8
	lists, warnings, err := gather(s, c, methodUsage, "tenants", longestReply, s.usageOf)
	if err != nil {
		return err
	}
	usages := slices.Concat(lists...)
	for one := range c.tenants.Each() {
		usages = append(usages, tenancy.Usage{Name: one.String()})
	}
	byName, all := map[string]*TenantStatus{}, []*TenantStatus{}
	for _, u := range slices.DeleteFunc(usages, func(u tenancy.Usage) bool { return u.Name == "" }) {
		if byName[u.Name] == nil {
			byName[u.Name] = &TenantStatus{Name: u.Name, Refusals: map[string]int64{}}
			all = append(all, byName[u.Name])
		}
		byName[u.Name].add(u)
	}

	ctx, cancel := context.WithTimeout(c.Context(), s.Timeout)
	defer cancel()
	counts, ctx := errgroup.WithContext(ctx)
	counts.SetLimit(countsAtOnce)
	for _, t := range all {
		counts.Go(func() error {
			one, err := s.Query.Settings().Scope(t.Name)
			if err == nil {
				t.ActiveSeries, err = s.Query.CountSeries(ctx, query.Options{Tenants: one, Client: c.client}, s.Tenants.ActiveFrom(), maxTime)
			}
			return err
		})
	}
	if err := counts.Wait(); err != nil {
		return err
	}
	slices.SortFunc(all, func(a, b *TenantStatus) int {
		return cmp.Or(cmp.Compare(b.ActiveSeries, a.ActiveSeries), cmp.Compare(a.Name, b.Name))
	})
	return c.reply(func(e *response.Encoder) { e.Marshal(all) }, warnings, nil)
}

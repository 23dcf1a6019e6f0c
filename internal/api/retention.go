package api

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// Retentions is the part of Settings that says which series are not kept as long as the cluster's retention says.
type Retentions struct {
	// RetentionFilters has each filter as SELECTOR:DURATION, the longest first. Only operators see them.
	RetentionFilters []string `json:"retentionFilters,omitempty"`
	// TenantRetentions has that of each tenant which has its own.
	TenantRetentions map[string]string `json:"tenantRetentions,omitempty"`
	// LongestRetention is the longest that a series of the tenants who ask may have.
	LongestRetention string `json:"longestRetention,omitempty"`
	// ShortestRetention is the shortest.
	ShortestRetention string `json:"shortestRetention,omitempty"`
}

// retentionsFor returns those that concern some tenants, or all for an operator.
func retentionsFor(asker tenant.Scope, s settings.Settings) (shown Retentions) {
	if !s.Retentions.Differ() {
		return shown
	}
	policy := s.Retentions.Policy()
	var possible []time.Duration
	for _, f := range policy.Filters {
		if asker.IsZero() {
			shown.RetentionFilters = append(shown.RetentionFilters, f.String())
		}
		if asker.IsZero() || slices.ContainsFunc(asker.Names(), f.Concerns) {
			possible = append(possible, f.Keep)
		}
	}
	shown.TenantRetentions = map[string]string{}
	for name, keep := range policy.ByTenant() {
		if asker.IsZero() || asker.Includes(name) {
			shown.TenantRetentions[name] = model.Duration(keep).String()
		}
	}
	names := asker.Names()
	if asker.IsZero() {
		names = []string{s.Heir()}
	}
	for _, name := range names {
		possible = append(possible, policy.OfTenant(name, s.Retention))
	}
	shown.LongestRetention, shown.ShortestRetention = model.Duration(slices.Max(possible)).String(), model.Duration(slices.Min(possible)).String()
	return shown
}

// retentionNotes returns those that concern some tenants, or all for an operator. Only an operator learns of filters and users.
func (s *server) retentionNotes(asker tenant.Scope) (notes []string) {
	for _, n := range s.Admin.Shortenings(s.Query.Watcher) {
		if asker.IsZero() {
			notes = append(notes, n.String())
		} else if n.By = "an operator"; n.Selector == "" && (n.Tenant == "" || asker.Includes(n.Tenant)) {
			notes = append(notes, n.String())
		}
	}
	if asker.IsZero() {
		const mostPending = 30
		pending := s.Overrides.PendingRetentions()
		if len(pending) > mostPending {
			pending = append(pending[:mostPending:mostPending], fmt.Sprintf("/runtime_config lists %d more.", len(pending)-mostPending))
		}
		notes = append(notes, pending...)
	}
	return notes
}

// parseFilters reads the values of the parameter retention.FilterFlag.
func parseFilters(texts []string) (filters []retention.Filter, _ error) {
	given := map[string]time.Duration{}
	for _, text := range texts {
		f, err := retention.ParseFilter(text)
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", retention.FilterFlag, err)
		}
		if keep, again := given[f.Selector]; again && keep != f.Keep {
			return nil, fmt.Errorf("--%s: %s is given more than once, with different durations", retention.FilterFlag, f.Selector)
		}
		given[f.Selector], filters = f.Keep, append(filters, f)
	}
	return filters, nil
}

// checkFilters refuses a new filter that names a replica label. Filters do not see that label, so one that is meant for a standby could expire the leader's samples too.
func (s *server) checkFilters(filters []retention.Filter) error {
	for _, f := range filters {
		for _, pair := range s.Ingest.HALabels() {
			if f.Keep > 0 && f.Names(pair.Replica) {
				return fmt.Errorf("--%s: all senders' copies of a series expire together: leave the replica label %s out of %s", retention.FilterFlag, pair.Replica, f.Selector)
			}
		}
	}
	return nil
}

// takeRetention removes the retention from the parameters of a change of one tenant's settings, or of settings.AllTenants.
func takeRetention(text map[string]string, of string) (change retention.Change, _ error) {
	value, given := text[settings.RetentionName]
	if !given {
		return change, nil
	}
	delete(text, settings.RetentionName)
	if of == settings.AllTenants {
		return change, fmt.Errorf("a tenant without a retention of its own has the cluster's: leave out --%s", OfAllTenants)
	}
	keep, err := retention.ParseDuration(value)
	if err != nil {
		return change, fmt.Errorf("--%s: %w", settings.RetentionName, err)
	}
	return retention.Change{Tenants: map[string]time.Duration{of: keep}}, nil
}

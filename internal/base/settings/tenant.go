package settings

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// ParseTenant reads the name of --single-tenant. Mimir joins several with |, and proxies join repeated headers with commas.
func ParseTenant(text string) (string, error) {
	name := strings.TrimSpace(text)
	if name == "" || len(name) > tenant.LongestName || strings.ContainsAny(name, "|,") {
		return "", fmt.Errorf("%.200q is not the name of one tenant, which has 1 to %d bytes and no | or comma", text, tenant.LongestName)
	}
	return name, nil
}

// Scope reads the names of tenants, as in a|b. The settings say which of them is the heir.
func (s Settings) Scope(names string) (tenant.Scope, error) {
	scope, err := tenant.Parse(names, s.Heir())
	switch {
	case err != nil:
		return tenant.Scope{}, failure.New(failure.BadData, "%w", err)
	case s.Version == 0:
		return tenant.Scope{}, failure.New(failure.Unavailable, "no store has told this node the cluster's settings yet: try again")
	}
	return scope, nil
}

// Heir names the tenant that owns the series from before the cluster had tenants.
func (s Settings) Heir() string { return cmp.Or(s.Tenant, tenant.Anonymous) }

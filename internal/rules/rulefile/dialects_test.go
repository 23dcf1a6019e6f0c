package rulefile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFieldOfAnotherRulerThatCannotBeHonouredIsRefused(t *testing.T) {
	for fields, cause := range map[string]string{
		"query_offset: 1m, evaluation_delay: 60s": "",
		"query_offset: 0s, evaluation_delay: 1m":  "leave one out",
		"source_tenants: [a, a]":                  "",
		"source_tenants: [a, b]":                  "only the series of its own tenant",
		"source_tenants: [a], rules: [{record: r, expr: 'sum by (__tenant_id__) (x)'}]": "__tenant_id__",
		"partial_response_strategy: warn":                                               "",
		"eval_offset: 1m":                                                               "eval_offset",
		"source_tenants: [a], rules: [{record: r, expr: x, debug: true}]":               "debug",
	} {
		set := loaded(t, 256<<20, "groups: [{name: g, "+fields+"}]")
		if cause == "" {
			require.Empty(t, set.Refused, fields)
		} else {
			require.Empty(t, set.Groups, fields)
			require.ErrorContains(t, set.Refused[0], cause)
		}
	}
}

func TestSourceTenantsMustNameTheSoleTenant(t *testing.T) {
	f := newFolder(t, 256<<20)
	f.SoleTenant = "a"
	set := f.load("groups: [{name: g, source_tenants: [a]}]", "groups: [{name: g, source_tenants: [b]}]")
	require.Len(t, set.Groups, 1)
	require.ErrorContains(t, set.Refused[0], `its source_tenants are ["b"]`)
}

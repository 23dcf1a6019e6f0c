package main

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATenantInTheEnvironmentChangesNoSettingOfAll(t *testing.T) {
	t.Setenv(tenantVariable, "b")
	for _, name := range []string{"retention", "retention-filter", "max-series"} {
		require.ErrorContains(t, new(limitFlags).addTo(url.Values{name: {"1"}}), "give --tenant NAME")
		require.NoError(t, (&limitFlags{tenant: "b"}).addTo(url.Values{name: {"1"}}))
	}
	require.NoError(t, new(limitFlags).addTo(url.Values{"late-window": {"1h"}}))
}

package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

func TestATenantLearnsNothingOfAnothersFilter(t *testing.T) {
	s := settings.Defaults()
	s.Retentions = s.Retentions.WithPolicy(retention.Policy{Filters: []retention.Filter{{Selector: `{__tenant_id__="b"}`, Keep: 365 * 24 * time.Hour}}})
	for names, want := range map[string]string{"a": "30d", "b": "1y", "a|b": "1y"} {
		asker, err := tenant.Parse(names, "")
		require.NoError(t, err)
		require.Equal(t, want, retentionsFor(asker, s).LongestRetention, names)
	}
}

func TestATenantsOwnRetentionIsThatOfAllItsSeriesButForAFilter(t *testing.T) {
	s := settings.Defaults()
	s.Retentions = s.Retentions.WithPolicy(retention.Policy{
		Tenants: map[string]time.Duration{"a": 6 * time.Hour, "b": 6 * time.Hour},
		Filters: []retention.Filter{{Selector: `{__tenant_id__="b",job="j"}`, Keep: 3 * time.Hour}},
	})
	for name, want := range map[string][2]string{"a": {"6h", "6h"}, "b": {"3h", "6h"}, "c": {"30d", "30d"}} {
		asker, err := tenant.Parse(name, "")
		require.NoError(t, err)
		shown := retentionsFor(asker, s)
		require.Equal(t, want, [2]string{shown.ShortestRetention, shown.LongestRetention}, name)
	}
}

package api

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api/overrides"
	"github.com/fanoutdb/fanout/internal/api/tenancy"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/running"
)

func TestABlockCancelsEveryRunningReadOfItsTenant(t *testing.T) {
	s := &server{Config: Config{Query: new(query.Node), Tenants: new(tenancy.Directory), Logger: slog.New(slog.DiscardHandler)}}
	reads := map[string]*running.Query{"a": {}, "b": {}, "a|b": {}, "b|c": {}}
	for names, q := range reads {
		scope, err := settings.Settings{Version: 1}.Scope(names)
		require.NoError(t, err)
		s.Query.Running.Begin(t.Context(), q, running.Description{Tenants: scope, Path: "/api/v1/query", Text: "up"})
	}
	o, err := overrides.Parse([]byte("overrides: {a: {blocked_queries: [{pattern: up}]}}"))
	require.NoError(t, err)
	s.cancelBlocked(o)
	for names, q := range reads {
		require.Equal(t, names[0] == 'a', q.Cancelled(), names)
	}
}

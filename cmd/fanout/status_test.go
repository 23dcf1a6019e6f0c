package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/cli/client"
)

func TestStatusTriesTheOtherSchemeOnlyIfToldTo(t *testing.T) {
	answer := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"status": "success", "data": {"topologyVersion": 7}}`)
	})
	plain, secure := httptest.NewServer(answer), httptest.NewTLSServer(answer)
	defer plain.Close()
	defer secure.Close()
	for wrong, server := range map[string]*httptest.Server{"https": plain, "http": secure} {
		c := &client.Client{URL: &url.URL{Scheme: wrong, Host: server.Listener.Addr().String()}, HTTP: secure.Client()}
		_, err := askStatus(t.Context(), c, false)
		require.Error(t, err)
		status, err := askStatus(t.Context(), c, true)
		require.NoError(t, err)
		require.Equal(t, 7, status.TopologyVersion)
	}
}

func TestTheGuardOfARollbackTakesNoRefusalForSilence(t *testing.T) {
	refuse := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	locked, untrusted, stopped := httptest.NewServer(refuse), httptest.NewTLSServer(refuse), httptest.NewServer(refuse)
	defer locked.Close()
	defer untrusted.Close()
	stopped.Close()
	for server, passes := range map[*httptest.Server]bool{locked: false, untrusted: false, stopped: true} {
		c := &client.Client{URL: &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}, HTTP: new(http.Client)}
		err := (&topologyGuard{version: 1}).check(t.Context(), func(ctx context.Context) (api.ClusterStatus, error) { return askStatus(ctx, c, false) })
		require.Equal(t, passes, err == nil, err)
	}
}

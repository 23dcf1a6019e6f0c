package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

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

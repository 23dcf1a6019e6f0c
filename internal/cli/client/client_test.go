package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAQueryNodesReplyIsSuccess(t *testing.T) {
	for name, proxy := range map[string]http.HandlerFunc{
		"a login page": func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<html>Please sign in</html>") },
		"foreign JSON": func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, `{"login": "required"}`) },
		"a redirect, after which a GET succeeds": func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet {
				http.Redirect(w, r, r.URL.Path, http.StatusMovedPermanently)
				return
			}
			io.WriteString(w, `{"status": "success"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(proxy)
			defer server.Close()
			u, _ := url.Parse(server.URL)
			c := Client{URL: u, HTTP: server.Client()}
			require.ErrorIs(t, c.Backfill(t.Context(), []byte("x")), ErrNotAQueryNode)
			require.ErrorIs(t, c.Patch(t.Context(), "settings", nil, nil), ErrNotAQueryNode)
			require.ErrorIs(t, c.Delete(t.Context(), "queries/1"), ErrNotAQueryNode)
			_, err := c.Fetch(t.Context(), "backup/read", nil)
			require.ErrorIs(t, err, ErrNotAQueryNode)
		})
	}
}

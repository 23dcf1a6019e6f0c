package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/bubble"
)

func TestAReadWaitsASecondForANodeThatIsStarting(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, mux := &node{nodeFlags: new(nodeFlags)}, http.NewServeMux()
		mux.HandleFunc("/api/v1/query", func(http.ResponseWriter, *http.Request) {})
		ask := func(path string, status int, took time.Duration) {
			w, began := httptest.NewRecorder(), time.Now()
			n.site(http.NewServeMux()).ServeHTTP(w, httptest.NewRequest("GET", path, nil))
			require.Equal(t, []any{status, took}, []any{w.Code, time.Since(began)}, path)
		}
		ask("/api/v1/query", http.StatusServiceUnavailable, time.Second)
		for _, path := range []string{"/api/v1/query", mimirPrefix + "/api/v1/query"} {
			n.service.Store(nil)
			time.AfterFunc(45*time.Millisecond, func() { n.service.Store(&service{mux: mux}) })
			ask(path, http.StatusOK, 50*time.Millisecond)
		}
	})
}

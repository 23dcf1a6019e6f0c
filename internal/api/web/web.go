// Package web serves the query page.
//
// The page is in the binary, and loads nothing from elsewhere. It uses only the
// public API, by relative URLs, so it works behind any proxy.
//
// The sources are in ui. `make web` bundles them into static, which is
// committed so that building Fanout needs only Go.
package web

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// The editor makes its own style sheets.
const policy = "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; frame-ancestors 'none'"

// Register adds the page to mux, also where links that were made for Prometheus lead.
func Register(mux *http.ServeMux) {
	for _, path := range []string{"/{$}", "/graph", "/query"} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", policy)
			http.ServeFileFS(w, r, files, "static/index.html")
		})
	}
	mux.Handle("GET /static/", http.FileServerFS(files))
}

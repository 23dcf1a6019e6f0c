// Package web serves the web page: queries, rules and alerts, usage, and the cluster.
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
	"net/url"
	"path"
)

//go:embed static
var files embed.FS

// The editor makes its own style sheets.
const policy = "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; frame-ancestors 'none'"

// Register adds the page to mux, also where links that were made for Prometheus lead.
func Register(mux *http.ServeMux) {
	page := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		http.ServeFileFS(w, r, files, "static/index.html")
	}
	mux.HandleFunc("GET /{$}", page)
	for _, name := range []string{"graph", "query", "alerts", "rules", "usage", "cluster"} {
		mux.HandleFunc("GET /"+name, page)
		mux.HandleFunc("GET /"+name+"/{$}", func(w http.ResponseWriter, r *http.Request) { redirect(w, r, "../"+name) })
	}
	mux.Handle("GET /static/{file}", http.FileServerFS(files))
}

// AddSlash redirects to the request's path with a slash at its end.
func AddSlash(w http.ResponseWriter, r *http.Request) { redirect(w, r, "./"+path.Base(r.URL.Path)+"/") }

// redirect keeps the query. Unlike http.Redirect it leaves the target relative, since a proxy may have removed a prefix.
func redirect(w http.ResponseWriter, r *http.Request, target string) {
	w.Header().Set("Location", (&url.URL{Path: target, RawQuery: r.URL.RawQuery}).String())
	w.WriteHeader(http.StatusFound)
}

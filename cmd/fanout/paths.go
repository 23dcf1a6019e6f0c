package main

import (
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/fanoutdb/fanout/internal/api/web"
)

// Mimir and Cortex serve Prometheus's API under these.
const mimirPrefix, cortexPrefix = "/prometheus", "/api/prom"

// A site finds the handler of a request whose path may have a prefix, or doubled slashes.
//
// Such a path is served where it is. A redirect would lose a sender's body, and any prefix that a proxy has removed.
type site struct {
	muxes    []*http.ServeMux
	prefixes []string     // each may be there or not, in this order
	unknown  http.Handler // serves what no mux has
}

func (s site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	escaped := path.Join("/", r.URL.EscapedPath())
	if escaped != "/" && strings.HasSuffix(r.URL.EscapedPath(), "/") {
		escaped += "/"
	}
	for _, prefix := range append([]string{""}, s.prefixes...) {
		prefix = strings.TrimSuffix((&url.URL{Path: prefix}).EscapedPath(), "/")
		if escaped == prefix && (r.Method == http.MethodGet || r.Method == http.MethodHead) {
			web.AddSlash(w, r) // The page's links are relative.
			return
		}
		if !strings.HasPrefix(escaped, prefix+"/") {
			continue
		}
		escaped = escaped[len(prefix):]
		r = withPath(r, escaped)
		for _, mux := range s.muxes {
			if _, pattern := mux.Handler(r); pattern != "" {
				mux.ServeHTTP(w, r)
				return
			}
		}
	}
	s.unknown.ServeHTTP(w, r)
}

// withPath returns r with another path, which is a part of its escaped one.
func withPath(r *http.Request, escaped string) *http.Request {
	if escaped == r.URL.EscapedPath() {
		return r
	}
	moved, u := *r, *r.URL
	u.Path, _ = url.PathUnescape(escaped) // The server has checked the escapes.
	u.RawPath, moved.URL = escaped, &u
	return &moved
}

package api

import (
	"context"
	"net/http"
)

// The admin port is a second listener, on loopback. It lets whoever can run a program beside the node change the settings, and no
// client of the main port. A client's own address could not show that: proxies and port forwarders connect from loopback too.

type adminPortKey struct{}

// AtAdminPort returns the base context of the requests that arrive at the admin port.
func AtAdminPort(ctx context.Context) context.Context {
	return context.WithValue(ctx, adminPortKey{}, true)
}

// onlyOrAtAdminPort is only, for a handler that the admin port serves without its flag.
func onlyOrAtAdminPort(enabled bool, flag string, h http.HandlerFunc) http.HandlerFunc {
	elsewhere := only(enabled, flag+", or send this to its --admin-listen address", h)
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(adminPortKey{}) != nil {
			h(w, r)
		} else {
			elsewhere(w, r)
		}
	}
}

// onlyForKnownAdmins serves h to whoever may change the settings, and to the admins of a node that lets no stranger in.
func (s *server) onlyForKnownAdmins(h http.HandlerFunc) http.HandlerFunc {
	open := onlyOrAtAdminPort(s.EnableSettings, "--enable-settings or passwords", h)
	return func(w http.ResponseWriter, r *http.Request) {
		if s.ChecksClients() {
			h(w, r)
		} else {
			open(w, r)
		}
	}
}

package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/api/gate"
)

// A scrape of /metrics takes about a megabyte, mostly to compress.
const (
	maxScrapes    = 8
	scrapeTimeout = 10 * time.Second

	// idleTimeout is longer than clients', so that they close first: a request that crosses a close is lost.
	idleTimeout = 10 * time.Minute
)

var errStarting = errors.New("the node is starting")

// newHTTPServer serves the paths that every node has, and leaves the rest to the node's service.
func (n *node) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	n.handleProbes(mux, error.Error)
	metrics := promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
	mux.HandleFunc("GET /metrics", n.users.ForReaders(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(scrapeTimeout)) // Every connection here has deadlines.
		metrics.ServeHTTP(w, r)
	}))
	if n.profiling {
		mux.HandleFunc("/debug/pprof/", n.users.ForAdmins(pprof.Index))
		mux.HandleFunc("/debug/pprof/profile", n.users.ForAdmins(pprof.Profile))
		mux.HandleFunc("/debug/pprof/trace", n.users.ForAdmins(pprof.Trace))
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		switch s := n.service.Load(); {
		case s == nil:
			api.Unavailable(w, errStarting)
		case s.handler == nil:
			http.Error(w, "This is a store. Send queries and writes to a query node.", http.StatusNotFound)
		default:
			s.handler.ServeHTTP(w, r)
		}
	})
	server := &http.Server{
		Handler:        alsoUnder(n.routePrefix, mux),
		MaxHeaderBytes: 320 << 10, // the longest query fits, if little of it is escaped
		// A client's pool may hold connections that it has never used, and Go applies
		// ReadHeaderTimeout to those, not IdleTimeout. If memory or file descriptors are short,
		// api.LimitConnections closes idle and slow ones much sooner.
		ReadHeaderTimeout: idleTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelWarn),
	}
	// Strangers get a probe's status, but not its reason, which names nodes and folders.
	probes := http.NewServeMux()
	n.handleProbes(probes, func(error) string { return "Fanout is not ready. Ask with a password to learn why." })
	n.gate.Guard(server, alsoUnder(n.routePrefix, probes))
	return server
}

// handleProbes serves the health probes. reason words why the node is not ready.
func (n *node) handleProbes(mux *http.ServeMux, reason func(error) string) {
	mux.HandleFunc("GET /-/healthy", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(placementHeader, n.current.Load().Placement())
		fmt.Fprintln(w, "Fanout is Healthy.")
	})
	mux.HandleFunc("GET /-/ready", func(w http.ResponseWriter, _ *http.Request) {
		if err := n.ready(); err != nil {
			http.Error(w, reason(err), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "Fanout is Ready.")
	})
}

// alsoUnder serves h's paths under a prefix too. They stay where they were, for probes and for Fanout's own tools.
func alsoUnder(prefix string, h http.Handler) http.Handler {
	if prefix = path.Join("/", prefix); prefix == "/" {
		return h
	}
	stripped := http.StripPrefix(prefix, h)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == prefix: // The page's links are relative.
			http.Redirect(w, r, prefix+"/", http.StatusFound)
		case strings.HasPrefix(r.URL.Path, prefix+"/"):
			stripped.ServeHTTP(w, r)
		default:
			h.ServeHTTP(w, r)
		}
	})
}

// checkUsers refuses permissions for users whose passwords nothing would check.
func checkUsers(users api.Users, g *gate.Gate) error {
	for _, user := range slices.Concat(users.Readers, users.Writers, users.Admins) {
		if !g.Knows(user) {
			return fmt.Errorf("the user %q has a permission but no password: add it to basic_auth_users in --web.config.file", user)
		}
	}
	return nil
}

func (n *node) ready() error {
	if s := n.service.Load(); s != nil {
		return s.ready()
	}
	return errStarting
}

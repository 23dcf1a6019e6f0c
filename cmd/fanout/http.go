package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"go.yaml.in/yaml/v3"

	"github.com/fanoutdb/fanout/internal/api"
)

// A scrape of /metrics takes about a megabyte, mostly to compress.
const (
	maxScrapes    = 8
	scrapeTimeout = 10 * time.Second

	// idleTimeout is longer than clients', so that they close first: a request that crosses a close is lost.
	idleTimeout = 10 * time.Minute
	bodyTimeout = time.Minute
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
		Handler:        withBodyTimeout(alsoUnder(n.routePrefix, mux)),
		MaxHeaderBytes: 320 << 10, // the longest query fits, if little of it is escaped
		// A client's pool may hold connections that it has never used, and Go applies
		// ReadHeaderTimeout to those, not IdleTimeout. If memory or file descriptors are short,
		// api.LimitConnections closes idle and slow ones much sooner.
		ReadHeaderTimeout: idleTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelWarn),
	}
	// The toolkit puts its check of passwords round the handler, and exempts no path. This is the one
	// hook that runs after it has done so, and before the first connection.
	server.BaseContext = func(net.Listener) context.Context {
		server.Handler = n.withOpenProbes(server.Handler)
		return context.Background()
	}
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

// withOpenProbes answers the health probes that guarded would ask for a password, since load balancers
// and kubelets have none. They get the status, but not the reason, which names nodes and folders.
func (n *node) withOpenProbes(guarded http.Handler) http.Handler {
	mux := http.NewServeMux()
	n.handleProbes(mux, func(error) string { return "Fanout is not ready. Ask with a password to learn why." })
	open := withBodyTimeout(alsoUnder(n.routePrefix, mux))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		probe := strings.HasSuffix(r.URL.Path, "/-/healthy") || strings.HasSuffix(r.URL.Path, "/-/ready")
		if probe && r.Header.Get("Authorization") == "" {
			if users, err := passwords(n.webConfig); err == nil && len(users) > 0 {
				open.ServeHTTP(w, r)
				return
			}
		}
		guarded.ServeHTTP(w, r)
	})
}

// withBodyTimeout is the server's ReadTimeout, but counts from the end of the header.
func withBodyTimeout(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Body != http.NoBody { // the server lifts the deadline at the body's end
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
		}
		h.ServeHTTP(w, r)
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

// passwords returns the hashes in a web config, by user.
func passwords(webConfig string) (map[string]string, error) {
	if webConfig == "" {
		return nil, nil
	}
	var config struct {
		Users map[string]string `yaml:"basic_auth_users"`
	}
	text, err := os.ReadFile(webConfig)
	err = cmp.Or(err, yaml.Unmarshal(text, &config))
	return config.Users, err
}

// checkUsers refuses permissions for users whose passwords nothing would check.
func checkUsers(users api.Users, webConfig string) error {
	known, err := passwords(webConfig)
	if err != nil {
		return fmt.Errorf("--web.config.file: %w", err)
	}
	for _, user := range slices.Concat(users.Readers, users.Writers, users.Admins) {
		if _, ok := known[user]; !ok {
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

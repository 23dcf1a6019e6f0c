package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/api"
	"github.com/fanoutdb/fanout/internal/api/gate"
	"github.com/fanoutdb/fanout/internal/api/web"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

// idleTimeout is longer than clients', so that they close first: a request that crosses a close is lost.
const idleTimeout = 10 * time.Minute

var errStarting = errors.New("the node is starting")

// newHTTPServer serves the paths that every node has, and leaves the rest to the node's service.
func (n *node) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	n.handleProbes(mux, error.Error)
	api.Handle(mux, n.users.ForReaders(serveMetrics(n.registry)), "GET /metrics")
	if n.profiling {
		mux.HandleFunc("/debug/pprof", web.AddSlash)
		mux.HandleFunc("/debug/pprof/", n.users.ForAdmins(pprof.Index))
		mux.HandleFunc("/debug/pprof/profile", n.users.ForAdmins(pprof.Profile))
		mux.HandleFunc("/debug/pprof/trace", n.users.ForAdmins(pprof.Trace))
	}
	server := &http.Server{
		Handler:        http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.site(mux).ServeHTTP(w, r) }),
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
	n.gate.SenderLimited = func() {
		if s := n.service.Load(); s != nil && s.holdSeal != nil {
			s.holdSeal()
		}
	}
	n.gate.Guard(server, site{[]*http.ServeMux{probes}, n.prefixes(), probes}, n.turnedAway)
	return server
}

// prefixes lists the paths under which everything is served too. It also stays where it was, for probes and for Fanout's own tools.
func (n *node) prefixes() []string {
	return []string{n.externalPath, n.routePrefix, mimirPrefix, cortexPrefix}
}

// site returns what the node serves now: its own paths, and those of its service.
func (n *node) site(own *http.ServeMux) site {
	all := site{muxes: []*http.ServeMux{own}, prefixes: n.prefixes()}
	switch s := n.service.Load(); {
	case s == nil:
		all.unknown = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if turnaway.IsSender(r) || !n.awaitService(r.Context()) {
				api.Unavailable(w, r, errStarting)
				return
			}
			n.site(own).ServeHTTP(w, r)
		})
	case s.mux == nil:
		const advice = "This is a store. Send queries and writes to a query node."
		all.unknown = n.misdirected(advice, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, advice, http.StatusNotFound) })
	default:
		all.muxes = append(all.muxes, s.mux)
		all.unknown = n.misdirected("samples are not taken here: POST remote write to /api/v1/write, and OTLP to /api/v1/otlp/v1/metrics", s.mux.ServeHTTP)
	}
	return all
}

// awaitService reports whether the node's service starts within a second. A node can be back before a balancer
// has missed it, and a reader, unlike a sender, does not try again.
func (n *node) awaitService(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for n.service.Load() == nil && sleep.For(ctx, 10*time.Millisecond) {
	}
	return n.service.Load() != nil
}

// misdirected gives advice to a sender whose URL is wrong, and leaves other clients to notFound.
func (n *node) misdirected(advice string, notFound http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if turnaway.IsSender(r) {
			n.turnedAway.Refuse(w, r, turnaway.Path, advice)
			return
		}
		notFound(w, r)
	}
}

// handleProbes serves the health probes. reason words why the node is not ready.
func (n *node) handleProbes(mux *http.ServeMux, reason func(error) string) {
	api.Handle(mux, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(placementHeader, n.current.Load().Placement())
		fmt.Fprintln(w, "Fanout is Healthy.")
	}, "GET /-/healthy", "OPTIONS /-/healthy")
	api.Handle(mux, func(w http.ResponseWriter, _ *http.Request) {
		if err := n.ready(); err != nil {
			http.Error(w, reason(err), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "Fanout is Ready.")
	}, "GET /-/ready", "OPTIONS /-/ready", "GET /ready", "OPTIONS /ready") // OPTIONS is HAProxy's default, and /ready is Mimir's.
}

// openUsers takes the users from the flags, or else from their file.
func (f *nodeFlags) openUsers(role topology.Role, g *gate.Gate, log *slog.Logger) (err error) {
	if f.usersPath == "" {
		return checkUsers(f.users, g)
	}
	if f.users.Restricted() || len(f.users.Bindings) > 0 {
		return fmt.Errorf("--%s takes the place of --readers, --writers, --admins and --tenant-users: move those users into it", api.UsersFlag)
	}
	f.users.File, err = api.OpenUsers(f.usersPath, func(listed api.Users) error {
		if role == topology.Query && len(listed.Bindings) > 0 && !f.users.HasTenants {
			return errors.New("a user's tenants need --tenants, without which every user sees the same series")
		}
		return nil
	}, log)
	if err == nil {
		g.UserOf = f.users.File.UserOf
	}
	return err
}

// checkUsers refuses permissions for users whose passwords nothing would check.
func checkUsers(users api.Users, g *gate.Gate) error {
	for _, user := range slices.Concat(users.Readers, users.Writers, users.Admins, slices.Sorted(maps.Keys(users.Bindings))) {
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

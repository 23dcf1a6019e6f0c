package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/fanoutdb/fanout/internal/api"
)

// A scrape of /metrics takes about a megabyte, mostly to compress.
const (
	maxScrapes    = 8
	scrapeTimeout = 10 * time.Second
)

var errStarting = errors.New("the node is starting")

// newHTTPServer serves the paths that every node has, and leaves the rest to the node's service.
func (n *node) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /-/healthy", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "Fanout is Healthy.") })
	mux.HandleFunc("GET /-/ready", func(w http.ResponseWriter, _ *http.Request) {
		if err := n.ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "Fanout is Ready.")
	})
	metrics := promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(scrapeTimeout)) // Every connection here has deadlines.
		metrics.ServeHTTP(w, r)
	})
	if n.profiling {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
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
	return &http.Server{
		Handler:           mux,
		MaxHeaderBytes:    320 << 10, // the longest query fits, if little of it is escaped
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		IdleTimeout:       10 * time.Minute, // Longer than clients', so that they close first.
		ErrorLog:          slog.NewLogLogger(n.log.Handler(), slog.LevelWarn),
	}
}

func (n *node) ready() error {
	if s := n.service.Load(); s != nil {
		return s.ready()
	}
	return errStarting
}

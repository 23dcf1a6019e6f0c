package api

import (
	"net/http"
	"path"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/ingest/turnaway"
)

const mimirsOTLPPath = "/otlp/v1/metrics"

// serveOTLP gives a sender that has kept Mimir's path the names that it had there. A cluster from before
// version 4 has stored Prometheus's names for that path, and keeps them.
func (s *server) serveOTLP(w http.ResponseWriter, r *http.Request) {
	if path.Clean(r.URL.Path) != mimirsOTLPPath {
		s.Ingest.ServeOTLP(w, r)
		return
	}
	const patience, pause = 8 * time.Second, 10 * time.Millisecond // as a write waits for its shards
	for began := time.Now(); s.Query.Settings().Version == 0; {
		if time.Since(began) > patience || !sleep.For(r.Context(), pause) {
			s.Query.TurnedAway()
			turnaway.Reply(w, r, http.StatusServiceUnavailable, "no store has told this node the cluster's settings yet, which decide the names of these metrics: send them again")
			return
		}
	}
	if s.Query.Settings().FoundedAt >= version.V4 {
		s.Ingest.ServeOTLPAsMimir(w, r)
	} else {
		s.Ingest.ServeOTLP(w, r)
	}
}

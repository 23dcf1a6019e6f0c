package main

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
)

const (
	// maxScrapes may run at once. Each takes about a megabyte, mostly to compress.
	maxScrapes = 8
	// mostGathered is how many series other scrapes may hold when another begins. Each takes about 300 bytes.
	mostGathered = 10_000
	// scraperPatience is how long, in all, a scrape waits for its client to read.
	scraperPatience = 10 * time.Second
)

// serveMetrics returns the handler of /metrics.
func serveMetrics(from prometheus.Gatherer) http.HandlerFunc {
	metrics := promhttp.HandlerForTransactional(newBoundedGatherer(from), promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
	return func(w http.ResponseWriter, r *http.Request) {
		to := &scraper{ResponseWriter: w}
		metrics.ServeHTTP(to, r)
		to.setDeadline() // for what the server has yet to flush
	}
}

// A scraper is cut off only for its own slowness. The time in which it waits for its turn, or for the node, does not count.
type scraper struct {
	http.ResponseWriter
	waitedFor time.Duration
}

func (s *scraper) Write(p []byte) (int, error) {
	began := time.Now()
	defer func() { s.waitedFor += time.Since(began) }()
	s.setDeadline()
	return s.ResponseWriter.Write(p)
}

func (s *scraper) setDeadline() {
	_ = http.NewResponseController(s.ResponseWriter).SetWriteDeadline(time.Now().Add(scraperPatience - s.waitedFor)) // Every connection here has deadlines.
}

// A boundedGatherer has large scrapes take turns. A node's series grow with its tenants, rule groups and shards.
// They take nothing from the pool, since a node must be seen most of all when that is full.
type boundedGatherer struct {
	from prometheus.Gatherer

	freed *sync.Cond
	held  int // series
}

func newBoundedGatherer(from prometheus.Gatherer) *boundedGatherer {
	return &boundedGatherer{from: from, freed: sync.NewCond(new(sync.Mutex))}
}

func (g *boundedGatherer) Gather() (_ []*dto.MetricFamily, done func(), _ error) {
	g.freed.L.Lock()
	defer g.freed.L.Unlock()
	for g.held > mostGathered {
		g.freed.Wait()
	}
	families, err := g.from.Gather()
	var series int
	for _, family := range families {
		series += len(family.Metric)
	}
	g.held += series
	return families, func() {
		g.freed.L.Lock()
		defer g.freed.L.Unlock()
		g.held -= series
		g.freed.Broadcast()
	}, err
}

package main

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// mostGathered is how many series other scrapes may hold when another begins. Each takes about 300 bytes.
const mostGathered = 10_000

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
	for g.held > mostGathered { // for at most scrapeTimeout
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

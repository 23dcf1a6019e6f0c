package pairstest

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A world is several sites and tenants, whose groups and senders all have the same names. Times are milliseconds after its start.
type world struct {
	random           *rand.Rand
	interval, length int64
	servers          []*server
	points           []datum
}

// A server is one Prometheus.
type server struct {
	number       int // from 1; it is the value of its samples
	tenant, name string
	external     string // its labels beside those of the group, as in fleetLabels
	starts       int64
	flushes      []int // each queue's offset in each 5 s
	relayed      bool  // its samples share requests with those of other such servers
	fault        string
	from, to     int64 // of the fault
}

// A source is a target or a rule, as the world knows it and the cluster does not.
type source struct {
	name     string
	up       string // its up series, unless it has none
	interval int64
	// exposes returns the series at a time, and whether the source exists. A scrape without any has failed.
	exposes func(s *server, t int64) (series []string, exists bool)
	servers []*server
	differs bool // its servers have different lasting series
}

// A datum is a sample or a stale marker that a server sends.
type datum struct {
	Sample
	*server
	source *source
	labels labels.Labels // without the replica's and the tenant's
	series string        // as it is stored
	queue  int
	sentAt int64
}

func newWorld(seed uint64, kind string) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, xxhash.Sum64String(kind)))}
	w.interval = []int64{5 * Second, 15 * Second, 30 * Second}[seed%3]
	w.length = 4*Minute + 24*w.interval
	return w
}

// site adds servers that start one after the other.
func (w *world) site(tenant, external string, names ...string) (servers []*server) {
	starts := w.random.Int64N(w.interval)
	for _, name := range names {
		s := &server{number: len(w.servers) + 1, tenant: tenant, name: name, external: external, starts: starts}
		s.flushes = w.random.Perm(5000)[:1+w.random.IntN(3)]
		w.servers, servers = append(w.servers, s), append(servers, s)
		starts += w.interval + 5*Second + w.random.Int64N(w.interval)
	}
	return servers
}

// afflict gives a server one of some faults, once all have settled.
func (w *world) afflict(s *server, faults ...string) {
	s.fault, s.from = faults[w.random.IntN(len(faults))], w.length*2/5+w.random.Int64N(w.interval)
	s.to = s.from + 35*Second + w.random.Int64N(5*w.interval)
	if s.fault == "dies" {
		s.to = w.length
	}
}

// scrape has some servers scrape or evaluate a source.
func (w *world) scrape(src source, servers ...*server) {
	src.servers, src.interval = servers, cmp.Or(src.interval, w.interval)
	for _, s := range servers {
		var before []string
		for t := s.starts + w.random.Int64N(src.interval); t < w.length; t += src.interval {
			if s.suffers(t, "restart", "dies") {
				before = nil
				continue
			}
			now, exists := src.exposes(s, t)
			failed := len(now) == 0
			if exists && src.up != "" {
				now = append(slices.Clip(now), src.up)
			}
			for _, series := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(now, before)))) {
				sample := Sample{T: t, V: float64(s.number)}
				if !slices.Contains(now, series) {
					sample.V = math.Float64frombits(value.StaleNaN)
				} else if failed {
					sample.V = 0
				}
				w.points = append(w.points, s.datum(&src, series, sample))
			}
			before = now
		}
	}
}

func (s *server) suffers(t int64, faults ...string) bool {
	return s.from <= t && t < s.to && slices.Contains(faults, s.fault)
}

func (s *server) datum(src *source, series string, sample Sample) datum {
	b := labels.NewBuilder(labels.EmptyLabels())
	for _, pair := range strings.Fields("prometheus=k8s " + s.external + " __name__=" + series) { // A series' own labels win.
		name, value, _ := strings.Cut(pair, "=")
		b.Set(name, value)
	}
	p := datum{Sample: sample, server: s, source: src, labels: b.Labels(), queue: int(xxhash.Sum64String(series) % uint64(len(s.flushes)))}
	p.series = b.Set(tenant.StoredLabel, s.tenant).Labels().String()
	p.sentAt = p.T + (int64(s.flushes[p.queue])+5000-p.T%5000)%5000
	if s.suffers(p.T, "backlog") || s.suffers(p.T, "stuck queue") && p.queue == 0 {
		p.sentAt = max(p.sentAt, s.to)
	}
	if s.relayed {
		p.sentAt += 5000 - p.sentAt%5000
	}
	return p
}

// cluster returns one that has what was delivered by a time.
func (w *world) cluster(by int64, siteLabels ...string) *Cluster {
	c := &Cluster{SiteLabels: siteLabels}
	for _, p := range w.points {
		if p.sentAt <= by {
			c.Write(Sent{p.Sample, p.tenant, labels.NewBuilder(p.labels).Set("prometheus_replica", p.name).Labels()})
		}
	}
	return c
}

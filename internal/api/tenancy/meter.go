package tenancy

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fanoutdb/fanout/internal/api/tenancy/tenancypb"
	"github.com/fanoutdb/fanout/internal/base/settings"
)

// mostMeters bounds the tenants that a node keeps track of, since a client may make up names. When
// that is reached, the quarter that has gone unused for longest is forgotten.
const mostMeters = 20_000

// A Usage is what one tenant has done on a query node since that started.
type Usage struct {
	Name       string
	Samples    int64
	Queries    int64
	CPUSeconds float64 // what those have cost the stores
	Running    int64   // reads
	// Refusals counts the requests that have met each limit, and SurgeRefusals the reads that were held back for too long.
	Refusals      [settings.LimitCount]int64
	SurgeRefusals int64
	// These count what the tenant's overrides have kept out.
	BlockedReads, DroppedSamples int64
}

// These stand in the place of a limit's name for SurgeRefusals and BlockedReads.
const Surge, Blocked = "surge", "blocked"

// A meter is one tenant on this node.
type meter struct {
	used   time.Time // meters.mu guards it
	series seriesRoom

	mu               sync.Mutex
	usage            Usage
	samples, queries bucket
	untoldCopies     map[[2]uint64]*tenancypb.Copies // by group and sender
	habit            habit
	census           census
}

type meters struct {
	since time.Time // the node's start

	mu     sync.Mutex
	byName map[string]*meter
}

func (all *meters) of(name string) *meter {
	all.mu.Lock()
	defer all.mu.Unlock()
	m := all.byName[name]
	if m == nil {
		all.makeRoom()
		m = &meter{usage: Usage{Name: strings.Clone(name)}, habit: habit{at: all.since}, series: seriesRoom{turn: make(chan struct{}, 1)}}
		all.byName[m.usage.Name] = m
	}
	m.used = time.Now()
	return m
}

func (all *meters) makeRoom() {
	if len(all.byName) < mostMeters {
		return
	}
	byAge := slices.SortedFunc(maps.Values(all.byName), func(a, b *meter) int { return a.used.Compare(b.used) })
	for _, m := range byAge[:mostMeters/4] {
		delete(all.byName, m.usage.Name)
	}
}

// each visits every meter, under its lock.
func (all *meters) each(visit func(*meter)) {
	all.mu.Lock()
	list := slices.Collect(maps.Values(all.byName))
	all.mu.Unlock()
	for _, m := range list {
		m.mu.Lock()
		visit(m)
		m.mu.Unlock()
	}
}

func (all *meters) usage() (list []Usage) {
	all.each(func(m *meter) { list = append(list, m.usage) })
	return list
}

// Usage lists the tenants that this node has served, in no order.
func (d *Directory) Usage() []Usage { return d.meters.usage() }

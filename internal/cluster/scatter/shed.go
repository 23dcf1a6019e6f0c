package scatter

import (
	"math"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// A store that lags sheds a share of its calls, half to each of the other replicas. To shed all of them
// would only move the trouble to the next machine, if that has little room either. So the share rises while the
// store lags behind both the median and those replicas, and falls while it does not.
const (
	// For each doubling of a call's time, the share moves by all of itself in so many times the job's median. Long
	// medians mean queues, which answer slowly to a change, and replicas with little room.
	mediansToShed = 200
	// These bound that time.
	quickestShed, slowestShed = 500 * time.Millisecond, 10 * time.Second
	// These bound the doublings that count. Load comes back slowly, since a full machine costs far more than an idle one.
	mostDoublings, mostHalvings = 2, 0.3

	// A store that sheds more than this gets too few calls to tell how it does, and needs trials.
	triedFrom = 0.8

	// Replicas that lag too are near their limits, where a hedge adds much to all waits. So
	// they get one only for a call that has taken so many times their lag beyond a lagStep, or is overdue.
	lagsToHedge = 30
)

// note tells a store's Lag how one call has done.
func (r *race) note(store *transport.Peer, began time.Time, took time.Duration, price float64, rivalsLag time.Duration) {
	excess, drift := r.excess(took, price), 0.0
	if median := time.Duration(r.median.Load()); median > 0 {
		allowed := took - excess + rivalsLag
		doublings := min(max(math.Log2(float64(took)/float64(allowed)), -mostHalvings), mostDoublings)
		drift = doublings / min(max(mediansToShed*median, quickestShed), slowestShed).Seconds()
	}
	store.Lag.Note(began, excess, drift)
}

// rivalsLag returns the least lag of the stores that could stand in for an attempt's. It is 0 if there is none, or if that store does not lag.
func (a *attempt) rivalsLag() (least time.Duration) {
	if a.store.Lag.Recent() <= lagMargin {
		return 0
	}
	t, found := a.shards[0], false
	for _, store := range t.stores[:t.fit] {
		if lag := store.Lag.Recent(); store != a.store && !store.Doubtful() && (!found || lag < least) {
			least, found = lag, true
		}
	}
	return least
}

// worthHedging is for an attempt that is slow, on a store that answers pings.
func (g *gather) worthHedging(a *attempt) bool {
	return time.Since(a.started) >= min(lagsToHedge*(a.rivalsLag()-lagStep), g.job.Ticket.Class.overdueAfter())
}

// candidate returns the store that a shard should think of in the i-th place.
func (g *gather) candidate(t *shardJob, first, i int) *transport.Peer {
	switch {
	case i >= t.fit:
	case first > 0 || g.job.Ticket.Class >= Heavy:
		i = (first + i) % t.fit
	case i > 0 && t.stores[0].Lag.Shed() > 0:
		i = 1 + (int(uint16(draw(g.slot(), t.stores[0])))+i)%(t.fit-1)
	}
	return t.stores[i]
}

// sheds reports whether this job is among those for which a store should be passed over.
func (g *gather) sheds(store *transport.Peer) bool {
	share := store.Lag.Shed()
	return share > 0 && store.Lag.Recent() > g.job.Ticket.Class.lagMargin() && float64(draw(g.slot(), store)) < share*(1<<32)
}

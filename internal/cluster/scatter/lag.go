package scatter

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// A job ends with its slowest store, and of a hundred stores some are always slow: they compact, catch up, or share
// a crowded machine. Allowing for their prices, each job is a race between equals, and tells which those are.
//
//   - A store that has lately lagged sheds some of its calls to replicas that have not (shed.go). If that is nearly
//     all, it gets a copy of a small job now and then, as a trial that nobody waits for, until it keeps up again.
//   - The last few stores of a small job are hedged, from a credit of their own.
//
// Both go by the job's median store. So they do next to nothing when all stores are slow, as in an overload.
const (
	// fewestCompared is the stores that a job needs for its median to say much.
	fewestCompared = 4
	// A store lags by what it takes beyond lagFactor times the median, and its own price.
	lagFactor = 2
	// A replica sheds calls only while it lags by more than this. The first choice is nearer, and has warmer caches.
	lagMargin = time.Millisecond
	// Heavy jobs need the cores of all zones, and mind a few milliseconds less.
	heavyLagMargin = 20 * time.Millisecond

	// For each lagStep that the last stores lag, one in lagShare of all may be hedged, up to a quarter of them.
	// To hedge only some of the last would gain nothing. A step is longer than a reply waits for those of its batch.
	lagStep  = 5 * time.Millisecond
	lagShare = 32
)

// A race compares the stores that a job has asked first.
type race struct {
	stores  int // 0 if they cannot be compared
	replies int
	median  atomic.Int64 // of their times; 0 until it is known. Trials read it
}

// excess returns how much too long a call has taken, whose price is so many seconds of CPU.
func (r *race) excess(took time.Duration, price float64) time.Duration {
	median := time.Duration(r.median.Load())
	if median == 0 {
		return 0
	}
	return took - max(lagFactor*median, median+time.Duration(min(price, 1e6)*float64(time.Second)))
}

// beginRace is called once the first stores have been asked.
func (g *gather) beginRace(calls *transport.Batch) {
	// A read index takes a follower longer than a leader, a merger has more to do than a store, and a large fragment is dear to send twice.
	if len(g.attempts) == 0 || g.job.GetReadIndexes || g.attempts[0].merge || len(g.job.Fragment) > smallMessage {
		return
	}
	if median := g.medians[g.job.Ticket.Class].Load(); g.narrow && len(g.attempts) <= fewStores && median > 0 {
		g.race.median.Store(median)
	} else if len(g.attempts) < fewestCompared {
		return
	}
	g.race.stores = len(g.attempts)
	if !g.job.Ticket.Class.small() {
		return
	}
	g.lagCredit.earn(len(g.shards))
	if g.lagCredit.overdrawn() { // Trials go on for longer than hedges, since they make those fewer.
		return
	}
	for _, a := range g.attempts {
		t := a.shards[0]
		for _, store := range t.stores[:slices.Index(t.stores, a.store)] {
			if !store.Doubtful() && store.Lag.Shed() > triedFrom && store.Lag.BeginTrial(g.started) {
				g.try(calls, store, a)
			}
		}
	}
}

// small reports whether the jobs of a class mostly cost a store little more than a call does.
func (c Class) small() bool { return c == Rule || c == Refresh || c == Light }

// try has a store that was passed over run an attempt's shards too, and notes only how long that takes.
func (g *gather) try(calls *transport.Batch, store *transport.Peer, a *attempt) {
	job, race, credit, began, standIn := g.job, g.race, &g.lagCredit, g.started, a.store
	if job.Ticket.Class == Refresh {
		job.Ticket.Class = Light // so that the store declines it if it is not small
	}
	method, request := encodeRequest(job, a)
	g.count(trial, len(a.shards))
	g.lagCredit.charge(len(a.shards))
	call := calls.Begin(g.ctx, store, method, request, func(b []byte, err error) {
		if err != nil {
			return
		}
		if r, err := decodeReply(b); err == nil && r.shards.Len() > 0 {
			race.note(store, began, time.Since(began), r.price.CPU, standIn.Lag.Recent())
			credit.charge(inShards(r.price.CPU))
		}
	})
	time.AfterFunc(time.Second, func() {
		if call.Cancel() {
			race.note(store, began, time.Since(began), 0, standIn.Lag.Recent())
		}
	})
}

// finished notes that an attempt has brought some of its shards, at some time and price.
func (g *gather) finished(a *attempt, at time.Time, price float64) {
	a.took, a.price = max(at.Sub(a.started), 1), price
	if r := g.race; r.stores > 0 && r.median.Load() == 0 {
		if r.replies++; 2*r.replies >= r.stores {
			r.median.Store(int64(a.took))
		}
	}
}

// hedgeLagging hedges the last stores of a small job, if it is time. It returns when to call it again, or 0.
func (g *gather) hedgeLagging() (again time.Duration) {
	r := g.race
	if r.median.Load() == 0 || !g.job.Ticket.Class.small() || g.result.Size > Light {
		return 0
	}
	var last []*attempt
	var latest time.Time
	shards := 0
	for _, a := range g.attempts {
		if !a.over && a.hedged == "" && g.hasSoundRival(a) && g.worthHedging(a) {
			last, latest, shards = append(last, a), a.started, shards+len(a.shards)
		}
	}
	if len(last) == 0 {
		return 0
	}
	lag, atOnce := r.excess(time.Since(latest), g.job.Work.Seconds()), max(r.stores/lagShare, 1)
	if steps := (len(last) + atOnce - 1) / atOnce; lag < time.Duration(steps)*lagStep || 4*len(last) > r.stores+3 {
		return max(lagStep-lag, lagStep, lag/checkShare)
	}
	if !g.lagCredit.spend(shards + g.priceInShards()*shards/max(g.done, 1)) {
		return 0
	}
	var open []*shardJob
	for _, a := range last {
		a.store.Probe() // The job may now end before its first check.
		a.hedged, open = lagging, append(open, a.shards...)
	}
	g.ask(open, lagging)
	return lagStep
}

// noteLags tells each store's Lag how it has done.
func (g *gather) noteLags() {
	if g.race.median.Load() == 0 {
		return
	}
	for _, a := range g.attempts {
		if a.took > 0 {
			g.race.note(a.store, a.started, a.took, a.price, a.rivalsLag())
		}
	}
}

// lagMargin returns by how much a replica may lag, and shed no calls.
func (c Class) lagMargin() time.Duration {
	if c >= Heavy {
		return heavyLagMargin
	}
	return lagMargin
}

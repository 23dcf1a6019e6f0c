package feed

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/retention"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/summary"
)

// A View is what a query node knew of the cluster at one moment. It is never
// modified.
type View struct {
	// Heard is the least safe time of any shard: Changes has every change
	// with an earlier stamp.
	Heard   int64
	Changes Changes
	// Latest is the greatest safe time of any shard. No pin that has come from a view has a later write.
	Latest int64
	// Seal is one that every shard's fit replicas have reached: they refuse remote writes at or before it.
	// SealedThrough is what clients are told. It is Seal less any Progress.Hindsight, but stops short of any write that is younger
	// than SettleTime. Neither moves back.
	Seal, SealedThrough int64
	// Hindsight is the greatest of any shard: see Progress.
	Hindsight int64
	// ReplicaLabels has those of all replicas.
	ReplicaLabels []string
	// Present is the earliest of the shards' clocks, as last reported.
	Present int64
	// Due is the stamp before which a timely write may have been acknowledged so long ago that it must show. Unlike
	// Heard and Present, it keeps time while reports are late.
	Due int64
	// Ahead is the most that a shard's clock is past a store's wall clock. A sample may be that much younger than stamps make it.
	Ahead int64
	// DeletedAt is the latest stamp at which any shard has deleted series, or 0.
	DeletedAt int64
	// HiddenBefore is the latest time before which any shard has expired samples, or Uneven's if that is set.
	HiddenBefore int64
	Uneven       *Unevenness
	// Retention hides more of the series that are not kept longest.
	Retention *retention.Present
	// LocalRetention is the setting, in milliseconds.
	LocalRetention int64
	Uptime         Uptime
	// ClocksDoubted says that no sender has agreed with the clocks since the whole cluster started.
	ClocksDoubted bool
	// Timelines says which log of each shard all of this is about, and how far that was heard. Generation rises when
	// one of them is replaced by a log that does not continue it. Nothing from an earlier generation may be used.
	Timelines  []Timeline
	Generation uint64
	// Frontier is that of the generation. Unlike the rest, it moves on.
	Frontier *Frontier
	// Histories is the same on query nodes that go by the same shards, and the same history of each.
	Histories uint64
	// Roots has each shard's Replica.Root.
	Roots []uint64
	// Layout has the shards that all of this is about.
	Layout *topology.Layout
	// Shards lists the holders of each of those, the best to ask first. It is empty at the gaps in their numbers: see All.
	Shards [][]Holder

	historyOf   []uint64          // by shard
	oldSeals    []int             // the shards of which sealIsOld
	splitting   topology.ShardSet // see shardRecord
	rejoining   topology.ShardSet // see reviewRejoins
	pin         *Pin
	leased      time.Time // until then, each shard has a replica that serves
	weakest     Holder    // has no more than any of pinnedBy
	pinnedBy    []*Holder // by shard: a replica that is no further than pin, or nil if none serves
	built       time.Time
	life        time.Duration // for which it is handed out
	usedAt      time.Time     // Watcher.usedAt when it was built
	clock       time.Time     // the median of the shards' clocks when it was built, or zero if none is known
	skew        time.Duration // how far this node's clock is ahead of the stores'
	compared    bool          // with some store's
	skewUnknown bool          // that clock has jumped since some store was heard
	wall        time.Time     // its reading when the view was built

	awaitsSettings bool // see settingsDoubt
}

// A Holder is a store that has a replica, or should have.
type Holder struct {
	Store string
	// Fit means alive and as fresh as any. Fit holders are equally good.
	Fit bool
	// Foreign means that it was last heard to have another log than the one that this node goes by, or series that another
	// shard may have too. It must not be read.
	Foreign bool
	Progress

	leads          bool
	outvoted       bool
	rejoins        bool // its store is alive, and it has yet to compare its series or its progress with the other shards'
	doubted        bool // see Watcher.Doubts
	rank           uint64
	leased         time.Time        // Progress counts until then
	problem        error            // why the last poll failed
	replicaProblem string           // the replica's own Problem
	summary        *summary.Summary // nil if it has none, or this node has yet to get it
}

// All yields the view's shards, each with its holders.
func (v *View) All() iter.Seq2[int, []Holder] {
	return func(yield func(int, []Holder) bool) {
		for shard := range v.Layout.All() {
			if !yield(shard, v.Shards[shard]) {
				return
			}
		}
	}
}

func (v *View) holdersOf(shard int) []Holder {
	if !v.Layout.Has(shard) {
		return nil
	}
	return v.Shards[shard]
}

// Demand returns what a replica must have to answer a query that ends at end,
// and reads no sample after maxt.
func (v *View) Demand(maxt, end int64) Demand {
	due := min(end, v.Present)
	return Demand{
		SafeTime:     min(due-maxLag.Milliseconds(), due), // due may be the least int64
		MaxT:         maxt,
		End:          end,
		HiddenBefore: v.HiddenBefore,
	}
}

// History returns the history of a shard that this node goes by, or 0 if it knows of none.
func (v *View) History(shard int) uint64 {
	if v.historyOf == nil {
		return 0
	}
	return v.historyOf[shard]
}

// ClockIsOff reports whether this node's clock is too far from the stores' to answer any read.
func (v *View) ClockIsOff() bool { return v.skew.Abs() > maxSkew }

// View returns what is known now, give or take viewLife. A read needs Cover or OwnView.
func (w *Watcher) View() *View {
	if v := w.youngView(); v != nil {
		return v
	}
	return w.shareView(&w.line.nextView, w.currentView)
}

// HasCopies reports whether any shard has heard from an HA sender.
func (v *View) HasCopies() bool { return v.Hindsight > 0 || len(v.ReplicaLabels) > 0 }

// youngView returns the last view if that may still be handed out, or else nil. It needs no lock.
func (w *Watcher) youngView() *View {
	v := w.view.Load()
	if v == nil {
		return nil
	}
	if age := monotonic.Since(v.built); age > v.life || jumped(v.wall, w.Wall(), age) {
		return nil
	}
	return v
}

// currentView is for a caller that holds mu.
func (w *Watcher) currentView() *View {
	if v := w.youngView(); v != nil {
		return v
	}
	return w.renewView()
}

// renewView is for a caller that holds mu.
func (w *Watcher) renewView() *View {
	v := w.build(monotonic.Now())
	w.view.Store(v)
	return v
}

// renewEarly follows each report. All stores are polled at once, so a read that found the view expired just then would wait
// for the rest of their reports. The caller holds mu.
func (w *Watcher) renewEarly() {
	if v := w.view.Load(); v != nil && len(w.stores) > alwaysPolled && monotonic.Since(w.usedAt) < Lease && monotonic.Since(v.built) > v.life/4*3 {
		w.renewView()
	}
}

// viewLife is longer in a large cluster, whose view takes a millisecond or more to build. The caller holds mu.
func (w *Watcher) viewLife() time.Duration {
	const stores = 100 // for each viewLife
	return min(max(viewLife*time.Duration(len(w.stores))/stores, viewLife), idleViewLife)
}

// jumped reports whether the wall clock was set between two readings that were so far apart.
func jumped(from, to time.Time, apart time.Duration) bool {
	return to.Sub(from.Add(apart)).Abs() > maxSkew
}

func (w *Watcher) build(now time.Time) *View {
	layout := w.Layout()
	v := &View{Heard: w.heard, Changes: w.changes.list(), Layout: layout, Shards: make([][]Holder, layout.Span()), built: now, life: w.viewLife(), usedAt: w.usedAt, wall: w.Wall()}
	histories := ofEachShard(w.shards, func(r *shardRecord) uint64 { return r.history })
	v.Timelines, v.Histories, v.Generation = w.timelines(), digestIn(layout, histories), w.generation
	v.historyOf, v.Frontier = histories, w.frontier
	v.ClocksDoubted = !w.trustsClocks.Load()
	v.Roots = ofEachShard(w.shards, func(r *shardRecord) uint64 { return r.root })
	v.Seal, v.SealedThrough, v.Present, v.HiddenBefore = math.MaxInt64, math.MaxInt64, math.MaxInt64, math.MinInt64
	v.Due = math.MaxInt64
	room := make([]Holder, layout.Len()*topology.Replicas)
	for shard := range layout.All() {
		v.Shards[shard], room = room[:0:topology.Replicas], room[topology.Replicas:]
	}
	hasRows := sync.OnceValue(w.anyShardHasRows)
	var skews []time.Duration
	clocks := make([]int64, 0, len(w.stores))
	for _, s := range w.stores {
		if !s.clock.IsZero() {
			clocks = append(clocks, s.clock.Add(now.Sub(s.clockAt)).UnixMilli())
		}
		alive := now.Before(s.leased)
		if alive && slices.ContainsFunc(s.replicas, func(r Replica) bool { return r.Serving }) {
			if jumped(s.wall, v.wall, now.Sub(s.heardAt)) {
				v.skewUnknown = true
			} else {
				skews = append(skews, s.skew)
			}
		}
		rank := w.rank(s.node)
		add := func(r *Replica) {
			if !layout.Has(r.Shard) {
				return
			}
			h := Holder{Store: s.node.Name, Progress: r.Progress, leads: r.Leader, rank: rank, leased: s.leased, problem: s.problem, replicaProblem: r.Problem, outvoted: r.outvoted}
			if h.Serving && !w.fits(r) {
				h.Progress, h.replicaProblem = Progress{}, cmp.Or(r.Problem, "it has yet to split")
			}
			h.summary = w.shards[r.Shard].summaries.get(r.Summary)
			h.Foreign = r.outvoted || r.strays
			h.doubted = h.Foreign || r.unproven || w.awaits(s)
			h.rejoins = alive && (r.Unconfirmed || r.GoneBack && hasRows())
			if r.GoneBack && r.Serving && hasRows() {
				h.Progress, h.Foreign, h.replicaProblem = Progress{}, true, unheardOfRows
			}
			h.Fit = alive && h.Serving && h.SafeTime+staleAfter >= w.shards[r.Shard].best.SafeTime
			v.Shards[r.Shard], v.Ahead = append(v.Shards[r.Shard], h), max(v.Ahead, h.Ahead)
		}
		for _, r := range s.replicas {
			add(&r)
			v.Uptime = v.Uptime.join(r.Uptime)
			for _, name := range r.ReplicaLabels {
				if !slices.Contains(v.ReplicaLabels, name) {
					v.ReplicaLabels = append(v.ReplicaLabels, name)
				}
			}
		}
		for _, shard := range s.placed {
			if !s.has(shard) {
				add(&Replica{Shard: shard})
			}
		}
	}
	for shard, holders := range v.All() {
		slices.SortStableFunc(holders, func(a, b Holder) int {
			return cmp.Or(cmp.Compare(b.merit(), a.merit()), cmp.Compare(a.rank, b.rank))
		})
		seal, final := commonSeal(holders, now)
		w.shards[shard].seal, w.shards[shard].final = max(w.shards[shard].seal, seal), max(w.shards[shard].final, final)
		if sealIsOld(holders, now) {
			v.oldSeals = append(v.oldSeals, shard)
		}
		v.Seal, v.Hindsight = min(v.Seal, w.shards[shard].seal), max(v.Hindsight, w.shards[shard].seal-w.shards[shard].final)
		v.SealedThrough = min(v.SealedThrough, w.shards[shard].final, w.shards[shard].best.Settled)
		v.Present = min(v.Present, presentOf(holders, w.shards[shard].best))
		v.Due = min(v.Due, dueOf(holders, now, w.viewLife()))
		if leased := lastLease(holders); shard == 0 || leased.Before(v.leased) {
			v.leased = leased
		}
		v.Latest = max(v.Latest, w.shards[shard].best.SafeTime)
		v.DeletedAt = max(v.DeletedAt, w.shards[shard].best.DeletedAt)
		v.HiddenBefore = max(v.HiddenBefore, w.shards[shard].best.HiddenBefore)
	}
	if v.Uneven = w.unevenness(v); v.Uneven != nil {
		v.HiddenBefore = v.Uneven.Before
	}
	v.Retention, v.LocalRetention = w.presentRetention(v), w.settings.Settings.LocalRetention.Milliseconds()
	w.reviewSplits(v)
	w.reviewRejoins(v, now)
	w.reviewSettings(v, now)
	w.pinView(v, now)
	if slices.Sort(skews); len(skews) > 0 {
		v.compared = true
		if v.skew = skews[len(skews)/2]; skews[(len(skews)-1)/2].Abs() > v.skew.Abs() { // half of the stores are not enough to vouch
			v.skew = skews[(len(skews)-1)/2]
		}
	}
	if slices.Sort(clocks); len(clocks) > 0 {
		v.clock = time.UnixMilli(clocks[len(clocks)/2])
		w.clock, w.clockAt = v.clock, now
	}
	return v
}

// rank orders stores that are equally good to ask. The order is fixed, so that small fragments go to
// the same stores and share messages. This node's zone comes first, which saves traffic between zones.
// When that zone is down, the other two take half of its work each.
func (w *Watcher) rank(store topology.Node) uint64 {
	if store.Zone == w.zone {
		return 0
	}
	return xxhash.Sum64String(store.Name)
}

// lastLease returns until when some replica of a shard is known to serve.
func lastLease(holders []Holder) (last time.Time) {
	for i := range holders {
		if h := &holders[i]; h.Serving && h.leased.After(last) {
			last = h.leased
		}
	}
	return last
}

// presentOf returns the latest reading of a shard's clock.
func presentOf(holders []Holder, best Progress) int64 {
	present := best.SafeTime
	for _, h := range holders {
		if h.Serving {
			present = max(present, h.SafeTime+h.Lag)
		}
	}
	return present
}

// dueOf returns the most that a shard's clock can have read promisedWithin before the last use of a new view.
func dueOf(holders []Holder, now time.Time, life time.Duration) int64 {
	due := int64(math.MinInt64)
	for _, h := range holders {
		if h.serves(now) {
			asked := h.leased.Add(-Lease)
			due = max(due, h.SafeTime+h.Lag+(now.Sub(asked)+life-promisedWithin).Milliseconds())
		}
	}
	return due
}

func (h Holder) merit() int64 {
	switch {
	case h.Fit:
		return math.MaxInt64
	case h.Serving:
		return h.SafeTime
	}
	return math.MinInt64
}

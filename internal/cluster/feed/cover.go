package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

const (
	// longestWait is how long a query waits for the report of a store that
	// still answers pings.
	longestWait = 10 * time.Second
	// electionWait is how long a query waits for a shard that has a quorum to move its safe time.
	electionWait = 5 * time.Second
	// rejoinWait is how long queries wait for a shard that compares its series with the others', from when this node first sees that.
	rejoinWait = 8 * time.Second
	// showsWithin is how soon a query demands a write that the feed has reported. It is longer than a
	// cached step may stay stale, and shorter than the time that is promised.
	showsWithin    = 4 * time.Second
	promisedWithin = 5 * time.Second
)

// Cover returns a view in which every shard has a live replica that vouches
// for a query ending at end and reading [mint, maxt], and the demand that
// those replicas meet. Otherwise it names the shards that have none.
func (w *Watcher) Cover(ctx context.Context, mint, maxt, end int64) (*View, Demand, error) {
	return w.cover(ctx, mint, maxt, end, w.OwnView)
}

// CouldCover is Cover for the least demanding read, by a caller that will not read. It leaves an idle node idle.
func (w *Watcher) CouldCover(ctx context.Context) (*View, error) {
	v, _, err := w.cover(ctx, math.MinInt64, math.MinInt64, math.MinInt64, w.View)
	return v, err
}

func (w *Watcher) cover(ctx context.Context, mint, maxt, end int64, view func() *View) (*View, Demand, error) {
	began := monotonic.Now()
	for {
		v := view()
		now := monotonic.Now()
		if v.ClockIsOff() {
			return nil, Demand{}, failure.New(failure.Unavailable, "the clock of %s is %s off the stores': set it right", w.name, v.skew.Round(time.Second))
		}
		plain := v.Demand(maxt, end)
		demand := v.raise(plain, mint)
		started := v.Seal > math.MinInt64 // otherwise it has no seal to report yet
		missing, waited := v.uncovered(demand, now), now.Sub(began)
		if started && !v.skewUnknown && !v.awaitsSettings && len(missing) == 0 && (waited >= Lease || !w.awaitsSeal(v, now)) {
			return v, demand, nil
		}
		missing = slices.DeleteFunc(missing, func(shard int) bool {
			holders := v.Shards[shard]
			return waited < longestWait && (w.awaited(holders, began, now) || v.isSoonBack(shard, now)) || waited < electionWait && electing(holders, plain, now)
		})
		if len(missing) > 0 {
			return nil, Demand{}, v.lost(missing, now)
		}
		if !w.awaitView(ctx) {
			return nil, Demand{}, ctx.Err()
		}
	}
}

// Now returns the time of a read that names none. Cover alone would not do, since a wrong clock may be set right
// between the two. So the reading is one that has been compared with the stores', and theirs if it is off.
// While no store is heard, it waits and fails as Cover does.
func (w *Watcher) Now(ctx context.Context) (time.Time, error) {
	for {
		switch wall, v := w.Wall(), w.View(); {
		case v.skewUnknown || jumped(v.wall, wall, monotonic.Since(v.built)):
		case v.ClockIsOff():
			return wall.Add(-v.skew), nil
		case v.compared:
			return wall, nil
		default:
			if _, _, err := w.Cover(ctx, math.MinInt64, math.MinInt64, math.MinInt64); err != nil {
				return time.Time{}, err
			}
		}
		if !w.awaitView(ctx) {
			return time.Time{}, ctx.Err()
		}
	}
}

// LostSince waits until each shard has a replica that has been asked since some time and was serving. It
// returns the error for the shards that are lost instead, or nil. If ctx ends first, it is in doubt, and returns nil.
func (w *Watcher) LostSince(ctx context.Context, since time.Time) error {
	for {
		v, now := w.OwnView(), monotonic.Now()
		if now.Before(v.leased) && !v.leased.Add(-Lease).Before(since) {
			return nil
		}
		if lost := w.lostIn(v, since, now); len(lost) > 0 {
			return v.lost(lost, now)
		}
		if !w.awaitView(ctx) {
			return nil
		}
	}
}

// lostIn returns the shards that no replica serves, and for which no report is worth waiting for. It has
// a shard's stores pinged as soon as they have all missed a report, so that they can be given up when their leases end.
func (w *Watcher) lostIn(v *View, since, now time.Time) (lost []int) {
	missed := now.Add(Lease - pollTime - idleViewLife) // a lease that ends no later was not renewed in time
	if v.leased.After(missed) {
		return nil
	}
	for shard, holders := range v.All() {
		if leased := lastLease(holders); !leased.After(missed) && !w.awaited(holders, since, now) && !now.Before(leased) && !v.isSoonBack(shard, now) {
			lost = append(lost, shard)
		}
	}
	return lost
}

// reviewRejoins tells a view that is being built which shards have just begun to compare their series with the others'.
// Each that was ever restored or recovered does that when windows begin, and so in the midst of use. One whose replicas have all
// restarted only asks whether it must, but its stores are ready a moment before that.
func (w *Watcher) reviewRejoins(v *View, now time.Time) {
	for shard, holders := range v.All() {
		record := &w.shards[shard]
		if !slices.ContainsFunc(holders, func(h Holder) bool { return h.rejoins }) {
			record.rejoinsSince = time.Time{}
			continue
		}
		if record.rejoinsSince = cmp.Or(record.rejoinsSince, now); now.Sub(record.rejoinsSince) < rejoinWait {
			v.rejoining.Add(shard)
		}
	}
}

// IsRejoining reports whether some shard has just begun that.
func (v *View) IsRejoining() bool { return v.rejoining.Len() > 0 }

// isSoonBack reports whether a shard that no replica vouches for is likely to have one in a moment.
func (v *View) isSoonBack(shard int, now time.Time) bool {
	return v.rejoining.Has(shard) || v.awaitsSplit(shard, now)
}

// awaitView sleeps until the view is worth another look, and reports whether ctx has lasted. Thousands
// that each looked at every view would keep the node from taking in the reports that they wait for.
func (w *Watcher) awaitView(ctx context.Context) bool {
	defer w.covering.Add(-1)
	return sleep.For(ctx, min(viewLife*time.Duration(1+w.covering.Add(1)/100), time.Second))
}

// lost returns the error for some shards, of which no replica vouches.
func (v *View) lost(shards []int, now time.Time) error {
	return Lost(topology.SetOf(shards...), v.Reasons(shards[0], now))
}

// Reasons says why each of a shard's replicas is of no use, if none is.
func (v *View) Reasons(shard int, now time.Time) (reasons []string) {
	if len(v.Shards[shard]) == 0 { // as when its parent has told of it, and it has since moved
		return []string{"no store in this node's topology has it, so that topology is outdated"}
	}
	for _, h := range v.Shards[shard] {
		reasons = append(reasons, h.reason(now))
	}
	return reasons
}

// raise returns a stricter demand, which also asks for the writes into the window that are older than
// showsWithin. Clients may have seen those, so a replica that lacks them is worse than none.
func (v *View) raise(d Demand, mint int64) Demand {
	if due := v.Heard - showsWithin.Milliseconds(); due < v.Heard { // not before anything is heard
		d.SafeTime = max(d.SafeTime, min(v.Changes.newest(mint, d.MaxT)+1, due))
	}
	return d
}

// ErrBehindHeard is in the chain of BehindHeard's errors.
var ErrBehindHeard = errors.New("this node has heard of later writes")

// BehindHeard returns an error if reads of the present fail since the replicas within reach lack writes that this node has heard of.
func (v *View) BehindHeard() error {
	due := v.Heard - showsWithin.Milliseconds()
	if due > v.Heard { // before anything is heard
		return nil
	}
	plain, now := v.Demand(v.Present, v.Present), monotonic.Now()
	heard := v.raise(plain, math.MinInt64)
	heard.SafeTime = min(heard.SafeTime, due)
	missing := slices.DeleteFunc(v.uncovered(heard, now), func(shard int) bool { return electing(v.Shards[shard], plain, now) })
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("%w, and %w", v.lost(missing, now), ErrBehindHeard)
}

// Covers reports whether every shard has a replica, under lease, that vouches.
func (v *View) Covers(d Demand) bool { return len(v.uncovered(d, monotonic.Now())) == 0 }

// uncovered returns the shards for which no replica, under lease, vouches.
func (v *View) uncovered(d Demand, now time.Time) (missing []int) {
	if v.weakest.meets(d, now) {
		return nil
	}
shards:
	for shard, holders := range v.All() {
		for i := range holders {
			if holders[i].meets(d, now) {
				continue shards
			}
		}
		missing = append(missing, shard)
	}
	return missing
}

// awaited reports whether it is worth waiting for the next report of any of the holders. It is if the
// store still answers pings, and its last report has expired or is older than the query.
func (w *Watcher) awaited(holders []Holder, began, now time.Time) (late bool) {
	for _, h := range holders { // no early exit, since Probe is what sends a ping
		old := !now.Before(h.leased) || h.leased.Add(-Lease).Before(began)
		if h.problem == nil && old && w.peers.Get(h.Store).Probe() < transport.Lost {
			late = true
		}
	}
	return late
}

// electing reports whether a quorum of the holders is alive and fresh. If they still fall short of
// the demand, then the shard is electing a leader, who will soon move their safe time.
func electing(holders []Holder, d Demand, now time.Time) bool {
	fresh := 0
	for _, h := range holders {
		if h.meets(d, now) {
			fresh++
		}
	}
	return fresh > topology.Replicas/2
}

// Lost returns the error for shards that no replica vouches for. reasons are
// those of the first shard's replicas.
func Lost(shards topology.ShardSet, reasons []string) error {
	return failure.New(failure.Unavailable, "no reachable replica can vouch for %s (%s)", nameShards(shards), strings.Join(reasons, "; "))
}

func nameShards(shards topology.ShardSet) string {
	if shards.Len() == 1 {
		return "shard " + shards.String()
	}
	return "shards " + shards.String()
}

func (h Holder) reason(now time.Time) string {
	switch {
	case h.problem != nil:
		return h.problem.Error()
	case now.After(h.leased):
		return fmt.Sprintf("%s is silent", h.Store)
	}
	return fmt.Sprintf("%s: %s", h.Store, cmp.Or(h.replicaProblem, h.Shortfall()))
}

package feed

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// Between two polls a store can apply a write, and show it in another query's reply. So can one replica before
// its peers. A read that must lack nothing which any reply has had first catches up: it polls every store at
// once, and again until a quorum of each shard has the last write that any of them had begun to apply.
// Its pin then has that write, and it can spare any one store.
//
// A read that needs few shards of a large cluster may catch up with just those. It then lacks only series that have
// begun on other shards since their last reports.
//
// No read fails for that. A replica that is away or slow is left out. Without a quorum, reads go by the last reports.
const (
	quorum = topology.Replicas/2 + 1
	// catchUpWithin bounds one round of catching up. What a round has waited for in vain, none waits for during restFactor times as long.
	catchUpWithin, restFactor = 200 * time.Millisecond, 3
	// stragglerWait is how long it waits once no more than a third of the stores have yet to answer. A fragment is hedged as soon.
	stragglerWait = 40 * time.Millisecond
	// RoundGap spaces the rounds, once they have come faster than that for roundBurst rounds. More reads then share each.
	RoundGap, roundBurst = 8 * time.Millisecond, 2000
)

// A Mark is how far a round has caught up. The zero Mark is that of none.
type Mark struct {
	// Watermark is that of the pin after the round.
	Watermark Watermark
	// Whole says that the pin has all writes that were acknowledged, or could be seen on any store, before the round. If not, it lacks
	// only what no store in reach had begun to apply, or what a leader that is away has not yet told a quorum of, or what is on shards that it left out.
	Whole bool
}

// A round catches up for all who came before it began.
type round struct {
	all  bool // or else it is only for some shards
	only topology.ShardSet
	done chan struct{} // closed once mark is set
	mark Mark
}

// CatchUp returns the mark of a round that began after the call.
func (w *Watcher) CatchUp(ctx context.Context) Mark { return w.CatchUpWith(ctx, topology.ShardSet{}) }

// CatchUpWith is CatchUp for only some shards, unless there are none.
func (w *Watcher) CatchUpWith(ctx context.Context, shards topology.ShardSet) Mark {
	w.line.rounds.Lock()
	r := w.line.nextRound
	if r == nil {
		r = &round{done: make(chan struct{})}
		w.line.nextRound = r
		w.rounds <- r // It has room, since the last one has been taken.
	}
	r.all = r.all || shards.Len() == 0
	r.only.Union(shards)
	w.line.rounds.Unlock()
	select {
	case <-r.done:
		return r.mark
	case <-ctx.Done():
	case <-w.ctx.Done():
	}
	return Mark{}
}

func (w *Watcher) runRounds() {
	var due time.Time
	for {
		select {
		case r := <-w.rounds:
			if earliest := monotonic.Now().Add(-roundBurst * RoundGap); due.Before(earliest) {
				due = earliest
			}
			if due = due.Add(RoundGap); monotonic.Since(due) < 0 {
				sleep.For(w.ctx, -monotonic.Since(due))
			}
			w.line.rounds.Lock()
			w.line.nextRound = nil
			w.line.rounds.Unlock()
			r.mark = w.catchUp(r)
			close(r.done)
		case <-w.ctx.Done():
			return
		}
	}
}

// whole reports whether all replicas are fit, and each shard has a leader. That has applied all that was committed before its term.
func (v *View) whole() bool {
	for _, holders := range v.All() {
		if slices.ContainsFunc(holders, func(h Holder) bool { return !h.Fit }) || !slices.ContainsFunc(holders, func(h Holder) bool { return h.leads }) {
			return false
		}
	}
	return true
}

// hasFitQuorum takes holders that are sorted best first.
func hasFitQuorum(holders []Holder) bool { return len(holders) >= quorum && holders[quorum-1].Fit }

// storesOf returns those that a round polls. The caller holds mu.
func (w *Watcher) storesOf(r *round) (stores []*store) {
	if r.all {
		return w.stores
	}
	for _, s := range w.stores {
		if slices.ContainsFunc(s.placed, r.only.Has) || slices.ContainsFunc(s.replicas, func(held Replica) bool { return r.only.Has(held.Shard) }) {
			stores = append(stores, s)
		}
	}
	return stores
}

// catchUp is one round.
func (w *Watcher) catchUp(r *round) Mark {
	ctx, cancel := context.WithTimeout(w.ctx, catchUpWithin)
	defer cancel()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wake()
	generation := w.generation
	heard := w.pollAll(ctx, w.storesOf(r))
	polled := w.renewView()
	whole := r.all && polled.whole() && !slices.ContainsFunc(w.stores, func(s *store) bool { return !slices.Contains(heard, s) })
	furthest := ofEachShard(w.shards, func(r *shardRecord) Progress { return r.best })
	applied, led := w.appliedBy(heard)
	// Without a leader, followers would not soon hear of the commit. Nor would one that is not fit soon get there.
	awaited := func(r Replica) bool {
		return hasFitQuorum(polled.holdersOf(r.Shard)) && led[r.Shard] && max(r.Applied, applied[r.Shard]) < furthest[r.Shard].Written
	}
	for pause := time.Millisecond; !monotonic.Now().Before(w.impatientUntil); pause += pause / 2 {
		behind := slices.DeleteFunc(slices.Clone(heard), func(s *store) bool { return !slices.ContainsFunc(s.replicas, awaited) })
		if len(behind) == 0 {
			break
		}
		for _, s := range behind {
			s.pollNow(nil)
		}
		w.mu.Unlock()
		inTime := sleep.For(ctx, pause)
		w.mu.Lock()
		if !inTime {
			w.impatientUntil = monotonic.Now().Add(restFactor * catchUpWithin)
		}
		applied, led = w.appliedBy(heard)
		w.view.Store(nil)
	}
	last := w.view.Load()
	if last == nil {
		last = w.renewView()
	}
	pin := last.pin
	if w.generation != generation || pin.Watermark == 0 || pin.Layout != polled.Layout {
		return Mark{}
	}
	for shard := range pin.Layout.All() {
		if applied[shard] == 0 && (r.all || r.only.Has(shard)) {
			return Mark{}
		}
		whole = whole && pin.Shards[shard].Index >= furthest[shard].Written
	}
	return Mark{pin.Watermark, whole}
}

// appliedBy returns, for each shard, the index that a quorum on these stores has applied, or 0, and whether its leader is among them.
func (w *Watcher) appliedBy(stores []*store) (applied []uint64, led []bool) {
	each := make([][]uint64, len(w.shards))
	applied, led = make([]uint64, len(w.shards)), make([]bool, len(w.shards))
	for _, s := range stores {
		for _, r := range s.replicas {
			if s.problem == nil && r.Serving && w.fits(&r) {
				each[r.Shard], led[r.Shard] = append(each[r.Shard], r.Applied), led[r.Shard] || r.Leader
			}
		}
	}
	for shard, indexes := range each {
		if slices.Sort(indexes); len(indexes) >= quorum {
			applied[shard] = indexes[len(indexes)-quorum]
		}
	}
	return applied, led
}

// pollAll returns those of some stores that have had a poll, from start to end, in time. It lets go of w.mu meanwhile.
// A store that was late for one round, or still owes a report, is waited for only if the others are too few.
func (w *Watcher) pollAll(ctx context.Context, stores []*store) (heard []*store) {
	polled, prompt := make(chan *store, len(stores)), map[*store]bool{}
	asked, now := 0, monotonic.Now()
	for _, s := range stores {
		owed := now.Sub(cmp.Or(s.askedAt, now))
		if s.problem != nil || owed >= catchUpWithin {
			continue
		}
		s.pollNow(polled)
		asked++
		if owed < stragglerWait && !now.Before(s.tardyUntil) {
			prompt[s] = true
		}
	}
	zone := len(stores) / topology.Replicas
	enough := min(len(stores)-zone, asked)
	w.mu.Unlock()
	var late <-chan time.Time
	for waiting := true; waiting && (len(heard) < enough || len(prompt) > 0); {
		if late == nil && len(heard) >= asked-zone {
			late = time.After(stragglerWait)
		}
		select {
		case s := <-polled:
			heard = append(heard, s)
			delete(prompt, s)
		case <-late:
			waiting = false
		case <-ctx.Done():
			waiting = false
		}
	}
	w.mu.Lock()
	for len(polled) > 0 {
		heard = append(heard, <-polled)
		delete(prompt, heard[len(heard)-1])
	}
	for s := range prompt {
		s.tardyUntil = monotonic.Now().Add(restFactor * stragglerWait)
	}
	return heard
}

// pollNow has the store polled as soon as its poll in flight, if any, has ended. Unless polled is nil, it is then sent there.
// The caller holds Watcher.mu.
func (s *store) pollNow(polled chan<- *store) {
	select {
	case <-s.hurry: // which nobody waits for any more
	default:
	}
	s.hurry <- polled
}

// pollSoon is pollNow for a caller that waits for nothing, and does not displace one that does.
func (s *store) pollSoon() {
	select {
	case s.hurry <- nil:
	default: // a poll is about to begin anyway
	}
}

// rest waits for the time of a store's next poll. If pollNow cuts that short, it returns whom to tell of the poll's end.
func (s *store) rest(ctx context.Context, d time.Duration) (polled chan<- *store, hurried bool) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case polled = <-s.hurry:
		return polled, true
	case <-timer.C:
	case <-ctx.Done():
	}
	return nil, false
}

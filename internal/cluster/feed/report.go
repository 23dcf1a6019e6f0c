package feed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

func (w *Watcher) take(s *store, r report, sent time.Time, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.askedAt = time.Time{}
	if s.problem = err; err != nil {
		s.endLease()
		return
	}
	s.writtenBy, s.ownLease = monotonic.Now(), sent.Add(Lease)
	w.takeReport(s, r, sent)
	w.renewEarly()
}

func (s *store) endLease() { s.leased, s.ownLease, s.seenUntil = time.Time{}, time.Time{}, time.Time{} }

// takeReport is for a caller that holds mu.
func (w *Watcher) takeReport(s *store, r report, sent time.Time) {
	if r.epoch != s.epoch { // The next poll acknowledges a backfill, so no later pin may go by the last report.
		s.epoch = r.epoch
		w.view.Store(nil)
	}
	wall := w.now()
	s.heardAt, s.leased, s.skew = monotonic.Now(), sent.Add(Lease), wall.Sub(time.UnixMilli(r.clock))
	s.wall = wall.Round(0)
	s.ignoredFlags, s.setAside = r.ignoredFlags, r.setAside
	s.pollers, w.turnedAway = r.pollers, max(w.turnedAway, r.turnedAway)
	w.backlog = max(w.backlog, r.backlog)
	s.replicas = slices.DeleteFunc(r.replicas, func(r Replica) bool { return r.Shard >= topology.MaxShards })
	r.replicas = s.replicas
	s.last, s.forwardable, s.seenUntil = r, nil, s.leased
	slices.SortFunc(s.replicas, func(a, b Replica) int { return a.Shard - b.Shard }) // parents first
	for _, replica := range s.replicas {
		w.makeRecords(replica.Shard + 1)
		w.learnSplits(s, replica)
	}
	for i, replica := range s.replicas {
		if w.knowsSplitsOf(&replica) {
			s.replicas[i] = w.vet(s, replica)
		} else {
			s.replicas[i] = replica.doubted(cmp.Or(replica.Problem, unheardOfSplit))
		}
	}
	if w.trace(s, sent, s.heardAt); !sent.After(w.forgotAt) { // the poll asked only for the latest changes
		w.void(s)
		return
	}
	resum := false // Going through all shards for each report would cost the square of their number.
	for _, replica := range s.replicas {
		if !replica.Serving || !w.fits(&replica) {
			continue
		}
		clock := time.UnixMilli(replica.SafeTime + replica.Lag)
		if s.heardAt.Before(s.leased) { // A report that was held up would make the clock seem slow.
			s.clock, s.clockAt = clock, s.heardAt
			w.shards[replica.Shard].clock.hear(&replica, s.heardAt)
		}
		// Where a store's two clocks disagree, either may be right.
		if skew := wall.Sub(clock); skew.Abs() < s.skew.Abs() {
			s.skew = skew
		}
		if replica.Shard == settings.DecidingShard && replica.SettingsVersion == r.settings.Version {
			w.settings.take(r.settings, replica.History)
			w.shownSettings.Store(new(w.settings.Settings))
		}
		if replica.Stalls {
			w.stalledTill = s.heardAt.Add(Lease)
		}
		w.addChanges(replica.Changes)
		w.fetchSummary(s, &replica)
		best := &w.shards[replica.Shard].best
		resum = resum || best.SafeTime == w.heard && replica.SafeTime > w.heard || w.shards[replica.Shard].clock.trusted != w.trustsClocks.Load()
		if replica.SafeTime >= best.SafeTime {
			best.HiddenBefore = replica.HiddenBefore
		}
		best.LacksBefore = max(best.LacksBefore, replica.LacksBefore)
		best.SafeTime, best.Seal = max(best.SafeTime, replica.SafeTime), max(best.Seal, replica.Seal)
		if replica.DeletedAt > best.DeletedAt {
			best.DeletedAt, w.shards[replica.Shard].deletionHeardAt = replica.DeletedAt, s.heardAt
		}
		best.Written, best.Settled = max(best.Written, replica.Written), max(best.Settled, replica.Settled)
	}
	if resum {
		w.sumUpShards()
	}
	if s.heardAt.After(w.stalledTill) {
		w.writable = w.heard
	}
}

func (w *Watcher) addChanges(changes []Change) {
	for _, c := range changes {
		w.changes.add(c)
		if c.Backfill {
			w.view.Store(nil) // The next poll acknowledges it, so no query may miss it.
		}
	}
	w.changes.trim()
}

func (w *Watcher) sumUpShards() {
	w.heard = math.MaxInt64
	trusted := true
	for shard := range w.Layout().All() {
		w.heard = min(w.heard, w.shards[shard].best.SafeTime)
		trusted = trusted && w.shards[shard].clock.trusted
	}
	w.trustsClocks.Store(trusted)
}

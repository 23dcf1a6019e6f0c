package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/rules/record"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// A *retirement* ends the series of a group that has ended, or of rules that have left a group for another.
//
// A group that was renamed writes the same series under its new name, at other times. So, as in Prometheus, the series are
// left alone for two intervals, and also until each successor has been evaluated. Those that nothing has written by then are
// marked as stale. Then the marks end, and last the record drops the ending. So any node can finish the job, and none keeps series while it waits.
type retirement struct {
	record.Ending
	due    time.Duration // in the time for which rules have run on this node, since a successor waits for the same things
	giveUp time.Duration // likewise, on any successor

	mu     sync.Mutex
	awaits map[uint64]time.Time // the successors, and the sample time that each must get past
}

const (
	// A node retires so many groups at once, and so many rules of each.
	maxRetiringGroups, maxRetiringRules = 32, 4
	// bytesOfAGoneRule bounds the rules that the record keeps for their series, by a node's pool.
	// Beyond that, the oldest series get no stale marker, and end with the lookback.
	bytesOfAGoneRule = 4 << 10
)

// retireEndings does this node's share of them.
func (r *Ruler) retireEndings(ctx context.Context) {
	var ran time.Duration
	var last *record.Record
	waiting := map[record.Ending]*retirement{}
	for sleep.For(ctx, helloPeriod) {
		now, _ := r.cluster.Clocks()
		if horizon, _ := r.horizon(); horizon.Before(now) || r.sharesRecord() && !r.follower.agreed.Load() {
			continue
		}
		if inForce := r.follower.inForce.Load(); inForce != last {
			last, waiting = inForce, r.retirementsOf(inForce, waiting, ran)
		}
		ran += helloPeriod
		var work errgroup.Group
		work.SetLimit(maxRetiringGroups)
		for e, t := range waiting {
			if h := last.Groups[e.Group]; r.isDue(t, h, ran) {
				work.Go(func() error { r.retire(ctx, t, h, ran); return nil })
			}
		}
		_ = work.Wait() // One that has failed is due again.
	}
}

// retirementsOf returns those of a record, and goes on with any that have begun.
func (r *Ruler) retirementsOf(inForce *record.Record, begun map[record.Ending]*retirement, ran time.Duration) map[record.Ending]*retirement {
	all, room := map[record.Ending]*retirement{}, r.config.Pool.Size()/bytesOfAGoneRule
	for _, e := range slices.Backward(inForce.Endings()) {
		h := inForce.Groups[e.Group]
		if all[e] = begun[e]; all[e] == nil {
			all[e] = &retirement{Ending: e}
			all[e].waitFrom(ran, r.remnantOf(h))
		}
		if room -= int64(max(len(h.RulesOf(e)), 1)); room < 0 {
			r.follower.retired.Store(e, true)
		}
	}
	for e := range r.follower.retired.Range {
		if all[e.(record.Ending)] == nil {
			r.follower.retired.Delete(e)
		}
	}
	return all
}

func (t *retirement) waitFrom(ran time.Duration, g *group) {
	t.due = ran + min(2*g.interval+g.offset+deadAfter, outageTolerance)
	t.giveUp = t.due + outageTolerance
}

// isDue reports whether this node should try to finish a retirement now.
func (r *Ruler) isDue(t *retirement, h *record.Group, ran time.Duration) bool {
	if _, done := r.follower.retired.Load(t.Ending); done || ran < t.due || h.Tenant != "" && !r.config.HasTenants {
		return false
	}
	maps.DeleteFunc(t.awaits, func(id uint64, at time.Time) bool { return ran >= t.giveUp || r.hasPassed(id, at) })
	if len(t.awaits) > 0 {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	live, retirer := r.live(), r.config.Name
	for name, m := range live {
		if h.Ended != 0 && (m.has(h.Id) || m.has(h.StoredAs)) { // That node has yet to load the change or, under cluster version 3, to get the file.
			t.waitFrom(ran, r.remnantOf(h))
			return false
		}
		if m.Ready && rank(h.Id, name) > rank(h.Id, retirer) {
			retirer = name
		}
	}
	if h.RevisedBy == r.config.Name || live[h.RevisedBy].GetReady() { // It has the files that the rules may have moved to.
		retirer = h.RevisedBy
	}
	return retirer == r.config.Name || !r.sharesRecord()
}

// hasPassed reports whether a group has recorded for a sample time after some other, or never will.
func (r *Ruler) hasPassed(id uint64, at time.Time) bool {
	s := r.ruleSet().Groups[id]
	return s == nil || r.standingOf(id).due.Add(-r.intervalOf(s)-r.offsetOf(s)).After(at)
}

// remnant returns a group that has no rules, and serves only to read.
func (r *Ruler) remnant(s *rulefile.Group) *group {
	return &group{ruler: r, spec: s, interval: r.intervalOf(s), offset: r.offsetOf(s), logger: r.config.Logger}
}

// remnantOf is remnant for a group of the record.
func (r *Ruler) remnantOf(h *record.Group) *group {
	s := &rulefile.Group{ID: h.StoredAs, Tenant: cmp.Or(h.Tenant, r.heir()), Interval: time.Duration(h.Interval) * time.Millisecond}
	if h.Id != h.StoredAs {
		s.FormerID = h.Id
	}
	if h.QueryOffset != nil {
		s.QueryOffset = new(time.Duration(*h.QueryOffset) * time.Millisecond)
	}
	return r.remnant(s)
}

// retire ends the series and the marks of the rules that no successor holds back, and tells the record once that is all of them.
func (r *Ruler) retire(ctx context.Context, t *retirement, h *record.Group, ran time.Duration) {
	g, left := r.remnantOf(h), r.timeOfStamp(t.Stamp)
	now, later := r.cluster.Clocks()
	if left.IsZero() {
		left = now
	}
	rules := map[string]*record.Rule{}
	for _, gone := range h.RulesOf(t.Ending) {
		rules[keyOf(gone.StoredAs, gone.Nth)], rules[keyOf(gone.Identity, gone.Nth)] = gone, gone
	}
	marks, err := g.readMarks(ctx, left.Add(-max(outageTolerance, 2*g.interval)), later.Add(clockTolerance), true, wholeGroup)
	whole := marks[wholeGroup]
	if !whole.at.IsZero() { // After a stop, the series end where the group had got to.
		left = earliest(left, whole.at.Add(g.interval))
	}
	if err == nil && len(rules) > 0 {
		// A rule may have been failing.
		marks, err = g.readMarks(ctx, left.Add(-2*g.interval-leastHole), later.Add(clockTolerance), true, slices.Collect(maps.Keys(rules))...)
	}
	t.awaits = map[uint64]time.Time{}
	var work errgroup.Group
	work.SetLimit(maxRetiringRules)
	for key, m := range marks {
		switch {
		case err != nil || rules[key] == nil || m.at.IsZero():
		case now.Sub(m.at) <= g.interval && m.at.After(left): // Some node still has it.
			t.waitFrom(ran, g)
		default:
			work.Go(func() error { return t.endRule(ctx, g, key, rules[key], m, left, ran >= t.giveUp) })
		}
	}
	if outOfReach(cmp.Or(work.Wait(), err)) || len(t.awaits) > 0 || ran < t.due {
		return
	}
	if h.Ended != 0 && !whole.at.IsZero() {
		last := seriesSet{}
		last.note(whole.own, whole.at)
		if outOfReach(g.end(ctx, last, whole.at)) {
			return
		}
	}
	r.follower.retired.Store(t.Ending, true)
}

// endRule ends the series and the mark of one rule, unless it notes a successor to wait for.
func (t *retirement) endRule(ctx context.Context, g *group, key string, gone *record.Rule, m mark, left time.Time, hurry bool) (unreachable error) {
	r, set, at := g.ruler, seriesSet{}, latest(left, m.at).Add(-m.offset)
	if err := g.addSeriesOf(ctx, set, m); err != nil {
		return err
	}
	account := r.config.Pool.Open()
	defer account.Close()
	if err := account.Reserve(set.bytes()); err != nil {
		return ifOutOfReach(err)
	}
	for key, s := range set { // A later sample is a successor's, which may be due at the same times.
		if !s.isState() {
			set[key] = series{s.labels, min(s.last, at.UnixMilli())}
		}
	}
	d := departure{key: key, definition: gone.Definition, left: left, series: set}
	found := r.successors(ctx, d, func(s *rulefile.Group) bool { return !hurry && !r.hasPassed(s.ID, at) })
	if len(found) == 0 {
		return ifOutOfReach(g.end(ctx, set, at))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range found {
		if s.untried {
			return errUntried
		}
		t.awaits[s.ID] = at
	}
	return nil
}

// end marks those of some series as stale that nothing has written since, at a sample time. Marks come last.
func (g *group) end(ctx context.Context, set seriesSet, at time.Time) error {
	ctx = dated(ctx)
	r, public := g.ruler, seriesSet{}
	now, _ := r.cluster.Clocks()
	err := r.lastSamples(ctx, g.spec.Tenant, set, 0, now, func(key string, last int64) {
		if last <= set[key].last {
			public[key] = set[key]
		}
	})
	if outOfReach(err) {
		return err
	} // After any other error, the series end with the lookback.
	at = latest(at, timeOf(r.cluster.View().Seal).Add(handover))
	if _, err := r.record(ctx, g.spec.Tenant, public.staleMarkers(latest(at, r.unreadFrom(g.spec.Tenant, public)))); outOfReach(err) {
		return err
	}
	_, err = r.record(ctx, g.spec.Tenant, set.state().staleMarkers(at))
	return err
}

// unreadFrom returns a sample time that no rule which may read some series will have reached when a write
// that begins now has ended. An earlier stale marker would undo what such a rule has recorded.
func (r *Ruler) unreadFrom(tenant string, set seriesSet) (from time.Time) {
	now, _ := r.cluster.Clocks()
	metrics := map[string]bool{}
	for _, s := range set {
		metrics[s.labels.Get(model.MetricNameLabel)] = true
	}
	for metric := range metrics {
		for _, reader := range r.ruleSet().ReadersOf(tenant, metric) {
			from = latest(from, now.Add(deadAfter-r.offsetOf(reader)))
		}
	}
	return from
}

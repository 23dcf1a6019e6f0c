package rules

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// A retirement ends the series of a group that is gone, or of rules that have left it for another.
//
// A group that was renamed writes the same series under its new name, at other times. So, as in Prometheus, the series are
// left alone for two intervals, and also until each group that has gained one of the rules has been evaluated. Those that nothing has
// written by then are marked as stale. The rules' marks end last, so another node can finish the job; see leftovers.go.
type retirement struct {
	ruler    *Ruler
	tenant   string
	rules    []string  // their keys
	since    time.Time // they were still in their group then, on the node's monotonic clock
	series   seriesSet
	at       time.Time // the sample time at which they end
	patience time.Duration
}

func (g *group) retirement(series seriesSet, rules ...string) retirement {
	now, _ := g.ruler.cluster.Clocks()
	return retirement{
		ruler: g.ruler, tenant: g.spec.Tenant, rules: rules, since: time.Now().Add(-handover), series: series, at: now.Add(-g.offset),
		patience: 2*g.interval + g.offset + deadAfter, // Another node may load the files a little later.
	}
}

// retireAll ends the group's series and its state, so that it starts over if it comes back.
func (g *group) retireAll(ctx context.Context) {
	all, definitions := g.orphans, seriesSet{}
	var keys []string
	for _, r := range g.rules {
		keys = append(keys, r.key)
		all.add(r.series)
		all.add(r.lastMark())
		if r.alerting != nil && !r.at.IsZero() && !g.ruler.ruleSet().HasEdition(r.text.Edition) {
			definitions.note(g.stateSeries(r.key, definitionPart), r.at)
		}
	}
	if last := g.due.Add(-g.interval); g.placed() {
		all.note(g.groupMark(last).Metric, last)
		all.note(g.stateSeries(wholeGroup, beginningPart), g.assignedAt)
	}
	g.rules, g.batches = nil, nil
	g.show()
	g.memory.settle(nil, g.due) // A successor needs the room.
	t := g.retirement(all, keys...)
	// These end at once. If the group comes back, its alerts are not evaluated for the time in which it was gone.
	for {
		if _, err := g.ruler.record(ctx, t.tenant, definitions.staleMarkers(time.Time{})); !outOfReach(err) || !sleep.For(ctx, helloPeriod) {
			break
		}
	}
	t.run(ctx)
}

// lastMark returns the series of the rule's mark, if it has one.
func (r *rule) lastMark() seriesSet {
	set := seriesSet{}
	if !r.marked.IsEmpty() {
		set.note(r.marked, r.at)
	}
	return set
}

func (t retirement) run(ctx context.Context) {
	if len(t.series) > 0 {
		t.whenDue(ctx, t.mark)
	}
}

// whenDue waits until the series may end, and then repeats some work until the cluster is in reach.
func (t retirement) whenDue(ctx context.Context, work func(_ context.Context, now time.Time) error) {
	// Its series count toward the node's memory, but not toward the part for groups, where a successor keeps the same.
	account, size := t.ruler.config.Pool.Lasting().Scope(), t.series.bytes()
	defer account.Close()
	// Time counts only while rules run, since the successor waits for the same things.
	for waited := time.Duration(0); sleep.For(ctx, helloPeriod); {
		_ = account.Reserve(size - account.Held()) // If requests hold the memory, the next round asks again.
		now, _ := t.ruler.cluster.Clocks()
		if horizon, _ := t.ruler.horizon(0); horizon.Before(now) {
			continue
		}
		waited += helloPeriod
		if waited >= t.patience && (waited > outageTolerance || !t.awaitsSuccessor()) && !outOfReach(work(ctx, now)) {
			return
		}
	}
}

// awaitsSuccessor reports whether some group that has gained one of the rules has yet to record for a time after their end.
func (t retirement) awaitsSuccessor() bool {
	r := t.ruler
	return slices.ContainsFunc(t.rules, func(key string) bool {
		return slices.ContainsFunc(r.ruleSet().MovedTo(identityOf(key), 0, 0, t.since), func(s *rulefile.Group) bool {
			return !r.standingOf(s.ID).due.Add(-r.intervalOf(s) - r.offsetOf(s)).After(t.at)
		})
	})
}

func (t retirement) mark(ctx context.Context, now time.Time) error {
	public, state := seriesSet{}, seriesSet{}
	for key, s := range t.series {
		if s.isState() {
			state[key] = s
		}
	}
	err := t.ruler.lastSamples(ctx, t.tenant, t.series, 0, now, func(key string, last int64) {
		if last <= t.series[key].last {
			public[key] = t.series[key]
		}
	})
	if err != nil {
		return err // Unmarked series end with the lookback.
	}
	at := latest(t.at, timeOf(t.ruler.cluster.View().Seal).Add(handover))
	if _, err := t.ruler.record(ctx, t.tenant, public.staleMarkers(at)); outOfReach(err) {
		return err
	}
	_, err = t.ruler.record(ctx, t.tenant, state.staleMarkers(at))
	return err
}

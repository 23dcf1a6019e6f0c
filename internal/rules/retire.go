package rules

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// A retirement ends the series of a group that is gone, or of rules that have left it for another.
//
// A group that was renamed writes the same series under its new name, at other times. So, as in Prometheus, the series are
// left alone for two intervals, and also until each successor has been evaluated. Those that nothing has
// written by then are marked as stale. The rules' marks end last, so another node can finish the job; see leftovers.go.
//
// While it waits it refers to no loaded group or rule, whose room the loader gives to others as soon as they are removed.
// Without room for its series it is *shelved*: it leaves them in the stores until they are due.
type retirement struct {
	ruler    *Ruler
	tenant   string
	group    uint64
	interval time.Duration
	rules    []string // their keys
	series   seriesSet
	at       time.Time     // the sample time at which they were found to be gone
	late     time.Duration // how long before that they end
	patience time.Duration
	shelved  bool

	definition uint64 // as for a departure
}

func (g *group) retirement(series seriesSet, rules ...string) retirement {
	now, _ := g.ruler.cluster.Clocks()
	return retirement{
		ruler: g.ruler, tenant: g.spec.Tenant, group: g.spec.ID, interval: g.interval, rules: rules, series: series, at: now.Add(-g.offset),
		patience: 2*g.interval + g.offset + deadAfter, // Another node may load the files a little later.
	}
}

// retireAll ends the group's series and its state, so that it starts over if it comes back.
func (g *group) retireAll(ctx context.Context) {
	all, gone := g.orphans, g.rules
	var keys []string
	for _, r := range g.rules {
		keys = append(keys, r.key)
		r.speaksUntil.Store(new(time.Time))
		all.add(r.series)
		all.add(r.lastMark())
	}
	if last := g.due.Add(-g.interval); g.placed() {
		all.note(g.groupMark(last).Metric, last)
		all.note(g.stateSeries(wholeGroup, beginningPart), g.assignedAt)
	}
	g.rules, g.batches, g.orphans, g.dismissed = nil, nil, nil, nil
	g.spec = &rulefile.Group{ID: g.spec.ID, Tenant: g.spec.Tenant, File: g.spec.File, Name: g.spec.Name}
	g.show()
	g.memory.settle(nil, g.due) // A successor needs the room.
	t := g.retirement(all, keys...)
	for outOfReach(g.addLaterResults(ctx, all)) && sleep.For(ctx, helloPeriod) {
	}
	for outOfReach(g.endDefinitionsOf(ctx, gone)) && sleep.For(ctx, helloPeriod) {
	}
	t.run(ctx)
}

// addLaterResults adds to a set what other nodes have written for the group since this one last looked, as they
// do while it changes hands. Otherwise that would be taken for a successor's, and would not end.
func (g *group) addLaterResults(ctx context.Context, set seriesSet) (unreachable error) {
	_, later := g.ruler.cluster.Clocks()
	marks, err := g.readMarks(ctx, latest(g.stored, g.oldestState), later.Add(clockTolerance), true)
	for key, m := range marks {
		if err == nil && !m.at.IsZero() && m.writer != g.writer && g.ruler.ruleSet().Groups[g.spec.ID] == nil {
			err = g.addSeriesOf(ctx, set, key, m)
		}
	}
	return ifOutOfReach(err)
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
	t.ruler.bidFarewell(ctx, t.tenant, t.series)
	if len(t.series) == 0 {
		return
	}
	if left := t.wait(ctx, t.patience, nil); left > 0 && ctx.Err() == nil {
		t.waitShelved(ctx, left)
	}
	if ctx.Err() != nil {
		return
	}
	goesOn := map[uint64]bool{}
	for left := outageTolerance; t.tryLateSuccessors(ctx, goesOn, left <= 0 || t.lacksRoom()) && ctx.Err() == nil; left -= trialTime + deadAfter {
		t.wait(ctx, deadAfter, nil)
	}
	for id, isSuccessor := range goesOn {
		if isSuccessor {
			t.wait(ctx, outageTolerance, &id)
		}
	}
	for ctx.Err() == nil && outOfReach(t.mark(ctx)) {
		t.wait(ctx, helloPeriod, nil)
	}
}

// tryLateSuccessors notes which of the groups that have yet to get past the series' end go on with some. It passes over those that
// are noted, and reports whether any is still untried. At the last round those count as successors.
func (t retirement) tryLateSuccessors(ctx context.Context, goesOn map[uint64]bool, lastRound bool) (again bool) {
	var late []rulefile.Placed
	like := likenessOf(t.group, t.definition, t.series)
	for _, key := range t.rules {
		late = append(late, slices.DeleteFunc(t.ruler.ruleSet().Candidates(identityOf(key), 0, like), func(c rulefile.Placed) bool {
			_, noted := goesOn[c.Group.ID]
			return noted || t.isPassedBy(c.Group.ID)
		})...)
	}
	for _, c := range late {
		goesOn[c.Group.ID] = false
	}
	for _, s := range t.ruler.successors(ctx, late, t.series) {
		if !s.untried || lastRound {
			goesOn[s.ID] = true
		} else if !goesOn[s.ID] {
			delete(goesOn, s.ID)
			again = true
		}
	}
	return again
}

// bytes is what a retirement takes while it waits, with its goroutine.
func (t retirement) bytes() int64 {
	const fixed, perRule = 4 << 10, 160
	return fixed + perRule*int64(len(t.rules)) + t.series.bytes()
}

// lacksRoom reports whether retirements take more than all groups may keep. Those that are shelved give way last.
func (t retirement) lacksRoom() bool {
	taken := &t.ruler.retiring
	if t.shelved {
		taken = &t.ruler.shelved
	}
	return taken.Load() > t.ruler.config.Pool.Size()/keptShare
}

// wait lets some time pass, unless a successor, whose id may be nil, gets past the series' end. It returns how much is left.
// Without room, it waits only briefly for a successor that is not loaded.
func (t retirement) wait(ctx context.Context, d time.Duration, successor *uint64) (left time.Duration) {
	// Its series count toward the node's memory, but not toward the part for groups, where a successor keeps the same.
	r := t.ruler
	account, size := r.config.Pool.Lasting().Scope(), t.bytes()
	defer account.Close()
	r.retiring.Add(size)
	defer r.retiring.Add(-size)
	if t.shelved {
		r.shelved.Add(size)
		defer r.shelved.Add(-size)
	}
	for left = d; left > 0 && (successor == nil || !t.isPassedBy(*successor)) && sleep.For(ctx, helloPeriod); {
		if d-left > handover && t.lacksRoom() && (successor == nil || r.ruleSet().Groups[*successor] == nil) {
			break
		}
		_ = account.Reserve(size - account.Held()) // If requests hold the memory, the next round asks again.
		// Time counts only while rules run, since a successor waits for the same things.
		now, _ := t.ruler.cluster.Clocks()
		if horizon, _ := t.ruler.horizon(0); !horizon.Before(now) {
			left -= helloPeriod
		}
	}
	return left
}

// waitShelved is wait without the series that the rules' last marks lead to. It reads those again afterwards.
func (t *retirement) waitShelved(ctx context.Context, d time.Duration) {
	marked := map[string]time.Time{}
	for _, s := range t.series.state() {
		if key, part := s.labels.Get(ruleLabel), s.labels.Get(partLabel); key != wholeGroup && (part == markPart || part == listingPart) {
			marked[strings.Clone(key)] = latest(marked[key], timeOf(s.last))
		}
	}
	briefly, cancel := context.WithTimeout(ctx, deadAfter)
	stored, _ := t.readBack(briefly, marked) // What cannot be read stays in memory.
	cancel()
	kept := seriesSet{}
	for key, s := range t.series {
		if stored[key].last != s.last {
			kept[key] = s
		}
	}
	all := len(t.series)
	clear(t.series) // Whoever began the retirement may still refer to it.
	t.series, t.shelved = kept, true
	t.wait(ctx, d, nil)
	for len(kept) < all && ctx.Err() == nil {
		if stored, err := t.readBack(ctx, marked); err == nil {
			t.series.add(stored)
			break
		}
		t.wait(ctx, helloPeriod, nil)
	}
	t.shelved = false
}

// readBack returns the marks that some rules have at some times, with their series.
func (t retirement) readBack(ctx context.Context, marked map[string]time.Time) (_ seriesSet, unreachable error) {
	g, found := t.ruler.remnant(&rulefile.Group{ID: t.group, Tenant: t.tenant, Interval: t.interval}), seriesSet{}
	return found, t.ruler.catchingUp.do(ctx, func() error {
		for key, at := range marked {
			marks, err := g.readMarks(ctx, at, at, true, key)
			m, own := marks[key], seriesSet{}
			if err == nil && !m.at.IsZero() {
				err = g.addSeriesOf(ctx, own, key, m)
			}
			if outOfReach(err) {
				return err
			}
			for _, s := range own {
				if s.isState() {
					found.note(s.labels, at)
				} else { // A later sample may be a successor's.
					found.note(s.labels, at.Add(-m.offset))
				}
			}
		}
		return nil
	})
}

// isPassedBy reports whether a group has recorded for a time after the series' end.
func (t retirement) isPassedBy(id uint64) bool {
	r, s := t.ruler, t.ruler.ruleSet().Groups[id]
	return s != nil && r.standingOf(s.ID).due.Add(-r.intervalOf(s)-r.offsetOf(s)).After(t.at)
}

func (t retirement) mark(ctx context.Context) error {
	ctx = dated(ctx)
	now, _ := t.ruler.cluster.Clocks()
	public := seriesSet{}
	err := t.ruler.lastSamples(ctx, t.tenant, t.series, 0, now, func(key string, last int64) {
		if last <= t.series[key].last {
			public[key] = t.series[key]
		}
	})
	if err != nil {
		return err // Unmarked series end with the lookback.
	}
	at := latest(t.at.Add(-t.late), timeOf(t.ruler.cluster.View().Seal).Add(handover))
	if _, err := t.ruler.record(ctx, t.tenant, public.staleMarkers(at)); outOfReach(err) {
		return err
	}
	_, err = t.ruler.record(ctx, t.tenant, t.series.state().staleMarkers(at))
	return err
}

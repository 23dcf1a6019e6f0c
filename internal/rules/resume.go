package rules

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/cluster/rulestate"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// outageTolerance is how long no node may evaluate a group, though the cluster is up, before its alerts start over, as in Prometheus.
const outageTolerance = time.Hour

func (g *group) resumed() bool {
	return g.placed() && !slices.ContainsFunc(g.rules, func(r *rule) bool { return !r.resumed })
}

// placed reports whether the group has read how far it had got. Until then due is a guess, and nothing is evaluated.
func (g *group) placed() bool { return !g.placedAt.IsZero() }

// resume brings the group up to what is stored, by strong reads. A rule that cannot be resumed shows why, keeps its
// alerts firing, and holds up no other. The error says that the group's own mark or the cluster was out of reach.
func (g *group) resume(ctx context.Context) error {
	// If the wall clock has been set back, the last state is ahead of it. The shards' clock has not gone back.
	now, later := g.ruler.cluster.Clocks()
	marks, err := g.lastMarks(ctx, later.Add(clockTolerance), true)
	if err == nil && !g.placed() {
		err = g.addLeftMarks(ctx, marks, later.Add(clockTolerance))
	}
	if err != nil {
		return err
	}
	if whole := marks[wholeGroup]; whole.at.After(g.stored) {
		if next := g.dueFollowing(whole.at, whole.interval); !g.placed() || next.After(g.due) {
			g.due = next
		}
		// Its readers have gone on without it, or another group may have stood in for it. But in a node's
		// own record a group also seems to return when the node starts, and first gets it from the stores.
		if whole.left && !g.placed() && (g.history.Succeeds || g.ruler.follower.agreed.Load() && g.history == g.ruler.historyOf(g.spec)) {
			g.due = latest(g.due, g.firstDue())
		}
		g.stored = whole.at
	} else if !g.placed() { // It is new, and owes nothing for an outage that came before it.
		g.due = g.firstDue()
	}
	if !g.placed() {
		if former := g.history.GetFormer(); former != nil { // It reads no sample time again that it has read under another name.
			g.noteDeparted(reading{g.ruler.timeOfStamp(former.Ended), g.ruler.remnantOf(former).offset})
		}
		g.placedAt, g.pace.makesUp = time.Now(), g.assignedAt.Sub(g.due) > handover
	}
	departures := g.departures(ctx, marks)
	errs := g.each(g.rules, func(r *rule) error { return g.load(ctx, r, marks, departures, now.Add(clockTolerance), true) })
	for i, r := range g.rules {
		if errs[i] != nil && ctx.Err() == nil {
			g.judge(r, errs[i])
		}
		if whole := marks[wholeGroup]; whole.left && whole.writer != g.writer && r.alerting != nil && !r.at.After(whole.at) {
			g.noteAbsence(r) // It may have no mark of its own.
		}
	}
	g.dismiss(ctx, departures)
	errs = append(errs, g.readDefinitions(ctx, later.Add(clockTolerance)))
	if i := slices.IndexFunc(errs, outOfReach); i >= 0 {
		return errs[i]
	}
	g.outdated, g.workedAt = false, time.Now()
	return nil
}

// each runs work for some rules at once. A panic costs only that rule's work.
func (g *group) each(rules []*rule, work func(*rule) error) []error {
	errs := make([]error, len(rules))
	var running sync.WaitGroup
	for i, r := range rules {
		running.Go(func() { errs[i] = g.safely(func() error { return work(r) }) })
	}
	running.Wait()
	return errs
}

// lastMarks returns the last marks up to a time: all that are later than the group's own as it is known, and those of the rules
// that have yet to be resumed.
func (g *group) lastMarks(ctx context.Context, until time.Time, strong bool) (map[string]mark, error) {
	from := g.stored.Add(time.Millisecond)
	if g.stored.IsZero() {
		marks, err := g.readMarks(ctx, g.oldestState, until, strong, wholeGroup)
		if err != nil {
			return nil, err
		}
		if strong && !g.placed() {
			g.findHole(marks[wholeGroup].all)
		}
		from = cmp.Or(marks[wholeGroup].at, earliest(until, g.assignedAt).Add(-g.interval-slack))
	}
	marks, err := g.readMarks(ctx, from, until, strong)
	if err != nil {
		return nil, err
	}
	var missing []string
	for _, r := range g.rules {
		if _, has := marks[r.key]; !has && !r.resumed {
			missing = append(missing, r.key)
		}
	}
	if len(missing) == 0 {
		return marks, nil
	}
	earlier, err := g.readMarks(ctx, from.Add(-max(outageTolerance, 2*g.interval)), earliest(from, until), strong, missing...)
	maps.Copy(marks, earlier)
	return marks, err
}

// load gives a rule its stored state, unless it has that or a later one.
func (g *group) load(ctx context.Context, r *rule, marks map[string]mark, departures []departure, until time.Time, strong bool) (err error) {
	m, marked := marks[r.key]
	var s state
	began := time.Now()
	switch news := m.at.After(r.stored) && (m.writer != g.writer || m.at.After(r.at)); {
	case !strong && r.alerting == nil, began.Before(r.restsUntil):
		return nil
	case news || strong && !r.resumed && !m.at.IsZero():
		s, err = g.readState(ctx, m, strong)
	case !marked && !r.resumed && r.alerting != nil && (strong || r.at.IsZero()):
		s, err = g.readALERTS(ctx, r, departures, until.Add(-max(outageTolerance, 2*g.interval)), until, strong)
		s.dormant = g.takeLeftBehind(r, s)
	default:
		if m.left && r.alerting != nil && m.at.Equal(r.at) && !r.resumed { // It has the state from a copy.
			g.noteAbsence(r)
		}
		r.resumed = r.resumed || strong
		return nil
	}
	if strong && failure.KindOf(err) == failure.Execution { // It would fail again.
		g.logger.Warn("a rule starts over, since its state cannot be read", "rule", r.Name(), "err", err)
		r.resumed = true
		return nil
	}
	if err == nil && !m.listing && s.count > m.count {
		err = g.keepOwn(ctx, r, s)
	}
	if err == nil && strong && r.alerting != nil && s.count < m.count {
		if s.dormant, err = g.readLost(ctx, s); err == nil {
			err = g.addRefused(ctx, r, s)
		}
	}
	if err == nil {
		whole := s.count >= m.count // One replica may have a mark, while another shard's has yet to hear of a member.
		if strong && g.memory.admit(r, s.bytes()) != nil && g.resultFits(ctx, r) {
			g.setState(ctx, r, s, whole) // The evaluation that is due ends all the rest.
		} else {
			err = g.adopt(ctx, r, s, whole)
		}
	}
	r.resumed = strong && err == nil || !strong && err != nil && r.resumed
	if strong && err != nil && !outOfReach(err) {
		// A try may take longer than the interval, so the other rules get twice as long to catch up. But only a try repeats the alerts.
		r.restsUntil = time.Now().Add(min(2*time.Since(began), resendDelay))
	}
	return err
}

// addRefused adds to a state the alerts whose members the stores have refused, as far as their public series show them.
func (g *group) addRefused(ctx context.Context, r *rule, s state) error {
	public, err := g.readALERTS(ctx, r, nil, s.at, s.at, true)
	if outOfReach(err) {
		return err
	}
	for hash, a := range public.alerts {
		if lost := s.dormant[hash]; lost == nil || lost.State == prom.StatePending || a.State == prom.StateFiring { // Without one of its two series, it would seem to be pending.
			s.alerts[hash] = cmp.Or(s.alerts[hash], a)
		}
	}
	s.series.add(public.series)
	return nil
}

// readLost returns the alerts that a state lacks, and that have not ended since the last one which is whole. A backup has each
// shard as of another time, so a mark may be later than all that some shards have of its members. That time does not count toward `for`.
func (g *group) readLost(ctx context.Context, s state) (lost alerts, unreachable error) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter) // The group waits meanwhile, and the state may be that of a storm.
	defer cancel()
	var earlier []promql.FPoint
	var whole time.Time
	err := g.ruler.read(ctx, g.spec.Tenant, s.at.Add(-outageTolerance), s.at.Add(-time.Millisecond), true, rulefile.SelectorOf(s.own), func(marks promql.Series) {
		earlier = withoutStale(marks.Floats)
	})
	for err == nil && ctx.Err() == nil && len(earlier) > 0 {
		middle, m := len(earlier)/2, s.mark
		m.at, m.count = timeOf(earlier[middle].T), int(uint64(earlier[middle].F)>>writerBits)
		var then state
		if then, err = g.readState(ctx, m, true); then.count < m.count {
			earlier = earlier[:middle]
			continue
		}
		earlier = earlier[middle+1:]
		lost = then.alerts.without(func(a *alert) bool { return !a.active() || s.alerts[a.Labels.Hash()] != nil })
		whole = m.at
	}
	if err == nil && len(lost) > 0 {
		err = g.dropEnded(ctx, lost, s.mark, whole)
	}
	for _, a := range lost {
		if a.State == prom.StatePending {
			a.postpone(s.at.Sub(whole))
		}
	}
	if ctx.Err() != nil {
		return nil, nil
	}
	if err != nil {
		return nil, ifOutOfReach(err)
	}
	return lost, nil
}

func withoutStale(points []promql.FPoint) []promql.FPoint {
	return slices.DeleteFunc(slices.Clone(points), func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) })
}

// dropEnded removes those of a rule's alerts whose public series have ended between an evaluation and a mark.
func (g *group) dropEnded(ctx context.Context, some alerts, m mark, since time.Time) error {
	var name string
	bySeries := map[uint64]uint64{}
	for hash, a := range some {
		for _, s := range (alerts{hash: a}).samples(m.common, since) {
			name, bySeries[s.Metric.Hash()] = s.Metric.Get(labels.AlertName), hash
		}
	}
	selector := rulefile.SelectorOf(labels.FromStrings(model.MetricNameLabel, rulestate.ActiveAtMetric, labels.AlertName, name))
	return g.ruler.read(ctx, g.spec.Tenant, since.Add(-m.offset), m.at.Add(-m.offset), true, selector, func(s promql.Series) {
		if hash, has := bySeries[s.Metric.Hash()]; has && len(withoutStale(s.Floats)) < len(s.Floats) {
			delete(some, hash)
		}
	})
}

// resultFits reports whether an evaluation may be made now, and there is room for a rule's result in it, which it then reserves.
func (g *group) resultFits(ctx context.Context, r *rule) bool {
	if horizon, _ := g.ruler.horizonOf(g.spec.Tenant, g.offset); g.due.After(horizon) {
		return false
	}
	if now, _ := g.ruler.cluster.Clocks(); g.due.After(now) {
		return false
	}
	result, account, err := (&evaluation{group: g}).query(ctx, r.text.TreeBytes, r.text.Query, g.due.Add(-g.offset), 0)
	if err != nil {
		return false
	}
	defer account.Close()
	return g.memory.admit(r, r.footprint.ofResult(result)) == nil
}

// keepOwn is for a recording rule whose metric a client writes too, at the very times of its evaluations. Only
// the series that it gives again are taken for its own.
func (g *group) keepOwn(ctx context.Context, r *rule, s state) error {
	e := &evaluation{group: g, at: s.at.Add(g.offset - s.offset), hurry: true}
	defer e.release()
	result, _, err := e.compute(ctx, r)
	own := seriesSet{}
	own.noteAll(result)
	maps.DeleteFunc(s.series, func(key string, _ series) bool { return !own.has(key) })
	if outOfReach(err) {
		return err
	}
	return nil
}

// adopt is setState if there is room for the state. If not, Alertmanager is at least told which alerts still fire.
func (g *group) adopt(ctx context.Context, r *rule, s state, whole bool) error {
	if err := g.memory.admit(r, s.bytes()); err != nil {
		var firing []*prom.Alert
		for _, a := range s.alerts {
			if a.State == prom.StateFiring && !s.left && !g.standby.Load() {
				firing = append(firing, &a.Alert)
			}
		}
		g.notify(ctx, r, firing)
		return err
	}
	g.setState(ctx, r, s, whole)
	return nil
}

func (s state) bytes() int64 { return max(s.alerts.bytes()+s.dormant.bytes(), s.series.bytes()) }

// setState replaces a rule's state. If that is whole, an alert that it lacks has ended, which Alertmanager must hear from whoever has been repeating it.
func (g *group) setState(ctx context.Context, r *rule, s state, whole bool) {
	x := (&evaluation{group: g}).expander(r)
	defer x.Close()
	forAnnotations, cancel := g.forAnnotations(ctx)
	defer cancel()
	known := r.alerts()
	for hash, a := range s.alerts {
		old := known[hash]
		if old != nil && old.State == a.State && old.FiredAt.Equal(a.FiredAt) {
			a.LastSentAt, a.hearsay = old.LastSentAt, old.hearsay
		} else {
			a.hearsay = !a.active() && (old == nil || old.State != prom.StateFiring)
		}
		if !a.Annotations.IsEmpty() {
			continue
		}
		if old != nil {
			a.Annotations, a.annotatedAt = old.Annotations, old.annotatedAt
		}
		x.complete(forAnnotations, a)
	}
	for hash, old := range known {
		switch {
		case s.alerts[hash] != nil:
		case !whole || !old.active() || old.ActiveAt.After(s.at):
			s.alerts[hash] = old
		case old.State == prom.StateFiring:
			s.alerts[hash] = old.resolved(s.at)
		}
	}
	r.series.add(s.series)
	if !s.own.IsEmpty() {
		r.marked = s.own
	}
	r.at, r.stored, r.offset, r.meanwhileAt = s.at, s.at, s.offset, s.meanwhileAt
	r.inForce, r.wasAbsent, r.dormant = r.inForce && !r.wasAbsent, false, s.dormant
	r.shown.Store(&s.alerts)
	if s.left && r.alerting != nil {
		g.noteAbsence(r)
	}
	if r.GetEvaluationTimestamp().IsZero() {
		r.SetEvaluationTimestamp(s.at)
	}
}

// recall finds out without a quorum what has become of the group's alerts: from any one replica of each
// shard, and from the copies that query nodes hold. It reports whether that was news.
func (g *group) recall(ctx context.Context) (news bool) {
	if !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.alerting != nil }) {
		return false
	}
	before := make([]time.Time, len(g.rules))
	for i, r := range g.rules {
		before[i] = r.stored
	}
	patience := deadAfter // Its alerts wait meanwhile.
	if !g.resumed() {
		g.inherit(ctx)
		patience = slack
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	v := g.ruler.cluster.View()
	// Another node may have evaluated as far as its horizon, which is ahead of the news.
	until := timeOf(v.Heard).Add(newsAge + clockTolerance)
	marks, err := g.lastMarks(ctx, until, false)
	// Near the seal, a replica may vouch only for what is sealed.
	if err != nil && !g.resumed() && timeOf(v.Heard).Sub(timeOf(v.Seal)) < 2*(timeOf(v.Heard).Sub(g.due)+2*g.interval+slack) {
		until = timeOf(v.Seal).Add(-g.interval)
		marks, err = g.lastMarks(ctx, until, false)
	}
	if err == nil {
		g.each(g.rules, func(r *rule) error { return g.load(ctx, r, marks, nil, until, false) }) // After an error, the rule goes on with what it knows.
	}
	for i, r := range g.rules {
		news = news || r.stored.After(before[i])
	}
	g.outdated = g.outdated || news
	return news
}

// takeBack is the last that a group does on a node which gives it up. If it has been repeating alerts that it
// could not evaluate, the other node may have ended them meanwhile.
func (g *group) takeBack(ctx context.Context) {
	if g.heldAt.IsZero() {
		return
	}
	g.recall(ctx)
	for _, r := range g.rules {
		var ended []*prom.Alert
		for _, a := range r.alerts() {
			if !a.active() && !r.untold(a) && r.isFiringOrNews(a) {
				ended = append(ended, new(a.Alert))
			}
		}
		g.notify(ctx, r, ended)
	}
}

package rules

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/rules/record"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

const (
	// handover is how far back a new group begins.
	handover = 3 * deadAfter
	// holdPeriod is how often a group that waits looks whether it may go on.
	holdPeriod = 250 * time.Millisecond
	// maxRepeats is how often in a row an evaluation is repeated because the cluster was out of reach. After
	// that the trouble is taken to be one rule's own, which must not hold up the others.
	maxRepeats = 3
	// An interval has leastTicks times at which groups are due, if it has as many seconds. With
	// longer ticks more rules are fused, but they keep the stores busy for longer at a time.
	leastTicks, longestTick = 15, 4 * time.Second
	// secondLook is how soon a group that has found another node's evaluation looks whether that node has made more.
	secondLook = 2 * time.Second
)

// A group is one that this node evaluates. Its goroutine owns all but the first block of fields.
type group struct {
	ruler   *Ruler
	changes chan *rulefile.Group // holds at most the latest
	shown   atomic.Pointer[snapshot]
	standby atomic.Bool // another node has its state, and speaks for it
	holders atomic.Pointer[holders]

	spec      *rulefile.Group
	history   *record.Group // nil if the record has never had the spec
	interval  time.Duration
	offset    time.Duration // how long before its time an evaluation reads and writes
	rules     []*rule
	batches   [][]*rule
	orphans   seriesSet     // of rules that are gone, until they are marked as stale
	dismissed []departure   // the rules that those are of
	unwritten promql.Vector // see marksTogether
	memory    memory
	logger    *slog.Logger
	version   version.Cluster // as of this step
	writer    uint32          // tells its marks from those of other nodes

	// These are times of evaluations.
	due         time.Time // the next
	stored      time.Time // the group's last mark that is known
	assignedAt  time.Time // when this node was given the group
	oldestState time.Time // what was stored before then does not count

	departed   reading // the furthest of any rule that has left
	madeBefore madeBefore

	phase phase
	pace  pace
	jump  jump // zero unless the phase is clockBehind

	outdated    bool          // another node may have evaluated it since this one did, so it must be resumed
	repeats     int           // of the evaluation at due
	failedFills int           // in a row, though the cluster was in reach
	resumeBy    time.Time     // after that, a failure to resume is taken to be some rule's own; zero unless it fails
	placedAt    time.Time     // when it was first resumed
	workedAt    time.Time     // when it was last resumed or evaluated
	heldAt      time.Time     // when hold last repeated its alerts
	last        cost          // of the last evaluation
	work        time.Duration // what that took once it had its turn, here or on another node; 0 if that is not known
}

// A cost is when an evaluation began, and what it took.
type cost struct {
	began      time.Time
	took       time.Duration
	cpuSeconds float64 // the stores' price
}

func newGroup(r *Ruler, s *rulefile.Group, reached time.Time) *group {
	g := &group{
		ruler: r, changes: make(chan *rulefile.Group, 1), orphans: seriesSet{}, logger: r.config.Logger.With("file", s.File, "group", s.Name),
		writer: rand.Uint32N(1 << writerBits), phase: resuming, outdated: true,
	}
	g.memory.ruler, g.memory.account = r, r.kept.Scope()
	g.install(s)

	// Until the group has been resumed, it is taken to be as far behind as the last outages would have left it.
	var lead time.Duration
	g.assignedAt, lead = r.present()
	v := r.cluster.View()
	from := g.assignedAt
	if v.Uptime.Through > 0 { // It is not known while some shard has yet to be heard.
		from = earliest(from, timeOf(v.Uptime.Through).Add(-lead))
	}
	if v.Uptime.Aftermath(v.Uptime.Through) {
		from = earliest(from, timeOf(v.Uptime.Since).Add(-lead))
	}
	if !reached.IsZero() {
		from = earliest(from, reached)
	}
	g.oldestState = from.Add(-max(outageTolerance, 2*g.interval))
	g.due = g.dueAfter(from.Add(-handover))
	g.allowCatchUp()
	g.show()
	return g
}

// firstDue returns the first evaluation of a group that has no mark. It owes none for the time before the record had it. If it has
// taken over from another group it owes all since, or their readers would find a gap.
func (g *group) firstDue() time.Time {
	began, from := g.ruler.timeOfStamp(g.history.GetBegan()), g.assignedAt.Add(-handover)
	if began.After(from) || g.history.GetSucceeds() && began.After(g.oldestState) {
		from = began.Add(-time.Millisecond)
	}
	return g.dueAfter(from)
}

// install gives the group the rules of a spec. A rule inherits the state of the one that had its identity,
// and rules that share one are matched in order, as in Prometheus. It returns those that nothing inherits from.
func (g *group) install(s *rulefile.Group) (gone []*rule) {
	g.spec, g.interval, g.offset = s, g.ruler.intervalOf(s), g.ruler.offsetOf(s)
	old := map[string]*rule{}
	for _, r := range g.rules {
		old[r.key] = r
	}
	g.rules = nil
	earlier := map[uint64]uint32{}
	for _, text := range s.Rules {
		r := g.ruler.compileRule(text)
		nth := earlier[text.Key]
		earlier[text.Key]++
		r.key, r.formerKey, r.inRecord = keyOf(text.Key, nth), keyOf(text.Former.Key, nth), record.Place{Identity: text.Former.Key, Nth: nth}
		r.resumed = g.placed()
		if before := old[r.key]; before != nil {
			r.inherit(before)
			delete(old, r.key)
		}
		g.rules = append(g.rules, r)
	}
	g.ruler.parsing.Lock() // It compiles their selectors.
	g.batches = batchesOf(s, g.rules)
	g.ruler.parsing.Unlock()
	g.linkNamesakes()
	g.history = nil
	g.followHistory()
	return slices.Collect(maps.Values(old))
}

// dueAfter returns the first time after t at which the group is due. Groups are spread over their
// interval in ticks of whole seconds, so that many are due together, share their messages, and are fused.
func (g *group) dueAfter(t time.Time) time.Time {
	interval := g.interval.Milliseconds()
	tick := min(max((g.interval/leastTicks).Truncate(time.Second), time.Second), longestTick).Milliseconds()
	phase := int64(g.spec.ID%uint64(interval)) / tick * tick
	if g.spec.Aligned {
		phase = g.alignedPhase().Milliseconds()
	}
	return time.UnixMilli((t.UnixMilli()-phase)/interval*interval + phase + interval).UTC()
}

// run evaluates the group until ctx ends. It works within owned, which ends sooner if another node takes the group.
func (g *group) run(ctx, owned context.Context) {
	defer g.memory.account.Close()
	defer func() { g.ruler.metrics.failures.DeleteLabelValues(g.spec.File, g.spec.Name) }()
	for owned.Err() == nil {
		wait := g.step(owned)
		g.memory.settle(g.rules, g.due.Add(-g.interval-g.offset))
		g.show()
		var next <-chan time.Time
		if len(g.changes) == 0 { // A change goes first, or a group that is late might put it off again and again.
			next = time.After(wait)
		}
		select {
		case <-next:
		case <-owned.Done():
		case s := <-g.changes:
			if s == nil {
				for _, r := range g.rules {
					r.speaksUntil.Store(new(time.Time))
				}
				return
			}
			g.change(ctx, s)
		}
	}
	if ctx.Err() == nil {
		for _, r := range g.rules {
			r.speaksUntil.Store(new(g.due))
		}
		g.takeBack(ctx)
	}
}

// change carries the state over to a new spec.
func (g *group) change(ctx context.Context, s *rulefile.Group) {
	previous := g.due.Add(-g.interval)
	var departures []departure
	gone := g.install(s)
	now, _ := g.ruler.cluster.Clocks()
	for _, r := range gone {
		r.speaksUntil.Store(new(time.Time))
		r.series.add(r.lastMark())
		departures = append(departures, departure{r.key, r.text.Former.Definition, now, r.series, reading{r.at, r.offset}})
	}
	g.dismiss(ctx, departures)
	keys := map[string]bool{}
	for _, r := range g.rules {
		keys[r.key] = true
	}
	maps.DeleteFunc(g.orphans, func(_ string, s series) bool { return keys[s.labels.Get(ruleLabel)] })
	g.due = g.dueFollowing(previous, g.due.Sub(previous))
}

// dueFollowing returns the evaluation after one that was made with some interval. A shorter one does not reach into the past.
func (g *group) dueFollowing(last time.Time, interval time.Duration) time.Time {
	now, _ := g.ruler.cluster.Clocks()
	return g.dueAfter(latest(last, earliest(now, last.Add(interval)).Add(-g.interval)))
}

// announce tells Alertmanager what the last owner may have stored of some rules, and not told. If their next evaluation
// is due it leaves that to whichever node makes it, since another may already have, and ended the alerts.
func (g *group) announce(ctx context.Context, rules []*rule, next time.Time) {
	now, _ := g.ruler.cluster.Clocks()
	for _, r := range rules {
		if r.resumed && now.Before(next) {
			g.tell(ctx, r, r.isDue)
		}
	}
}

// setBack makes the group go on from an earlier time, with the alerts that it has.
func (g *group) setBack(to time.Time) {
	g.due, g.assignedAt, g.oldestState = g.dueAfter(to), to, earliest(g.oldestState, to.Add(-outageTolerance))
	g.stored, g.departed = earliest(g.stored, to), reading{}
	for _, r := range g.rules {
		r.at, r.stored, r.meanwhileAt = earliest(r.at, to), earliest(r.stored, to), time.Time{}
		r.setAlertsBack(to)
		for key, s := range r.series {
			r.series[key] = series{s.labels, min(s.last, to.Add(-g.offset).UnixMilli())}
		}
	}
}

// hold tells Alertmanager that the group's alerts still fire, since it resolves one that is not repeated.
// why, if not nil, is shown as every rule's error.
func (g *group) hold(ctx context.Context, why error) { g.holdBut(ctx, why, nil) }

// holdBut is hold, but shows no error for some rules.
func (g *group) holdBut(ctx context.Context, why error, running []*rule) {
	period := min(g.interval, resendDelay)
	if ctx.Err() != nil || time.Since(g.heldAt) < period || !g.ruler.awake() {
		return
	}
	g.heldAt = time.Now()
	for _, r := range g.rules {
		if why != nil && !slices.Contains(running, r) {
			g.judge(r, why)
		}
	}
	if g.recall(ctx) { // A node that is still evaluating the group speaks for it.
		g.heldAt = time.Now().Add(secondLook - period)
		return
	}
	for _, r := range g.rules {
		if !g.standby.Load() {
			g.tell(ctx, r, r.isFiringOrNews)
		}
	}
}

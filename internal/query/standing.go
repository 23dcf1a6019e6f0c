package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/base/steps"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/query/cache"
	"github.com/fanoutdb/fanout/internal/query/dispatch"
	"github.com/fanoutdb/fanout/internal/query/running"
)

// A standing panel is a range that slides with the clock, and is asked for again and again. A late sender spoils one of
// its steps every 20 s, and a new step comes every few minutes. Most panels are asked for less often than the first, so
// nearly everyone who asked would wait for the stores. A busy node therefore asks for its standing panels itself, just before
// they would be too stale. Those are ordinary queries, so nothing here bears on what an answer may lack.
const (
	// Shorter steps roll over about as often as a panel is asked for, and timely writes touch the last for most of that time.
	leastStandingStep = 5 * time.Minute

	// Each request for a panel, but the first, pays for so many renewals that reach the stores. It can save up mostRenewals.
	renewalsPerAsk, mostRenewals = 4, 12
	// A panel is forgotten if nobody has asked for it for standsFor, and all are once the node has not been busy for busyFor.
	standsFor, busyFor = 10 * time.Minute, 10 * time.Second
	// Nothing is renewed while other work has been held up within the last roomFor.
	roomFor = 5 * time.Second

	sweepEvery = 500 * time.Millisecond
	// A new step is left alone until no sender has written into it for settleTime, or it is settledAfter old.
	settleTime, settledAfter = time.Second, time.Minute
	// Renewals begin renewalGap apart, or panelGap for one panel, and renewalsAtOnce may run. That is under the least window of refreshes.
	renewalGap, panelGap, renewalsAtOnce = 2 * time.Millisecond, 2 * time.Second, 16
	// One that is slow rests in its place for a multiple of the excess, so crowded stores get far fewer.
	slowRenewal, restFactor, longestRest = 150 * time.Millisecond, 8, 5 * time.Second
	// Their fragments wait up to renewalLinger for a message that leaves anyway.
	renewalLinger, renewalTimeout = 30 * time.Millisecond, 10 * time.Second
)

// A panelKey is all of a sliding range query but the time.
type panelKey struct {
	tenants           tenant.Scope
	text              string
	span, step, phase int64
	lookback          time.Duration
}

// gridAt returns the steps that the panel shows at some time.
func (k panelKey) gridAt(now int64) steps.Grid {
	end := now - (now-k.phase)%k.step
	return steps.Range(end-k.span, end, k.step)
}

type panel struct {
	panelKey
	entry plan.Key      // in the cache
	asker running.Asker // whose dashboard pays for the renewals
	size  int64

	// standing.mu guards these.
	renewals       int // that are paid for
	asks           int
	asked, renewed time.Time
	renewing       bool
}

// standing has a node's standing panels. It is safe for concurrent use.
type standing struct {
	outcomes *prometheus.CounterVec

	mu     sync.Mutex
	panels map[panelKey]*panel
	room   int64 // bytes
	busyAt time.Time

	deletedAt int64 // as in the last view
}

func newStanding(bytes int64, registerer prometheus.Registerer) *standing {
	return &standing{panels: map[panelKey]*panel{}, room: bytes, outcomes: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "fanout_panel_renewals_total",
		Help: "Standing panels that this node brought up to date before anybody asked, by where their steps came from, or that it failed.",
	}, []string{"outcome"})}
}

// noteAsk counts a client's request, which has been answered with so many of its steps from a cache.
func (q *prepared) noteAsk(asked steps.Grid, cachedSteps int64) {
	r, g, s := q.request, q.plan.Grid, q.node.standing
	// A read that catches up takes no stale step, so none can be ready for it.
	if !q.read.Cached || q.read.Mark.Watermark != 0 || r.Rule || r.Renewal || q.plan.Root.Key == nil ||
		g.Step < leastStandingStep.Milliseconds() || !g.Aligned() || r.Finer != (plan.Finer{}) {
		return
	}
	key := panelKey{r.Tenants, r.Text, g.End() - g.Start, g.Step, g.Phase(), r.Lookback}
	if key.gridAt(q.node.config.Now().UnixMilli()) != g {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busyAt = monotonic.Now()
	p := s.panels[key]
	if isNew := 2*(int64(asked.Len)-cachedSteps) > int64(g.Len); p == nil && !isNew {
		p = s.add(key, *q.plan.Root.Key, r.Payer)
	}
	if p != nil {
		p.renewals, p.asks, p.asked = min(p.renewals+renewalsPerAsk, mostRenewals), p.asks+1, s.busyAt
	}
}

// add returns nil if there is no room. The panel holds none of its request's memory, and no
// compiled regular expression. Without those, it may be renewed for a write that it does not read.
func (s *standing) add(key panelKey, entry plan.Key, first *running.Query) *panel {
	const panelBytes, matcherBytes = 512, 80
	key.text, entry.Text = strings.Clone(key.text), strings.Clone(entry.Text)
	size := panelBytes + len(key.tenants.Key()) + len(key.text) + len(entry.Text)
	var asker running.Asker
	if first != nil {
		asker = first.Asker
	}
	asker.Client = "standing panels"
	for _, text := range []*string{&asker.Dashboard, &asker.DashboardTitle, &asker.Panel, &asker.PanelTitle} {
		*text = strings.Clone(*text)
		size += len(*text)
	}
	entry.Selectors = slices.Clone(entry.Selectors)
	for i, matchers := range entry.Selectors {
		entry.Selectors[i] = nil
		for _, m := range matchers {
			if size += matcherBytes; m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
				entry.Selectors[i] = append(entry.Selectors[i], labels.MustNewMatcher(m.Type, strings.Clone(m.Name), strings.Clone(m.Value)))
				size += len(m.Name) + len(m.Value)
			}
		}
	}
	p := &panel{panelKey: key, entry: entry, asker: asker, size: int64(size)}
	if p.size > s.room {
		return nil
	}
	s.panels[key], s.room = p, s.room-p.size
	return p
}

// list forgets the panels that no longer stand, and returns those that may be renewed now, the most asked for first.
// None outlasts a deletion, since its text may have a deleted label, which a renewal would put back on disk.
func (s *standing) list(deletedAt int64) (panels []*panel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := monotonic.Now()
	deleted := deletedAt != s.deletedAt
	s.deletedAt = deletedAt
	for key, p := range s.panels {
		if deleted || p.renewals <= 0 || now.Sub(p.asked) > standsFor || now.Sub(s.busyAt) > busyFor {
			delete(s.panels, key)
			s.room += p.size
		} else if !p.renewing && now.Sub(p.renewed) >= panelGap {
			panels = append(panels, p)
		}
	}
	slices.SortFunc(panels, func(a, b *panel) int { return cmp.Compare(b.asks, a.asks) })
	return panels
}

// renewPanels returns when ctx ends.
func (n *Node) renewPanels(ctx context.Context) {
	places := make(chan struct{}, renewalsAtOnce)
	for sleep.For(ctx, sweepEvery) {
		for _, p := range n.standing.list(n.View().DeletedAt) {
			g, due := n.isDue(p)
			if !due {
				continue
			}
			if n.queue.FullWithin(roomFor) || !sleep.For(ctx, renewalGap) {
				break
			}
			places <- struct{}{} // Those that run end with ctx.
			n.standing.begin(p)
			go func() {
				began := time.Now()
				n.standing.end(p, n.renew(ctx, p, g))
				sleep.For(ctx, min(restFactor*(time.Since(began)-slowRenewal), longestRest))
				<-places
			}()
		}
	}
}

// isDue returns a panel's steps, and whether a few of them are missing or will soon be too stale.
func (n *Node) isDue(p *panel) (_ steps.Grid, due bool) {
	now, view := n.config.Now().UnixMilli(), n.View()
	g := p.gridAt(now)
	if from := now - settledAfter.Milliseconds(); g.End() > from && max(view.QuietSince(from, g.End()), g.End()) > view.Present-settleTime.Milliseconds() {
		return g, false
	}
	reader := cache.Reader{Tenants: p.tenants, Arrived: monotonic.Now(), View: view, Demand: view.Demand(g.End()+p.entry.Ahead, g.End()), Refreshing: true}
	reader.Demand.Retention = view.Retention.For(p.tenants)
	lacks := n.cache.Lacks(reader, p.entry, g)
	return g, lacks > 0 && 2*lacks <= g.Len
}

// Where the steps of an answer came from, at the farthest.
const fromCache, fromOwner, fromStores = "cache", "owner", "stores"

func sourceOf(stats Stats) string {
	switch {
	case stats.Fragments > 0:
		return fromStores
	case slices.ContainsFunc(stats.Stages, func(s dispatch.Stage) bool { return !s.Joined }):
		return fromOwner
	}
	return fromCache
}

func (n *Node) renew(ctx context.Context, p *panel, g steps.Grid) (outcome string) {
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	payer := new(running.Query)
	ctx = n.Running.Begin(ctx, payer, running.Description{Tenants: p.tenants, Asker: p.asker, Address: n.config.Name, Path: renewalPath, Text: p.text})
	defer payer.Leave(nil, func(time.Duration) { n.unclaimed(payer.Description, payer.TakeCost()) })
	r := Request{Text: p.text, Start: g.Start, End: g.End(), Step: g.Step, Lookback: p.lookback, Options: Options{Tenants: p.tenants, Client: p.asker.Client, Payer: payer, Renewal: true}}
	account := n.config.Pool.OpenAs(r.class())
	defer account.Close()
	if reserveText(r, account) == nil {
		if result, err := n.Query(ctx, r, account); err == nil {
			return sourceOf(result.Stats)
		}
	}
	return "failed"
}

func (s *standing) begin(p *panel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.renewing, p.renewed = true, monotonic.Now()
}

func (s *standing) end(p *panel, outcome string) {
	s.outcomes.WithLabelValues(outcome).Inc()
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.renewing = false; outcome != fromCache && outcome != fromOwner {
		p.renewals--
	}
}

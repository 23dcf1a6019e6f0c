package rules

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/rules/alertcopy"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// A node that starts without a quorum cannot know which groups are in force. Under cluster version 3, nor can it load one whose file is bad.
// That ends no alert, just as a failed evaluation does not: until some node runs the group, this one repeats its copies.
//
// Such a node is no deputy. So a node that runs a group without one, or repeats its copies, *offers* them to all that lack some group.
const methodOfferCopy = "rules/offer-copy"

// leases say until when the queued alerts of each copy may be sent. Any node may load its group at any time, so they are short.
type leases map[alertcopy.Key]*atomic.Pointer[time.Time]

func (l leases) renew(c alertcopy.Copy, now time.Time) *atomic.Pointer[time.Time] {
	key := c.Key()
	if l[key] == nil {
		l[key] = new(atomic.Pointer[time.Time])
	}
	l[key].Store(new(now.Add(flushTime)))
	return l[key]
}

func (r *Ruler) followUnloaded(ctx context.Context) {
	toldAt, speaks := map[uint64]time.Time{}, leases{}
	for began := time.Now(); sleep.For(ctx, helloPeriod); {
		maps.DeleteFunc(toldAt, func(_ uint64, at time.Time) bool { return time.Since(at) >= resendDelay })
		now, _ := r.cluster.Clocks()
		maps.DeleteFunc(speaks, func(_ alertcopy.Key, until *atomic.Pointer[time.Time]) bool { return now.After(*until.Load()) })
		for _, c := range r.copies.All() {
			switch {
			case c.Source == alertcopy.Source{}, c.Left:
			case !r.cannotLoad(c):
				if !slices.ContainsFunc(r.ruleSet().Namesakes(identityOf(c.Rule)), func(p rulefile.Placed) bool { return p.Group.ID == c.Group }) {
					r.copies.NoteLeft(c)
				}
			case time.Since(began) > deadAfter && r.standsInFor(c): // By then it has heard the other nodes.
				if speaks.renew(c, now); toldAt[c.Group].IsZero() {
					toldAt[c.Group] = time.Now()
					r.repeatCopies(ctx, c.Group, speaks)
				}
			}
		}
	}
}

// cannotLoad reports whether a copy's rule may still be in force, though this node does not have it.
func (r *Ruler) cannotLoad(c alertcopy.Copy) bool {
	set, from := r.ruleSet(), c.Source
	if from == (alertcopy.Source{}) || set.Groups[c.Group] != nil {
		return false
	}
	refused := set.Lacks(from.Tenant, from.File) || !from.Stored && !r.sharesRecord() && set.MayHaveRenamed(from.Tenant, from.File)
	return r.awaitsRecord(from.Stored) || refused && !set.Has(rulefile.Edition{Key: identityOf(c.Rule), Definition: from.Definition})
}

// awaitsRecord reports whether the node has yet to learn from the stores whether some group is in force.
func (r *Ruler) awaitsRecord(stored bool) bool {
	settings := r.cluster.Settings()
	if r.sharesRecord() || settings.LateWindow == 0 { // Then it has yet to hear from a store.
		return !r.follower.agreed.Load()
	}
	return stored && settings.StoresRules && r.follower.loaded.Load() == nil
}

// lackingAmong returns the nodes that get offers.
func lackingAmong(live map[string]member) *holders {
	to := &holders{method: methodOfferCopy}
	for name, m := range live {
		if m.Lacks {
			to.names = append(to.names, name)
		}
	}
	slices.Sort(to.names)
	return to
}

// getsOffers reports whether this node's copies of a group that another runs are kept up to date in that way.
func (r *Ruler) getsOffers(id uint64, live map[string]member) bool {
	var takers int
	for _, m := range live {
		if m.takes(id) {
			takers++
		}
	}
	return takers == 1 && slices.ContainsFunc(r.copies.Of(id), r.cannotLoad)
}

// serveOffer keeps a copy unless the node's own files show that the rule is not among them. Then it drops any earlier one too.
func (r *Ruler) serveOffer(_ context.Context, request []byte) ([]byte, error) {
	offered, err := r.copies.Decode(request)
	if err != nil {
		return nil, err
	}
	if r.cannotLoad(offered) || r.ruleSet().Groups[offered.Group] != nil {
		return nil, r.copies.Keep(offered)
	}
	r.copies.DropThrough(offered, offered.At.Add(-time.Millisecond))
	return nil, nil
}

// standsInFor reports whether a copy is all that keeps its alerts firing.
func (r *Ruler) standsInFor(c alertcopy.Copy) bool {
	if c.Left || !r.cannotLoad(c) {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	live := r.live()
	for _, m := range live {
		if m.takes(c.Group) || m.Progress[c.Group] != nil {
			return false
		}
	}
	return !r.isSuperseded(live)
}

// repeatCopies tells Alertmanager of the latest that any node has of a group, and keeps those for as long as it does.
func (r *Ruler) repeatCopies(ctx context.Context, group uint64, speaks leases) {
	var repeated []alertcopy.Copy
	for _, c := range r.latestCopies(ctx, group) {
		_ = r.copies.Keep(c) // Without room for it, the alerts expire.
		firing, ok := c.Firing()
		if !ok || !r.standsInFor(c) {
			continue
		}
		now, later := r.cluster.Clocks()
		batch := make([]*prom.Alert, len(firing))
		for i, a := range firing {
			batch[i] = &a
			batch[i].ValidUntil = later.Add(c.ValidFor)
		}
		if len(batch) > 0 && r.awake() {
			r.cluster.of(c.Source.Tenant).notify(c.Source.Expr, batch, c.ValidFor, r.stands(speaks.renew(c, now), time.Now()))
			repeated = append(repeated, c)
		}
	}
	r.mu.Lock()
	to := lackingAmong(r.live())
	r.mu.Unlock()
	r.running.Go(func() { // A node that hangs must not hold up the renewal of leases.
		for _, c := range repeated {
			account := r.config.Pool.Open()
			r.give(ctx, to, c, account) // The next repeat offers it again.
			account.Close()
		}
	})
}

package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/rules/alertcopy"
)

// A group's *deputy* is the node that would take it over. It holds a copy of the firing alerts, which it gets before
// Alertmanager hears of a change. So if the group moves while the stores cannot be read, or the only replica in
// reach is behind, no alert ends and none that has ended fires again. The owner keeps one too, and both have theirs on
// disk, in case both stop. Nothing is evaluated from a copy.
const (
	methodKeepCopy, methodCopies = "rules/keep-copy", "rules/copies"
	// copyTime is how long notifications wait for a deputy.
	copyTime = 500 * time.Millisecond
)

// holders are the other nodes that get a group's copies: its deputy or, if it has none, those that may be unable to load it.
type holders struct {
	method string
	names  []string
}

// give sends them a copy, and reports whether each has it or has no room for it.
func (r *Ruler) give(ctx context.Context, to *holders, c alertcopy.Copy, account *budget.Account) (done bool) {
	if len(to.names) == 0 {
		return true
	}
	request, err := account.JSON(c)
	if err != nil {
		return failure.KindOf(err) == failure.Execution
	}
	ctx, cancel := context.WithTimeout(ctx, copyTime)
	defer cancel()
	errs := make([]error, len(to.names))
	var calls sync.WaitGroup
	for i, name := range to.names {
		calls.Go(func() { _, errs[i] = r.cluster.call(ctx, name, to.method, request) })
	}
	calls.Wait()
	return !slices.ContainsFunc(errs, func(err error) bool { return err != nil && failure.KindOf(err) != failure.Execution })
}

// A leftCopy is what a rule last left with its group's holders.
type leftCopy struct {
	with   string
	firing uint64 // the sum of the alerts' hashes
	at     time.Time
}

// leaveCopy gives this node and the holders a copy, if the alerts have changed or its last is getting old.
func (g *group) leaveCopy(ctx context.Context, r *rule) {
	to := g.holders.Load()
	now := leftCopy{with: fmt.Sprint(*to), at: time.Now()}
	fires := func(a *alert) bool { return a.State == prom.StateFiring || r.untold(a) }
	var size int64
	for hash, a := range r.alerts() {
		if fires(a) {
			now.firing, size = now.firing+hash, size+int64(128+a.Labels.ByteSize()+a.Annotations.ByteSize())
		}
	}
	last := r.leftCopy
	if len(r.alerts()) == 0 && last.firing == 0 || now.with == last.with && now.firing == last.firing && time.Since(last.at) < resendDelay {
		return
	}
	const copies = 2 // as the list grows
	account := g.ruler.config.Pool.Open()
	defer account.Close()
	if size > alertcopy.Room(g.ruler.config.Pool) || account.Reserve(copies*size) != nil {
		return // The deputy goes by the stores.
	}
	var firing []alertcopy.Alert
	for _, a := range r.alerts() {
		if fires(a) {
			firing = append(firing, alertcopy.Alert{Labels: a.Labels, Annotations: a.Annotations, ActiveAt: a.ActiveAt.UnixMilli(), FiredAt: a.FiredAt.UnixMilli()})
		}
	}
	list, err := account.JSON(firing)
	if err != nil {
		return
	}
	own := alertcopy.Copy{Group: g.spec.ID, Rule: r.key, At: r.at, ValidFor: g.validity(), Alerts: list}
	own.Source = alertcopy.Source{Tenant: g.spec.Tenant, Expr: r.text.Query, File: g.spec.FileHash, Stored: g.spec.Stored, Definition: r.text.Definition}
	var keeping sync.WaitGroup
	defer keeping.Wait()
	keeping.Go(func() { _ = g.ruler.copies.Keep(own) }) // Without room for it, a restart goes by the deputy or the stores.
	if g.ruler.give(ctx, to, own, account) {
		r.leftCopy = now
	}
}

func (r *Ruler) serveKeepCopy(_ context.Context, request []byte) ([]byte, error) {
	given, err := r.copies.Decode(request)
	if err != nil {
		return nil, err
	}
	return nil, r.copies.Keep(given)
}

func (r *Ruler) serveCopies(ctx context.Context, request []byte) ([]byte, error) {
	var wanted alertcopy.Copy
	if err := decodeRequest(request, &wanted); err != nil {
		return nil, err
	}
	return r.config.Pool.ReplyJSON(ctx, r.copies.Of(wanted.Group))
}

// Purge drops the copies of the groups that are gone, which no evaluation will rid of a deleted label. It reports whether their files are gone too.
func (r *Ruler) Purge(ctx context.Context) bool {
	for _, c := range r.copies.All() {
		if !r.standsInFor(c) && r.ruleSet().Groups[c.Group] == nil {
			r.copies.DropThrough(c, c.At)
		}
	}
	return r.copies.Flush(ctx)
}

// latestCopies returns, by rule, the latest that any node has of a group.
func (r *Ruler) latestCopies(ctx context.Context, group uint64) map[string]alertcopy.Copy {
	request, _ := json.Marshal(alertcopy.Copy{Group: group})
	found := r.copies.Of(group)
	r.mu.Lock()
	live := r.live()
	r.mu.Unlock()
	for name := range live {
		ctx, cancel := context.WithTimeout(ctx, helloPeriod)
		var theirs []alertcopy.Copy
		if reply, err := r.cluster.call(ctx, name, methodCopies, request); err == nil && json.Unmarshal(reply, &theirs) == nil {
			found = append(found, theirs...)
		}
		cancel()
	}
	byRule := map[string]alertcopy.Copy{}
	for _, c := range found {
		if old, has := byRule[c.Rule]; !has || c.At.After(old.At) || c.At.Equal(old.At) && c.Left {
			byRule[c.Rule] = c
		}
	}
	return byRule
}

// inherit gives those to the rules that have yet to be resumed, if they are news.
func (g *group) inherit(ctx context.Context) {
	found := g.ruler.latestCopies(ctx, g.spec.ID)
	g.each(g.rules, func(r *rule) error {
		c := found[r.key]
		if r.resumed || r.alerting == nil || !c.At.After(r.stored) {
			return nil
		}
		firing, ok := c.Firing()
		if !ok {
			return nil
		}
		s := state{mark: mark{at: c.At, offset: g.offset}, alerts: alerts{}}
		for _, a := range firing {
			s.alerts[a.Labels.Hash()] = &alert{Alert: a, source: a.Labels, seenAt: s.at}
		}
		return g.adopt(ctx, r, s, true)
	})
}

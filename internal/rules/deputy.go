package rules

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// A group's *deputy* is the node that would take it over. It holds a copy of the firing alerts, which it gets before
// Alertmanager hears of a change. So if the group moves while the stores cannot be read, or the only replica in
// reach is behind, no alert ends and none that has ended fires again. The owner keeps one too, and both have theirs on
// disk, in case both stop. Nothing is evaluated from a copy.
const (
	methodKeepCopy, methodCopies = "rules/keep-copy", "rules/copies"
	// copyTime is how long notifications wait for a deputy.
	copyTime = 500 * time.Millisecond
	// copyShare is the part of a node's pool, one in so many, that copies may take.
	copyShare = 16
)

// An alertsCopy has the alerts of one rule that fire.
type alertsCopy struct {
	Group    uint64
	Rule     string
	At       time.Time     // the evaluation
	ValidFor time.Duration // as the alerts are
	Alerts   json.RawMessage
	Source   copySource `json:",omitzero"`
	Left     bool       `json:",omitzero"` // the rule has left the group since
}

type copiedAlert struct {
	Labels, Annotations labels.Labels
	ActiveAt, FiredAt   int64
}

func (a copiedAlert) firing() prom.Alert {
	return prom.Alert{State: prom.StateFiring, Labels: a.Labels, Annotations: a.Annotations, ActiveAt: timeOf(a.ActiveAt), FiredAt: timeOf(a.FiredAt)}
}

// holders are the other nodes that get a group's copies: its deputy or, if it has none, those that may be unable to load it.
type holders struct {
	method string
	names  []string
}

// give sends them a copy, and reports whether each has it or has no room for it.
func (r *Ruler) give(ctx context.Context, to *holders, c alertsCopy, account *budget.Account) (done bool) {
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
	if size > g.ruler.config.Pool.Size()/copyShare || account.Reserve(copies*size) != nil {
		return // The deputy goes by the stores.
	}
	var firing []copiedAlert
	for _, a := range r.alerts() {
		if fires(a) {
			firing = append(firing, copiedAlert{a.Labels, a.Annotations, a.ActiveAt.UnixMilli(), a.FiredAt.UnixMilli()})
		}
	}
	list, err := account.JSON(firing)
	if err != nil {
		return
	}
	own := alertsCopy{Group: g.spec.ID, Rule: r.key, At: r.at, ValidFor: g.validity(), Alerts: list}
	own.Source = copySource{g.spec.Tenant, r.text.Query, g.spec.FileHash, g.spec.Stored, r.text.Definition}
	var keeping sync.WaitGroup
	defer keeping.Wait()
	keeping.Go(func() { _ = g.ruler.copies.keep(own) }) // Without room for it, a restart goes by the deputy or the stores.
	if g.ruler.give(ctx, to, own, account) {
		r.leftCopy = now
	}
}

// latestCopies returns, by rule, the latest that any node has of a group.
func (r *Ruler) latestCopies(ctx context.Context, group uint64) map[string]alertsCopy {
	request, _ := json.Marshal(alertsCopy{Group: group})
	found := r.copies.of(group)
	r.mu.Lock()
	live := r.live()
	r.mu.Unlock()
	for name := range live {
		ctx, cancel := context.WithTimeout(ctx, helloPeriod)
		var theirs []alertsCopy
		if reply, err := r.cluster.call(ctx, name, methodCopies, request); err == nil && json.Unmarshal(reply, &theirs) == nil {
			found = append(found, theirs...)
		}
		cancel()
	}
	byRule := map[string]alertsCopy{}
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
		var firing []copiedAlert
		if r.resumed || r.alerting == nil || !c.At.After(r.stored) || json.Unmarshal(c.Alerts, &firing) != nil {
			return nil
		}
		s := state{mark: mark{at: c.At, offset: g.offset}, alerts: alerts{}}
		for _, a := range firing {
			s.alerts[a.Labels.Hash()] = &alert{Alert: a.firing(), source: a.Labels, seenAt: s.at}
		}
		return g.adopt(ctx, r, s, true)
	})
}

package rules

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/rules/rulefile"
)

// A rule of another group may have the identity of one that is gone. If it has its definition too, it is that rule's
// *successor*. Any other may be that, or a namesake with series of its own. So it is run once, to see which series it gives.

// trialTime bounds that. A rule that takes longer, or fails, may give any series.
const trialTime = 2 * deadAfter

// maxTrials bounds those that a node runs at once. One that gets no turn in time may give any series too.
const maxTrials = 128

// mostTried bounds the namesakes that are run for one rule, newest first. Of the others, those that may have come with its end are taken to be successors.
const mostTried = 32

var errUntried = failure.New(failure.Busy, "a rule that may go on with some series has had no turn to show that")

// A successor is a group that goes on with some series.
type successor struct {
	*rulefile.Group
	series  seriesSet
	untried bool // it had no turn, or too late a one
}

// successors returns those of some groups that go on with any series of a rule that is gone.
func (r *Ruler) successors(ctx context.Context, d departure, among func(*rulefile.Group) bool) (found []successor) {
	if len(d.series.public()) == 0 {
		return nil
	}
	namesakes := r.ruleSet().Namesakes(identityOf(d.key))
	for _, c := range namesakes {
		if c.Rule.Former.Definition == d.definition && among(c.Group) {
			found = append(found, successor{Group: c.Group, series: d.series})
		}
	}
	if len(found) > 0 {
		return found
	}
	candidates := slices.DeleteFunc(slices.Clone(namesakes), func(c rulefile.Placed) bool { return !among(c.Group) })
	revised := func(c rulefile.Placed) int64 { return r.historyOf(c.Group).GetRevised() }
	slices.SortStableFunc(candidates, func(a, b rulefile.Placed) int { return cmp.Compare(revised(b), revised(a)) })
	tried := min(len(candidates), mostTried)
	for _, c := range candidates[tried:] {
		if r.timeOfStamp(revised(c)).Add(r.intervalOf(c.Group) + slack).Before(d.left) { // It has been evaluated beside the rule.
			break
		}
		found = append(found, successor{Group: c.Group, series: d.series})
	}
	return append(found, r.tryAll(ctx, candidates[:tried], d.series)...)
}

// tryAll returns the groups of those candidates that give any of some series.
func (r *Ruler) tryAll(ctx context.Context, candidates []rulefile.Placed, set seriesSet) (found []successor) {
	ctx, cancel := context.WithTimeout(ctx, trialTime)
	defer cancel()
	given, untried, began := make([]seriesSet, len(candidates)), make([]bool, len(candidates)), time.Now()
	var trials sync.WaitGroup
	for i, c := range candidates {
		select { // The turn comes before the goroutine, since each rule of a renamed file may have dozens of candidates.
		case r.trials <- struct{}{}:
		case <-ctx.Done():
			given[i], untried[i] = set, true
			continue
		}
		late := time.Since(began) > trialTime/2
		trials.Go(func() {
			defer func() { <-r.trials }()
			g := r.remnant(c.Group)
			if g.safely(func() (err error) { given[i], err = g.try(ctx, r.compileRule(c.Rule), set); return err }) != nil {
				given[i], untried[i] = set, late
			}
		})
	}
	trials.Wait()
	for i, c := range candidates {
		if len(given[i]) > 0 {
			found = append(found, successor{c.Group, given[i], untried[i]})
		}
	}
	return found
}

// try returns those of some series that a rule gives now. Its alerts may be in any state.
func (g *group) try(ctx context.Context, r *rule, set seriesSet) (seriesSet, error) {
	now, _ := g.ruler.cluster.Clocks()
	if horizon, why := g.ruler.horizonOf(g.spec.Tenant, g.offset); horizon.Before(now) {
		return nil, why
	}
	e := &evaluation{group: g, at: now}
	vector, account, err := e.query(ctx, r.text.TreeBytes, r.text.Query, now.Add(-g.offset), 0)
	if err != nil {
		return nil, err
	}
	defer account.Close()
	given := seriesSet{}
	note := func(result promql.Vector) {
		for _, s := range result {
			if key := string(s.Metric.Bytes(nil)); set.has(key) {
				given[key] = set[key]
			}
		}
	}
	if r.alerting == nil {
		result, err := r.Eval(ctx, g.offset, now, func(context.Context, string, time.Time) (promql.Vector, error) { return vector, nil }, nil, 0)
		note(result)
		return given, err
	}
	x := e.expander(r)
	defer x.Close()
	for _, sample := range vector {
		own, err := x.labelsOf(ctx, sample, now)
		if err != nil {
			return nil, err
		}
		for _, state := range []prom.AlertState{prom.StatePending, prom.StateFiring} {
			note(alerts{0: {Alert: prom.Alert{State: state, Labels: own}}}.samples(r.Labels(), now))
		}
	}
	return given, nil
}

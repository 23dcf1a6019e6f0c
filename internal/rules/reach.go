package rules

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
	"github.com/fanoutdb/fanout/internal/query"
	"github.com/fanoutdb/fanout/internal/query/cache"
)

// record stores samples, and reports whether some series had another value at that time.
func (r *Ruler) record(ctx context.Context, tenant string, samples promql.Vector) (conflict bool, err error) {
	if len(samples) > 0 {
		began := dateOf(ctx)
		err = retry(ctx, func() (err error) {
			conflict, err = r.cluster.of(tenant).record(samples, began)
			return err
		})
	}
	return conflict, err
}

// outOfReach reports whether an error is the cluster's, and not the rule's.
func outOfReach(err error) bool {
	kind := failure.KindOf(err)
	return kind == failure.Unavailable || kind == failure.Busy || kind == failure.Canceled
}

// retry repeats work while the cluster is briefly out of reach, as when a shard elects a leader.
func retry(ctx context.Context, work func() error) error {
	const patience = 4 * time.Second
	for began, pause := time.Now(), 250*time.Millisecond; ; pause *= 2 {
		if err := work(); !outOfReach(err) || time.Since(began)+pause > patience || !sleep.For(ctx, pause) {
			return err
		}
	}
}

// A rule whose data stays out of reach, as in a bucket that fails or hangs, would hold up its group's other rules at each
// evaluation. So it is *set aside*: it fails at once, and its query is tried apart from the group until that gets an answer.

// setAsideStuck does so with the rules that have failed like that in an evaluation, if any other rule has read its data.
func (e *evaluation) setAsideStuck(ctx context.Context) {
	g := e.group
	if !slices.ContainsFunc(g.rules, func(r *rule) bool { return r.selects && r.readAt.Equal(e.at) }) {
		return
	}
	for _, r := range g.rules {
		if err := r.stuck; err != nil && (!e.insist || !outOfReach(err)) {
			r.setAside.Store(new(failure.New(failure.Internal, "%v", err)))
			probe := &evaluation{group: g.ruler.remnant(g.spec)}
			g.ruler.running.Go(func() { probe.untilAnswered(ctx, r) })
		}
	}
}

func isStuck(err error) bool {
	kind := failure.KindOf(err)
	return kind == failure.Unavailable || kind == failure.Timeout
}

// untilAnswered tries the query of a rule that has been set aside.
func (e *evaluation) untilAnswered(ctx context.Context, r *rule) {
	g := e.group
	defer r.setAside.Store(nil)
	ctx, stop := query.CancelWhen(ctx, helloPeriod, func() error {
		if g.ruler.ruleSet().Groups[g.spec.ID] != g.spec {
			return cache.ErrUnwanted
		}
		return nil
	})
	defer stop()
	for {
		err := g.safely(func() error {
			now, _ := g.ruler.cluster.Clocks()
			_, account, err := e.query(ctx, r.text.TreeBytes, r.text.Query, now.Add(-g.offset), 0)
			if err == nil {
				account.Close()
			}
			return err
		})
		if !isStuck(err) || !sleep.For(ctx, min(g.interval, deadAfter)) {
			return
		}
	}
}

func ifOutOfReach(err error) error {
	if outOfReach(err) {
		return err
	}
	return nil
}

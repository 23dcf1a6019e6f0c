package scan

import (
	"context"
	"errors"
	"runtime/debug"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/promql/cardinality"
	"github.com/fanoutdb/fanout/internal/promql/plan"
	"github.com/fanoutdb/fanout/internal/promql/upstream"
	"github.com/fanoutdb/fanout/internal/store/sched"
)

// Work is a prepared scan, as a store's queue sees it.
type Work = sched.Work[*Scan]

// A Scheduler calls prepare, and then has Morsel run each unit of
// that work once. It is a store's queue, but for tests.
type Scheduler func(prepare func() (Work, error)) error

// Answer runs f on some of a store's shards. If f is over its cap, it answers with f's size instead.
func Answer(ctx context.Context, f *plan.Fragment, shards []Shard, account *budget.Account, schedule Scheduler) (answer cardinality.Answer, err error) {
	s := newScan(ctx, f, shards, account)
	defer s.close()
	defer func() { // Damage voids the answer, and any error that it may have led to.
		if damage := s.verify(); damage != nil {
			if answer.Partial != nil {
				answer.Partial.Release()
			}
			answer, err = cardinality.Answer{}, damage
		}
	}()
	if !f.SizeOnly {
		// Series and CPU are known to be over the cap before anything runs, and bytes soon after.
		if err = schedule(s.prepare); err == nil {
			answer.Partial, err = s.finish()
			answer.Settled = s.settled()
		}
		if answer.Price = s.price; !errors.Is(err, budget.ErrOverQuota) {
			return answer, err
		}
		s.release()
	}
	err = schedule(func() (_ Work, err error) {
		defer upstream.Recover(&err)
		defer s.catch(debug.SetPanicOnFault(true), &err)
		if err := s.openViews(); err != nil {
			return Work{}, err
		}
		answer, err = s.count()
		return Work{}, err
	})
	return answer, err
}

// Inline is the Scheduler that runs a scan at once, on the calling goroutine.
func Inline(prepare func() (Work, error)) error {
	work, err := prepare()
	if err == nil && work.Units > 0 {
		Morsel(0, work.Units, work.Scan)
	}
	return err
}

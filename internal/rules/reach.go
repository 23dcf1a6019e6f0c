package rules

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/promql"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/sleep"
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

func ifOutOfReach(err error) error {
	if outOfReach(err) {
		return err
	}
	return nil
}

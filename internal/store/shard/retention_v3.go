package shard

import (
	"context"
	"math"
	"runtime/debug"

	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// Expiry answers write.MethodExpiry.
func (r *Replica) Expiry(ctx context.Context) (x write.Expiry, err error) {
	if _, err := r.ReadIndex(ctx); err != nil {
		return x, err
	}
	p := r.machine.shownPolicy.Load()
	x = write.Expiry{
		SettingsVersion: p.SettingsVersion, Retention: r.Settings().Retention.Milliseconds(),
		HiddenBefore: p.HiddenBefore, DeletedBefore: p.DeletedBefore, Floor: math.MinInt64, Oldest: math.MaxInt64,
	}
	for _, f := range r.Settings().Floors {
		if f.Version > 0 {
			x.Floor = max(x.Floor, f.Before)
		}
	}
	if r.machine.shown.Load().recovery == 0 {
		return x, nil
	}
	view := r.machine.db.View()
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	for id := range view.Generation().Next {
		if first, last, exists := view.Span(id); exists && last >= p.DeletedBefore {
			x.Oldest = min(x.Oldest, max(first, p.DeletedBefore))
		}
	}
	return x, view.Verify()
}

package tenancy

import (
	"context"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/base/failure"
	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/query"
)

// A Read is one that its tenants' limits have let in.
type Read struct {
	gate      *surgeGate
	meters    []*meter
	surging   *meter // one of those that is beyond its usual rate, if any
	leaveGate func()
}

// BeginRead counts a read against each of its tenants, or fails with failure.Shed. It may wait.
// The caller must call Answered and End.
func (d *Directory) BeginRead(ctx context.Context, tenants tenant.Scope) (_ *Read, err error) {
	r, table, heldBack := &Read{gate: &d.surges}, d.Limits(), d.surges.holdsBack()
	for one := range tenants.Each() {
		if err == nil {
			err = r.add(d.meters.of(one.String()), table.Of(one.String()), heldBack)
		}
	}
	if err == nil && r.surging != nil {
		if r.leaveGate, err = r.gate.enter(ctx, r.surging); err != nil && ctx.Err() == nil {
			r.surging.mu.Lock()
			r.surging.usage.SurgeRefusals++
			r.surging.mu.Unlock()
		}
	}
	if err != nil {
		r.Answered(query.Stats{})
		r.End()
		return nil, err
	}
	return r, nil
}

func (r *Read) add(m *meter, limits settings.Limits, heldBack bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	refuse := func(met settings.Limit) error {
		m.usage.Refusals[met]++
		return failure.New(failure.Shed, "%s", overLimit(m.usage.Name, met, limits[met], "try again"))
	}
	if most := limits[settings.RunningQueries]; most > 0 && m.usage.Running >= most {
		return refuse(settings.RunningQueries)
	}
	if m.queries.wait(limits[settings.QueryRate], now) > 0 {
		return refuse(settings.QueryRate)
	}
	m.queries.take(limits[settings.QueryRate], 1)
	m.usage.Queries++
	m.usage.Running++
	if m.habit.note(now, heldBack) {
		r.surging = m
	}
	r.meters = append(r.meters, m)
	return nil
}

// Answered notes that the read's request has ended, with or without an answer.
func (r *Read) Answered(stats query.Stats) {
	isProbe := len(r.meters) > 0
	for _, m := range r.meters {
		m.mu.Lock()
		isProbe = isProbe && time.Since(m.habit.surgedAt) > calmAfter // The first reads of a surge may be slow by themselves.
		m.mu.Unlock()
	}
	if r.leaveGate != nil {
		r.leaveGate()
	}
	if isProbe {
		r.gate.probe(r.meters[0], stats)
	}
}

// End notes that the read no longer runs. That may be long after its request has ended.
func (r *Read) End() {
	for _, m := range r.meters {
		m.mu.Lock()
		m.usage.Running--
		m.mu.Unlock()
	}
}

// NoteBlocked counts a read that the overrides have refused.
func (d *Directory) NoteBlocked(tenants tenant.Scope) {
	for one := range tenants.Each() {
		m := d.meters.of(one.String())
		m.mu.Lock()
		m.usage.BlockedReads++
		m.mu.Unlock()
	}
}

// Charge divides the CPU time of a read among its tenants.
func (d *Directory) Charge(tenants tenant.Scope, cpu time.Duration) {
	each := slices.Collect(tenants.Each())
	for _, one := range each {
		m := d.meters.of(one.String())
		m.mu.Lock()
		m.usage.CPUSeconds += cpu.Seconds() / float64(len(each))
		m.mu.Unlock()
	}
}

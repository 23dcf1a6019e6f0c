package shard

import (
	"slices"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const mostFullScopes = 256

// A fullScope is a job, a metric, both, or a tenant's part of the shard, that has had a series refused.
type fullScope struct {
	scope write.Scope
	hash  uint64
}

func (o jobMetric) in(scope write.Scope) fullScope {
	if scope == write.ShardScope {
		return fullScope{scope, o.tenant}
	}
	return fullScope{scope, o.hashes[scope]}
}

// fullScopes are those of one population since it last may have got room. Only probes read them, and they are no part of the state.
type fullScopes struct {
	noted []fullScope
	shown atomic.Pointer[[]fullScope] // follows each entry once its series are visible
}

func (f *fullScopes) note(s fullScope) {
	if len(f.noted) < mostFullScopes && !slices.Contains(f.noted, s) {
		f.noted = append(f.noted, s)
	}
}

func (f *fullScopes) forget() {
	f.noted = nil
	f.shown.Store(nil)
}

func (f *fullScopes) publish() {
	if len(f.noted) != len(f.list()) {
		f.shown.Store(new(f.noted))
	}
}

func (f *fullScopes) list() []fullScope {
	if shown := f.shown.Load(); shown != nil {
		return *shown
	}
	return nil
}

// refuse notes that a scope is full, and returns that as a reason.
func (l *limiter) refuse(p samples.Population, scope write.Scope, o jobMetric) write.Reason {
	l.full[p].note(o.in(scope))
	return write.LimitReason(p, scope)
}

// fullNow returns the scopes that are known to take no new series. Any goroutine may call it.
func (l *limiter) fullNow() []fullScope {
	return slices.Concat(l.full[samples.ActiveSeries].list(), l.full[samples.StoredSeries].list())
}

// isBarredBy reports whether some full scopes refuse a new series. The state of rules has a share of its own.
func (o jobMetric) isBarredBy(full []fullScope) bool {
	return o.metric != samples.RuleState && slices.ContainsFunc(full, func(s fullScope) bool { return o.in(s.scope) == s })
}

package shard

import (
	"maps"
	"sync"

	"github.com/fanoutdb/fanout/internal/cluster/deletion"
)

// mostLimitedMetrics bounds a shard's recentRefusals.
const mostLimitedMetrics = 1024

// recentRefusals lets a query node fail only those of its old writes that a limit on series may have refused. It is no part of the state.
type recentRefusals struct {
	mu sync.Mutex
	deletion.Refusals
}

func (r *recentRefusals) forget(through int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Last, r.Forgotten = nil, through
}

func (r *recentRefusals) add(stamp int64, o jobMetric) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Last == nil {
		r.Last = map[deletion.Mark]int64{}
	}
	if r.Last[deletion.MarkOfMetric(o.job, o.metric)] = stamp; len(r.Last) > mostLimitedMetrics {
		r.Last, r.Forgotten = nil, stamp
	}
}

func (r *recentRefusals) lapse(through int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Lapsed = through
}

func (r *recentRefusals) get() deletion.Refusals {
	r.mu.Lock()
	defer r.mu.Unlock()
	refusals := r.Refusals
	refusals.Last = maps.Clone(r.Last)
	return refusals
}

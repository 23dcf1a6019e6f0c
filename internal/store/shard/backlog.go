package shard

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/store/shard/shardpb"
)

const (
	// outageMillis is how long the seal's clock must stand for senders to have a backlog. It is also the least age of any backlog.
	outageMillis = 10_000
	// mostBacklogCounts bounds backlog.born.
	mostBacklogCounts = 1 << 14
)

// A backlog brings in a short time the series that came and went over a long one. If they all became active, they could pass a limit
// that their sender never reached. So from cluster version 5 its samples make no series active, unless the shard has room to spare.
//
// The series that it starts count in the period of their own time instead. Past a limit there, they are judged as timely ones are.
// So is any series that is still being written once the period in which it arrived is over, as those of a sender that stays late are.
// That does not hold for the samples of an outage of the cluster, which come to an end by themselves.
type backlog struct {
	// before is the time before which samples are a backlog. It moves only when refusals lapse: see entryWriter.
	before      int64
	born        map[backlogScope]int64
	older       samples.ID // series with lower ids arrived before this period
	outageEnded int64
}

// A backlogScope is the shard, a job or a metric, in one period.
type backlogScope struct {
	ends int64  // the period's last time
	hash uint64 // of the job or the metric, or 0
}

// followBacklog follows the period. stood is the seal's clock before the entry, and now the earliest that the true time may be.
func (a *entryWriter) followBacklog(stood, now int64, newPeriod bool) {
	b := &a.backlog
	if newPeriod && a.version >= version.V5 {
		b.older = a.lineage.now.next
	}
	switch {
	case a.version < version.V5:
	case stood != 0 && a.stamp-stood > outageMillis: // A backlog may be in before that clock has heard of the outage's end.
		b.before, b.outageEnded, a.lapsed = now, now, a.limitedAt
	case newPeriod:
		b.before = min(max(b.before, now-max(a.settings.SeriesIdleAfter.Milliseconds(), outageMillis)), now)
		maps.DeleteFunc(b.born, func(s backlogScope, _ int64) bool { return s.ends <= a.seal.Through })
	}
}

// isBacklog reports whether a remote write's sample should leave its series idle. The samples of idle series are slower to store.
func (a *entryWriter) isBacklog(t int64) bool {
	if t >= a.backlog.before || a.version < version.V5 || a.Backfill || a.handover {
		return false
	}
	l := activeLimits(a.settings)
	return a.db.Count(samples.ActiveSeries) >= min(l.allow(write.JobMetricScope, 0), l.allow(write.JobScope, 0), l.allow(write.ShardScope, 0))/4
}

// storeBacklog is store for such a sample. It does nothing, and returns false, for an older series, or if that would start one too many.
func (a *entryWriter) storeBacklog(r *write.Record) (write.Reason, bool, error) {
	if !a.resolve() {
		scopes, hasRoom := a.backlogScopes(r.T)
		if !hasRoom {
			return write.Accepted, false, nil
		}
		if reason, err := a.addSeries(true, false); err != nil || reason != write.Accepted {
			return write.Accepted, err != nil, err
		}
		if a.backlog.born == nil {
			a.backlog.born = map[backlogScope]int64{}
		}
		for _, s := range scopes {
			a.backlog.born[s]++
		}
	} else if a.id < a.backlog.older && r.T >= a.backlog.outageEnded {
		return write.Accepted, false, nil
	}
	a.db.Renew(a.id) // One that is active stays so while its sender catches up.
	reason, err := a.storeUnlessHeld(r)
	return reason, true, err
}

// backlogScopes returns those that have a limit, for the current record's series.
func (a *entryWriter) backlogScopes(t int64) (scopes []backlogScope, hasRoom bool) {
	length, l, o := max(a.settings.SeriesIdleAfter.Milliseconds(), outageMillis), activeLimits(a.settings), a.jobMetric()
	ends := samples.FloorTo(t, length) + length - 1
	for _, s := range [...]struct {
		hash  uint64
		limit int64
	}{{0, l.Shard}, {o.hashes[write.JobScope], l.Job}, {^o.hashes[write.MetricScope], l.Metric}} {
		if s.limit == 0 {
			continue
		}
		scope := backlogScope{ends, s.hash}
		if born, known := a.backlog.born[scope]; born >= s.limit || !known && len(a.backlog.born) >= mostBacklogCounts {
			return nil, false
		}
		scopes = append(scopes, scope)
	}
	return scopes, true
}

type backlogPart struct {
	hasNoLabels
	outlivesBackups
}

func (backlogPart) reset(m *Machine) { m.backlog = backlog{} }

func (backlogPart) save(m *Machine, s *shardpb.State) {
	s.BacklogBefore, s.BacklogOlder, s.BacklogOutageEnded = m.backlog.before, uint32(m.backlog.older), m.backlog.outageEnded
	byTime := func(a, b backlogScope) int { return cmp.Or(cmp.Compare(a.ends, b.ends), cmp.Compare(a.hash, b.hash)) }
	for _, scope := range slices.SortedFunc(maps.Keys(m.backlog.born), byTime) {
		s.BacklogBirths = append(s.BacklogBirths, &shardpb.BacklogBirths{Ends: scope.ends, Hash: scope.hash, Series: m.backlog.born[scope]})
	}
}

func (backlogPart) load(m *Machine, s *shardpb.State) error {
	m.backlog = backlog{s.BacklogBefore, map[backlogScope]int64{}, samples.ID(s.BacklogOlder), s.BacklogOutageEnded}
	for _, b := range s.BacklogBirths {
		m.backlog.born[backlogScope{b.Ends, b.Hash}] = b.Series
	}
	return nil
}

// A split makes room.
func (backlogPart) bequeath(_ *Machine, s *shardpb.State, _ topology.Birth) { s.BacklogBirths = nil }
func (backlogPart) shed(m *Machine, _ topology.Birth)                       { m.backlog.born = nil }

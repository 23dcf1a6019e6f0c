package shard

import (
	"iter"
	"math"
	"sync/atomic"

	"github.com/fanoutdb/fanout/internal/base/settings"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// limits are the settings that limit a population of series.
type limits write.SeriesLimits

func activeLimits(s settings.Settings) limits {
	return limits{Shard: s.MaxSeries, Job: s.MaxSeriesPerJob, Metric: s.MaxSeriesPerMetric}
}

// allow returns how many series a scope (a job, a metric, both, or the shard) may have, while the
// shard has so many series outside that scope.
//
// Unless an operator has set it, a limit is a share of the room that the other series leave, like the
// dynamic thresholds of a network switch's buffers. So a job whose series explode is stopped before it
// fills the shard, however full the shard was, and much smaller jobs can still grow. One metric of one
// job gets a smaller share than a whole job or a whole metric. So it blocks neither the job's other
// metrics, nor that metric in other jobs.
func (l limits) allow(scope write.Scope, others int64) int64 {
	room := max(l.Shard-others, 0)
	switch {
	case scope == write.JobScope && l.Job > 0:
		return l.Job
	case scope == write.MetricScope && l.Metric > 0:
		return l.Metric
	case scope == write.JobMetricScope && l.Metric > 0:
		return (3*l.Metric + 3) / 4
	case l.Shard == 0:
		return math.MaxInt64
	case scope == write.ShardScope:
		return room
	case scope == write.JobMetricScope:
		return (room + 1) / 2
	}
	return (2*room + 2) / 3
}

// distant reports whether a shard with that many series is so far from its limits that no scope can
// have used two thirds of one. Such a shard need not count series by job and metric.
func (l limits) distant(total int64) bool {
	return total < min(l.allow(write.JobMetricScope, 0), l.allow(write.JobScope, 0), l.allow(write.ShardScope, 0))/3*2
}

// longestStrideMillis is the most that the time between two entries adds to a period. A longer pause
// means that the shard took no writes, and that must not make its series idle.
const longestStrideMillis = 3000

// A period is a stretch of the log that lasts --series-idle-after. A series is active if it was
// written in the current period or in the one before.
type period struct {
	began, last int64 // the seal's clock at its first entry and at its latest
	elapsed     int64
}

// advance moves to the seal's clock at an entry, and reports whether that starts a new period.
// Repeating it changes nothing.
func (p *period) advance(stamp, length int64) bool {
	p.elapsed += min(max(stamp-p.last, 0), longestStrideMillis)
	if p.last = stamp; p.began != 0 && p.elapsed < length {
		return false
	}
	p.began, p.elapsed = stamp, 0
	return true
}

// A limiter decides whether a series may start, or become active again.
//
// Its decisions depend only on the settings and on which series are stored and
// active, so replicas agree on them however they came by their state. Between
// two resets a population only grows, so what was refused stays refused.
type limiter struct {
	db      *samples.DB
	limits  [samples.Populations]limits
	tallies [samples.Populations]*tally // nil while the limits are distant
	changed bool                        // since the last publish
	// hasCopies has the tally of active series count each only once: see identities.
	hasCopies  bool
	identifier identifier
	// atMost, unless it is 0, is what the last such tally had counted, and all copies that have become active since.
	// It outlasts the period, so that a pair which is far from its limits is seldom counted.
	atMost int64

	usage atomic.Pointer[[]Usage]
	full  [samples.Populations]fullScopes
}

// reset has a population counted afresh when that is next needed, and takes the limits on active series from s.
func (l *limiter) reset(p samples.Population, s settings.Settings) {
	l.limits[samples.ActiveSeries], l.tallies[p], l.changed = activeLimits(s), nil, true
	l.full[p].forget()
}

// tally returns the counts of a population, or nil if its limits are distant.
func (l *limiter) tally(p samples.Population) *tally {
	if l.tallies[p] != nil || l.limits[p].distant(l.total(p)) {
		return l.tallies[p]
	}
	t := new(tally)
	if l.tallies[p] = t; l.hasCopies && p == samples.ActiveSeries {
		t.identities = &identities{counted: map[identity]struct{}{}}
	}
	l.count(t, l.db.Members(p), 1)
	// Copies may only have made the limits seem near. A tally would then refuse nothing. The margin keeps the next count far off.
	if t.identities != nil {
		if l.atMost = max(l.total(p), t.identities.standInCount, 1); l.limits[p].distant(l.atMost + l.atMost/4) {
			l.tallies[p] = nil
		}
	}
	return l.tallies[p]
}

// total returns the size of a population, as its limits count it. While those are distant, it may count every copy.
func (l *limiter) total(p samples.Population) int64 {
	if t := l.tallies[p]; t != nil && t.identities != nil {
		return l.db.Count(p) - t.identities.repeats
	} else if p == samples.ActiveSeries && l.atMost > 0 {
		return min(l.db.Count(p), l.atMost)
	}
	return l.db.Count(p)
}

// bytes returns the memory that grows with the number of series.
func (l *limiter) bytes() int64 {
	if t := l.tallies[samples.ActiveSeries]; t != nil && t.identities != nil {
		return int64(len(t.identities.counted)) * identityBytes
	}
	return 0
}

// count adds some series to a tally if sign is 1, or removes them if it is -1. Series mostly
// share their job and metric with many others, so they are gathered first.
func (l *limiter) count(t *tally, ids iter.Seq[samples.ID], sign int32) {
	type group struct {
		jobMetric
		in     *tally
		series int32
	}
	names := l.db.Names()
	defer names.Close()
	jobMetricOf, gathered := jobMetricsIn(names), map[uint64]*group{}
	flush := func() {
		for _, g := range gathered {
			g.in.add(g.jobMetric, g.series)
		}
		clear(gathered)
	}
	groupOf := func(id samples.ID) (key uint64, in *tally) {
		return jobMetricOf(id).hashes[write.JobMetricScope], t
	}
	if t.identities != nil {
		sumOf := names.Sums(l.identifier.hashLabel)
		groupOf = func(id samples.ID) (uint64, *tally) {
			sum := sumOf(id)
			return sum.B, t.join(l.identifier.in(sum))
		}
	}
	for id := range ids {
		const mostGathered = 8192
		key, in := groupOf(id)
		if in == nil {
			continue
		}
		if g := gathered[key]; g != nil {
			g.series += sign
			continue
		}
		if len(gathered) == mostGathered {
			flush()
		}
		gathered[key] = &group{jobMetricOf(id), in, sign}
	}
	flush()
}

// ruleStateShare is the part of a shard's limit, one in so many, that the state of rules may have whatever
// other limit is reached. Alerts must outlast a takeover even while some job has filled the shard.
const ruleStateShare = 8

// hasRoomForState reports whether that share has room for another series. From cluster version 3 a rule's
// members have a job, and each such job leaves an eighth of what the others have left.
func (t *tally) hasRoomForState(o jobMetric, share int64) bool {
	left := share - t.count(write.MetricScope, o)
	return left > 0 && (o.job == "" || t.count(write.JobMetricScope, o)/7 < left)
}

// check returns why a population has no room for another series of that job and metric, or
// write.Accepted.
func (l *limiter) check(p samples.Population, o jobMetric, beyond excess) write.Reason {
	t, limits, total := l.tally(p), l.limits[p], l.total(p)
	if t == nil || t.identities.has(o.identity) {
		return write.Accepted
	}
	refuse := func(scope write.Scope) write.Reason { return l.refuse(p, scope, o) }
	if t.identities != nil && o.identity.standsIn() {
		t, total = &t.identities.standIns, t.identities.standInCount
		refuse = func(scope write.Scope) write.Reason { return write.LimitReason(p, scope) } // That scope may still take series.
	}
	if o.metric == samples.RuleState && t.hasRoomForState(o, limits.allow(write.ShardScope, 0)/ruleStateShare) {
		return write.Accepted
	}
	total = max(total-beyond.shard, 0)
	ofJob := func(series int64) int64 { // A job's metrics are taken to be as uneven as it is.
		if beyond.job == 0 {
			return series
		}
		job := max(t.count(write.JobScope, o), beyond.job)
		return series * (job - beyond.job) / job
	}
	if total >= limits.allow(write.ShardScope, 0) { // first, since then every scope is at its limit
		return refuse(write.ShardScope)
	}
	for scope := range write.ShardScope {
		own := min(ofJob(t.count(scope, o)), total)
		if scope == write.JobScope && limits.Job == 0 || scope == write.MetricScope && limits.Metric == 0 {
			// Leave out the job's largest metric, or the metric's largest job. That pair has a limit
			// of its own, and its series must not block the rest of the job or of the metric.
			own -= min(ofJob(t.largestGroup(scope, o)), own)
		}
		if own >= limits.allow(scope, total-own) {
			return refuse(scope)
		}
	}
	// However many jobs and metrics a tenant makes up, it leaves the others an eighth of the room.
	if own := min(t.tenants.count(o.tenant)-max(beyond.shard, beyond.job), total); o.tenant != 0 && own/7 >= limits.allow(write.ShardScope, total) {
		return refuse(write.ShardScope)
	}
	return write.Accepted
}

// added notes that a series has joined a population.
func (l *limiter) added(p samples.Population, o jobMetric) {
	if p == samples.ActiveSeries && l.atMost > 0 {
		l.atMost++
	}
	if l.changed = true; l.tallies[p] == nil {
		return
	}
	if in := l.tallies[p].join(o.identity); in != nil {
		in.add(o, 1)
	}
}

// A Usage says how much of its limit the largest of some scope has used.
type Usage struct {
	Population    samples.Population
	Scope         write.Scope
	Job, Metric   string // as far as the scope has them; long ones are cut short
	Series, Limit int64
}

// publish makes the usage of the limits visible to other goroutines. It leaves out the limits on jobs
// and metrics while those are distant.
func (l *limiter) publish() {
	for p := range l.full {
		l.full[p].publish()
	}
	if !l.changed {
		return
	}
	var all []Usage
	for p := range samples.Populations {
		t, total := l.tally(p), l.total(p)
		add := func(u Usage) {
			if u.Population, u.Limit = p, l.limits[p].allow(u.Scope, total-u.Series); u.Limit < math.MaxInt64 {
				all = append(all, u)
			}
		}
		add(Usage{Scope: write.ShardScope, Series: total})
		for scope := range write.ShardScope {
			if t != nil && t.largest[scope].Series > 0 {
				add(t.largest[scope])
			}
		}
	}
	l.usage.Store(&all)
	l.changed = false
}

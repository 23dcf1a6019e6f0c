package rules

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// keptShare is the part of a node's pool, one in so many, that all its groups may keep between evaluations.
const keptShare = 3

// The plans of rules' queries that take over largePlan wait their turn for one part in planShare of the pool. So they leave room for all others.
const largePlan, planShare = 64 << 10, 8

// turnToPlan waits until a query whose plan takes so many bytes may begin.
func (r *Ruler) turnToPlan(ctx context.Context, bytes int64) (end func(), _ error) {
	if bytes <= largePlan {
		return func() {}, nil
	}
	bytes = min(bytes, r.config.Pool.Size()/planShare)
	return func() { r.planning.Release(bytes) }, r.planning.Acquire(ctx, bytes)
}

// A footprint estimates what a group keeps for one sample of a rule's result.
type footprint struct {
	fixed       int64
	labelCopies int64
}

var (
	// A recorded series is kept, under its encoded labels, to be marked as stale when it vanishes.
	seriesFootprint = footprint{fixed: 128, labelCopies: 2}
	// An alert has two such series, and the labels of its sample.
	alertFootprint = footprint{fixed: 896, labelCopies: 5}
	// A resolved alert is kept for 15 minutes, to repeat the news.
	resolvedFootprint = footprint{fixed: 320, labelCopies: 2}
)

func (f footprint) of(labelBytes uint64) int64 { return f.fixed + f.labelCopies*int64(labelBytes) }

// footprintOf returns a rule's footprint, with the labels and annotations that it adds.
func footprintOf(rule prom.Rule) footprint {
	f, name := seriesFootprint, uint64(len(rule.Name()))
	if rule, ok := rule.(*prom.AlertingRule); ok {
		f = alertFootprint
		f.fixed += int64(rule.Annotations().ByteSize())
	}
	f.fixed = f.of(name + rule.Labels().ByteSize())
	return f
}

// ofResult estimates what a rule keeps of a result.
func (f footprint) ofResult(result promql.Vector) (size int64) {
	for _, s := range result {
		size += f.of(s.Metric.ByteSize())
	}
	return size
}

// A memory is what one group keeps between evaluations. Each rule has a reservation of its own in it. The memory for a result is
// reserved before alerts and series are made of it, by an estimate. Afterwards settle counts what was really kept.
// What has ended gives way to what is live, so a rule whose result fits soon has room for it.
type memory struct {
	ruler    *Ruler
	account  *budget.Account // a scope of the ruler's
	refusals uint64          // the ruler's, at the last settling

	mu sync.Mutex // for the rules that run at once
}

var errOverdrawn = failure.New(failure.Execution, "there is no memory for the rule's result until the ends of its earlier alerts or series have been stored")

// admit reserves what a rule needs to keep so many bytes, beyond what it has already.
func (m *memory) admit(r *rule, size int64) error {
	if size > 0 && r.overdrawn {
		return errOverdrawn
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	err := m.reserve(r, size)
	if err == nil {
		r.admitted = size
	}
	return err
}

// reserve brings a rule's reservation up to a size. Large groups leave the last eighth of the quota to small ones, so that a
// flood of alerts in one does not stop them all. Their small rules may have half of that.
func (m *memory) reserve(r *rule, size int64) error {
	more := size - r.bytes
	if more <= 0 {
		return nil
	}
	all, quota, total := m.ruler.kept, m.ruler.config.Pool.Size()/keptShare, m.account.Held()+more
	err := budget.ErrOverQuota
	if left := all.Spare() - more; total <= quota/128 || left >= quota/8 || size <= quota/128 && left >= quota/16 {
		err = m.account.Reserve(more)
	}
	if errors.Is(err, budget.ErrOverQuota) {
		m.ruler.refusals.Add(1)
		return failure.New(failure.Execution,
			"the group's alerts and series need %s of memory, but other groups hold %s of the %s that %s allows them all: aggregate in the rule, add query nodes, or raise --memory-limit",
			humanize.IBytes(uint64(total)), humanize.IBytes(uint64(all.Held()-m.account.Held())), humanize.IBytes(uint64(quota)), m.ruler.config.Name)
	}
	if err == nil {
		r.bytes = size
	}
	return err
}

// settle makes the account hold what the rules keep. No evaluation may be running. The last was for the sample time given.
func (m *memory) settle(rules []*rule, last time.Time) {
	refusals := m.ruler.refusals.Load()
	sizes, total := make([]int64, len(rules)), int64(0)
	for i, r := range rules {
		if refusals != m.refusals {
			r.shed(last)
		}
		sizes[i] = max(r.admitted, r.kept())
		r.bytes = min(r.bytes, sizes[i])
		total += r.bytes
	}
	m.refusals = refusals
	m.account.Release(m.account.Held() - total)
	for i, r := range rules {
		r.overdrawn = false
		if m.reserve(r, sizes[i]) != nil {
			more := r.shed(last)
			r.overdrawn = m.reserve(r, r.kept()) != nil && more
		}
	}
}

// shed forgets the alerts whose end Alertmanager has heard, and the series that the lookback has ended by some sample time.
// It reports whether others have ended, which it can forget later.
func (r *rule) shed(at time.Time) (more bool) {
	rest := r.alerts().without(func(a *alert) bool { return !r.isFiringOrNews(a) })
	r.shown.Store(&rest)
	for _, a := range rest {
		more = more || !a.active()
	}
	if r.alerting != nil {
		return more
	}
	for key, s := range r.series.before(r.at.Add(-r.offset)) {
		if at.Sub(timeOf(s.last)) > leastHole {
			delete(r.series, key)
		} else {
			more = true
		}
	}
	return more
}

// kept counts a rule's series and alerts, among them those that are resolved or only kept firing.
func (r *rule) kept() int64 {
	return max(r.alerts().bytes()+r.dormant.bytes(), r.series.bytes()) // An alert's footprint covers its series.
}

func (all alerts) bytes() (size int64) {
	for _, a := range all {
		size += a.bytes()
	}
	return size
}

func (a *alert) bytes() int64 {
	f := alertFootprint
	if !a.active() {
		f = resolvedFootprint
	}
	return f.of(a.Labels.ByteSize()) + int64(a.Annotations.ByteSize())
}

func (set seriesSet) bytes() (size int64) {
	for _, s := range set {
		size += seriesFootprint.of(s.labels.ByteSize())
	}
	return size
}

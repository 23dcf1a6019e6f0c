package rules

import (
	"errors"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/promql"
	prom "github.com/prometheus/prometheus/rules"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/failure"
)

// keptShare is the part of a node's pool, one in so many, that all its groups may keep between evaluations.
const keptShare = 3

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

// A memory is what one group keeps between evaluations. The memory for a result is
// reserved before alerts and series are made of it, by an estimate. Afterwards
// settle counts what was really kept. If that is more than can be reserved, the group owes the rest, and
// takes no result but an empty one until it has paid.
type memory struct {
	ruler   *Ruler
	account *budget.Account // a scope of the ruler's

	mu     sync.Mutex // guards needed, while rules run at once
	needed int64      // the sum of the rules' bytes
}

// admit reserves what a rule needs to keep so many bytes, beyond what it keeps already.
func (m *memory) admit(r *rule, size int64) error {
	if size == 0 {
		r.admitted = 0
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	growth := max(0, size-r.bytes)
	if err := m.reserve(m.needed + growth); err != nil {
		return err
	}
	m.needed += growth
	r.bytes, r.admitted = r.bytes+growth, size
	return nil
}

// reserve brings the account up to total bytes. Large groups leave the last eighth of the quota to small
// ones, so that a flood of alerts in one does not stop them all.
func (m *memory) reserve(total int64) error {
	more := total - m.account.Held()
	if more <= 0 {
		return nil
	}
	all, quota := m.ruler.kept, m.ruler.config.Pool.Size()/keptShare
	err := budget.ErrOverQuota
	if total <= quota/128 || all.Spare()-more >= quota/8 {
		err = m.account.Reserve(more)
	}
	if errors.Is(err, budget.ErrOverQuota) {
		return failure.New(failure.Execution,
			"the group's alerts and series need %s of memory, but other groups hold %s of the %s that %s allows them all: aggregate in the rule, add query nodes, or raise --memory-limit",
			humanize.IBytes(uint64(total)), humanize.IBytes(uint64(all.Held()-m.account.Held())), humanize.IBytes(uint64(quota)), m.ruler.config.Name)
	}
	return err
}

// settle makes the account hold what the rules keep. No evaluation may be running.
func (m *memory) settle(rules []*rule) {
	m.needed = 0
	for _, r := range rules {
		r.bytes = max(r.admitted, r.kept())
		m.needed += r.bytes
	}
	m.account.Release(max(0, m.account.Held()-m.needed))
	_ = m.reserve(m.needed) // If it fails, admit asks again.
}

// kept counts a rule's series and alerts, among them those that are resolved or only kept firing.
func (r *rule) kept() int64 {
	return max(r.alerts().bytes(), r.series.bytes()) // An alert's footprint covers its series.
}

func (all alerts) bytes() (size int64) {
	for _, a := range all {
		f := alertFootprint
		if !a.active() {
			f = resolvedFootprint
		}
		size += f.of(a.Labels.ByteSize()) + int64(a.Annotations.ByteSize())
	}
	return size
}

func (set seriesSet) bytes() (size int64) {
	for _, s := range set {
		size += seriesFootprint.of(s.labels.ByteSize())
	}
	return size
}

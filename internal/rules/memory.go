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

// retainedShare is the part of a node's pool, one in so many, that all its groups may keep between evaluations.
const retainedShare = 3

// A footprint estimates what Prometheus's library keeps for one sample of a rule's result.
type footprint struct {
	fixed       int64
	labelCopies int64
}

var (
	// A recorded series is kept, under its encoded labels, to be marked as stale when it vanishes.
	seriesFootprint = footprint{fixed: 128, labelCopies: 2}
	// An alert has two such series, and is kept both by the library and among the group's firing alerts.
	alertFootprint = footprint{fixed: 896, labelCopies: 5}
	// The library keeps a resolved alert for 15 minutes, to repeat the news.
	resolvedFootprint = footprint{fixed: 320, labelCopies: 1}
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

// A retention is the memory that one group keeps between evaluations. The library cannot undo an
// evaluation, so the memory for a result is reserved before the library sees it, by an estimate. Afterwards
// settle counts what was really kept. If that is more than can be reserved, the group owes the rest, and
// takes no result but an empty one until it has paid.
type retention struct {
	ruler   *Ruler
	account *budget.Account // a scope of the ruler's

	states []*ruleState // in the order of the rules; it changes only between evaluations

	mu     sync.Mutex // guards needed and the rules' bytes, while rules run at once
	needed int64      // the sum of the rules' bytes
}

// admit reserves what the rules with this query will keep of its result, beyond what they keep already.
func (m *retention) admit(query string, result promql.Vector) error {
	var labelBytes int64
	for _, s := range result {
		labelBytes += int64(s.Metric.ByteSize())
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	estimate := func(r *ruleState) int64 {
		return int64(len(result))*r.footprint.fixed + labelBytes*r.footprint.labelCopies
	}
	var growth int64
	for _, r := range m.states {
		if r.query == query {
			growth += max(0, estimate(r)-r.bytes)
		}
	}
	if len(result) > 0 {
		if err := m.reserve(m.needed + growth); err != nil {
			return err
		}
	}
	m.needed += growth
	for _, r := range m.states {
		if r.query == query {
			r.resultBytes = estimate(r)
			r.bytes = max(r.bytes, r.resultBytes)
		}
	}
	return nil
}

// reserve brings the account up to total bytes. Large groups leave the last eighth of the quota to small
// ones, so that a flood of alerts in one does not stop them all.
func (m *retention) reserve(total int64) error {
	more := total - m.account.Held()
	if more <= 0 {
		return nil
	}
	all, quota := m.ruler.retained, m.ruler.Pool.Size()/retainedShare
	err := budget.ErrOverQuota
	if total <= quota/128 || all.Spare()-more >= quota/8 {
		err = m.account.Reserve(more)
	}
	if errors.Is(err, budget.ErrOverQuota) {
		return failure.New(failure.Execution,
			"the group's alerts and series need %s of memory, but other groups hold %s of the %s that %s allows them all: aggregate in the rule, add query nodes, or raise --memory-limit",
			humanize.IBytes(uint64(total)), humanize.IBytes(uint64(all.Held()-m.account.Held())), humanize.IBytes(uint64(quota)), m.ruler.Name)
	}
	return err
}

// settle makes the account hold what the rules keep. No evaluation may be running.
func (m *retention) settle() {
	m.needed = 0
	for _, r := range m.states {
		kept := max(r.resultBytes, r.alertBytes())
		if r.rule.LastError() != nil {
			kept = max(kept, r.bytes) // It still has the series and the alerts of its last good evaluation.
		}
		r.bytes = kept
		m.needed += kept
	}
	m.account.Release(max(0, m.account.Held()-m.needed))
	_ = m.reserve(m.needed) // If it fails, admit asks again.
}

// alertBytes counts the alerts of a rule, among them those that are resolved or only kept firing.
func (r *ruleState) alertBytes() (size int64) {
	if rule, ok := r.rule.(*prom.AlertingRule); ok {
		rule.ForEachActiveAlert(func(a *prom.Alert) {
			f := alertFootprint
			if a.State == prom.StateInactive {
				f = resolvedFootprint
			}
			size += f.of(a.Labels.ByteSize()) + int64(a.Annotations.ByteSize())
		})
	}
	return max(size, r.stored.bytes())
}

func (all storedAlerts) bytes() (size int64) {
	for _, a := range all {
		size += alertFootprint.of(a.labels.ByteSize())
	}
	return size
}

package summary

import (
	"math"
	"slices"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// JobLabel makes a series' key, with its namespace and its tenant.
const JobLabel = "job"

// A regular expression is taken to match if one value could take it over mostSteps, or once all have taken mostTime.
const mostSteps, mostTime = 1 << 20, 20 * time.Millisecond

func ofKey(m *labels.Matcher) bool {
	return m.Name == JobLabel || m.Name == placement.NamespaceLabel || m.Name == tenant.ShownLabel
}

// nameOf is equal for selectors that match the same keys in the same way.
func nameOf(tenants tenant.Scope, matchers []*labels.Matcher) string {
	e := wire.Encoder{B: make([]byte, 0, 128)}
	tenants.Encode(&e)
	for _, m := range matchers {
		if ofKey(m) {
			e.String(m.Name)
			e.Byte(byte(m.Type))
			e.String(m.Value)
		}
	}
	return string(e.B)
}

// A filter is a selector's matchers of keys. It is for one goroutine.
type filter struct {
	matchers []pattern.Matcher // of the labels as they are stored
	job      uint64            // unless it is 0, the hash of the only one that can match

	verdicts map[unique.Handle[key]]bool
	began    time.Time
}

func newFilter(tenants tenant.Scope, matchers []*labels.Matcher) *filter {
	f := &filter{verdicts: map[unique.Handle[key]]bool{}, began: monotonic.Now()}
	for _, m := range tenants.Select(slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return !ofKey(m) })) {
		if m.Name == tenant.ShownLabel { // To one tenant, it is a label like any other.
			continue
		}
		if m.Type == labels.MatchEqual && m.Name == JobLabel {
			f.job = hashOfJob(m.Value)
		}
		f.matchers = append(f.matchers, pattern.Matcher{Matcher: m})
	}
	return f
}

// spanIn returns the span of a summary's keys that match, and whether there are any.
func (f *filter) spanIn(s *Summary) (span Span, found bool) {
	span = Span{math.MaxInt64, math.MinInt64}
	candidates := [2][]entry{s.entries}
	if f.job != 0 {
		candidates = [2][]entry{s.withJob(0), s.withJob(f.job)}
	}
	for _, entries := range candidates {
		for _, e := range entries {
			if f.matches(e.Handle) {
				span, found = span.Join(e.Span), true
			}
		}
	}
	return span, found
}

func (f *filter) matches(h unique.Handle[key]) bool {
	verdict, known := f.verdicts[h]
	if !known {
		verdict = !f.rejects(h.Value())
		f.verdicts[h] = verdict
	}
	return verdict
}

func (f *filter) rejects(k key) bool {
	for i := range f.matchers {
		m, value := &f.matchers[i], k.Tenant
		switch {
		case m.Name == tenant.StoredLabel:
		case k.anyJob:
			continue
		case m.Name == JobLabel:
			value = k.Job
		default:
			value = k.Namespace
		}
		plain := m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual || len(m.Values()) > 0
		if (plain || m.Within(mostSteps, value) && monotonic.Since(f.began) < mostTime) && !m.Matches(value) {
			return true
		}
	}
	return false
}

// Package readership remembers when each tenant's metrics were last read on one query node.
package readership

import (
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
)

const (
	entryBytes = 64 // beside its text
	// A tenant's further or longer patterns count as reads that name no metric.
	mostPatterns, longestPattern = 256, 1024
)

// Reads has the Unix times of the last reads.
type Reads struct {
	// Since is the time from which no read is missing.
	Since    int64
	Names    map[string]int64
	Patterns map[string]int64 // regular expressions for names
	// Unnamed is that of a selector which may match any metric, or 0.
	Unnamed int64
}

// Add merges another node's or tenant's reads.
func (r *Reads) Add(other Reads) {
	r.Since, r.Unnamed = max(r.Since, other.Since), max(r.Unnamed, other.Unnamed)
	r.Names, r.Patterns = later(r.Names, other.Names), later(r.Patterns, other.Patterns)
}

func later(into, from map[string]int64) map[string]int64 {
	if into == nil {
		return maps.Clone(from)
	}
	for key, at := range from {
		into[key] = max(into[key], at)
	}
	return into
}

// A Log is bounded. When it is full, the tenant that takes most of it begins anew.
type Log struct {
	limit int64

	mu      sync.Mutex
	since   int64
	bytes   int64
	tenants map[string]*record
}

type record struct {
	Reads
	bytes int64
}

func New(now time.Time, limit int64) *Log {
	return &Log{limit: limit, since: now.Unix(), tenants: map[string]*record{}}
}

// Note records a read of some selectors' samples.
func (l *Log) Note(now time.Time, by tenant.Scope, selectors [][]*labels.Matcher) {
	at := now.Unix()
	l.mu.Lock()
	defer l.mu.Unlock()
	for one := range by.Each() {
		r := l.tenants[one.String()]
		if r == nil {
			r = l.begin(one.String(), l.since)
		}
		before := r.bytes
		for _, selector := range selectors {
			r.note(at, NameMatcher(selector))
		}
		if l.bytes += r.bytes - before; l.bytes > l.limit {
			l.makeRoom(at)
		}
	}
}

func (l *Log) begin(name string, since int64) *record {
	const mapBytes = 512
	r := &record{Reads{Since: since, Names: map[string]int64{}, Patterns: map[string]int64{}}, mapBytes + int64(len(name))}
	l.tenants[strings.Clone(name)], l.bytes = r, l.bytes+r.bytes
	return r
}

func (l *Log) makeRoom(now int64) {
	var largest string
	var most int64
	for name, r := range l.tenants {
		if r.bytes > most {
			largest, most = name, r.bytes
		}
	}
	l.bytes -= most
	if l.begin(largest, now); l.bytes > l.limit-l.limit/64 { // All are small.
		l.since, l.bytes, l.tenants = now, 0, map[string]*record{}
	}
}

// NameMatcher returns a matcher that every metric of a selector passes, and not all others. It may be nil.
func NameMatcher(selector []*labels.Matcher) (found *labels.Matcher) {
	for _, m := range selector {
		switch {
		case m.Name != model.MetricNameLabel:
		case m.Type == labels.MatchEqual:
			return m
		case m.Type == labels.MatchRegexp && m.Value != ".+" && m.Value != ".*":
			found = m
		}
	}
	return found
}

func (r *record) note(at int64, m *labels.Matcher) {
	switch {
	case m != nil && m.Type == labels.MatchEqual:
		r.set(r.Names, m.Value, at)
	case m != nil && len(m.Value) <= longestPattern && (len(r.Patterns) < mostPatterns || r.Patterns[m.Value] != 0):
		r.set(r.Patterns, m.Value, at)
	default:
		r.Unnamed = at
	}
}

func (r *record) set(times map[string]int64, key string, at int64) {
	last, known := times[key]
	if !known {
		r.bytes += entryBytes + int64(len(key))
	}
	if !known || last < at {
		times[strings.Clone(key)] = at // The key may be a part of a large request.
	}
}

// Of returns a copy of some tenants' reads.
func (l *Log) Of(tenants tenant.Scope) (all Reads) {
	l.mu.Lock()
	defer l.mu.Unlock()
	all.Since = l.since
	for one := range tenants.Each() {
		if r := l.tenants[one.String()]; r != nil {
			all.Add(r.Reads)
		}
	}
	return all
}

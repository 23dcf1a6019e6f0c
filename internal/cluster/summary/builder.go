package summary

import (
	"math"
	"strings"

	"github.com/fanoutdb/fanout/internal/base/placement"
)

const (
	// Grain is what spans are rounded out to, in ms, so that they change seldom and replicas mostly agree.
	Grain = 3600_000
	// mostBytes bounds a summary, at entryBytes for each key beside its text. That is about 2,000 keys.
	mostBytes, entryBytes = 128 << 10, 32
	// longestKey bounds the text of a job and a namespace together, which query nodes match regular expressions against.
	longestKey = 512
)

// A Builder gathers a shard's keys. The zero Builder has none.
//
// When it is full, the tenant whose keys take most room gives them up for one that stands for any job.
// If that is not enough either, the shard has no summary.
type Builder struct {
	tenants    map[string]*tenantKeys
	bytes      int
	overflowed bool
}

type tenantKeys struct {
	all   Span
	spans map[placement.Key]Span // nil once they are given up
	bytes int                    // of spans
}

// Add takes in that a key may have samples in a span, and reports whether that is news. It keeps none of the key's memory.
func (b *Builder) Add(k placement.Key, s Span) (news bool) {
	if b.overflowed {
		return false
	}
	s = s.Rounded()
	t := b.tenants[k.Tenant]
	if t == nil {
		if b.tenants == nil {
			b.tenants = map[string]*tenantKeys{}
		}
		t = &tenantKeys{all: s, spans: map[placement.Key]Span{}}
		b.tenants[strings.Clone(k.Tenant)] = t
		b.bytes += entryBytes + len(k.Tenant)
	}
	old, known := t.spans[k]
	if known && old.Has(s) || t.spans == nil && t.all.Has(s) {
		return false
	}
	t.all = t.all.Join(s)
	switch {
	case t.spans == nil:
	case known:
		t.spans[cloned(k)] = old.Join(s)
	case len(k.Job)+len(k.Namespace) > longestKey:
		b.giveUp(t)
	default:
		size := entryBytes + len(k.Tenant) + len(k.Job) + len(k.Namespace)
		t.spans[cloned(k)] = s
		t.bytes, b.bytes = t.bytes+size, b.bytes+size
	}
	b.fit()
	return true
}

func cloned(k placement.Key) placement.Key {
	return placement.Key{Tenant: strings.Clone(k.Tenant), Job: strings.Clone(k.Job), Namespace: strings.Clone(k.Namespace)}
}

// Rounded returns the span that a Builder keeps for s.
func (s Span) Rounded() Span {
	const farthest = math.MaxInt64 - 2*Grain
	down := func(t int64) int64 { return t - (t%Grain+Grain)%Grain }
	if -farthest < s.MinT && s.MinT < farthest {
		s.MinT = down(s.MinT)
	}
	if -farthest < s.MaxT && s.MaxT < farthest {
		s.MaxT = down(s.MaxT) + Grain - 1
	}
	return s
}

func (b *Builder) giveUp(t *tenantKeys) {
	b.bytes -= t.bytes
	t.spans, t.bytes = nil, 0
}

func (b *Builder) fit() {
	for b.bytes > mostBytes {
		var largest string
		most := 0
		for name, t := range b.tenants {
			if t.bytes > most || t.bytes == most && name < largest {
				largest, most = name, t.bytes
			}
		}
		if most == 0 {
			*b = Builder{overflowed: true}
			return
		}
		b.giveUp(b.tenants[largest])
	}
}

// AddAll takes in all that another builder has.
func (b *Builder) AddAll(other *Builder) {
	if other.overflowed {
		*b = Builder{overflowed: true}
	}
	for name, t := range other.tenants {
		for k, s := range t.spans {
			b.Add(k, s)
		}
		if t.spans == nil {
			b.Add(placement.Key{Tenant: name}, t.all)
			if !b.overflowed {
				b.giveUp(b.tenants[name])
			}
		}
	}
}

// Summary returns what has been gathered so far, as the summary of the states from some index on. It is nil if that is too much.
func (b *Builder) Summary(from uint64) *Summary {
	if b.overflowed {
		return nil
	}
	var entries []entry
	for name, t := range b.tenants {
		if t.spans == nil {
			entries = append(entries, entryOf(key{placement.Key{Tenant: name}, true}, t.all))
		}
		for k, s := range t.spans {
			entries = append(entries, entryOf(key{Key: k}, s))
		}
	}
	return newSummary(from, entries)
}

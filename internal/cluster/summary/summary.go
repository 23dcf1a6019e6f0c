// Package summary tells a query node which shards can have a selector's series.
//
// A shard's summary lists the keys of its series, each with a span of sample time. It may claim too much, never too
// little. So a shard that no selector matches, by a summary that covers the read's pin, would add nothing to the answer.
//
// A summary comes from the series themselves, and so is right wherever they were placed. docs/internals/skipping.md has the rule.
package summary

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"unique"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/placement"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/cluster/summary/summarypb"
)

// Method is the call by which a query node gets a replica's summary. It needs cluster version 4.
const Method = "summary"

// A Span is the sample times in [MinT, MaxT]. That of a key which is being written ends at math.MaxInt64.
type Span struct{ MinT, MaxT int64 }

// Join returns the least span that has both.
func (s Span) Join(other Span) Span { return Span{min(s.MinT, other.MinT), max(s.MaxT, other.MaxT)} }

// Has reports whether s has all of another span.
func (s Span) Has(other Span) bool { return s.Join(other) == s }

func (s Span) overlaps(other Span) bool { return s.MinT <= other.MaxT && other.MinT <= s.MaxT }

// A Summary is never modified. The nil Summary says that the shard may have anything.
type Summary struct {
	// Version is a hash of the rest, and never 0. So replicas that agree have one version, and a query node fetches it once.
	Version uint64
	// From is the shard's last deletion or split before the summary was made. Earlier states may have other series.
	From uint64

	entries []entry // in order
	serial  uint32  // tells it from the other summaries of this process
}

// An entry has a key that the summaries of all shards share.
type entry struct {
	unique.Handle[key]
	job uint64 // its hash, or 0 for any
	Span
}

// A key has no job and no namespace if it stands for all of its tenant's series.
type key struct {
	placement.Key
	anyJob bool
}

func entryOf(k key, s Span) entry {
	if k.anyJob {
		return entry{unique.Make(k), 0, s}
	}
	return entry{unique.Make(k), hashOfJob(k.Job), s}
}

func hashOfJob(job string) uint64 { return xxhash.Sum64String(job) | 1 }

// compare puts the keys that stand for any job first, and then each job's together.
func (e entry) compare(other entry) int {
	if e.job != other.job {
		return cmp.Compare(e.job, other.job)
	}
	a, b := e.Value(), other.Value()
	return cmp.Or(strings.Compare(a.Tenant, b.Tenant), strings.Compare(a.Namespace, b.Namespace), strings.Compare(a.Job, b.Job))
}

// withJob returns the entries that have some hash of their job.
func (s *Summary) withJob(hash uint64) []entry {
	from := sort.Search(len(s.entries), func(i int) bool { return s.entries[i].job >= hash })
	to := from
	for to < len(s.entries) && s.entries[to].job == hash {
		to++
	}
	return s.entries[from:to]
}

var serials atomic.Uint32

func newSummary(from uint64, entries []entry) *Summary {
	slices.SortFunc(entries, entry.compare)
	s := &Summary{From: from, entries: entries, serial: serials.Add(1)}
	s.Version = xxhash.Sum64(s.Encode()) | 1
	return s
}

// VersionAt returns the version of s, if it is one of the replica's state at some index that the replica
// had applied before it gave s out. Otherwise it returns 0.
func (s *Summary) VersionAt(index uint64) uint64 {
	if s == nil || index < max(s.From, 1) {
		return 0
	}
	return s.Version
}

// Bytes bounds the summary's memory. It counts each key as if no other shard had it.
func (s *Summary) Bytes() int64 {
	const summaryBytes, entryBytes, keyBytes = 64, 32, 160
	bytes := summaryBytes + entryBytes*cap(s.entries)
	for _, e := range s.entries {
		k := e.Value()
		bytes += keyBytes + len(k.Tenant) + len(k.Job) + len(k.Namespace)
	}
	return int64(bytes)
}

// Encode returns the reply to Method.
func (s *Summary) Encode() []byte {
	m := &summarypb.Summary{From: s.From}
	for _, e := range s.entries {
		k := e.Value()
		m.Entries = append(m.Entries, &summarypb.Entry{
			Tenant: []byte(k.Tenant), Job: []byte(k.Job), Namespace: []byte(k.Namespace), AnyJob: k.anyJob, MinT: e.MinT, MaxT: e.MaxT,
		})
	}
	return wire.Marshal(m)
}

// Decode reads what Encode wrote.
func Decode(b []byte) (*Summary, error) {
	var m summarypb.Summary
	if err := wire.Unmarshal(b, &m); err != nil {
		return nil, err
	}
	entries := make([]entry, len(m.Entries))
	for i, e := range m.Entries {
		k := key{placement.Key{Tenant: string(e.Tenant), Job: string(e.Job), Namespace: string(e.Namespace)}, e.AnyJob}
		entries[i] = entryOf(k, Span{e.MinT, e.MaxT})
	}
	s := newSummary(m.From, entries)
	s.Version = xxhash.Sum64(b) | 1 // Another build may encode it in another way.
	return s, nil
}

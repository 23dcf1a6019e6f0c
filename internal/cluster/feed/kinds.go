package feed

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/pattern"
	"github.com/fanoutdb/fanout/internal/base/tenant"
)

// A Kind has short hashes of a series' tenant, job and metric. All series of an HA family have the same.
type Kind struct{ tenant, job, metric uint32 }

// KindOf takes the stored values of those labels.
func KindOf(tenant, job, metric string) Kind { return Kind{hash(tenant), hash(job), hash(metric)} }

// AnyJob stands for the job of a copy whose sender names itself by that label, which a selector may then have any value of.
const AnyJob = "\xff"

func hash(value string) uint32 { return uint32(xxhash.Sum64String(value)) }

func mix(a, b uint32) uint32 { return uint32((uint64(a)<<32 | uint64(b)) * 0x9e3779b97f4a7c15 >> 32) }

// The lists of a Kinds.
const (
	ofTenants = iota
	ofJobs
	ofMetrics
	ofBoth
	lists
)

func (k Kind) keys() [lists]uint32 {
	job := mix(k.job, k.tenant)
	return [lists]uint32{k.tenant, job, mix(k.metric, k.tenant), mix(k.metric, job)}
}

// Kinds stands for some series by ascending lists of hashes: of their tenants, their tenants' jobs, their tenants' metrics, and
// their jobs' metrics. A list that would be too long is left empty, and stands for any. So the zero Kinds stands for all series.
//
// It has no label's text, and so may outlive a deletion. It begins with each list's length, in two bytes. All is little-endian.
type Kinds string

const kindsHeader = 2 * lists

// A Detail is the most hashes in each list.
type Detail [lists]int

var (
	// Fine is for backfills and deletions.
	Fine = Detail{1024, 1024, 2048, 512}
	// Coarse is for remote writes. A late region has all jobs in each entry, and every replica tells every query node of those.
	Coarse = Detail{128, 32, 32, 16}
)

func (k Kinds) length(list int) int { return int(k[2*list]) | int(k[2*list+1])<<8 }

// Valid reports whether k can be used.
func (k Kinds) Valid() bool {
	return k == "" || len(k) > kindsHeader && len(k) == kindsHeader+4*(k.length(0)+k.length(1)+k.length(2)+k.length(3))
}

type hashes string

func (k Kinds) list(list int) hashes {
	if k == "" {
		return ""
	}
	from := kindsHeader
	for before := range list {
		from += 4 * k.length(before)
	}
	return hashes(k[from : from+4*k.length(list)])
}

func (h hashes) first() uint32 {
	return uint32(h[0]) | uint32(h[1])<<8 | uint32(h[2])<<16 | uint32(h[3])<<24
}

func (h hashes) mayHave(key uint32) bool {
	for len(h) > 4 {
		if half := len(h) / 8 * 4; h[half:].first() <= key {
			h = h[half:]
		} else {
			h = h[:half]
		}
	}
	return h == "" || h.first() == key
}

// A Gathering makes a Kinds.
type Gathering struct {
	Detail Detail
	lists  [lists][]uint32
}

func (g *Gathering) Add(k Kind) {
	for i, key := range k.keys() {
		if len(g.lists[i]) <= g.Detail[i] {
			if at, found := slices.BinarySearch(g.lists[i], key); !found {
				g.lists[i] = slices.Insert(g.lists[i], at, key)
			}
		}
	}
}

func (g *Gathering) Kinds() Kinds {
	b := make([]byte, kindsHeader, 64)
	for i, list := range g.lists {
		if len(list) <= g.Detail[i] {
			binary.LittleEndian.PutUint16(b[2*i:], uint16(len(list)))
			for _, key := range list {
				b = binary.LittleEndian.AppendUint32(b, key)
			}
		}
	}
	if len(b) == kindsHeader {
		return ""
	}
	return Kinds(b)
}

// KindsOfTenant stands for all series of the tenant whose stored name has this XXH64.
func KindsOfTenant(sum uint64) Kinds {
	return (&Gathering{Coarse, [lists][]uint32{ofTenants: {uint32(sum)}}}).Kinds()
}

func (k Kinds) union(other Kinds, detail Detail) Kinds {
	if k == other {
		return k
	}
	g := Gathering{Detail: detail}
	for i := range g.lists {
		a, b := k.list(i), other.list(i)
		if a == "" || b == "" {
			continue
		}
		g.lists[i] = make([]uint32, 0, (len(a)+len(b))/4)
		for a != "" || b != "" {
			if a == "" || b != "" && b.first() < a.first() {
				a, b = b, a
			}
			if b != "" && b.first() == a.first() {
				b = b[4:]
			}
			g.lists[i], a = append(g.lists[i], a.first()), a[4:]
		}
	}
	return g.Kinds()
}

// A Selection has the hashes that some selectors spell out.
type Selection struct {
	tenants   []uint32
	selectors []selector
}

// A selector's list is nil if it may take any value.
type selector struct{ jobs, metrics []uint32 }

// Select takes nil for selectors that may read any series of the tenants.
func Select(tenants tenant.Scope, selectors [][]*labels.Matcher) *Selection {
	s := new(Selection)
	for one := range tenants.Each() {
		s.tenants = append(s.tenants, hash(one.Stored()))
	}
	if selectors == nil {
		s.selectors = []selector{{}}
	}
	for _, matchers := range selectors {
		sel := selector{spelled(matchers, model.JobLabel), spelled(matchers, model.MetricNameLabel)}
		if sel.jobs != nil {
			sel.jobs = append(sel.jobs, hash(AnyJob))
		}
		s.selectors = append(s.selectors, sel)
	}
	return s
}

func spelled(matchers []*labels.Matcher, name string) (sums []uint32) {
	const mostValues, mostBytes = 64, 8 << 10
	for _, m := range matchers {
		if m.Name != name || m.Type != labels.MatchEqual && (m.Type != labels.MatchRegexp || len(m.Value) > mostBytes) {
			continue
		}
		if values := (&pattern.Matcher{Matcher: m}).Values(); len(values) > 0 && len(values) <= mostValues {
			for _, value := range values {
				sums = append(sums, hash(value))
			}
			break
		}
	}
	return sums
}

// MayRead is false only if the selectors read no series of these kinds.
func (s *Selection) MayRead(k Kinds) bool {
	tenants, jobs, metrics, both := k.list(ofTenants), k.list(ofJobs), k.list(ofMetrics), k.list(ofBoth)
	some := func(sums []uint32, may func(uint32) bool) bool { return sums == nil || slices.ContainsFunc(sums, may) }
	for _, owner := range s.tenants {
		if !tenants.mayHave(owner) {
			continue
		}
		for _, sel := range s.selectors {
			hasMetric := func(metric uint32) bool { return metrics.mayHave(mix(metric, owner)) }
			hasJob := func(job uint32) bool {
				job = mix(job, owner)
				return jobs.mayHave(job) && some(sel.metrics, func(metric uint32) bool { return hasMetric(metric) && both.mayHave(mix(metric, job)) })
			}
			if some(sel.metrics, hasMetric) && some(sel.jobs, hasJob) {
				return true
			}
		}
	}
	return false
}

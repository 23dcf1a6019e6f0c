package settings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/settings/settingspb"
	"github.com/fanoutdb/fanout/internal/base/typed"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A Limit is one that each tenant has. Its number is stored.
type Limit int

const (
	ActiveSeries Limit = iota
	SampleRate
	QueryRate
	RunningQueries
	RuleGroups
	LimitCount // one more than the last
)

var limitTexts = [LimitCount]struct{ name, help string }{
	ActiveSeries:   {"max-series", "The most active series that a tenant has in the whole cluster."},
	SampleRate:     {"max-samples-per-second", "The most samples that a tenant writes in a second, through all query nodes."},
	QueryRate:      {"max-queries-per-second", "The most reads that a tenant begins in a second, on all query nodes."},
	RunningQueries: {"max-running-queries", "The most reads that a tenant has running on one query node."},
	RuleGroups:     {"max-rule-groups", "The most rule groups that a tenant has loaded by the API."},
}

// String returns the name of the limit's flag, and of its HTTP parameter.
func (l Limit) String() string { return limitTexts[l].name }

// Help describes the limit.
func (l Limit) Help() string { return limitTexts[l].help }

// Limits has a value for each Limit. 0 is no limit.
type Limits [LimitCount]int64

const (
	// AllTenants stands for a tenant's name in the limits of those that have none of their own.
	AllTenants = ""
	// inherited is the value of a limit that a tenant takes from AllTenants. People write it as inheritedText.
	inherited, inheritedText = -1, "default"
	// longestLimits bounds the encoding. That is the limits of about 20,000 tenants.
	longestLimits = 512 << 10
)

var allInherited = Limits{inherited, inherited, inherited, inherited, inherited}

// A LimitsChange sets some limits of one tenant, or of AllTenants.
type LimitsChange struct {
	Tenant string
	Values map[Limit]int64
}

// ParseLimit reads the value of a limit.
func ParseLimit(text string) (int64, error) {
	if strings.TrimSpace(text) == inheritedText {
		return inherited, nil
	}
	return typed.CountBetween(text, 0, math.MaxInt32)
}

// ParseLimits reads limits by their names.
func ParseLimits(text map[string]string) (map[Limit]int64, error) {
	values := map[Limit]int64{}
	for _, name := range slices.Sorted(maps.Keys(text)) {
		i := slices.IndexFunc(limitTexts[:], func(l struct{ name, help string }) bool { return l.name == name })
		if i < 0 {
			return nil, fmt.Errorf("a tenant has no limit named %q", name)
		}
		var err error
		if values[Limit(i)], err = ParseLimit(text[name]); err != nil {
			return nil, fmt.Errorf("--%s: %w", name, err)
		}
	}
	return values, nil
}

// A LimitTable has the limits that an operator has set, by tenant.
type LimitTable map[string]Limits

// Of returns the limits in force for a tenant.
func (t LimitTable) Of(tenant string) Limits {
	limits, defaults := t.own(tenant), t.own(AllTenants)
	for i, own := range limits {
		if own == inherited {
			limits[i] = max(defaults[i], 0)
		}
	}
	return limits
}

func (t LimitTable) own(tenant string) Limits {
	if limits, ok := t[tenant]; ok {
		return limits
	}
	return allInherited
}

// Over returns the table with more limits, which hold where a tenant has none of its own.
func (t LimitTable) Over(more []LimitsChange) LimitTable {
	both := LimitTable{}
	maps.Copy(both, t)
	for _, change := range more {
		limits := both.own(change.Tenant)
		for limit, value := range change.Values {
			if limits[limit] == inherited {
				limits[limit] = value
			}
		}
		both[change.Tenant] = limits
	}
	return both
}

// EncodedLimits is a LimitTable in a form that lets Settings be compared. Only query nodes decode it.
type EncodedLimits string

// Decode returns the table.
func (e EncodedLimits) Decode() (LimitTable, error) {
	var m settingspb.LimitTable
	if err := wire.Unmarshal([]byte(e), &m); err != nil {
		return nil, err
	}
	table := LimitTable{}
	for _, row := range m.Tenants {
		limits := allInherited
		copy(limits[:], row.Limits)
		table[row.Name] = limits
	}
	return table, nil
}

// With returns the table after a change.
func (e EncodedLimits) With(change LimitsChange) EncodedLimits {
	table, err := e.Decode()
	if err != nil || len(change.Values) == 0 {
		return e
	}
	limits := table.own(change.Tenant)
	for limit, value := range change.Values {
		limits[limit] = value
	}
	table[change.Tenant] = limits
	var m settingspb.LimitTable
	for name, limits := range table {
		if limits != allInherited {
			m.Tenants = append(m.Tenants, &settingspb.TenantLimits{Name: name, Limits: limits[:]})
		}
	}
	slices.SortFunc(m.Tenants, func(a, b *settingspb.TenantLimits) int { return cmp.Compare(a.Name, b.Name) })
	return EncodedLimits(wire.Marshal(&m))
}

var errTooManyLimits = errors.New("too many tenants have limits of their own: give the usual ones to --all-tenants")

// briefMark begins no protobuf message.
const briefMark = "\x00"

// Brief returns s with a hash in place of the tenants' limits and retentions, for a node that is likely to have those already.
func (s Settings) Brief() Settings {
	s.Floors = Floors{}
	if (s.TenantLimits != "" || s.Retentions != Retentions{} || s.notices != "") && !s.IsBrief() {
		var digest xxhash.Digest
		digest.Reset()
		for _, text := range [...]string{string(s.TenantLimits), string(s.Retentions.policy), string(s.Retentions.Cuts), string(s.notices)} {
			_, _ = digest.WriteString(text) // which never fails
		}
		s.TenantLimits, s.Retentions, s.notices = EncodedLimits(fmt.Sprintf("%s%x", briefMark, digest.Sum64())), Retentions{}, ""
	}
	return s
}

// IsBrief reports whether s lacks the tenants' limits and retentions.
func (s Settings) IsBrief() bool { return strings.HasPrefix(string(s.TenantLimits), briefMark) }

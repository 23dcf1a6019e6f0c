package pairs

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/pairs/pairspb"
)

// The rule cannot tell a pair from two senders that only have the same group labels. A census guesses that from
// their targets, so that an alert can tell the operator. No query's answer depends on it.

// Censuses has one for each of some groups.
type Censuses map[uint64]*pairspb.Census

// A label with more values than mostSites names no site. mostLabels bounds the labels that are looked at.
const mostSites, mostLabels = 128, 64

func entry[K comparable, V any](m *map[K]*V, key K) *V {
	if *m == nil {
		*m = map[K]*V{}
	}
	if (*m)[key] == nil {
		(*m)[key] = new(V)
	}
	return (*m)[key]
}

func (c Censuses) of(group uint64) *pairspb.Census {
	return entry((*map[uint64]*pairspb.Census)(&c), group)
}

// Count takes in a series, and the senders that have had it lately. leaders has the groups that are counted.
func (c Censuses) Count(shown labels.Labels, sources []Source, leaders map[Group]Sender) {
	byGroup := map[Group][]Sender{}
	for _, s := range sources {
		byGroup[s.Group] = append(byGroup[s.Group], s.Sender)
	}
	isTarget := KindOf(shown.Get) == Up
	for group, senders := range byGroup {
		leader, isCounted := leaders[group]
		if !isCounted || !isTarget && len(byGroup) == 1 {
			continue
		}
		census, isLed := c.of(uint64(group)), slices.Contains(senders, leader)
		for _, sender := range senders {
			switch s := entry(&census.Senders, string(sender)); {
			case len(byGroup) > 1:
				s.Contested++
			case !isLed:
				s.Own++
			case sender != leader:
				s.Shared++
			}
		}
		if isTarget {
			countTarget(census, shown, isLed)
		}
	}
}

func countTarget(c *pairspb.Census, target labels.Labels, isLed bool) {
	if c.Targets++; isLed {
		c.Led++
	}
	target.Range(func(l labels.Label) {
		if l.Name != model.JobLabel && l.Name != model.InstanceLabel {
			addLabel(c, l.Name, &pairspb.LabelCensus{Targets: 1, Led: map[uint64]bool{xxhash.Sum64String(l.Value): isLed}})
		}
	})
}

func addLabel(c *pairspb.Census, name string, more *pairspb.LabelCensus) {
	l := c.Labels[name]
	switch {
	case l == nil && len(c.Labels) < mostLabels:
		l = entry(&c.Labels, name)
		l.Led = map[uint64]bool{}
	case l == nil || l.Targets == 0:
		return
	}
	l.Targets += more.Targets
	for value, isLed := range more.Led {
		l.Led[value] = l.Led[value] || isLed
	}
	if len(l.Led) > mostSites {
		l.Reset()
	}
}

// Add takes in those of another shard.
func (c Censuses) Add(other Censuses) {
	for group, more := range other {
		census := c.of(group)
		census.Targets, census.Led = census.Targets+more.Targets, census.Led+more.Led
		for sender, counts := range more.Senders {
			s := entry(&census.Senders, sender)
			s.Own, s.Shared, s.Contested = s.Own+counts.Own, s.Shared+counts.Shared, s.Contested+counts.Contested
		}
		for name, l := range more.Labels {
			addLabel(census, name, l)
		}
	}
}

// Collides reports whether a sender seems to write some of the same series as one that is not its twin. That is one of another
// group, or a leader with which it shares some targets, while each has at least half as many that the other lacks.
func (c Censuses) Collides(s Source) bool {
	census := c[uint64(s.Group)]
	counts := census.GetSenders()[string(s.Sender)]
	shared := counts.GetShared()
	return counts.GetContested() > 0 || shared > 0 && 2*min(counts.GetOwn(), census.GetLed()-shared) >= shared
}

// SiteLabel returns a label that seems to name several sites in a group, or "". It is on all targets, and has a value that
// none of the leader's has. Of several, it is the one with the fewest values.
func (c Censuses) SiteLabel(group Group) string {
	census := c[uint64(group)]
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(census.GetLabels())), func(name string) bool {
		l := census.Labels[name]
		return l.Targets != census.Targets || len(l.Led) < 2 || !slices.Contains(slices.Collect(maps.Values(l.Led)), false)
	})
	if len(names) == 0 {
		return ""
	}
	return slices.MinFunc(names, func(a, b string) int { return cmp.Compare(len(census.Labels[a].Led), len(census.Labels[b].Led)) })
}

// IsOperatorShard reports whether a sender is one of prometheus-operator's further shards.
func (s Sender) IsOperatorShard() bool { return operatorShard.MatchString(string(s)) }

package pairs

import (
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/topology"
)

// StoredLabel has the Source of a copy. No query sees it, and it is left out of the hash that picks a shard.
const StoredLabel = topology.CopyLabel

// A Group identifies senders that take turns. It is a hash, so pulses and turns hold none of a series' labels.
type Group uint64

// A Sender is the replica labels by which a sender names itself, as in "__replica__=a".
type Sender string

// A Source says whose copy a stored series is. The zero Source is that of a series without a sender.
type Source struct {
	Group  Group
	Sender Sender
	// StandIn marks a copy that stands for the sender's series that is its Counterpart, and may be
	// in another shard. It has a 1 for each of that series' samples, and its stale markers. Only Merge may read it.
	StandIn bool
}

// operatorShard matches what prometheus-operator puts into the names of a shard's pods. Shards have the same group labels, and different targets.
var operatorShard = regexp.MustCompile(`-shard-\d+-`)

// SourceOf returns the Source of a tenant's series. group has the series' labels that name a group or a site, and
// replica has those that name its sender and are dropped. Both are sorted by name, and have no empty values.
func SourceOf(tenant string, group, replica []labels.Label) Source {
	sender := encode(replica)
	key := fmt.Sprintf("%q %s %s", tenant, encode(group), operatorShard.FindString(sender))
	return Source{Group: Group(xxhash.Sum64String(key)), Sender: Sender(sender)}
}

func encode(ls []labels.Label) string {
	values := url.Values{}
	for _, l := range ls {
		values.Set(l.Name, l.Value)
	}
	return values.Encode()
}

// Labels returns the replica labels that were dropped from the sender's series.
func (s Sender) Labels() labels.Labels {
	values, _ := url.ParseQuery(string(s))
	b := labels.NewScratchBuilder(len(values))
	for name := range values {
		b.Add(name, values.Get(name))
	}
	b.Sort()
	return b.Labels()
}

// A value of StoredLabel is the group in hexadecimal, a mark, and the sender.
const (
	groupDigits = 16
	copyMark    = '/'
	standInMark = '~'
)

// Prefix returns what each value of StoredLabel in the group's copies begins with.
func (g Group) Prefix() string { return fmt.Sprintf("%0*x", groupDigits, uint64(g)) }

// Value returns the value of StoredLabel.
func (s Source) Value() string {
	switch {
	case s.Sender == "":
		return ""
	case s.StandIn:
		return s.Group.Prefix() + string(standInMark) + string(s.Sender)
	}
	return s.Group.Prefix() + string(copyMark) + string(s.Sender)
}

// ParseSource is the inverse of Value. It allocates nothing, and the Sender shares the memory of value.
func ParseSource(value string) Source {
	if len(value) <= groupDigits {
		return Source{}
	}
	group, _ := strconv.ParseUint(value[:groupDigits], 16, 64)
	return Source{Group: Group(group), Sender: Sender(value[groupDigits+1:]), StandIn: value[groupDigits] == standInMark}
}

// Shown returns the labels of the merged series that a stored one is a copy of.
func Shown(stored labels.Labels) labels.Labels {
	if !stored.Has(StoredLabel) {
		return stored
	}
	return labels.NewBuilder(stored).Del(StoredLabel).Labels()
}

// A Kind marks the series that have a rule of their own.
type Kind uint8

const (
	Ordinary Kind = iota
	Up            // a 0 does not interrupt another sender's run of 1s
	Result        // of a rule, which in a restarted sender may read series that have ended
)

// KindOf returns the Kind of a series, given a function that returns the values of its labels.
func KindOf(label func(name string) string) Kind {
	switch metric := label(model.MetricNameLabel); {
	case metric == "up":
		return Up
	case metric == "ALERTS" || metric == "ALERTS_FOR_STATE" || strings.Contains(metric, ":"):
		return Result
	}
	return Ordinary
}

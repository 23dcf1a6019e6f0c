package ingest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	maxLabels     = 4096
	maxLabelBytes = 256 << 10 // of all of a series' names and values
	maxKeptBytes  = 4 << 10   // of a series whose labels are kept for the next; see reset
	maxNamedBytes = 1000      // of a series quoted in an error
)

var tooLarge = fmt.Sprintf("a series may have at most %d labels, of %d bytes in all", maxLabels, maxLabelBytes)

// series gathers the labels of each series of a request in turn, and checks them.
//
// Consecutive series mostly come from one scrape, and differ in few labels. So the labels of the
// series before are kept, and only a label that differs is checked and hashed.
type series struct {
	ha       HALabels
	version  version.Cluster
	owner    string  // the value of tenant.StoredLabel that each series gets, if any
	backfill bool    // the request is one, and so an admin's
	ruler    bool    // the request is this node's ruler's
	labels   []label // the first count are this series'
	count    int
	sorted   int // so many labels are known to have ascending names
	size     int
	taken    int    // of size, by the first count labels
	flaw     string // why the series is refused, if it is

	// Set by finish.
	metric string
	key    []byte
	hash   topology.Hash
	sender string // its name in an HA group, or empty; the fields below are set only if there is one

	groupLabel, group  string
	groupHash          topology.Hash
	senderHash, family uint64 // hashes that tell a request's pieces apart
	formerName         string // of the sender before cluster version 3, if it may have been another
	ruleFamily         uint64 // the family of a colonSeries that turns out to be a rule's
	kind               seriesKind
}

type label struct {
	name, value string
	field       string        // as version 1.0 encoded it, or empty
	key         []byte        // its share of the series' key
	hash        topology.Hash // its share of the series' hash
	valid       bool
	meaning     // that of its name, unless the value is empty

	// These follow from the name alone, which mostly stays when the value changes.
	named     meaning
	validName bool
	nameHash  topology.NameHash
}

type meaning struct {
	role                 role
	replicaOf, clusterOf pairSet
}

// A role is what a label means to the write path.
type role uint8

const (
	plainRole role = iota
	metricRole
	jobRole
	instanceRole
	roles
)

func (s *series) reset() {
	if s.size > maxKeptBytes { // Nothing reserves the labels that are kept, and each place could keep a long one.
		clear(s.labels)
		s.labels, s.sorted = s.labels[:0], 0
	}
	s.count, s.size, s.taken, s.flaw = 0, 0, 0, ""
}

func (s *series) add(name, value string) {
	s.size += len(name) + len(value)
	if s.count == maxLabels || s.size > maxLabelBytes {
		s.flaw = tooLarge
		return
	}
	if s.count == len(s.labels) {
		s.labels = append(s.labels, label{})
	}
	if l := &s.labels[s.count]; l.name != name {
		s.sorted = min(s.sorted, s.count)
		l.setName(name, s.ha)
		l.setValue(value)
	} else if l.value != value {
		l.setValue(value)
	}
	s.count, s.taken = s.count+1, s.size
}

// addField is add for a label that came in a protobuf field of its own.
func (s *series) addField(name, value, field string) {
	place := s.count
	if s.add(name, value); s.count > place {
		s.labels[place].field = field
	}
}

// repeatFields adds the labels at the start of encoded that have the same bytes as those
// already in their places, which spares parsing them. It returns how many bytes they take.
func (s *series) repeatFields(encoded string) (n int) {
	rest, size, count := s.labels[s.count:], s.size, 0
	for ; count < len(rest); count++ {
		l := &rest[count]
		grown := size + len(l.name) + len(l.value)
		if l.field == "" || grown > maxLabelBytes || !strings.HasPrefix(encoded[n:], l.field) {
			break
		}
		n, size = n+len(l.field), grown
	}
	if count > 0 {
		s.count, s.size, s.taken = s.count+count, size, size
	}
	return n
}

func (l *label) setName(name string, ha HALabels) {
	l.name, l.validName, l.nameHash, l.named.role = name, utf8.ValidString(name) && name != tenant.StoredLabel, topology.HashName(name), plainRole
	switch name {
	case model.MetricNameLabel:
		l.named.role = metricRole
	case model.JobLabel:
		l.named.role = jobRole
	case model.InstanceLabel:
		l.named.role = instanceRole
	}
	l.named.replicaOf, l.named.clusterOf = ha.pairsOf(name)
}

func (l *label) setValue(value string) {
	l.value, l.field, l.key = value, "", l.key[:0]
	l.hash = l.nameHash.With(value)
	l.valid = value == "" || l.validName && utf8.ValidString(value)
	l.meaning = meaning{}
	if value != "" {
		l.meaning = l.named
		l.key = samples.AppendLabel(l.key, l.name, value)
	}
}

// finish puts the labels in their one canonical form: sorted, without empty values or an HA group's replica label.
func (s *series) finish() {
	own := s.labels[:s.count]
	if !s.ascending() {
		slices.SortFunc(own, func(a, b label) int { return cmp.Compare(a.name, b.name) })
		if s.sorted = 0; !s.ascending() {
			s.flaw = "a label name is empty or occurs twice"
		}
	}
	var replicaOf, clusterOf pairSet
	key, hash, valid, metric := s.key[:0], topology.Hash(0), true, ""
	for i := range own {
		l := &own[i]
		if l.replicaOf == 0 {
			key, hash = append(key, l.key...), hash+l.hash
		}
		if l.role == metricRole {
			metric = l.value
		}
		valid, replicaOf, clusterOf = valid && l.valid, replicaOf|l.replicaOf, clusterOf|l.clusterOf
	}
	s.key, s.hash, s.metric, s.sender = key, hash, metric, ""
	if replicaOf != 0 {
		s.joinGroup(replicaOf & clusterOf)
	}
	switch {
	case s.flaw != "":
	case !valid && slices.ContainsFunc(own, func(l label) bool { return l.name == tenant.StoredLabel }):
		s.flaw = "the label " + tenant.StoredLabel + " is reserved: a header names the tenant"
	case !valid:
		s.flaw = "a label is not valid UTF-8"
	case s.metric == "":
		s.flaw = "it has no metric name"
	case s.metric == samples.RuleState && !s.ruler:
		s.flaw = "its metric name is reserved for the state of the cluster's rules"
	case s.metric == samples.ImportedTenant && !s.backfill:
		s.flaw = "its metric name is reserved for the records of imports"
	case s.sender != "" && max(len(s.sender), len(s.group)) > maxNameBytes:
		s.flaw = fmt.Sprintf("the label %s and the replica label of an HA group may have at most %d bytes each", s.groupLabel, maxNameBytes)
	case s.owner != "":
		s.key = samples.SetLabel(s.key, tenant.StoredLabel, s.owner)
	}
}

func (s *series) ascending() bool {
	for ; s.sorted < s.count; s.sorted++ {
		if name := s.labels[s.sorted].name; name == "" || s.sorted > 0 && name <= s.labels[s.sorted-1].name {
			return false
		}
	}
	return true
}

func (s *series) String() string {
	var b labels.ScratchBuilder
	for _, l := range s.labels[:s.count] {
		b.Add(l.name, l.value)
	}
	return quote(b.Labels())
}

// quote writes a series as a selector, cut short if it is long.
func quote(series labels.Labels) string {
	text := series.String()
	if len(text) > maxNamedBytes {
		return text[:maxNamedBytes] + "..."
	}
	return text
}

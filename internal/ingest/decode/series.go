package decode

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
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	MaxLabels     = 4096
	MaxLabelBytes = 256 << 10 // of all of a series' names and values
	maxKeptBytes  = 4 << 10   // of a series whose labels are kept for the next; see reset
	MaxNamedBytes = 1000      // of a series quoted in an error
)

// TooLarge is the flaw of a series that passes the limits on labels.
var TooLarge = fmt.Sprintf("a series may have at most %d labels, of %d bytes in all", MaxLabels, MaxLabelBytes)

// A Series gathers the labels of each series of a request in turn, and checks them.
//
// Consecutive series mostly come from one scrape, and differ in few labels. So the labels of the
// series before are kept, and only a label that differs is checked and hashed.
type Series struct {
	Source
	labels []label // the first count are this series'
	count  int
	sorted int // so many labels are known to have ascending names
	size   int
	Taken  int    // of size, by the first count labels
	Flaw   string // why the series is refused, if it is

	// Set by Finish.
	metric string
	Key    []byte
	Hash   topology.Hash
	From   *Sender // nil unless it is an HA group's, and then still in a backfill from cluster version 4 on
	Target Target
	// SameJob says that the series before had the same job and namespace, and SameTarget that it had the same instance too.
	// Both are false for the first series of each pass over a message.
	SameJob, SameTarget bool

	follows bool // another series of this pass
	senders senderCache
}

// A Target has the values of three labels of a series' Key, which are empty where it lacks them.
type Target struct{ Job, Namespace, Instance string }

// A role is what a label's name means to the decoder, HA aside.
type role uint8

const (
	noRole role = iota
	metricRole
	jobRole
	namespaceRole
	instanceRole
	roles
)

func roleOf(name string) role {
	switch name {
	case model.MetricNameLabel:
		return metricRole
	case model.JobLabel:
		return jobRole
	case "namespace":
		return namespaceRole
	case model.InstanceLabel:
		return instanceRole
	}
	return noRole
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
	site                 bool // it is among Source.HASites
}

func (s *Series) reset() {
	if s.size > maxKeptBytes { // Nothing reserves the labels that are kept, and each place could keep a long one.
		clear(s.labels)
		s.labels, s.sorted = s.labels[:0], 0
	}
	s.count, s.size, s.Taken, s.Flaw = 0, 0, 0, ""
}

// Add takes the next label.
func (s *Series) Add(name, value string) {
	s.size += len(name) + len(value)
	if s.count == MaxLabels || s.size > MaxLabelBytes {
		s.Flaw = TooLarge
		return
	}
	if s.count == len(s.labels) {
		s.labels = append(s.labels, label{})
	}
	if l := &s.labels[s.count]; l.name != name {
		s.sorted = min(s.sorted, s.count)
		l.setName(name, &s.Source)
		l.setValue(value)
	} else if l.value != value {
		l.setValue(value)
	}
	s.count, s.Taken = s.count+1, s.size
}

// addField is add for a label that came in a protobuf field of its own.
func (s *Series) addField(name, value, field string) {
	place := s.count
	if s.Add(name, value); s.count > place {
		s.labels[place].field = field
	}
}

// repeatFields adds the labels at the start of encoded that have the same bytes as those
// already in their places, which spares parsing them. It returns how many bytes they take.
func (s *Series) repeatFields(encoded string) (n int) {
	rest, size, count := s.labels[s.count:], s.size, 0
	for ; count < len(rest); count++ {
		l := &rest[count]
		grown := size + len(l.name) + len(l.value)
		if l.field == "" || grown > MaxLabelBytes || !strings.HasPrefix(encoded[n:], l.field) {
			break
		}
		n, size = n+len(l.field), grown
	}
	if count > 0 {
		s.count, s.size, s.Taken = s.count+count, size, size
	}
	return n
}

func (l *label) setName(name string, from *Source) {
	l.name, l.validName, l.nameHash, l.named.role = name, utf8.ValidString(name) && name != tenant.StoredLabel && name != topology.CopyLabel, topology.HashName(name), roleOf(name)
	l.named.replicaOf, l.named.clusterOf = pairsOf(from.HA, name)
	l.named.site = slices.Contains(from.HASites, name)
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

// Finish puts the labels in their one canonical form: sorted, without empty values or an HA group's replica label.
func (s *Series) Finish() {
	own := s.labels[:s.count]
	if !s.ascending() {
		slices.SortFunc(own, func(a, b label) int { return cmp.Compare(a.name, b.name) })
		if s.sorted = 0; !s.ascending() {
			s.Flaw = "a label name is empty or occurs twice"
		}
	}
	var replicaOf, clusterOf pairSet
	var values [roles]string
	key, hash, valid := s.Key[:0], topology.Hash(0), true
	for i := range own {
		l := &own[i]
		if l.replicaOf == 0 {
			key, hash = append(key, l.key...), hash+l.hash
		}
		values[l.role] = l.value
		valid, replicaOf, clusterOf = valid && l.valid, replicaOf|l.replicaOf, clusterOf|l.clusterOf
	}
	s.Key, s.Hash, s.metric, s.From = key, hash, values[metricRole], nil
	paired := replicaOf & clusterOf
	if replicaOf&^paired != 0 {
		s.keepUnpaired(paired)
	}
	for i := range own {
		if l := &own[i]; l.replicaOf&paired != 0 {
			values[l.role] = ""
		}
	}
	s.setTarget(Target{values[jobRole], values[namespaceRole], values[instanceRole]})
	switch {
	case s.Flaw != "":
	case !valid && slices.ContainsFunc(own, func(l label) bool { return l.name == tenant.StoredLabel }):
		s.Flaw = "the label " + tenant.StoredLabel + " is reserved: a header names the tenant"
	case !valid && slices.ContainsFunc(own, func(l label) bool { return l.name == topology.CopyLabel }):
		s.Flaw = "the label " + topology.CopyLabel + " is reserved: a replica label names the sender"
	case !valid:
		s.Flaw = "a label is not valid UTF-8"
	case s.metric == "":
		s.Flaw = "it has no metric name"
	case s.metric == samples.RuleState && !s.Ruler:
		s.Flaw = "its metric name is reserved for the state of the cluster's rules"
	case s.metric == samples.ImportedTenant && !s.Backfill:
		s.Flaw = "its metric name is reserved for the records of imports"
	case s.Owner != "":
		s.Key = samples.SetLabel(s.Key, tenant.StoredLabel, s.Owner)
	}
	if paired != 0 {
		s.findSender(paired)
	}
}

func (s *Series) setTarget(t Target) {
	s.SameJob = s.follows && t.Job == s.Target.Job && t.Namespace == s.Target.Namespace
	s.SameTarget = s.SameJob && t.Instance == s.Target.Instance
	s.Target, s.follows = t, true
}

// keepUnpaired puts back into the key each replica label that lacks the label of its group.
func (s *Series) keepUnpaired(paired pairSet) {
	s.Key, s.Hash = s.Key[:0], 0
	for i := range s.labels[:s.count] {
		if l := &s.labels[i]; l.replicaOf&paired == 0 {
			s.Key, s.Hash = append(s.Key, l.key...), s.Hash+l.hash
		}
	}
}

func (s *Series) ascending() bool {
	for ; s.sorted < s.count; s.sorted++ {
		if name := s.labels[s.sorted].name; name == "" || s.sorted > 0 && name <= s.labels[s.sorted-1].name {
			return false
		}
	}
	return true
}

func (s *Series) String() string {
	var b labels.ScratchBuilder
	for _, l := range s.labels[:s.count] {
		b.Add(l.name, l.value)
	}
	return Quote(b.Labels())
}

// Quote writes a series as a selector, cut short if it is long.
func Quote(series labels.Labels) string {
	text := series.String()
	if len(text) > MaxNamedBytes {
		return text[:MaxNamedBytes] + "..."
	}
	return text
}

package decode

import (
	"fmt"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	MaxLabels     = 4096
	MaxLabelBytes = 256 << 10 // of all of a series' names and values
	MaxNamedBytes = 1000      // of a series quoted in an error
)

// TooLarge is the flaw of a series that passes the limits on labels.
var TooLarge = fmt.Sprintf("a series may have at most %d labels, of %d bytes in all", MaxLabels, MaxLabelBytes)

// A Series gathers the labels of each series of a request in turn, and checks them.
type Series struct {
	Source
	cache *labelCache // nil until it is needed
	count int         // of cache.series
	size  int         // of the names and values that it has been given
	Taken int         // of size, by the first count labels
	Flaw  string      // why the series is refused, if it is

	// Set by Finish.
	Key  []byte
	Hash topology.Hash
	From *Sender // nil unless it is an HA group's, and then still in a backfill from cluster version 4 on
	// JobHash is the share in Hash of the labels job and namespace, or 0 without a job. TargetHash adds that of instance.
	JobHash, TargetHash topology.Hash

	// SentAs is 0, unless relabelling has made the series of another. Then it is a hash of that one's Key: see write.Relabelled.
	SentAs uint64

	// MayHaveCounterpart is false if pairs.Counterpart would find none.
	MayHaveCounterpart bool

	sums    sums
	senders senderCache
	orders  labelOrders

	// How keys are written. It mostly holds for the next series too.
	key     []byte  // begins with the hidden labels: those of the tenant, and of hiding
	hidden  int     // their bytes
	hiding  *Sender // may be nil
	dropped pairSet // whose replica labels are left out
}

// reset begins the next series.
func (s *Series) reset() {
	s.count, s.size, s.Taken, s.Flaw = 0, 0, 0, ""
	if s.cache == nil {
		s.cache = labelCaches.Get().(*labelCache)
		s.hide(nil)
	} else if s.cache.isFull() {
		s.cache.forget()
		s.senders.lastLabels = 0
	}
}

// release follows the last series of a pass.
func (s *Series) release() {
	if s.cache != nil {
		s.cache.release()
		s.cache, s.senders.lastLabels = nil, 0
	}
}

// Add takes the next label.
func (s *Series) Add(name, value string) {
	if s.cache == nil {
		s.reset()
	}
	if s.admit(name, value) {
		s.push(s.cache.find(name, value, &s.Source))
	}
}

// admit counts the next label, and reports whether the series has room for it.
func (s *Series) admit(name, value string) bool {
	s.size += len(name) + len(value)
	if s.count == MaxLabels || s.size > MaxLabelBytes {
		s.Flaw = TooLarge
		return false
	}
	return true
}

// push takes a label that has been admitted.
func (s *Series) push(n labelNumber) {
	s.cache.series[s.count] = n
	s.count, s.Taken = s.count+1, s.size
}

func (s *Series) labels() iter.Seq[*label] {
	return func(yield func(*label) bool) {
		for _, n := range s.cache.series[:s.count] {
			if !yield(&s.cache.labels[n]) {
				return
			}
		}
	}
}

// Finish puts the labels in their one canonical form: sorted, without empty values or an HA group's replica label.
//
// It first writes the key as if the series had the same order of labels and the same sender as those before, and then again if not.
func (s *Series) Finish() {
	s.orders.repeat(s.cache.series[:s.count])
	s.join()
	if s.sums.ascending != s.count {
		s.sort()
	}
	has := s.sums.marks
	if has&(invalidMark|reservedMark|metricMark) != metricMark && s.Flaw == "" {
		s.check(has)
	}
	paired := has.replicaOf() & has.clusterOf()
	if s.From = nil; paired != 0 && s.Flaw == "" {
		s.findSender(paired, s.sums.ofSender)
	}
	if paired != s.dropped || s.From != s.hiding {
		s.dropped = paired
		s.hide(s.From)
		s.join()
	}
	s.Key = s.key[:s.hidden+s.sums.keyBytes]
	if s.hidden > 0 && s.Flaw == "" && s.cache.labels[s.cache.series[0]].order <= hiddenOrder {
		s.Key = slices.Clone(s.Key[s.hidden:])
		for name, value := range samples.KeyPairs(s.key[:s.hidden]) {
			s.Key = samples.SetLabel(s.Key, name, value)
		}
	}
	s.Hash, s.JobHash, s.MayHaveCounterpart = s.sums.hash, s.sums.jobHash, has&counterpartMark != 0
	if has&jobMark == 0 {
		s.JobHash = 0
	}
	s.TargetHash = s.JobHash + s.sums.instanceHash
}

// join writes the labels' key behind the hidden ones, and sets sums.
func (s *Series) join() {
	const mostLengthBytes = 6 // of a pair
	if room := s.Taken + mostLengthBytes*s.count + pairSlack; s.hidden+room > len(s.key) {
		s.key = append(s.key[:s.hidden], make([]byte, room+room/4)...)
	}
	joinLabels(s.cache, s.cache.series[:s.count], marks(s.dropped), s.key[s.hidden:], &s.sums)
}

// hide has keys begin with the labels that name the tenant and a sender, which may be nil.
func (s *Series) hide(from *Sender) {
	key := s.key[:0]
	if from != nil && from.HasCopies() {
		key = samples.SetLabel(key, topology.CopyLabel, from.ID)
	}
	if s.Owner != "" {
		key = samples.SetLabel(key, tenant.StoredLabel, s.Owner)
	}
	s.key, s.hidden, s.hiding = key[:cap(key)], len(key), from
}

func (s *Series) sort() {
	moved, distinct := s.orders.sort(s.cache.labels, s.cache.series[:s.count])
	if moved {
		s.join()
	}
	if !distinct {
		s.Flaw = "a label name is empty or occurs twice"
	}
}

// metric returns the metric name of a series that has no Flaw, or "" if it lacks one.
func (s *Series) metric() string { return s.cache.labels[s.sums.marks>>metricShift].value }

// check gives the series a Flaw if its labels, which have some marks, may not be stored.
func (s *Series) check(has marks) {
	switch {
	case has&invalidMark != 0 && s.hasName(tenant.StoredLabel):
		s.Flaw = "the label " + tenant.StoredLabel + " is reserved: a header names the tenant"
	case has&invalidMark != 0 && s.hasName(topology.CopyLabel):
		s.Flaw = "the label " + topology.CopyLabel + " is reserved: a replica label names the sender"
	case has&invalidMark != 0:
		s.Flaw = "a label is not valid UTF-8"
	case s.metric() == "":
		s.Flaw = "it has no metric name"
	case s.metric() == samples.RuleState && !s.Ruler:
		s.Flaw = "its metric name is reserved for the state of the cluster's rules"
	case s.metric() == samples.ImportedTenant && !s.Backfill:
		s.Flaw = "its metric name is reserved for the records of imports"
	}
}

func (s *Series) hasName(name string) bool {
	for l := range s.labels() {
		if l.name == name {
			return true
		}
	}
	return false
}

func (s *Series) String() string {
	var b labels.ScratchBuilder
	for l := range s.labels() {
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

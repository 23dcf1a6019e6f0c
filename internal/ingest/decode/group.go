package decode

import (
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// MaxNameBytes limits the name of an HA group, and of each of its senders.
const MaxNameBytes = 512

// MostHALabels is the most pairs that a node may have, which is the number of bits in a pairSet.
const MostHALabels = 8

// An HALabelPair is one way for a sender to name itself and its group.
type HALabelPair struct {
	Replica string // names the sender, and is dropped from a series that has both
	Cluster string // names the group
}

// A pairSet has a bit for each pair of Source.HA.
type pairSet uint8

// pairsOf returns the pairs in which a label names the sender, and those in which it names the group.
func pairsOf(h []HALabelPair, name string) (replicaOf, clusterOf pairSet) {
	for i, pair := range h {
		switch name {
		case pair.Replica:
			replicaOf |= 1 << i
		case pair.Cluster:
			clusterOf |= 1 << i
		}
	}
	return replicaOf, clusterOf
}

// A SeriesKind is what a series of an HA group says about its target.
type SeriesKind uint8

const (
	UpSeries     SeriesKind = iota
	ReportSeries            // scrape_duration_seconds and the like, which a scrape has even if it failed
	ScrapedSeries
	ColonSeries // with a job, an instance, and a colon in its name; the deciding shard says whether it is a rule's
	RuleSeries  // a rule's, or any without an instance
	AlertSeries // from cluster version 3 on, each alerting rule has a family, since each has its own interval
)

// OwnerHash puts a tenant into the hashes of its HA groups. That of a series has none.
var OwnerHash = topology.HashName(tenant.ShownLabel)

// joinGroup is the part of Finish for a series that has both labels of some pairs. It works out the series' HA group.
func (s *Series) joinGroup(pairs pairSet) {
	own, first := s.labels[:s.count], pairs&-pairs
	var hashes [roles]uint64
	s.FormerName = ""
	for i := range own {
		l := &own[i]
		hashes[l.role] = uint64(l.hash)
		switch {
		case l.clusterOf&first != 0:
			s.GroupLabel, s.Group, s.GroupHash = l.name, l.value, l.hash
		case l.replicaOf&first != 0:
			s.Sender, s.SenderHash = l.value, uint64(l.hash)
		}
	}
	if pairs != first {
		s.nameByAll(pairs)
	}
	s.GroupHash += OwnerHash.With(s.Owner)
	s.SenderHash += uint64(s.GroupHash)
	s.Kind, s.Family = ScrapedSeries, hashes[jobRole]+hashes[instanceRole]
	switch {
	case hashes[instanceRole] == 0 || ha.FromRule(s.metric):
		s.RuleFamily = hashes[jobRole] + xxhash.Sum64String(s.metric)
		if hashes[instanceRole] == 0 || hashes[jobRole] == 0 || strings.HasPrefix(s.metric, ha.AlertsPrefix) {
			s.Kind, s.Family = RuleSeries, s.RuleFamily
		} else {
			s.Kind, s.Family = ColonSeries, ^s.Family
		}
		if s.Version >= version.V3 && strings.HasPrefix(s.metric, ha.AlertsPrefix) {
			s.Kind, s.Family = AlertSeries, s.Family+xxhash.Sum64String(samples.KeyValue(s.Key, model.AlertNameLabel))
		}
	case s.metric == "up":
		s.Kind, s.Family = UpSeries, xxhash.Sum64(s.Key)
	case strings.HasPrefix(s.metric, "scrape_"):
		s.Kind = ReportSeries
	}
}

// nameByAll adds to the sender's name the other replica labels that are dropped, as when a server federates from both of a pair.
// Series that differ only in those become one, so they must be different senders'.
func (s *Series) nameByAll(pairs pairSet) {
	first := s.Sender
	s.FormerName = first
	for i := range s.labels[:s.count] {
		if l := &s.labels[i]; l.replicaOf&pairs != 0 && l.value != first {
			s.Sender, s.SenderHash = s.Sender+"/"+l.value, s.SenderHash+uint64(l.hash)
		}
	}
}

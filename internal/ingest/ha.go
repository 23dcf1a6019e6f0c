package ingest

import (
	"errors"
	"slices"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/version"
	"github.com/fanoutdb/fanout/internal/cluster/ha"
	"github.com/fanoutdb/fanout/internal/cluster/write"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

const (
	// maxNameBytes limits the name of an HA group, and of each of its senders.
	maxNameBytes = 512
	senderBytes  = 2*maxNameBytes + 256
	// scrapeBytes is the most that a sample adds to its piece, with the slack of a growing slice, and its verdict.
	scrapeBytes = int64(2*unsafe.Sizeof(scrape{}) + unsafe.Sizeof(ha.Verdict_KEEP))
)

var errTakeoverWaits = errors.New("another sender of this HA group may be about to deliver the same targets, since one of the two has just started or come back: send these samples again")

// A sender is one member of an HA group, as far as one request tells of it.
type sender struct {
	group, name        string
	id, former, latter write.Sender // see ha.Report
	groupLabel         string
	groupHash          topology.Hash // of that label and the tenant; it picks the deciding shard
	partial            [][]byte      // see ha.Report
	lone               bool          // likewise
	stored, dropped    int           // samples, once the request is tallied
	collidesWith       write.Sender  // see ha.Ruling
}

// chargeHA returns the bytes to reserve for the sender and the piece of an HA series.
func (c *count) chargeHA(s *series) (bytes int64) {
	c.inGroup = s.sender != "" && s.flaw == ""
	if !c.inGroup {
		return 0
	}
	const seriesBytes, pieceBytes, labelBytes = 48, 384, 2 * int64(unsafe.Sizeof(pieceLabel{}))
	if !c.recall(s.senderHash) {
		bytes += senderBytes
	}
	if !c.recall(s.senderHash + s.family) {
		bytes += pieceBytes + labelBytes*int64(s.count)
	}
	if s.kind == colonSeries && !c.recall(s.senderHash+s.ruleFamily) {
		bytes += pieceBytes + labelBytes*int64(s.count)
	}
	return bytes + seriesBytes
}

// recall reports whether a hash has been met before. A request that only counts has no memory
// for names, so it has a small table of hashes. What has lost its place there is charged again.
func (c *count) recall(hash uint64) bool {
	const ways = 8
	set := c.charged[hash%uint64(len(c.charged)/ways)*ways:][:ways]
	if slices.Contains(set, hash) {
		return true
	}
	copy(set[1:], set)
	set[0] = hash
	return false
}

// A seriesKind is what a series of an HA group says about its target.
type seriesKind uint8

const (
	upSeries     seriesKind = iota
	reportSeries            // scrape_duration_seconds and the like, which a scrape has even if it failed
	scrapedSeries
	colonSeries // with a job, an instance, and a colon in its name; the deciding shard says whether it is a rule's
	ruleSeries  // a rule's, or any without an instance
	alertSeries // from cluster version 3 on, each alerting rule has a family, since each has its own interval
)

// ownerHash puts a tenant into the hashes of its HA groups. That of a series has none.
var ownerHash = topology.HashName(tenant.ShownLabel)

// joinGroup is the part of finish for a series with a replica label. It works out the series' HA group,
// if it has one, and puts back into its key each replica label that lacks the label of its group.
func (s *series) joinGroup(pairs pairSet) {
	own, first := s.labels[:s.count], pairs&-pairs
	var hashes [roles]uint64
	keeps := false
	s.formerName = ""
	for i := range own {
		l := &own[i]
		hashes[l.role] = uint64(l.hash)
		switch {
		case l.clusterOf&first != 0:
			s.groupLabel, s.group, s.groupHash = l.name, l.value, l.hash
		case l.replicaOf&first != 0:
			s.sender, s.senderHash = l.value, uint64(l.hash)
		}
		keeps = keeps || l.replicaOf != 0 && l.replicaOf&pairs == 0
	}
	if pairs != first {
		s.nameByAll(pairs)
	}
	if keeps {
		s.key, s.hash = s.key[:0], 0
		for i := range own {
			if l := &own[i]; l.replicaOf&pairs == 0 {
				s.key, s.hash = append(s.key, l.key...), s.hash+l.hash
			}
		}
	}
	s.groupHash += ownerHash.With(s.owner)
	s.senderHash += uint64(s.groupHash)
	s.kind, s.family = scrapedSeries, hashes[jobRole]+hashes[instanceRole]
	switch {
	case hashes[instanceRole] == 0 || ha.FromRule(s.metric):
		s.ruleFamily = hashes[jobRole] + xxhash.Sum64String(s.metric)
		if hashes[instanceRole] == 0 || hashes[jobRole] == 0 || strings.HasPrefix(s.metric, ha.AlertsPrefix) {
			s.kind, s.family = ruleSeries, s.ruleFamily
		} else {
			s.kind, s.family = colonSeries, ^s.family
		}
		if s.version >= version.V3 && strings.HasPrefix(s.metric, ha.AlertsPrefix) {
			s.kind, s.family = alertSeries, s.family+xxhash.Sum64String(samples.KeyValue(s.key, model.AlertNameLabel))
		}
	case s.metric == "up":
		s.kind, s.family = upSeries, xxhash.Sum64(s.key)
	case strings.HasPrefix(s.metric, "scrape_"):
		s.kind = reportSeries
	}
}

// nameByAll adds to the sender's name the other replica labels that are dropped, as when a server federates from both of a pair.
// Series that differ only in those become one, so they must be different senders'.
func (s *series) nameByAll(pairs pairSet) {
	first := s.sender
	s.formerName = first
	for i := range s.labels[:s.count] {
		if l := &s.labels[i]; l.replicaOf&pairs != 0 && l.value != first {
			s.sender, s.senderHash = s.sender+"/"+l.value, s.senderHash+uint64(l.hash)
		}
	}
}

// senderOf returns 1 + the index of a series' sender, or 0 if it is in no HA group.
func (r *request) senderOf(s *series) int32 {
	if s.sender == "" || s.flaw != "" {
		return 0
	}
	if n := len(r.senders); n > 0 && r.senders[n-1].name == s.sender && r.senders[n-1].groupHash == s.groupHash {
		return int32(n)
	}
	if n, ok := r.senderNumbers[[3]string{s.groupLabel, s.group, s.sender}]; ok {
		return n
	}
	if r.senderNumbers == nil {
		r.senderNumbers = map[[3]string]int32{}
	}
	label, group, name := strings.Clone(s.groupLabel), strings.Clone(s.group), strings.Clone(s.sender)
	r.senders = append(r.senders, sender{group: group, name: name, id: write.SenderOf(group, name), groupLabel: label, groupHash: s.groupHash})
	if s.formerName != "" && s.formerName != name {
		own := &r.senders[len(r.senders)-1]
		if own.former = write.SenderOf(group, s.formerName); s.version < version.V3 { // Older query nodes know only that id.
			own.id, own.former, own.latter = own.former, 0, own.id
		}
	}
	r.senderNumbers[[3]string{label, group, name}] = int32(len(r.senders))
	return int32(len(r.senders))
}

// HALabels returns the labels by which this node knows HA groups.
func (r *Router) HALabels() HALabels { return r.ha }

// learnVersion must succeed before a sender's samples are decoded for storing, since the version decides the sender's name.
func (r *Router) learnVersion() error {
	if r.awaitVersion == nil {
		return nil
	}
	return r.awaitVersion(writeTimeout)
}

// version returns the cluster version that this node goes by.
func (r *Router) version() version.Cluster {
	if r.leaders.Peers == nil {
		return version.Newest
	}
	return r.leaders.Peers.Version().Get()
}

package decode

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A Sender is a member of an HA group. It is never modified, and shares no memory with the message.
type Sender struct {
	// ID differs between the senders of one request.
	ID string
	// These are for people: the values of the labels that name its group and itself.
	GroupName, Name string

	// From cluster version 4 on, its series are copies with this Source, whose Value is ID.
	pairs.Source
	// Before that, these tell package ha of it too.
	GroupLabel, FormerName string
}

// HasCopies reports whether the sender's series are stored as copies.
func (s *Sender) HasCopies() bool { return s.Sender != "" }

// A senderCache spares working out the sender of each series. Its keys are the labels that name one.
type senderCache struct {
	key, lastKey []byte
	last         *Sender
	others       map[string]*Sender
}

// Nothing reserves the cache's memory, so it is small.
const mostCachedSenders, mostCachedKeyBytes = 64, 1 << 10

// findSender is the part of Finish for a series that has both labels of some pairs. Its key lacks their replica labels.
// A backfill makes no copies, since the turns of sealed times cannot change.
func (s *Series) findSender(paired pairSet) {
	c, own := &s.senders, s.labels[:s.count]
	c.key = c.key[:0]
	for i := range own {
		l := &own[i]
		if l.replicaOf&paired == 0 && l.clusterOf == 0 && !l.site {
			continue
		}
		if c.key = append(c.key, l.key...); len(l.value) > MaxNameBytes && (l.replicaOf|l.clusterOf)&paired != 0 {
			s.Flaw = fmt.Sprintf("the label %s names an HA group or its sender, and may have at most %d bytes", l.name, MaxNameBytes)
		}
	}
	if s.Backfill && s.Version.StoresCopies() || s.Flaw != "" {
		return
	}
	if string(c.key) != string(c.lastKey) {
		if c.last = c.others[string(c.key)]; c.last == nil {
			c.last = s.sender(paired)
			c.keep()
		}
		c.key, c.lastKey = c.lastKey, c.key
	}
	if s.From = c.last; s.From.HasCopies() {
		s.Key = samples.SetLabel(s.Key, pairs.StoredLabel, s.From.ID)
	}
}

func (c *senderCache) keep() {
	if len(c.others) >= mostCachedSenders || c.others == nil {
		c.others = map[string]*Sender{}
	}
	if len(c.key) <= mostCachedKeyBytes {
		c.others[string(c.key)] = c.last
	}
}

func (s *Series) sender(paired pairSet) *Sender {
	if !s.Version.StoresCopies() {
		return s.senderAtV3(paired)
	}
	var group, replica []labels.Label
	for i := range s.labels[:s.count] {
		switch l := &s.labels[i]; {
		case l.replicaOf&paired != 0:
			replica = append(replica, labels.Label{Name: l.name, Value: l.value})
		case l.clusterOf != 0 || l.site:
			group = append(group, labels.Label{Name: l.name, Value: l.value})
		}
	}
	source := pairs.SourceOf(s.Owner, group, replica)
	return &Sender{Source: source, ID: source.Value(), GroupName: joinValues(group), Name: joinValues(replica)}
}

func joinValues(ls []labels.Label) string {
	var values []string
	for _, l := range ls {
		values = append(values, l.Value)
	}
	joined := strings.Join(slices.Compact(values), "/")
	return strings.Clone(strings.ToValidUTF8(joined[:min(len(joined), MaxNameBytes)], ""))
}

// senderAtV3 names a sender by the first of some pairs, and adds the other replica labels that differ, as when a server federates from both of a pair.
func (s *Series) senderAtV3(paired pairSet) *Sender {
	own, first, sender := s.labels[:s.count], paired&-paired, new(Sender)
	for i := range own {
		switch l := &own[i]; {
		case l.clusterOf&first != 0:
			sender.GroupLabel, sender.GroupName = strings.Clone(l.name), strings.Clone(l.value)
		case l.replicaOf&first != 0:
			sender.FormerName = strings.Clone(l.value)
		}
	}
	sender.Name = sender.FormerName
	for i := range own {
		if l := &own[i]; l.replicaOf&paired != 0 && l.value != sender.FormerName {
			sender.Name += "/" + l.value
		}
	}
	sender.ID = sender.GroupLabel + "\xff" + sender.GroupName + "\xff" + sender.Name
	return sender
}

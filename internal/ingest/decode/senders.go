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
	key        []byte
	last       *Sender
	lastLabels uint64 // the numbers of those that named it, or 0
	others     map[string]*Sender
}

// Nothing reserves the cache's memory, so it is small.
const mostCachedSenders, mostCachedKeyBytes = 64, 1 << 10

// findSender is the part of Finish for a series that has both labels of some pairs. named ends with the numbers of the labels that
// have senderMarks. A backfill makes no copies, since the turns of sealed times cannot change.
func (s *Series) findSender(paired pairSet, named uint64) {
	c := &s.senders
	if named == c.lastLabels {
		s.From = c.last
		return
	}
	c.key = c.key[:0]
	count := 0
	for l := range s.labels() {
		if l.marks&senderMarks != 0 {
			count++
		}
		if l.marks.replicaOf()&paired == 0 && l.marks.clusterOf() == 0 && l.marks&siteMark == 0 {
			continue
		}
		if c.key = samples.AppendLabel(c.key, l.name, l.value); len(l.value) > MaxNameBytes && (l.marks.replicaOf()|l.marks.clusterOf())&paired != 0 {
			s.Flaw = fmt.Sprintf("the label %s names an HA group or its sender, and may have at most %d bytes", l.name, MaxNameBytes)
		}
	}
	if s.Flaw != "" {
		return
	}
	if s.Backfill && s.Version.StoresCopies() {
		c.last = nil
	} else if c.last = c.others[string(c.key)]; c.last == nil {
		c.last = s.sender(paired)
		c.keep()
	}
	s.From, c.lastLabels = c.last, named
	if count >= 4 { // Then named is full, and a series with more labels could have the same.
		c.lastLabels = 0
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
	for l := range s.labels() {
		switch {
		case l.marks.replicaOf()&paired != 0:
			replica = append(replica, labels.Label{Name: l.name, Value: l.value})
		case l.marks.clusterOf() != 0 || l.marks&siteMark != 0:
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
	first, sender := paired&-paired, new(Sender)
	for l := range s.labels() {
		switch {
		case l.marks.clusterOf()&first != 0:
			sender.GroupLabel, sender.GroupName = strings.Clone(l.name), strings.Clone(l.value)
		case l.marks.replicaOf()&first != 0:
			sender.FormerName = strings.Clone(l.value)
		}
	}
	sender.Name = sender.FormerName
	for l := range s.labels() {
		if l.marks.replicaOf()&paired != 0 && l.value != sender.FormerName {
			sender.Name += "/" + l.value
		}
	}
	sender.ID = sender.GroupLabel + "\xff" + sender.GroupName + "\xff" + sender.Name
	return sender
}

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
	pairs.Source
	// Label is the value of pairs.StoredLabel in its copies.
	Label string
	// These are for people: the values of the labels that name its group and itself.
	GroupName, Name string
}

// A senderCache spares working out the sender of each series. Its keys are the labels that name one.
type senderCache struct {
	key, lastKey []byte
	last         *Sender
	others       map[string]*Sender
}

// Nothing reserves the cache's memory, so it is small.
const mostCachedSenders, mostCachedKeyBytes = 64, 1 << 10

// makeCopy is the part of Finish for a series that has both labels of some pairs. Its key lacks their replica labels.
// A backfill has no sender, since the turns of sealed times cannot change.
func (s *Series) makeCopy(paired pairSet) {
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
	if s.Backfill || s.Flaw != "" {
		return
	}
	if string(c.key) != string(c.lastKey) {
		if c.last = c.others[string(c.key)]; c.last == nil {
			c.last = s.sender(paired)
			c.keep()
		}
		c.key, c.lastKey = c.lastKey, c.key
	}
	s.CopyOf, s.Key = c.last, samples.SetLabel(s.Key, pairs.StoredLabel, c.last.Label)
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
	return &Sender{Source: source, Label: source.Value(), GroupName: joinValues(group), Name: joinValues(replica)}
}

func joinValues(ls []labels.Label) string {
	var values []string
	for _, l := range ls {
		values = append(values, l.Value)
	}
	joined := strings.Join(slices.Compact(values), "/")
	return strings.Clone(strings.ToValidUTF8(joined[:min(len(joined), MaxNameBytes)], ""))
}

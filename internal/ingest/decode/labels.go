package decode

import (
	"encoding/binary"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/pairs"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A labelCache has the labels that one request has lately had. A request's series are made of few distinct labels, in whatever
// order they come. So each is checked, hashed and encoded once, and a series is a list of their numbers.
//
// A label is found by a weak hash, and then compared in full. So labels that collide there only cost the time to work them out again.
type labelCache struct {
	labels []label // by number; the first has no name and no value
	pairs  []byte  // their shares of a key, with pairSlack to spare
	slots  [1 << slotBits]labelNumber
	names  [1 << nameBits]knownName
	ranks  nameRanks

	series [MaxLabels]labelNumber // the labels of the current series
}

type labelNumber uint16

const (
	slotBits, nameBits = 12, 7
	// A cache is emptied before a series if it has more than these. Nothing reserves its memory, so they are small.
	keptLabels, keptPairBytes = 1024, 64 << 10
)

type label struct {
	// Its shares of the series' Hash, of JobHash, and of the rest of TargetHash. The kernels need them in this order.
	hash, jobHash, instanceHash topology.Hash

	order             uint64 // see nameRanks
	marks             marks  // none if the value is empty
	pairAt, pairBytes uint32 // in labelCache.pairs

	// At most one of these is set.
	field string // as version 1.0 encoded it
	refs  uint64 // see refsOf

	name, value string
}

// A knownName has what follows from a name alone.
type knownName struct {
	name  string
	order uint64
	hash  topology.NameHash
	marks marks
}

// marks are what a series has if any of its labels has: a pairSet in each of the two low bytes, then flags, and
// in the top bytes the number of the label that is its metric name.
type marks uint64

const (
	siteMark marks = 1 << (16 + iota) // it is among Source.HASites
	invalidMark
	metricMark
	reservedMark // a metric name that only some may write
	jobMark
	namespaceMark
	instanceMark
	counterpartMark // see pairs.Counterpart

	senderMarks = siteMark | 0xffff
	metricShift = 48
)

// replicaOf returns the pairs in which a label names the sender, and clusterOf those in which it names the group.
func (m marks) replicaOf() pairSet { return pairSet(m) }
func (m marks) clusterOf() pairSet { return pairSet(m >> 8) }

var labelCaches = sync.Pool{New: func() any { return &labelCache{labels: make([]label, 1, 64), pairs: make([]byte, 0, 2<<10)} }}

func (c *labelCache) isFull() bool { return len(c.labels) > keptLabels || len(c.pairs) > keptPairBytes }

// forget empties the cache, but for its names.
func (c *labelCache) forget() {
	clear(c.labels)
	clear(c.slots[:])
	c.labels, c.pairs = c.labels[:1], c.pairs[:0]
}

// release lets another request use the cache. What a name means depends on the request's Source.
func (c *labelCache) release() {
	if cap(c.labels) <= 2*keptLabels && cap(c.pairs) <= 2*keptPairBytes {
		c.forget()
		clear(c.names[:])
		c.ranks = slices.Delete(c.ranks, 0, len(c.ranks))
		labelCaches.Put(c)
	}
}

const firstFactor, secondFactor = 0x9e3779b97f4a7c15, 0xd6e8feb86659fd93

// mix returns the top bits of a hash of two words.
func mix(a, b uint64, bits int) uint64 {
	return (a*firstFactor + b) * secondFactor >> (64 - bits)
}

// sketch returns a word that depends on the length of a text, and on its last bytes.
func sketch(text string) (word uint64) {
	if len(text) >= 8 {
		return binary.BigEndian.Uint64(bytesOf(text[len(text)-8:])) + uint64(len(text))
	}
	for i := range len(text) {
		word = word<<8 | uint64(text[i])
	}
	return word
}

// fieldSlot takes a field of at least eight bytes, of which the first have its length and the start of its name.
func (c *labelCache) fieldSlot(field []byte) *labelNumber {
	return &c.slots[mix(binary.BigEndian.Uint64(field[len(field)-8:]), binary.LittleEndian.Uint64(field), slotBits)]
}

// refsOf joins two indexes into the symbols of version 2.0. It is never 0.
func refsOf(name, value uint64) uint64 { return (name+1)<<32 | value }

func (c *labelCache) refsSlot(refs uint64) *labelNumber { return &c.slots[mix(refs, 0, slotBits)] }

// find returns the number of a label, which it adds if need be.
func (c *labelCache) find(name, value string, from *Source) labelNumber {
	slot := &c.slots[mix(sketch(value), sketch(name), slotBits)]
	if l := &c.labels[*slot]; l.value != value || l.name != name {
		c.add(slot, name, value, from)
	}
	return *slot
}

// addField is add for a label that findFields is to find. It returns its number.
func (c *labelCache) addField(field, name, value []byte, from *Source) labelNumber {
	slot := c.fieldSlot(field)
	c.add(slot, view(name), view(value), from).field = view(field)
	return *slot
}

// add works out a new label, and puts its number in a slot.
func (c *labelCache) add(slot *labelNumber, name, value string, from *Source) *label {
	n := &c.names[mix(sketch(name), 0, nameBits)]
	if n.name != name {
		*n = nameOf(name, from)
		n.order = c.ranks.orderOf(name)
	}
	*slot = labelNumber(len(c.labels))
	c.labels = slices.Grow(c.labels, 1)[:len(c.labels)+1] // It is zero: see forget.
	l := &c.labels[*slot]
	l.name, l.value, l.order = name, value, n.order
	if value == "" {
		return l
	}
	l.hash, l.marks = n.hash.With(value), n.marks
	if !utf8.ValidString(value) {
		l.marks |= invalidMark
	}
	switch {
	case l.marks&metricMark != 0:
		l.marks |= marks(*slot) << metricShift
		if value == samples.RuleState || value == samples.ImportedTenant {
			l.marks |= reservedMark
		}
	case l.marks&(jobMark|namespaceMark) != 0:
		l.jobHash = l.hash
	case l.marks&instanceMark != 0:
		l.instanceHash = l.hash
	}
	at := len(c.pairs)
	c.pairs = slices.Grow(samples.AppendLabel(c.pairs, name, value), pairSlack)
	l.pairAt, l.pairBytes = uint32(at), uint32(len(c.pairs)-at)
	return l
}

func nameOf(name string, from *Source) knownName {
	replicaOf, clusterOf := pairsOf(from.HA, name)
	n := knownName{name: name, hash: topology.HashName(name), marks: marks(replicaOf) | marks(clusterOf)<<8}
	switch name {
	case model.MetricNameLabel:
		n.marks |= metricMark
	case model.JobLabel:
		n.marks |= jobMark
	case "namespace":
		n.marks |= namespaceMark
	case model.InstanceLabel:
		n.marks |= instanceMark
	}
	if pairs.MayDiffer(name) {
		n.marks |= counterpartMark
	}
	if slices.Contains(from.HASites, name) {
		n.marks |= siteMark
	}
	if !utf8.ValidString(name) || name == tenant.StoredLabel || name == topology.CopyLabel {
		n.marks |= invalidMark
	}
	return n
}

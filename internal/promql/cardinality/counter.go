package cardinality

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A Counter counts the labels of one shard's series, in bounded memory.
//
// The report is needed most when some label has a new value in every series. So a counter that is full
// forgets the rarest values of the labels that take the most room. A label's bytes, and its sketch
// of distinct values, still cover every series.
type Counter struct {
	labels  map[string]*labelCounts
	account *budget.Account

	bytes, reserved, limit int64
	sent                   int // how many of each kind Encode has
	forgotLabels           bool
}

// labelCounts is what a Counter knows of one label.
type labelCounts struct {
	name              string
	series, textBytes int64
	values            map[string]*int64 // the series of each
	valueBytes        int64             // the memory of values
	leastHashes       []uint32          // of all values, in order
}

// ownBytes is the memory that the label takes even without its values.
func (l *labelCounts) ownBytes() int64 {
	return int64(4*entryBytes + len(l.name) + 8*len(l.leastHashes))
}

func (l *labelCounts) counts(yield func(value string, series int64) bool) {
	for value, series := range l.values {
		if !yield(value, *series) {
			return
		}
	}
}

func (l *labelCounts) bytesOf(value string) int64 {
	return int64(entryBytes + len(l.name) + len(value))
}

// BytesPerValue is what a tally allows for each value that a shard sends, on the store and on the query node.
const BytesPerValue = 256

// NewCounter returns a counter for the sent largest of each kind, which reserves its memory from account.
// It takes a small part of what that may hold, since shards are counted side by side.
func NewCounter(sent int, account *budget.Account) *Counter {
	limit := max(min(account.Ceiling()/64, 16<<20), 1<<20, min(account.Ceiling()/16, BytesPerValue*int64(sent)))
	return &Counter{labels: map[string]*labelCounts{}, account: account, limit: limit, sent: sent}
}

// Add counts one label of so many series.
func (c *Counter) Add(name, value string, series int) error {
	c.addLabel(labels.Label{Name: name, Value: value}, int64(series))
	if more := c.bytes - c.reserved; more > 0 {
		if err := c.account.Reserve(more); err != nil {
			return err
		}
		c.reserved = c.bytes
	}
	if c.bytes > c.limit {
		c.shrinkTo(c.limit / 4 * 3)
	}
	return nil
}

func (c *Counter) addLabel(label labels.Label, series int64) {
	l := c.labels[label.Name]
	if l == nil {
		l = &labelCounts{name: strings.Clone(label.Name), values: map[string]*int64{}}
		c.labels[l.name] = l
		c.bytes += l.ownBytes()
	}
	l.series += series
	l.textBytes += series * int64(len(label.Name)+len(label.Value))
	if n := l.values[label.Value]; n != nil {
		*n += series
		return
	}
	c.bytes -= l.ownBytes() + l.valueBytes
	l.values[strings.Clone(label.Value)] = new(series)
	l.valueBytes += l.bytesOf(label.Value)
	hash := uint32(xxhash.Sum64String(label.Value))
	if i, found := slices.BinarySearch(l.leastHashes, hash); !found && i < keptHashes {
		l.leastHashes = slices.Insert(l.leastHashes[:min(len(l.leastHashes), keptHashes-1)], i, hash)
	}
	c.bytes += l.ownBytes() + l.valueBytes
}

// shrinkTo forgets rare values. If the labels' names are what has exploded, it forgets rare labels first.
func (c *Counter) shrinkTo(target int64) {
	before := c.bytes
	all := slices.SortedFunc(maps.Values(c.labels), func(a, b *labelCounts) int {
		return cmp.Or(cmp.Compare(b.series, a.series), cmp.Compare(a.name, b.name))
	})
	var own int64
	all = slices.DeleteFunc(all, func(l *labelCounts) bool {
		own += l.ownBytes()
		if own > target/2 {
			delete(c.labels, l.name)
			c.forgotLabels = true
			c.bytes -= l.ownBytes() + l.valueBytes
		}
		return own > target/2
	})
	for c.bytes > target {
		largest := slices.MaxFunc(all, func(a, b *labelCounts) int { return cmp.Compare(a.valueBytes, b.valueBytes) }).valueBytes
		for _, l := range all {
			if l.valueBytes > largest/2 {
				c.bytes -= l.forgetRarerHalf()
			}
		}
	}
	c.account.Litter(before - c.bytes)
}

// forgetRarerHalf returns the bytes that it frees. The label must have a value.
func (l *labelCounts) forgetRarerHalf() (freed int64) {
	counts := make([]int64, 0, len(l.values))
	for _, n := range l.values {
		counts = append(counts, *n)
	}
	slices.Sort(counts)
	kept := map[string]*int64{} // A map never shrinks.
	for value, n := range l.values {
		if *n > counts[(len(counts)-1)/2] {
			kept[value] = n
		} else {
			freed += l.bytesOf(value)
		}
	}
	l.values = kept
	l.valueBytes -= freed
	return freed
}

// Encode returns a tally of so many series, whose labels have been counted. It stays reserved.
func (c *Counter) Encode(series int) ([]byte, error) {
	n := c.sent
	if err := c.account.Reserve(c.bytes + min(c.bytes, entryBytes*int64(n))); err != nil { // for the tally, which copies the values and ranks them
		return nil, err
	}
	t := NewTally()
	for name, l := range c.labels {
		t.BytesByLabel[name], t.leastHashesByLabel[name] = l.textBytes, l.leastHashes
		for _, value := range largest(l.counts, min(n, len(l.values))) {
			t.Pairs[name+"="+value.Name] = value.Value
			switch name {
			case model.MetricNameLabel:
				t.Metrics[value.Name] = value.Value
			case "job":
				t.Jobs[value.Name] = value.Value
			}
		}
	}
	const numberBytes = binary.MaxVarintLen64
	var tops [][]Ranked
	size := numberBytes
	for _, counts := range append(t.lists(), t.sketchedValues()) {
		top := counts.Top(n)
		tops, size = append(tops, top), size+numberBytes
		for _, r := range top {
			size += len(r.Name) + 2*numberBytes
		}
	}
	tops, sketched := tops[:len(tops)-1], tops[len(tops)-1]
	if c.forgotLabels {
		sketched, size = append(sketched, Ranked{Name: forgottenLabels}), size+2*numberBytes
	}
	for _, label := range sketched {
		size += binary.MaxVarintLen32 * len(t.leastHashesByLabel[label.Name])
	}
	if err := c.account.Reserve(int64(size)); err != nil {
		return nil, err
	}
	e := wire.Encoder{B: make([]byte, 0, size)}
	e.Varint(int64(series))
	for _, top := range tops {
		e.Count(len(top))
		for _, r := range top {
			e.String(r.Name)
			e.Varint(r.Value)
		}
	}
	e.Count(len(sketched))
	for _, label := range sketched {
		hashes := t.leastHashesByLabel[label.Name]
		e.String(label.Name)
		e.Count(len(hashes))
		for _, h := range hashes {
			e.Uvarint(uint64(h))
		}
	}
	return e.B, nil
}

package cardinality

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/wire"
)

// keptHashes is the size of a label's sketch. Up to that many values are counted exactly, and more to about 4%.
const keptHashes = 512

// A Tally says which metrics, jobs and labels have the most series.
//
// Each shard sends only its largest. Series are spread by hash, so what is large in the cluster
// is large on every shard; the counts of what is small can come out too low.
type Tally struct {
	Series               int64
	Metrics, Jobs, Pairs Counts // of series; a pair is name=value
	BytesByLabel         Counts // of names and values, over all series
	leastHashesByLabel   map[string][]uint32
}

// Counts are by name.
type Counts map[string]int64

// A Ranked is one of some Counts, in the JSON of Prometheus's API.
type Ranked struct {
	Name  string `json:"name"`
	Value int64  `json:"value"`
}

// Top returns the n largest.
func (c Counts) Top(n int) []Ranked {
	top := make([]Ranked, 0, min(len(c), 2*n+1))
	trim := func() {
		slices.SortFunc(top, func(a, b Ranked) int { return cmp.Or(cmp.Compare(b.Value, a.Value), cmp.Compare(a.Name, b.Name)) })
		top = top[:min(len(top), n)]
	}
	for name, value := range c {
		if top = append(top, Ranked{name, value}); len(top) > 2*n {
			trim()
		}
	}
	trim()
	return top
}

// NewTally returns an empty tally.
func NewTally() *Tally {
	return &Tally{Metrics: Counts{}, Jobs: Counts{}, Pairs: Counts{}, BytesByLabel: Counts{}, leastHashesByLabel: map[string][]uint32{}}
}

// entryBytes is what a name takes in a map that has just grown, beside its text.
const entryBytes = 96

// A Counter counts the labels of one shard's series.
type Counter struct {
	series    int64
	values    map[string]map[string]*int64 // by name, then value
	pairBytes int64                        // of values, which Encode copies
	account   *budget.Account
}

// NewCounter returns a counter that reserves its memory from account.
func NewCounter(account *budget.Account) *Counter {
	return &Counter{values: map[string]map[string]*int64{}, account: account}
}

// Add counts one series.
func (c *Counter) Add(series labels.Labels) error {
	c.series++
	return series.Validate(func(l labels.Label) error {
		values := c.values[l.Name]
		if n := values[l.Value]; n != nil {
			*n++
			return nil
		}
		size := entryBytes + len(l.Name) + len(l.Value)
		c.pairBytes += int64(size)
		if values == nil {
			size += 4 * entryBytes
			values = map[string]*int64{}
			c.values[strings.Clone(l.Name)] = values
		}
		values[strings.Clone(l.Value)] = new(int64(1))
		return c.account.Reserve(int64(size))
	})
}

// Encode returns a tally of what was counted, with the n largest of each kind. It stays reserved.
func (c *Counter) Encode(n int) ([]byte, error) {
	if err := c.account.Reserve(c.pairBytes); err != nil {
		return nil, err
	}
	t, distinct := NewTally(), Counts{}
	for name, values := range c.values {
		distinct[name] = int64(len(values))
		for value, series := range values {
			t.Pairs[name+"="+value] = *series
			t.BytesByLabel[name] += *series * int64(len(name)+len(value))
			switch name {
			case model.MetricNameLabel:
				t.Metrics[value] = *series
			case "job":
				t.Jobs[value] = *series
			}
		}
	}
	const numberBytes = binary.MaxVarintLen64
	var tops [][]Ranked
	size := numberBytes
	for _, counts := range append(t.lists(), distinct) {
		top := counts.Top(n)
		tops, size = append(tops, top), size+numberBytes
		for _, r := range top {
			size += len(r.Name) + 2*numberBytes
		}
	}
	tops, sketched := tops[:len(tops)-1], tops[len(tops)-1]
	for _, label := range sketched {
		size += binary.MaxVarintLen32 * int(min(label.Value, keptHashes))
	}
	if err := c.account.Reserve(int64(size)); err != nil {
		return nil, err
	}
	e := wire.Encoder{B: make([]byte, 0, size)}
	e.Varint(c.series)
	for _, top := range tops {
		e.Count(len(top))
		for _, r := range top {
			e.String(r.Name)
			e.Varint(r.Value)
		}
	}
	e.Count(len(sketched))
	for _, label := range sketched {
		var hashes []uint32
		for value := range c.values[label.Name] {
			hashes = append(hashes, uint32(xxhash.Sum64String(value)))
		}
		hashes = least(hashes)
		e.String(label.Name)
		e.Count(len(hashes))
		for _, h := range hashes {
			e.Uvarint(uint64(h))
		}
	}
	return e.B, nil
}

func (t *Tally) lists() []Counts { return []Counts{t.Metrics, t.Jobs, t.Pairs, t.BytesByLabel} }

func least(hashes []uint32) []uint32 {
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	return hashes[:min(len(hashes), keptHashes)]
}

// Merge adds what a Counter has encoded. What that adds to the tally stays reserved in account.
func (t *Tally) Merge(encoded []byte, account *budget.Account) error {
	d := wire.NewDecoder(encoded)
	reserve := func(name string, known bool, bytes int) {
		if !known {
			if err := account.Reserve(int64(entryBytes + len(name) + bytes)); err != nil {
				d.Fail(err)
			}
		}
	}
	t.Series += d.Varint()
	for _, counts := range t.lists() {
		for n := d.Count(); n > 0 && d.Err() == nil; n-- {
			name := d.String()
			reserve(name, counts[name] != 0, 0)
			counts[name] += d.Varint()
		}
	}
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		name := d.String()
		hashes, known := t.leastHashesByLabel[name]
		reserve(name, known, 3*4*keptHashes)
		for range d.CountUpTo(keptHashes) {
			hashes = append(hashes, uint32(d.Uvarint()))
		}
		t.leastHashesByLabel[name] = least(hashes)
	}
	return d.Finish()
}

// ValuesByLabel estimates the distinct values of each label, from how closely the least of their hashes lie.
func (t *Tally) ValuesByLabel() Counts {
	counts := Counts{}
	for name, hashes := range t.leastHashesByLabel {
		if counts[name] = int64(len(hashes)); len(hashes) == keptHashes {
			counts[name] = (keptHashes - 1) * math.MaxUint32 / int64(hashes[keptHashes-1])
		}
	}
	return counts
}

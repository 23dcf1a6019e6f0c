package cardinality

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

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
func (c Counts) Top(n int) []Ranked { return largest(maps.All(c), min(n, len(c))) }

func largest(counts iter.Seq2[string, int64], n int) []Ranked {
	order := func(a, b Ranked) int { return cmp.Or(cmp.Compare(b.Value, a.Value), cmp.Compare(a.Name, b.Name)) }
	top, trimmed := make([]Ranked, 0, 2*n+1), false
	for name, value := range counts {
		if n == 0 || trimmed && order(Ranked{name, value}, top[n-1]) > 0 {
			continue
		}
		if top = append(top, Ranked{name, value}); len(top) > 2*n {
			slices.SortFunc(top, order)
			top, trimmed = top[:n], true
		}
	}
	slices.SortFunc(top, order)
	return top[:min(len(top), n)]
}

// NewTally returns an empty tally.
func NewTally() *Tally {
	return &Tally{Metrics: Counts{}, Jobs: Counts{}, Pairs: Counts{}, BytesByLabel: Counts{}, leastHashesByLabel: map[string][]uint32{}}
}

// entryBytes is what a name takes in a map that has just grown, beside its text.
const entryBytes = 96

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

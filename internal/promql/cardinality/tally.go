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
// Each shard sends its largest of each kind, up to some number. A label of which all shards have sent every value is counted
// exactly. The bytes of the label, which cover all its series, show whether they have. Of any other label, the number of values
// comes from a sketch. Series are spread by hash, so its large counts are large on every shard, and only the small ones come out too low.
type Tally struct {
	Series               int64
	Metrics, Jobs, Pairs Counts // of series; a pair is name=value
	BytesByLabel         Counts // of names and values, over all series
	// LacksLabels says that the labels' names were too many, so that rare ones are missing or counted too low.
	LacksLabels bool

	leastHashesByLabel map[string][]uint32
}

// forgottenLabels stands among the sketches of a counter that has forgotten whole labels. No label has this name.
const forgottenLabels = ""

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

// Merge adds what a Counter has encoded, with its sent largest of each kind. What that adds to the tally stays reserved in account.
func (t *Tally) Merge(encoded []byte, sent int, account *budget.Account) error {
	d := wire.NewDecoder(encoded)
	reserve := func(bytes int) {
		if err := account.Reserve(int64(bytes)); err != nil {
			d.Fail(err)
		}
	}
	t.Series += d.Varint()
	for _, counts := range t.lists() {
		for n := d.Count(); n > 0 && d.Err() == nil; n-- {
			name := d.String()
			if counts[name] == 0 {
				reserve(entryBytes + len(name))
			}
			counts[name] += d.Varint()
		}
	}
	sketches := d.Count()
	t.LacksLabels = t.LacksLabels || sketches >= sent
	for ; sketches > 0 && d.Err() == nil; sketches-- {
		name := d.String()
		hashes, known := t.leastHashesByLabel[name]
		if !known {
			reserve(entryBytes + len(name))
		}
		room := cap(hashes)
		for range d.CountUpTo(keptHashes) {
			hashes = append(hashes, uint32(d.Uvarint()))
		}
		if reserve(4 * (cap(hashes) - room)); name == forgottenLabels {
			t.LacksLabels = true
		} else {
			t.leastHashesByLabel[name] = least(hashes)
		}
	}
	return d.Finish()
}

// ValuesByLabel returns the number of each label's values, and the labels that are not counted exactly, in order.
func (t *Tally) ValuesByLabel() (values Counts, estimated []string) {
	counted, bytes := Counts{}, Counts{}
	for pair, series := range t.Pairs {
		name, value := t.split(pair)
		counted[name]++
		bytes[name] += series * int64(len(name)+len(value))
	}
	values = t.sketchedValues()
	for name := range values {
		if bytes[name] == t.BytesByLabel[name] {
			values[name] = counted[name]
		} else {
			values[name], estimated = max(values[name], counted[name]), append(estimated, name)
		}
	}
	slices.Sort(estimated)
	return values, estimated
}

// split returns the label and the value of a pair. Either may have an equals sign of its own.
func (t *Tally) split(pair string) (name, value string) {
	for i := range len(pair) {
		if pair[i] == '=' && t.BytesByLabel[pair[:i]] > 0 {
			return pair[:i], pair[i+1:]
		}
	}
	return "", pair
}

// sketchedValues estimates the distinct values of each label, from how closely the least of their hashes lie.
func (t *Tally) sketchedValues() Counts {
	counts := Counts{}
	for name, hashes := range t.leastHashesByLabel {
		if counts[name] = int64(len(hashes)); len(hashes) == keptHashes {
			counts[name] = (keptHashes - 1) * math.MaxUint32 / int64(hashes[keptHashes-1])
		}
	}
	return counts
}

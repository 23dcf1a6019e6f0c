package topology

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// Each shard owns one range of hashes. A cluster's first shards share the hashes equally, in order, as Hash.Shard
// computes. Each later shard has taken the upper part of another's range.

// A Range is the hashes from First to Last, both included.
type Range struct{ First, Last Hash }

// Has reports whether h is in the range.
func (r Range) Has(h Hash) bool { return r.First <= h && h <= r.Last }

// Covers reports whether the range has all of another.
func (r Range) Covers(other Range) bool { return r.Has(other.First) && r.Has(other.Last) }

// Share returns its part of all hashes.
func (r Range) Share() float64 { return (float64(r.Last-r.First) + 1) / (1 << 64) }

// IsZero reports whether no range has been given. No shard is so narrow.
func (r Range) IsZero() bool { return r == Range{} }

func (r Range) Encode(e *wire.Encoder) {
	e.Uint64(uint64(r.First))
	e.Uint64(uint64(r.Last))
}

// DecodeRange reads what Encode wrote.
func DecodeRange(d *wire.Decoder) Range { return Range{Hash(d.Uint64()), Hash(d.Uint64())} }

// FirstRange returns the range of one of a cluster's first shards, before any split.
func FirstRange(shard, firstShards int) Range {
	start := func(shard int) Hash {
		if shard == firstShards {
			return 0 // 2^64
		}
		first, _ := bits.Div64(uint64(shard), uint64(firstShards-1), uint64(firstShards)) // shard * 2^64 / firstShards, rounded up
		return Hash(first)
	}
	return Range{start(shard), start(shard+1) - 1}
}

// A Split gives a new shard all of its parent's hashes from From on. The parent keeps the rest, and its number.
type Split struct {
	Parent int  `yaml:"parent" json:"parent"`
	From   Hash `yaml:"from" json:"from,string"`
}

// A Birth is a split that has been made.
type Birth struct {
	Parent, Child int
	Range         Range  // the child's at that moment
	Index         uint64 // of the split in the parent's log. The child's log goes on from the same
	Stamp         int64  // of the last entry before it
}

// FirstShards returns how many shards the cluster was made with.
func (t *Topology) FirstShards() int { return len(t.Shards) - len(t.Splits) }

// SplitOf returns the split that makes a shard, or nil if it is one of the cluster's first, or is not in the topology.
func (t *Topology) SplitOf(shard int) *Split {
	if shard < t.FirstShards() || shard >= len(t.Shards) {
		return nil
	}
	return &t.Splits[shard-t.FirstShards()]
}

// Children returns the shards that split off a parent, in the order in which they must.
func (t *Topology) Children(parent int) (shards []int) {
	for i, s := range t.Splits {
		if s.Parent == parent {
			shards = append(shards, t.FirstShards()+i)
		}
	}
	return shards
}

// Ranges returns, by shard, the hashes that it owns once every split has been made.
func (t *Topology) Ranges() ([]Range, error) {
	n := t.FirstShards()
	if n < 1 {
		return nil, fmt.Errorf("it has %d splits, but only %d shards", len(t.Splits), len(t.Shards))
	}
	ranges := make([]Range, n, len(t.Shards))
	for shard := range ranges {
		ranges[shard] = FirstRange(shard, n)
	}
	for _, s := range t.Splits {
		if s.Parent < 0 || s.Parent >= len(ranges) || !ranges[s.Parent].Has(s.From) || s.From-ranges[s.Parent].First < 2 {
			return nil, fmt.Errorf("shard %d begins at hash %#x, which does not divide shard %d", len(ranges), s.From, s.Parent)
		}
		ranges = append(ranges, Range{s.From, ranges[s.Parent].Last})
		ranges[s.Parent].Last = s.From - 1
	}
	return ranges, nil
}

// CheckShardsAfter refuses a topology that does not have all the shards of an earlier one, with the same splits.
func (t *Topology) CheckShardsAfter(earlier *Topology) error {
	if t.FirstShards() != earlier.FirstShards() {
		return ErrFirstShards(earlier.FirstShards(), t.FirstShards())
	}
	if len(t.Splits) < len(earlier.Splits) || !slices.Equal(t.Splits[:len(earlier.Splits)], earlier.Splits) {
		return fmt.Errorf("its splits do not begin with the %d of version %d: a split cannot be changed or taken back", len(earlier.Splits), earlier.Version)
	}
	return nil
}

// ErrFirstShards refuses a topology that lists another number of first shards than its cluster was made with.
func ErrFirstShards(made, listed int) error {
	return fmt.Errorf("the cluster was made with %d shards, but the topology lists %d that come of no split: only splits can change the number of shards", made, listed)
}

// SplitTo returns the next version of t, which has so many shards. Each new one takes half of the widest range, and is on its parent's stores.
func (t *Topology) SplitTo(shards int) (*Topology, error) {
	if shards > MaxShards {
		return nil, fmt.Errorf("a cluster may have at most %d shards, not %d", MaxShards, shards)
	}
	ranges, err := t.Ranges()
	if err != nil {
		return nil, err
	}
	next := t.next()
	for len(ranges) < shards {
		widest := slices.MaxFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Last-a.First, b.Last-b.First) })
		ranges = next.halve(ranges, slices.Index(ranges, widest))
	}
	next.Record(t)
	return next, nil
}

// halve adds a split to a topology that is being made, and returns its ranges after that.
func (t *Topology) halve(ranges []Range, parent int) []Range {
	whole := ranges[parent]
	s := Split{parent, whole.First + (whole.Last-whole.First)/2 + 1}
	t.Splits, t.Shards = append(t.Splits, s), append(t.Shards, slices.Clone(t.Shards[parent]))
	ranges[parent].Last = s.From - 1
	return append(ranges, Range{s.From, whole.Last})
}

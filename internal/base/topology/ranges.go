package topology

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// Each shard owns one range of hashes. A cluster's first shards share the hashes equally, in order, as Hash.Shard
// computes. Each later shard has taken the upper part of another's range.

// A Range is the hashes from First to Last, both included.
type Range struct{ First, Last Hash }

// Has reports whether h is in the range.
func (r Range) Has(h Hash) bool { return r.First <= h && h <= r.Last }

// A Split gives a new shard all of its parent's hashes from From on. The parent keeps the rest, and its number.
type Split struct {
	Parent int
	From   Hash
}

func (t *Topology) firstShards() int { return len(t.Shards) - len(t.Splits) }

// SplitOf returns the split that makes a shard, or nil if it is one of the cluster's first, or is not in the topology.
func (t *Topology) SplitOf(shard int) *Split {
	if shard < t.firstShards() || shard >= len(t.Shards) {
		return nil
	}
	return &t.Splits[shard-t.firstShards()]
}

// Children returns the shards that split off a parent, in the order in which they must.
func (t *Topology) Children(parent int) (shards []int) {
	for i, s := range t.Splits {
		if s.Parent == parent {
			shards = append(shards, t.firstShards()+i)
		}
	}
	return shards
}

// Ranges returns, by shard, the hashes that it owns once every split has been made.
func (t *Topology) Ranges() ([]Range, error) {
	n := t.firstShards()
	if n < 1 {
		return nil, fmt.Errorf("it has %d splits, but only %d shards", len(t.Splits), len(t.Shards))
	}
	ranges := make([]Range, n, len(t.Shards))
	for shard := 1; shard < n; shard++ {
		first, _ := bits.Div64(uint64(shard), uint64(n-1), uint64(n)) // shard * 2^64 / n, rounded up
		ranges[shard-1].Last, ranges[shard].First = Hash(first-1), Hash(first)
	}
	ranges[n-1].Last = math.MaxUint64
	for _, s := range t.Splits {
		if s.Parent < 0 || s.Parent >= len(ranges) || !ranges[s.Parent].Has(s.From) || s.From == ranges[s.Parent].First {
			return nil, fmt.Errorf("shard %d begins at hash %#x, which does not divide shard %d", len(ranges), s.From, s.Parent)
		}
		ranges = append(ranges, Range{s.From, ranges[s.Parent].Last})
		ranges[s.Parent].Last = s.From - 1
	}
	return ranges, nil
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
		s := Split{slices.Index(ranges, widest), widest.First + (widest.Last-widest.First)/2 + 1}
		ranges = append(ranges, Range{s.From, widest.Last})
		ranges[s.Parent].Last = s.From - 1
		next.Splits, next.Shards = append(next.Splits, s), append(next.Shards, slices.Clone(next.Shards[s.Parent]))
	}
	next.Record(t)
	return next, nil
}

package topology

import (
	"maps"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/fanoutdb/fanout/internal/base/wire"
)

// A Past says where earlier versions of a topology have put the shards. A shard may still be on any of those
// stores, and on no other. Only Record writes it.
type Past struct {
	// Left has, by shard, the stores that it has been taken off. A store stays here after its removal, since it may be listed again.
	Left map[int][]string `yaml:"left,flow,omitempty"`
	// Unknown has the stores that were listed when the topology was edited by hand. They may have held any shard.
	Unknown []string `yaml:"unknown,flow,omitempty"`
	// Checksum shows whether the topology has been edited since. It does not cover the nodes.
	Checksum string `yaml:"checksum"`
}

// Record completes t, which follows previous, or else begins a cluster.
func (t *Topology) Record(previous *Topology) {
	t.Past = Past{}
	if previous != nil {
		t.Past = previous.pastOf(t)
	}
	t.Past.Checksum = strconv.FormatUint(t.checksum(), 16)
}

func (t *Topology) pastOf(next *Topology) Past {
	past := Past{Unknown: t.Past.Unknown}
	if t.Recorded() == 0 {
		past.Unknown = union(past.Unknown, t.Stores())
	}
	for shard, holders := range t.Shards {
		left := slices.DeleteFunc(union(t.Past.Left[shard], holders), func(name string) bool { return slices.Contains(next.Shards[shard], name) })
		if len(left) == 0 {
			continue
		}
		if past.Left == nil {
			past.Left = map[int][]string{}
		}
		past.Left[shard] = left
	}
	return past
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// Recorded returns the topology's checksum, or 0 if it was written or edited by hand, so that its Past may be incomplete.
func (t *Topology) Recorded() uint64 {
	if sum := t.checksum(); t.Past.Checksum == strconv.FormatUint(sum, 16) {
		return sum
	}
	return 0
}

// checksum covers the version, since an edit that has been undone may have moved a shard meanwhile.
func (t *Topology) checksum() uint64 {
	var e wire.Encoder
	list := func(names []string) {
		e.Count(len(names))
		for _, name := range names {
			e.String(name)
		}
	}
	e.String(t.Cluster)
	e.Varint(int64(t.Version))
	e.Count(len(t.Shards))
	for _, holders := range t.Shards {
		list(holders)
	}
	e.Count(len(t.Splits))
	for _, s := range t.Splits {
		e.Int(s.Parent)
		e.Uint64(uint64(s.From))
	}
	list(t.Past.Unknown)
	for _, shard := range slices.Sorted(maps.Keys(t.Past.Left)) {
		e.Int(shard)
		list(t.Past.Left[shard])
	}
	return xxhash.Sum64(e.B) | 1
}

// MayHold returns the stores that may have a replica of a shard, whether or not they are still listed. The topology must be Recorded.
func (t *Topology) MayHold(shard int) []string {
	stores := union(t.Shards[shard], t.Past.Left[shard], t.Past.Unknown)
	if s := t.SplitOf(shard); s != nil {
		return union(stores, t.MayHold(s.Parent)) // a shard is born wherever its parent then is
	}
	return stores
}

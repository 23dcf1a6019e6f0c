package topology

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// Rebalanced returns the next version of t, in which retired stores hold nothing, and the other stores of each zone
// hold as equal shares of the hashes as moves of single shards can give them. No replica moves between zones.
// Zones that are alike get the same moves, so that triples stay together.
func (t *Topology) Rebalanced() (*Topology, error) { return t.rebalanced(len(t.Shards)) }

// RebalancedWithSplits is Rebalanced, but also splits shards until the shares in each zone that has grown differ by at most an eighth.
func (t *Topology) RebalancedWithSplits() (*Topology, error) { return t.rebalanced(MaxShards) }

func (t *Topology) rebalanced(mostShards int) (*Topology, error) {
	ranges, err := t.Ranges()
	if err != nil {
		return nil, err
	}
	b := &balance{Topology: t.next(), ranges: ranges}
	zones, err := b.zones()
	if err != nil {
		return nil, err
	}
	for {
		for _, z := range zones {
			z.level()
		}
		uneven := slices.IndexFunc(zones, (*zone).needsSplit)
		if uneven < 0 || len(b.Shards) >= mostShards {
			break
		}
		parent := zones[uneven].widestOfFullest()
		b.ranges = b.halve(b.ranges, parent)
		for _, z := range zones {
			z.addChild(parent, len(b.Shards)-1)
		}
	}
	b.Record(t)
	return b.Topology, b.Validate()
}

// A balance is a topology whose shards are being spread.
type balance struct {
	*Topology
	ranges []Range
}

// width is that of a shard's range, rounded so that a cluster's first shards are equal, and so are halves.
func (b *balance) width(shard int) int64 {
	return int64(math.Round(b.ranges[shard].Share() * float64(b.FirstShards()) * (1 << 30)))
}

// A zone is the part of a balance that one zone's stores hold.
type zone struct {
	*balance
	stores map[string]*holder // retired ones too
	active []*holder
	spare  []int // the shards of retired stores
	grown  bool  // it has more active stores than had shards
}

type holder struct {
	name   string
	shards []int
	load   int64 // the sum of their widths
}

func byLoad(a, b *holder) int { return cmp.Compare(a.load, b.load) }

// zones returns them in the order of their names.
func (b *balance) zones() (zones []*zone, err error) {
	byZone, holders := map[string][]Node{}, map[string]*holder{}
	for _, n := range b.WithRole(Store) {
		byZone[n.Zone], holders[n.Name] = append(byZone[n.Zone], n), &holder{name: n.Name}
	}
	for shard, names := range b.Shards {
		for _, name := range names {
			if h := holders[name]; h != nil { // or else Validate objects
				h.shards, h.load = append(h.shards, shard), h.load+b.width(shard)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byZone)) {
		z, used := &zone{balance: b, stores: map[string]*holder{}}, 0
		for _, n := range byZone[name] {
			h := holders[n.Name]
			z.stores[n.Name], used = h, used+min(len(h.shards), 1)
			if n.Retired {
				z.spare = append(z.spare, h.shards...)
			} else {
				z.active = append(z.active, h)
			}
		}
		z.grown = used > 0 && len(z.active) > used
		if len(z.active) > 0 {
			zones = append(zones, z)
		} else if len(z.spare) > 0 {
			return nil, fmt.Errorf("zone %s would have no store left: add one to it first", name)
		}
	}
	return zones, nil
}

// level gives out the spare shards. It then moves shards from the fullest store to the emptiest, for as long as that brings the two closer.
func (z *zone) level() {
	slices.SortStableFunc(z.spare, func(a, b int) int { return cmp.Compare(z.width(b), z.width(a)) })
	for _, shard := range z.spare {
		z.give(shard, slices.MinFunc(z.active, byLoad))
	}
	z.spare = nil
	for {
		least, most := slices.MinFunc(z.active, byLoad), slices.MaxFunc(z.active, byLoad)
		gap := most.load - least.load
		best, bestGap := -1, gap-1
		for i, shard := range most.shards {
			if left := gap - 2*z.width(shard); max(left, -left) <= bestGap {
				best, bestGap = i, max(left, -left)
			}
		}
		if best < 0 {
			return
		}
		shard := most.shards[best]
		most.shards, most.load = slices.Delete(most.shards, best, best+1), most.load-z.width(shard)
		z.give(shard, least)
	}
}

// placeOf returns where a shard's list of stores has that of this zone, or -1.
func (z *zone) placeOf(shard int) int {
	return slices.IndexFunc(z.Shards[shard], func(name string) bool { return z.stores[name] != nil })
}

func (z *zone) give(shard int, to *holder) {
	z.Shards[shard][z.placeOf(shard)] = to.name
	to.shards, to.load = append(to.shards, shard), to.load+z.width(shard)
}

func (z *zone) addChild(parent, child int) {
	if i := z.placeOf(parent); i >= 0 {
		h := z.stores[z.Shards[parent][i]]
		h.shards = append(h.shards, child)
	}
}

func (z *zone) needsSplit() bool {
	return z.grown && 8*slices.MaxFunc(z.active, byLoad).load > 9*slices.MinFunc(z.active, byLoad).load
}

func (z *zone) widestOfFullest() int {
	return slices.MaxFunc(slices.MaxFunc(z.active, byLoad).shards, func(a, b int) int { return cmp.Compare(z.width(a), z.width(b)) })
}

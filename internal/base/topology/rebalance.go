package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Rebalanced returns the next version of t, in which retired stores hold
// nothing and the other stores of each zone hold equally many shards, give or
// take one. It moves as few replicas as that takes, and none between zones.
// Zones that are alike get the same moves, so that triples stay together.
func (t *Topology) Rebalanced() (*Topology, error) {
	next := t.next()
	zones := map[string][]Node{}
	for _, n := range t.WithRole(Store) {
		zones[n.Zone] = append(zones[n.Zone], n)
	}
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		if err := next.level(zones[zone]); err != nil {
			return nil, err
		}
	}
	next.Record(t)
	return next, next.Validate()
}

// level spreads the shards of one zone's stores.
func (t *Topology) level(stores []Node) error {
	held := map[string][]int{}
	var spare []int
	var active []string
	for _, n := range stores {
		if n.Retired {
			spare = append(spare, t.ShardsOn(n.Name)...)
		} else {
			active, held[n.Name] = append(active, n.Name), t.ShardsOn(n.Name)
		}
	}
	if len(active) == 0 && len(spare) > 0 {
		return fmt.Errorf("zone %s would have no store left: add one to it first", stores[0].Zone)
	}
	byLoad := func(a, b string) int { return cmp.Compare(len(held[a]), len(held[b])) }
	for len(active) > 0 {
		least, most := slices.MinFunc(active, byLoad), slices.MaxFunc(active, byLoad)
		if last := len(held[most]) - 1; len(spare) == 0 && last > len(held[least]) {
			spare, held[most] = []int{held[most][last]}, held[most][:last]
		}
		if len(spare) == 0 {
			break
		}
		holders := t.Shards[spare[0]]
		holders[slices.IndexFunc(holders, func(name string) bool {
			return slices.ContainsFunc(stores, func(n Node) bool { return n.Name == name })
		})] = least
		held[least], spare = append(held[least], spare[0]), spare[1:]
	}
	return nil
}

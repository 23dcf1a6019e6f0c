package decode

import (
	"cmp"
	"math"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/tenant"
	"github.com/fanoutdb/fanout/internal/base/topology"
)

// nameRanks gives each label name of a request a number, its order. Names with different orders are in that order.
// The first mostRanked nearly always have one of their own, however alike they begin.
type nameRanks []nameRank

type nameRank struct {
	name  string
	order uint64
}

const (
	mostRanked = 256
	// hiddenOrder is that of the last hidden label. Nearly all names come after it.
	hiddenOrder = 1 << 32
)

func (r *nameRanks) orderOf(name string) uint64 {
	if len(*r) == 0 {
		*r = append(*r, nameRank{"", 0}, nameRank{max(tenant.StoredLabel, topology.CopyLabel), hiddenOrder})
	}
	i, found := slices.BinarySearchFunc(*r, name, func(n nameRank, name string) int { return cmp.Compare(n.name, name) })
	if found {
		return (*r)[i].order
	}
	below, above := (*r)[i-1].order, uint64(math.MaxUint64)
	if i < len(*r) {
		above = (*r)[i].order
	}
	if above-below < 2 || len(*r) == mostRanked { // No later name is put between these two either.
		return below
	}
	*r = slices.Insert(*r, i, nameRank{name, below + (above-below)/2})
	return (*r)[i].order
}

// labelOrders sorts the labels of series. Some senders, such as vmagent, leave them as a scrape had them, with the target's last.
// Series with as many labels then mostly need the same moves, so those are kept.
type labelOrders struct {
	known uint64 // has a bit for each number of labels that has needed moves
	// For each number of labels, and each place, the place at which its label was sent, less that place.
	from [mostOrdered + 1][mostOrdered]int8
}

const mostOrdered = 32

// repeat moves a series' labels as those of the last with as many were.
func (o *labelOrders) repeat(own []labelNumber) {
	if o.known>>len(own)&1 != 0 {
		o.move(own)
	}
}

func (o *labelOrders) move(own []labelNumber) {
	sent, from := *(*[mostOrdered]labelNumber)(own[:mostOrdered]), &o.from[len(own)]
	for i := range own {
		own[i] = sent[(i+int(from[i%mostOrdered]))&(mostOrdered-1)]
	}
}

// sort follows repeat, and puts the labels in the order of their names. It reports whether those are distinct, and none is empty.
func (o *labelOrders) sort(all []label, own []labelNumber) (moved, distinct bool) {
	var from []int8
	if len(own) <= mostOrdered {
		from = o.from[len(own)][:]
	} else {
		slices.SortFunc(own, func(a, b labelNumber) int { return cmp.Compare(all[a].name, all[b].name) })
		moved = true // and the loop below only compares
	}
	distinct = true
	for i, n := range own {
		for l := &all[n]; i > 0; i-- {
			left := &all[own[i-1]]
			if left.order < l.order {
				break
			}
			if left.order == l.order && left.name <= l.name {
				distinct = distinct && left.name != l.name
				break
			}
			own[i-1], own[i] = own[i], own[i-1]
			from[i-1], from[i] = from[i]+1, from[i-1]-1
			moved, o.known = true, o.known|1<<len(own)
		}
	}
	return moved, distinct && all[own[0]].name != ""
}

// Package neighbours divides a fleet among tenants, and measures what one tenant's flood does to the others.
//
// Requests leave at a fixed rate, and each is timed from when it was due. One that fails counts as slower than any other.
package neighbours

import (
	"fmt"
	"iter"
	"math"
	"sort"

	"github.com/fanoutdb/fanout/internal/lab/dataset"
)

// A Division gives each series of a fleet to a tenant. Their sizes are Zipf with s = 1, the largest first. Each has a
// stretch of the fleet's slots, which for a small tenant is a part of one target's series.
type Division struct {
	fleet *dataset.Fleet
	ends  []float64 // by tenant, in slots
}

// Divide divides a fleet among so many tenants.
func Divide(fleet *dataset.Fleet, tenants int) Division {
	d, sum := Division{fleet: fleet}, 0.0
	for i := range tenants {
		sum += 1 / float64(1+i)
		d.ends = append(d.ends, sum)
	}
	for i := range d.ends {
		d.ends[i] *= float64(fleet.Slots()) / sum
	}
	return d
}

func name(tenant int) string { return fmt.Sprintf("team-%03d", tenant) }

func (d Division) at(place float64) int {
	return min(sort.SearchFloat64s(d.ends, place), len(d.ends)-1)
}

func (d Division) of(s dataset.Series) int {
	within := uint32(s.Position()) * 0x9e3779b9 // which spreads a family's series evenly
	return d.at(float64(s.Target.Slot) + (float64(within)+0.5)/(1<<32))
}

// Owner names the tenant of a series.
func (d Division) Owner(s dataset.Series) string { return name(d.of(s)) }

// slots returns those in which a tenant has series, from first up to end.
func (d Division) slots(tenant int) (first, end int) {
	if tenant > 0 {
		first = int(d.ends[tenant-1])
	}
	return first, min(int(math.Ceil(d.ends[tenant])), d.fleet.Slots())
}

// series yields a tenant's series in one slot, of the targets that hold it at some time in [mint, maxt].
func (d Division) series(tenant, slot int, mint, maxt int64, families ...dataset.Family) iter.Seq[dataset.Series] {
	return func(yield func(dataset.Series) bool) {
		for target := range d.fleet.TargetsIn(slot, mint, maxt) {
			for _, family := range families {
				for s := range target.Series(family) {
					if d.of(s) == tenant && !yield(s) {
						return
					}
				}
			}
		}
	}
}

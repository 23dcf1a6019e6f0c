package scan

import (
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// A pairing says which series of some selections are one unit: the two sides of a / b, or the
// buckets of a histogram. With it, a fragment matches series without looking at their labels.
type pairing struct {
	units      int
	unitOf     [][]int32      // for each selection, beside its ids
	ids        [][]samples.ID // the selections', which are never modified
	identities []identity     // by unit
	size       int64
}

// An identity stands for a series' hashed labels. Two different sets of those get one identity
// less often than memory fails, and no sender can know which do.
type identity [2]uint64

var identitySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// unlabelledUnit is that of the series without hashed labels. Every pairing has it.
const unlabelledUnit = 0

func identityOf(series labels.Labels) (id identity) {
	series.Range(func(l labels.Label) {
		if topology.Hashed(l.Name) {
			for i, seed := range identitySeeds {
				id[i] += maphash.Comparable(seed, l)
			}
		}
	})
	return id
}

// pair returns the pairing of some selections, and reserves its size.
func (c *Selections) pair(v *samples.View, readings []reading, selections []*selection, account *budget.Account) (*pairing, error) {
	key := selectionKey{epoch: v.Generation().Epoch, paired: true}
	series := 0
	for i, r := range readings {
		key.selector, series = key.selector+r.key, series+len(selections[i].ids)
	}
	found, _ := c.kept.Get(key)
	old, _ := found.(*pairing)
	if old != nil && slices.EqualFunc(old.ids, selections, sameSeries) {
		return old, account.Reserve(old.size)
	}

	const seriesBytes, workingBytes = 24, 64
	p := &pairing{size: int64(320 + len(key.selector) + seriesBytes*series)}
	if err := account.Reserve(p.size + int64(workingBytes*series)); err != nil {
		return nil, err
	}
	defer account.Release(int64(workingBytes * series))
	if p.fill(v, selections, old) && p.size <= selectionBytes/2 {
		c.kept.Put(key, p, p.size)
	}
	return p, nil
}

func sameSeries(ids []samples.ID, s *selection) bool {
	return len(ids) == len(s.ids) && (len(ids) == 0 || &ids[0] == &s.ids[0])
}

// fill numbers units in the order of their first series. It reads only the labels of series that
// old, which may be nil, does not have. It reports whether the view had them all.
func (p *pairing) fill(v *samples.View, selections []*selection, old *pairing) (complete bool) {
	numbers := map[identity]int32{{}: unlabelledUnit}
	p.identities, complete = []identity{{}}, true
	for i, sel := range selections {
		unitOf, known := make([]int32, sel.visible(v)), 0
		for place, id := range sel.ids[:len(unitOf)] {
			for old != nil && known < len(old.ids[i]) && old.ids[i][known] < id {
				known++
			}
			var own identity
			if old != nil && known < len(old.ids[i]) && old.ids[i][known] == id {
				own = old.identities[old.unitOf[i][known]]
			} else {
				own = identityOf(v.Labels(id))
			}
			unit, ok := numbers[own]
			if !ok {
				unit = int32(len(p.identities))
				numbers[own], p.identities = unit, append(p.identities, own)
			}
			unitOf[place] = unit
		}
		p.unitOf, p.ids, complete = append(p.unitOf, unitOf), append(p.ids, sel.ids), complete && len(unitOf) == len(sel.ids)
	}
	p.units = len(p.identities)
	return complete
}

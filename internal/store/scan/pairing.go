package scan

import (
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/fanoutdb/fanout/internal/base/budget"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/storage/samples"
	"github.com/fanoutdb/fanout/internal/storage/samples/index"
	"github.com/fanoutdb/fanout/internal/storage/samples/mapped"
)

// A pairing says which series of some selections are one unit: the two sides of a / b, or the
// buckets of a histogram. With it, a fragment matches series without looking at their labels.
//
// Its lists lie in its record. The zero value has no series.
type pairing struct {
	record
	identities []identity // by unit
	selections record     // two lists for each: see of
}

func (r record) pairing() pairing {
	rest := r
	identities := cutList[identity](&rest)
	return pairing{r, identities, rest}
}

// of returns the series of one of the selections, and their units. One that is unclassed may have that for its unit.
func (p *pairing) of(selection int) (ids []samples.ID, unitOf []int32) {
	for rest := p.selections; selection >= 0 && len(rest) > 0; selection-- {
		ids, unitOf = cutList[samples.ID](&rest), cutList[int32](&rest)
	}
	return ids, unitOf
}

// unlabelledUnit is that of the series without hashed labels. Every pairing has it.
const unlabelledUnit = 0

func identityOf(key []byte) (id identity) {
	for name, value := range index.KeyPairs(key) {
		if topology.Hashed(name) {
			for i, seed := range identitySeeds {
				id[i] += maphash.Comparable(seed, labels.Label{Name: name, Value: value})
			}
		}
	}
	return id
}

// pair returns the pairing of those series of some selections that a view has, and reserves its size.
func (c *Selections) pair(v *samples.View, readings []reading, selections []finding, account *budget.Account) (p pairing, _ error) {
	keys := make([]identity, 0, 4)
	for i := range readings {
		keys = append(keys, readings[i].key.in(selections[i].view))
	}
	key := identify(mapped.Cast[byte](keys)).in(v)
	if kept := c.get(key); kept != nil {
		p = kept.pairing()
	}
	current, series, classed := p.record != nil, 0, len(p.identities)
	for i := range selections {
		ids, unitOf := p.of(i)
		visible := selections[i].visible(v)
		current, series = current && slices.Equal(ids, visible), series+len(visible)
		current = current && !slices.ContainsFunc(selections[i].places, func(place int32) bool { return unitOf[place] == unclassed })
		classed += int(selections[i].classed)
	}
	if !current {
		const seriesBytes, unitBytes = 12, 100 // with their places in the record
		scope := account.Scope()
		if err := scope.Reserve(int64(seriesBytes*series + unitBytes*min(classed, series))); err != nil {
			return p, err
		}
		p = p.renewed(v, selections)
		c.keep(v, key, p.record)
		scope.Close()
	}
	return p, account.Reserve(p.size())
}

// renewed numbers units in the order of their first series. It reads only the labels of series that p does not have.
func (p *pairing) renewed(v *samples.View, selections []finding) pairing {
	numbers, identities := map[identity]int32{{}: unlabelledUnit}, []identity{{}}
	unitOf, series := make([][]int32, len(selections)), 0
	var key []byte
	for i := range selections {
		ids := selections[i].visible(v)
		knownIDs, knownUnits := p.of(i)
		unitOf[i], series = make([]int32, len(ids)), series+len(ids)
		for place, id := range ids {
			for len(knownIDs) > 0 && knownIDs[0] < id {
				knownIDs, knownUnits = knownIDs[1:], knownUnits[1:]
			}
			var own identity
			switch {
			case len(knownIDs) > 0 && knownIDs[0] == id && knownUnits[0] != unclassed:
				own = p.identities[knownUnits[0]]
			case selections[i].classOf[place] == unclassed:
				unitOf[i][place] = unclassed
				continue
			default:
				key = selections[i].view.AppendKey(key[:0], id)
				own = identityOf(key)
			}
			unit, ok := numbers[own]
			if !ok {
				unit = int32(len(identities))
				numbers[own], identities = unit, append(identities, own)
			}
			unitOf[i][place] = unit
		}
	}
	r := appendList(newRecord(1+2*len(selections), 4*len(identities)+2*series), identities)
	for i := range selections {
		r = appendList(appendList(r, selections[i].visible(v)), unitOf[i])
	}
	return r.pairing()
}

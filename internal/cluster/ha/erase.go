package ha

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

// A deletion must reach the samples that wait in parcels. A query node lists those, matches their series, and says which to erase.

// Parcels returns an order for each of the first parcels whose ids are no lower than from. Cluster version 2 cannot erase any.
func (b *Book) Parcels(from uint64) *Reply {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if len(b.state.Families) == 0 {
		return &Reply{}
	}
	var orders []*Order
	for hash, f := range b.busy {
		for _, list := range f.parcelLists() {
			for _, p := range *list {
				if p.Id >= from {
					orders = append(orders, &Order{FamilyHash: hash, Labels: f.Key, Parcel: p.contents()})
				}
			}
		}
	}
	slices.SortFunc(orders, func(a, b *Order) int { return cmp.Compare(a.Parcel.Id, b.Parcel.Id) })
	size := 0
	for i, order := range orders {
		if size += len(order.Parcel.Samples); size >= MostParcelBytes {
			orders = orders[:i+1]
			break
		}
	}
	return &Reply{Orders: orders, Erasable: !b.asV2()}
}

// contents may be read without the book's lock, since a parcel's lists are replaced and never changed.
func (p *Parcel) contents() *Parcel {
	return &Parcel{Id: p.Id, Samples: p.Samples, Series: p.Series, Times: p.Times}
}

func (f *Family) parcelLists() []*[]*Parcel {
	lists := []*[]*Parcel{&f.Released}
	for _, tg := range f.Targets {
		lists = append(lists, &tg.Doubted, &tg.Parcels)
	}
	return lists
}

func parcelOf(parcels []*Parcel, id uint64) *Parcel {
	if i := slices.IndexFunc(parcels, func(p *Parcel) bool { return p.Id == id }); i >= 0 {
		return parcels[i]
	}
	return nil
}

func (p *Parcel) has(series uint64) bool {
	_, found := slices.BinarySearch(p.GetSeries(), series)
	return found
}

func (b *Book) erase(o *Order) {
	f := b.state.Families[o.FamilyHash]
	if f == nil || b.asV2() {
		return
	}
	b.openTab(o.FamilyHash, f)
	defer b.closeTab()
	b.tab.touch(f.Targets...)
	for _, list := range f.parcelLists() {
		i := slices.Index(*list, parcelOf(*list, o.Parcel.GetId()))
		if i < 0 {
			continue
		}
		rest := proto.CloneOf((*list)[i])
		rest.Samples, rest.Series = bytes.Clone(o.Parcel.Samples), slices.DeleteFunc(rest.Series, o.Parcel.has)
		if (*list)[i] = rest; len(rest.Series) == 0 {
			*list = slices.Delete(*list, i, i+1)
		}
	}
}

// isOutdated reports whether a plea has series that have been erased from their parcel since it was read.
func (a appeal) isOutdated() bool {
	parcel := parcelOf(a.target.Doubted, a.plea.Parcel)
	return a.plea.Parcel != 0 && slices.ContainsFunc(a.plea.Series, func(hash uint64) bool { return !parcel.has(hash) })
}

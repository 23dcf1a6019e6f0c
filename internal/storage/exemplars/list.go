package exemplars

import (
	"iter"
	"slices"

	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/storage/exemplars/exemplarspb"
	"github.com/fanoutdb/fanout/internal/storage/samples"
)

// ListOf returns some items as a message, or nil if there are none.
func ListOf(items iter.Seq[Item]) *exemplarspb.List {
	var l *exemplarspb.List
	places := map[string]uint32{}
	for item := range items {
		if l == nil {
			l = new(exemplarspb.List)
		}
		place, known := places[string(item.Series)]
		if !known {
			place = uint32(len(l.Series))
			places[string(item.Series)], l.Series = place, append(l.Series, item.Series)
		}
		l.Places, l.Serials = append(l.Places, place), append(l.Serials, item.Serial)
		l.Labels = append(l.Labels, samples.AppendKey(nil, item.Labels))
		l.Times, l.Values = append(l.Times, item.T), append(l.Values, item.Bits)
	}
	return l
}

// Check fails unless Items can read a list, which may be nil, and isSeries holds for each of its series.
func Check(l *exemplarspb.List, isSeries func([]byte) bool) error {
	if l == nil {
		return nil
	}
	if n := len(l.Places); len(l.Serials) != n || len(l.Labels) != n || len(l.Times) != n || len(l.Values) != n ||
		slices.ContainsFunc(l.Series, func(series []byte) bool { return !isSeries(series) }) {
		return wire.ErrMalformed
	}
	for i, place := range l.Places {
		if int(place) >= len(l.Series) || len(l.Labels[i]) > 0 && !samples.ValidKey(l.Labels[i]) {
			return wire.ErrMalformed
		}
	}
	return nil
}

// Items is the inverse of ListOf, for a list that has passed Check.
func Items(l *exemplarspb.List) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for i, place := range l.GetPlaces() {
			if !yield(Item{l.Series[place], l.Serials[i], Exemplar{samples.KeyLabels(l.Labels[i]), l.Times[i], l.Values[i]}}) {
				return
			}
		}
	}
}

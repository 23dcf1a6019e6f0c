package ha

import "slices"

// A shorter late window moves the seal at once, and samples that are set aside have been acknowledged.
// So the book hears of such a window first, and has its parcels stored as if that were in force.

// comingSeal returns the seal, or where it will stand with a late window that is about to be set.
func (b *Book) comingSeal() int64 {
	if b.state.Stamp < b.state.ComingUntil {
		return max(b.now.Seal, b.state.Stamp-b.state.ComingWindow)
	}
	return b.now.Seal
}

// expectWindow takes in a late window that is about to be set, and reports whether that must still wait for any parcel.
func (b *Book) expectWindow(window int64) (sealsParcels bool) {
	s := b.state
	if s.Stamp >= s.ComingUntil || window < s.ComingWindow {
		s.ComingWindow = window
	}
	s.ComingUntil = s.Stamp + minute
	isNear := func(p *Parcel) bool { return p.Times[0] <= s.Stamp-window+comebackWait/2 && p.last() > b.now.Seal }
	for _, f := range b.busy {
		if slices.ContainsFunc(f.parcelLists(), func(list *[]*Parcel) bool { return slices.ContainsFunc(*list, isNear) }) {
			return true
		}
	}
	return false
}

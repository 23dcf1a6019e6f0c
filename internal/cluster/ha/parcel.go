package ha

import (
	"bytes"
	"slices"
)

// A new sender that has series of its own in another's target is either unrelated or a standby that has seen other
// versions. Only its later requests tell which, and a sender with one queue sends those only once it has had an answer.
// So its own series wait in the book, as parcels, for its first scrapes of a target. They are forgotten if it
// turns out to be a standby. Otherwise they are released, and a query node stores them as it would carry out a sweep.

// MostParcelBytes bounds the samples of a parcel. A query node divides a claim that would have more.
const MostParcelBytes = 512 << 10

// A trial is the doubt whether a claim is that of a rival's standby.
type trial struct {
	rival *Target
	cadence
}

// trial returns the doubt about a claim that the home's turns rule on, or nil if what they keep is stored at once.
// There is one only at times at which the rival would keep a standby out, and no parcel waits until it is sealed.
func (p placement) trial() *trial {
	c, home := p.claim, p.home
	if len(p.rivals) == 0 || p.backfill || c.Target != 0 || home.HasUp || home.Owner != p.report.Sender {
		return nil
	}
	if p.asV2() && (c.Packed && len(c.Samples) == 0 || p.bytes+parcelBytes(c.Samples, c.Series, c.Times)+listingBytes*int64(len(c.Series)) > p.now.Room/2) {
		return nil
	}
	first, last := c.Times[0], c.last()
	if len(home.Live) > 0 {
		first = min(first, home.Live[0].From)
	}
	for _, rival := range p.rivals {
		if rival.Id > home.Id || !rival.HasUp && !p.mayBeTwin(rival.Owner, last) {
			continue
		}
		pace, held := rival.cadence(last), p.tenure(rival)
		early := last <= first+pace.reach()+gap && first > p.now.Seal+pace.reach()+2*comebackWait
		if early && held.Has(c.Times[0]) && held.Has(last) && !slices.Contains(home.Census.GetStored(), true) {
			return &trial{rival, pace}
		}
	}
	return nil
}

// mayBeTwin reports whether the sender may yet prove another's twin. Its first ups may be of targets that the other has yet to find.
func (h *hearing) mayBeTwin(other uint64, t int64) bool {
	twin := h.sender.twin(other)
	return h.kinship(other, t) != unrelated || h.now.Stamp < h.sender.RoundEnds && t > twin.GetApartUntil() && !h.isStranger(twin)
}

// own returns those of the claim's series that rivals do not store throughout, sorted.
func (p placement) own(taken map[uint64]*Span) []uint64 {
	c := p.claim
	return slices.DeleteFunc(slices.Sorted(slices.Values(c.Series)), func(hash uint64) bool { return taken[hash].Has(c.Times[0]) && taken[hash].Has(c.last()) })
}

// setAside moves what a ruling keeps of a packed claim into a parcel. The home's parcels then wait for the sender's next scrape.
func (p placement) setAside(doubt *trial, ruling *Ruling) {
	parcel := &Parcel{Samples: bytes.Clone(p.claim.Samples), Series: p.own(ruling.Taken), Sender: p.report.Sender, Rival: doubt.rival.Owner}
	for i, t := range p.claim.Times {
		if ruling.Verdicts[i] == Verdict_KEEP {
			parcel.Times = append(parcel.Times, t)
			ruling.Verdicts[i] = Verdict_DROP
		}
	}
	p.home.Parcels = p.addParcel(p.home.Parcels, parcel)
	wait := doubt.reach()
	if usual := (cadence{interval: usualInterval}).reach(); doubt.interval == 0 && p.home.firstTurn().GetFrom() > p.now.Seal+usual+2*comebackWait {
		wait = usual
	}
	p.home.ParcelsDue = p.now.Stamp + wait
}

// addParcel adds a new parcel to a list, unless its request has only been sent again.
func (b *Book) addParcel(parcels []*Parcel, parcel *Parcel) []*Parcel {
	resent := slices.ContainsFunc(parcels, func(old *Parcel) bool {
		return old.Sender == parcel.Sender && slices.Equal(old.Times, parcel.Times) && bytes.Equal(old.Samples, parcel.Samples)
	})
	if resent {
		return parcels
	}
	b.state.Serial++
	parcel.Id, parcel.Arrived = b.state.Serial, b.now.Stamp
	return append(parcels, parcel)
}

func (p *Parcel) last() int64 { return p.Times[len(p.Times)-1] }

// release has a target's parcels stored, but for those of standbys. Their series are the target's from now on, unless another has started them meanwhile.
// Those of a sender that may yet prove a stranger go on waiting.
func (g group) release(f *Family, tg *Target) {
	var waiting []*Parcel
	for _, parcel := range tg.Parcels {
		h := hearing{group: g, sender: g.senders[parcel.Sender]}
		if h.kinship(parcel.Rival, parcel.Times[0]) == sharesUp {
			if g.mayBeStranger(h.sender.twin(parcel.Rival)) && g.now.Stamp < parcel.Arrived+doubtLasts {
				waiting = append(waiting, parcel)
			}
			continue
		}
		var listings []listing
		for _, hash := range parcel.Series {
			if span := f.storedBeside(tg, hash, parcel.Times[0]); span != nil {
				if parcel.Taken == nil {
					parcel.Taken = map[uint64]*Span{}
				}
				parcel.Taken[hash] = span
			} else if l := tg.Census.find(hash); l.listed {
				l.stored = true
				listings = append(listings, l)
			}
		}
		if len(listings) > 0 {
			tg.Census.put(listings)
		}
		f.Released = append(f.Released, parcel)
	}
	tg.Parcels, tg.ParcelsDue = waiting, 0
}

// storedBeside returns the times at which any target but one stores a series, or nil if none does from t on.
func (f *Family) storedBeside(tg *Target, hash uint64, t int64) *Span {
	for _, other := range f.Targets {
		if l := other.Census.find(hash); other != tg && l.stored && l.until >= t {
			return &Span{From: l.since - gap, Through: l.until}
		}
	}
	return nil
}

// Keeps reports whether a released parcel's sample is to be stored.
func (p *Parcel) Keeps(key []byte, t int64) bool {
	hash := SeriesHash(key)
	_, kept := slices.BinarySearch(p.Times, t)
	return p.has(hash) && kept && !p.Taken[hash].Has(t)
}

func parcelBytes(samples []byte, series []uint64, times []int64) int64 {
	return int64(2*itemBytes + copies*(len(samples)+8*len(times)) + itemBytes*len(series))
}

func bytesOf(parcels []*Parcel) (n int) {
	for _, p := range parcels {
		n += int(parcelBytes(p.Samples, p.Series, p.Times))
	}
	return n
}

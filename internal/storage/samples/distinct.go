package samples

import (
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/fanoutdb/fanout/internal/storage/pairs"
)

// Nearly every series of a pair is *led* in a query's window: one sender leads throughout, and the only other relatives are
// that group's standbys. The selection finds that once, so a reader goes straight to the leader's copy.

// leadership is what Distinct has found for one window.
type leadership struct {
	window  timeRange
	sources []sourceLead // beside the kin's
	ids     []ID         // of the leaders' copies, ascending
	series  []ledSeries  // beside ids
}

// A ledSeries has what a reader needs of a member of the kin. It goes through these in order, and the members would miss the processor's cache.
type ledSeries struct {
	place, source int32 // in the kin
	kind          pairs.Kind
	hasRelatives  bool
}

// isUsual reports whether a series is led, has relatives, and is read without its values. s may be nil.
func (s *ledSeries) isUsual() bool { return s != nil && s.hasRelatives && s.kind != pairs.Up }

// A sourceLead has the times between which a source leads, if it does so throughout the window.
type sourceLead struct {
	pairs.Source
	from, until int64
	throughout  bool
	allAround   bool // it leads for all the times around the window too
}

// Distinct takes the ascending ids of a Joined view's series that may have a sample Around [mint, maxt]. It yields the place among
// those of one for each merged series that may have a sample in [mint, maxt] itself. It comes before the view is read, and allocates DistinctBytes.
func (v *View) Distinct(ids []ID, mint, maxt int64) iter.Seq[int] {
	return func(yield func(int) bool) {
		k, window, at := &v.kin, timeRange{mint, maxt}, 0
		taken := make([]uint64, len(k.ids)/64+1)
		v.findLed(ids, window, taken)
		led := v.led.ids
		for i, id := range ids {
			if len(led) > 0 && led[0] == id {
				if at, led = int(v.led.series[len(v.led.ids)-len(led)].place), led[1:]; !yield(i) {
					return
				}
				continue
			}
			if at = k.place(id, at); taken[at/64]>>(at%64)&1 != 0 {
				continue
			}
			first := &k.members[at]
			if k.sources[first.source].standIn {
				continue
			}
			for other := range k.family(at) {
				if k.members[other].spelling == first.spelling {
					taken[other/64] |= 1 << (other % 64)
				}
			}
			if v.lifeOf(at).overlaps(window) && !yield(i) {
				return
			}
		}
	}
}

// DistinctBytes returns the memory that Distinct takes for so many ids.
func (v *View) DistinctBytes(ids int) int64 {
	return int64(len(v.kin.ids)/8 + 8 + (8+int(unsafe.Sizeof(ledSeries{})))*ids + len(v.kin.sources)*int(unsafe.Sizeof(sourceLead{})))
}

// findLed sets v.led, and marks the families of those series as taken.
func (v *View) findLed(ids []ID, window timeRange, taken []uint64) {
	k, around := &v.kin, window.widened(pairs.Foresight, pairs.Hindsight)
	sources := make([]sourceLead, len(k.sources))
	for i := range sources {
		s := &sources[i]
		var leader pairs.Sender
		s.Source = k.source(&member{source: int32(i)})
		if turns := v.turns.Of(s.Group); len(turns) > 0 { // Before the first, nobody leads, and no stretch is looked for.
			leader, s.from, s.until = turns.Leader(max(window.from, turns[0].From))
		}
		s.throughout = leader != "" && leader == s.Sender && !s.StandIn && s.until > window.to
		s.allAround = s.throughout && s.from <= around.from && s.until > around.to
	}
	var led []ID
	at := 0
	for n, id := range ids {
		at = k.place(id, at)
		if m := &k.members[at]; sources[m.source].throughout && (m.isTwin || v.hasOnlyStandbys(at, sources, around)) {
			if led == nil {
				led = make([]ID, 0, (len(ids)-n+1)/2)
			}
			led = append(led, id)
		}
	}
	led = v.Within(led[:0], led, window.from, window.to)
	series := make([]ledSeries, len(led))
	for i, id := range led {
		at = k.place(id, at)
		m := &k.members[at]
		if series[i] = (ledSeries{int32(at), m.source, m.kind, int(m.next) != at}); m.isTwin {
			taken[m.next/64] |= 1 << (m.next % 64)
			continue
		}
		for other := at; other != at || taken[at/64]>>(at%64)&1 == 0; other = int(k.members[other].next) {
			if k.members[other].spelling == k.members[at].spelling {
				taken[other/64] |= 1 << (other % 64)
			}
		}
	}
	v.led = leadership{window, sources, led, series}
}

// hasOnlyStandbys reports whether all other relatives of a leader's copy, around a window, are copies of its group.
func (v *View) hasOnlyStandbys(leader int, sources []sourceLead, around timeRange) bool {
	k := &v.kin
	own := &k.members[leader]
	for at := int(own.next); at != leader; at = int(k.members[at].next) {
		m := &k.members[at]
		s := &sources[m.source]
		isStandby := s.Group == sources[own.source].Group && s.Sender != "" && !s.StandIn && m.spelling == own.spelling
		if !isStandby && v.spans.overlaps(k.ids[at], around.from, around.to) {
			return false
		}
	}
	return true
}

// find returns a led series, or nil. It is quickest if that is just at or after number near of them, which it updates.
func (l *leadership) find(id ID, near *int) *ledSeries {
	at, found := *near+1, true
	if at >= len(l.ids) || l.ids[at] != id {
		if at--; at >= len(l.ids) || l.ids[at] != id {
			at, found = slices.BinarySearch(l.ids, id)
		}
	}
	if *near = at; !found {
		return nil
	}
	return &l.series[at]
}

// newest returns a time after which the view has no sample.
func (v *View) newest() int64 {
	newest := int64(math.MinInt64)
	for _, b := range v.blocks {
		newest = max(newest, b.maxT)
	}
	for _, h := range v.heads {
		newest = max(newest, h.maxT.Load())
	}
	return newest
}

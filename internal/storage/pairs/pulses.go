package pairs

import (
	"cmp"
	"math/bits"
	"slices"
)

// Pulse returns the pulse of a sample: the start of its second.
func Pulse(t int64) int64 { return t - (t%second+second)%second }

// pulses is a sparse bitmap of the seconds in which one sender has a sample.
type pulses []word

// A word has a bit for each of 64 seconds, and at least one is set.
type word struct {
	index int64
	bits  uint64
}

func (w word) time(bit int) int64 { return (w.index<<6 + int64(bit)) * second }

// find returns the place of the word that has or would have t's second, and the number of its bit.
func (p pulses) find(t int64) (place int, index int64, bit int, found bool) {
	s := Pulse(t) / second
	place, found = slices.BinarySearchFunc(p, s>>6, func(w word, index int64) int { return cmp.Compare(w.index, index) })
	return place, s >> 6, int(s & 63), found
}

// add reports whether t's pulse is new.
func (p *pulses) add(t int64) bool {
	place, index, bit, found := p.find(t)
	if !found {
		*p = slices.Insert(*p, place, word{index: index})
	}
	w := &(*p)[place]
	isNew := w.bits>>bit&1 == 0
	w.bits |= 1 << bit
	return isNew
}

// from returns the first pulse at or after t, or latest.
func (p pulses) from(t int64) int64 {
	place, _, bit, found := p.find(t + second - 1)
	if found {
		if rest := p[place].bits >> bit << bit; rest != 0 {
			return p[place].time(bits.TrailingZeros64(rest))
		}
		place++
	}
	if place == len(p) {
		return latest
	}
	return p[place].time(bits.TrailingZeros64(p[place].bits))
}

// before returns the last pulse before t, or earliest.
func (p pulses) before(t int64) int64 {
	place, _, bit, found := p.find(t - 1)
	if found {
		if rest := p[place].bits << (63 - bit) >> (63 - bit); rest != 0 {
			return p[place].time(bits.Len64(rest) - 1)
		}
	}
	if place == 0 {
		return earliest
	}
	return p[place-1].time(bits.Len64(p[place-1].bits) - 1)
}

// usualPause returns the second longest of the recent pauses up to a pulse, so that one outage does not pass for an interval.
func (p pulses) usualPause(pulse int64) int64 {
	var longest, next int64
	for t := pulse; ; {
		before := p.before(t)
		if before < pulse-pauseMemory {
			break
		}
		pause := min(t-before, lookback)
		longest, next, t = max(longest, pause), max(next, min(longest, pause)), before
	}
	return next
}

// forget drops the words whose pulses are all before t.
func (p *pulses) forget(t int64) {
	place, _, _, _ := p.find(t)
	*p = slices.Delete(*p, 0, place)
}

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

const (
	longestLife     = Patience + 2*lookback
	longestForgiven = turnBack + Spacing + second
	// A sender with fewer pauses than these may not have been through all its targets once, or twice.
	firstPauses, earlyPauses = 3, 8
)

// endOfLife returns until when a pulse keeps its sender alive, given the pulse after it.
//
// A sender may pause for Patience and twice its usual pause, since one with few targets pauses for longer when it loses one.
// A new sender, whose pauses are not known yet, may pause for up to longestForgiven. Where a takeover could still be undone at the
// end of such a pause, it comes sooner, so that queries for the present need not wait.
func (p pulses) endOfLife(pulse, next int64) int64 {
	var longest, usual, count int64 // The usual pause is the second longest, so that one outage does not pass for an interval.
	for t, before := pulse, p.before(pulse); before >= pulse-memory; t, before = before, p.before(before) {
		pause := min(t-before, lookback)
		longest, usual = max(longest, pause), max(usual, min(longest, pause))
		count++
	}
	allowed := Patience + 2*usual
	switch {
	case count < firstPauses:
		allowed = max(allowed, longestForgiven)
	case count < earlyPauses:
		allowed = max(allowed, min(longestForgiven, Patience+2*longest))
	}
	if allowed > longestForgiven || next-pulse <= allowed {
		return pulse + allowed
	}
	return pulse + max(Patience, usual+Spacing)
}

const (
	longestInterval = 65 * 60 * second
	longestSlowLife = Patience + 3*longestInterval/2
	// A sender is slow while it has at most slowPulses within memory. Its pace is then that of up to slowPauses, however old.
	slowPulses, slowPauses = 8, 32
)

func (p pulses) isSlowAt(pulse int64) bool {
	for t, count := pulse, 0; t >= pulse-memory; t = p.before(t) {
		if count++; count > slowPulses {
			return false
		}
	}
	return true
}

// slowLife returns for how long a pulse keeps a sender alive whose usual pause is too long for endOfLife, and otherwise 0.
// It also returns the earliest pulse whose memory it has needed.
func (p pulses) slowLife(pulse int64) (life, first int64) {
	var longest, usual int64
	for n, isSlow := 0, p.isSlowAt(pulse); isSlow && n < slowPauses; n++ {
		pause := pulse - p.before(pulse)
		if pause > longestInterval {
			break
		}
		pulse -= pause
		if isSlow = p.isSlowAt(pulse); isSlow {
			longest, usual = max(longest, pause), max(usual, min(longest, pause))
		}
	}
	if usual > lookback {
		life = Patience + 3*usual/2
	}
	return life, pulse
}

// keepFor drops the pulses that the life of no pulse from t on depends on, nor that of the one before.
func (p *pulses) keepFor(t int64) {
	last := p.before(t)
	from := last + 1
	if last >= t-longestLife-memory || last >= t-longestSlowLife && p.isSlowAt(last) {
		_, first := p.slowLife(last)
		from = first - memory
	}
	// A part of a word could pass for the pulses of a slow sender.
	if p.forget(from); len(*p) > 0 && (*p)[0].time(0) < from {
		_, _, bit, _ := p.find(from - 1)
		if (*p)[0].bits &= ^uint64(1) << bit; (*p)[0].bits == 0 {
			*p = slices.Delete(*p, 0, 1)
		}
	}
}

// forget drops the words whose pulses are all before t.
func (p *pulses) forget(t int64) {
	place, _, _, _ := p.find(t)
	*p = slices.Delete(*p, 0, place)
}

package shard

import (
	"math"
	"slices"
	"sort"
)

// Relabelling may give two series the same labels. Stored as one series, their samples would have wrong rates, and only the shard
// sees them all. So each changed sample comes with a hash of the labels that it was sent with, and one such hash holds a series at a time.
//
// Another may follow once the holder has ended in PromQL's sense, as when a pod is replaced, and another may have come before.
// While the holder is live, any other is a rival, and is refused. The rule goes by sample times alone.
//
// The holder stays, except in an HA sender's copy of a series. There a changed holder is refused too while a rival is live,
// since each copy could keep another one, and a takeover would join them.

const (
	// asSent stands for the hash of a sample that no rule has changed.
	asSent = 0
	// lookback is how long a series outlives its last sample in PromQL, unless that is a stale marker.
	lookback = 5 * 60_000
	// together is the usual longest scrape interval. A series that begins less than this before the first holder is taken for its rival.
	together = 60_000
	// mostTenures bounds a hold. Times before the last of that many are closed.
	mostTenures = 8
)

// An origin is the low half of such a hash.
type origin uint32

// A life is twice the time of the latest of some samples, plus 1 if that is a stale marker.
type life int64

const noLife = life(math.MinInt64)

func lifeOf(t int64, isMarker bool) life {
	if isMarker {
		return life(2*t + 1)
	}
	return life(2 * t)
}

func (l life) last() int64    { return int64(l >> 1) }
func (l life) isMarker() bool { return l&1 == 1 }

// end returns the last time that the samples stand for.
func (l life) end() int64 {
	if l.isMarker() {
		return l.last()
	}
	return l.last() + lookback
}

// A tenure is the time in which one hash has a series. It ends with its samples' life, or where the next begins.
type tenure struct {
	sentAs origin
	first  int64
	last   life
	barred int64 // the latest time at which a sample of this hash may have been refused

	lastRival           origin
	rivals, otherRivals life // those of the last one, and of all before it
}

// A hold says whose samples a series takes. Taking a sample in again changes nothing, so an entry may be applied again.
type hold struct {
	tenures []tenure // in order
	since   int64    // earlier times are closed to all
	// All refused samples lie between these. A late copy of one must not be stored.
	refusedFrom, refusedTo int64
	// A successor is put off until this stamp, if the holder gets no further than awaited.
	awaitedUntil int64
	awaited      life
}

func newHold() hold {
	return hold{since: math.MinInt64, refusedFrom: math.MaxInt64, refusedTo: math.MinInt64, awaited: noLife}
}

type ruling uint8

const (
	holds       ruling = iota
	isRival            // so it is refused even if the holder has the same value then
	isEarly            // a rival, unless a marker of the holder is still to come
	isOutdone          // a marker at the time of its successor's first sample, which stands in its place
	mayBeResent        // it is refused unless it is stored
)

// at returns the last tenure that begins by some time, or nil, and the place after it.
func (h *hold) at(t int64) (current *tenure, next int) {
	if next = sort.Search(len(h.tenures), func(i int) bool { return h.tenures[i].first > t }); next > 0 {
		current = &h.tenures[next-1]
	}
	return current, next
}

// rule takes in a sample, unless it is of a rival.
func (h *hold) rule(sentAs origin, sample life, isCopy bool) ruling {
	t := sample.last()
	current, next := h.at(t)
	mayBeRefused := h.refusedFrom <= t && t <= h.refusedTo
	switch {
	case t < h.since:
		return mayBeResent
	case current != nil && current.sentAs == sentAs:
		current.last = max(current.last, sample)
		contested := isCopy && sentAs != asSent && !sample.isMarker() && t <= max(current.rivals.end(), current.otherRivals.end())
		if contested || mayBeRefused && t <= current.barred {
			return mayBeResent
		}
		return holds
	case next > 1 && t == current.first && sample.isMarker() && h.tenures[next-2].sentAs == sentAs && !mayBeRefused:
		return isOutdone
	case current != nil && t <= current.last.end():
		if t > current.last.last() && !mayBeRefused {
			return isEarly
		}
		return isRival
	case mayBeRefused:
		return isRival
	case next < len(h.tenures) && h.tenures[next].sentAs == sentAs:
		later := &h.tenures[next]
		later.first, later.barred = t, max(later.barred, min(h.refusedTo, later.first-1))
		return holds
	case next == 0 && len(h.tenures) > 0 && (h.tenures[0].first-t < together || len(h.tenures) == mostTenures):
		return isRival
	}
	h.tenures = slices.Insert(h.tenures, next, tenure{sentAs: sentAs, first: t, last: sample, rivals: noLife, otherRivals: noLife, barred: h.refusedTo})
	if len(h.tenures) > mostTenures {
		h.closeBefore(h.tenures[1].first)
	}
	return holds
}

// noteRefused follows the refusal of a sample.
func (h *hold) noteRefused(sentAs origin, sample life) {
	t := sample.last()
	h.refusedFrom, h.refusedTo = min(h.refusedFrom, t), max(h.refusedTo, t)
	switch current, _ := h.at(t); {
	case current == nil:
	case current.sentAs == sentAs:
		current.barred = max(current.barred, t)
	case current.lastRival == sentAs:
		current.rivals = max(current.rivals, sample)
	default: // One rival's marker says nothing of another.
		if current.rivals.end() > current.otherRivals.end() {
			current.otherRivals = current.rivals
		}
		current.lastRival, current.rivals = sentAs, sample
	}
}

// closeBefore forgets the tenures that have been followed by some time.
func (h *hold) closeBefore(t int64) {
	if _, next := h.at(t); next > 1 {
		h.tenures = slices.Clone(h.tenures[next-1:])
		h.since = h.tenures[0].first
	}
}

// holder returns the origin of the last tenure, of which there is always one after a sample has been taken in.
func (h *hold) holder() origin { return h.tenures[len(h.tenures)-1].sentAs }

// end returns the last time at which the hold says more than its holder and the series' samples do.
func (h *hold) end() int64 { return max(h.since, h.refusedTo, h.tenures[len(h.tenures)-1].first) }

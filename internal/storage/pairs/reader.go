package pairs

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/value"
)

// An event is a sample or a stale marker of one sender. A stand-in's is Made.
type event struct {
	Pick
	ends, zero bool
}

// nothing stands before a reader's first event.
var nothing = event{Pick: Pick{T: earliest}, ends: true}

// shows reports whether an instant query at t sees e, if that is the last event by then.
func (e event) shows(t int64) bool { return !e.ends && t-e.T < lookback }

func (e event) isUp() bool { return !e.ends && !e.zero }

// rank orders one sender's events of one time. The first counts.
func (e event) rank() int {
	rank := 0
	if e.ends {
		rank += 2
	}
	if e.Copy == Made {
		rank++
	}
	return rank
}

// A reader goes through what one sender has of a series.
type reader struct {
	Source
	turns  Turns
	events []event

	taken        int // events
	last, before event
	lastButZeros int64 // the time of its last event that is not a sample of 0
	step         int64 // the time from before to last, or 0 if before no longer showed then
	pace         int64 // step, or after a failed scrape the step to its marker

	begun int // turns
	place int // in the order, or dead

	// A run is some samples in a row, or a marker, with nothing from a sender that is ahead in the order.
	since   int64 // when it began, or earliest
	lasted  int64 // when a run last had lasted, or earliest
	overdue bool  // its marker has ended the holder's series

	died           bool  // its sender has been dead since the last event
	trimmed        bool  // it has earlier events, which are not needed
	left, returned int64 // it last skipped some scrapes, without a marker, between these times
}

// dead is the place of a reader whose sender is not in the order.
const dead = 1 << 30

func (r *reader) reset(source Source, turns Turns) {
	*r = reader{
		Source: source, turns: turns, events: r.events[:0], last: nothing, before: nothing,
		lastButZeros: earliest, since: earliest, lasted: earliest, left: earliest, returned: earliest,
	}
}

// add takes some times of the copy that has some place among Merge's.
func (r *reader) add(c Copy, place int, from, to int64) {
	hasOthers := len(r.events) > 0
	r.events = slices.Grow(r.events, len(c.T))
	first, _ := slices.BinarySearch(c.T, from)
	r.trimmed = r.trimmed || first > 0
	for i := first; i < len(c.T) && c.T[i] <= to; i++ {
		e := event{Pick{c.T[i], int32(place), int32(i)}, value.IsStaleNaN(c.V[i]), c.V[i] == 0}
		if c.StandIn {
			e.Copy, e.Index = Made, 0
		}
		r.events = append(r.events, e)
	}
	if hasOthers {
		slices.SortFunc(r.events, func(a, b event) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.rank(), b.rank())) })
		r.events = slices.CompactFunc(r.events, func(a, b event) bool { return a.T == b.T })
	}
}

// timeOf returns the time of the nth event, or latest.
func (r *reader) timeOf(n int) int64 {
	if n == len(r.events) {
		return latest
	}
	return r.events[n].T
}

// nextTurn returns when the next turn of the reader's group begins, or latest.
func (r *reader) nextTurn() int64 {
	if r.begun == len(r.turns) {
		return latest
	}
	return r.turns[r.begun].From
}

// patience is for how long a series' next sample is awaited, given the time between its last two.
func patience(step int64) int64 { return max(Patience, 3*step/2) }

// take reports whether the reader has an event at t. It passes over a dead sender's, which cannot be if all pulses are known.
func (r *reader) take(t int64) bool {
	if r.timeOf(r.taken) != t {
		return false
	}
	e := r.events[r.taken]
	r.taken++
	if r.place == dead {
		return false
	}
	gap, goesOn := t-r.last.T, r.last.shows(t)
	skips := goesOn && r.step > 0 && gap > 3*r.step/2
	if skips {
		r.left, r.returned = r.last.T, t
	}
	if r.since == earliest || !goesOn || e.ends || r.died && skips {
		r.since = t
	}
	switch r.before, r.last = r.last, e; {
	case goesOn:
		r.step, r.pace = gap, gap
	case gap < lookback:
		r.step, r.pace = 0, r.step
	default:
		r.step, r.pace = 0, 0
	}
	if r.overdue, r.died = false, false; !e.zero {
		r.lastButZeros = t
	}
	return true
}

// interrupt ends the reader's run.
func (r *reader) interrupt() { r.since, r.lasted, r.overdue = earliest, earliest, false }

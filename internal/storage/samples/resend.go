package samples

import (
	"math"
	"runtime/debug"
	"slices"
)

// A lookahead has all that one series holds in the stretch of time that a resend is about to pass through, so that a
// chunk is decoded once, and not for each of its samples.
//
// It stays true because the stretch ends with the series' last sample. Whatever is stored inside it
// is compared first, and the stretch then begins after that.
type lookahead struct {
	id             ID
	after, through int64 // the stretch; after is the time of the last comparison
	run            int64 // how many comparisons in a row have gone forward in this series
	times          []int64
	values         []float64
	histograms     bool // the stretch has some, and is of no use
}

// A stretch is as long as the run before it, up to so many steps and so much time.
const lookaheadSteps, lookaheadMillis = 1024, dayMillis / 24

// lookaheadBetween returns to-from, which may not fit an int64, or lookaheadMillis if that is less.
func lookaheadBetween(from, to int64) int64 { return int64(min(uint64(to-from), lookaheadMillis)) }

// compareAhead is compare for a series whose last sample is at last.
func (db *DB) compareAhead(id ID, t, last int64, v value) (Outcome, error) {
	a := &db.writer.ahead
	if a.run == 0 || a.id != id || t <= a.after || v.histogram != nil {
		*a = lookahead{id: id, after: t, through: t, run: 1}
		return db.compare(id, t, v)
	}
	step := lookaheadBetween(a.after, t)
	a.after, a.run = t, a.run+1
	if t > a.through {
		if err := db.readAhead(t, t+min(step*min(a.run, lookaheadSteps), lookaheadBetween(t, last))); err != nil {
			return Unknown, err
		}
	}
	switch i, found := slices.BinarySearch(a.times, t); {
	case a.histograms:
		return db.compare(id, t, v)
	case !found:
		return Stored, nil
	case math.Float64bits(a.values[i]) == math.Float64bits(v.float):
		return Duplicate, nil
	}
	return Conflict, nil
}

func (db *DB) readAhead(from, through int64) (err error) {
	view, r, a := db.View(), &db.writer.reader, &db.writer.ahead
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	r.wantsRuns = false
	r.Reset(view, from, through)
	if err := r.Read(a.id); err != nil {
		return err
	}
	r.decodeFrom(0)
	a.times, a.values = append(a.times[:0], r.T...), append(a.values[:0], r.V...)
	a.through, a.histograms = through, r.Histograms
	return nil
}

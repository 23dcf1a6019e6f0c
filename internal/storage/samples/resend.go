package samples

import (
	"math"
	"runtime/debug"
	"slices"

	"github.com/fanoutdb/fanout/internal/storage/native"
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
	width          int64 // how long the stretch was allowed to be
	read, used     int   // the samples that it had, and the comparisons that it has served
	times          []int64
	values         []float64
	runs           []native.Run // copies, in order
	tooLarge       bool         // its histograms were not worth copying, so it is of no use
}

// A stretch is as long as the run before it, up to so many steps and so much time.
const lookaheadSteps, lookaheadMillis = 1024, dayMillis / 24

// lookaheadBytes bounds the copies of a stretch's histograms.
const lookaheadBytes = 4 << 20

// lookaheadBetween returns to-from, which may not fit an int64, or lookaheadMillis if that is less.
func lookaheadBetween(from, to int64) int64 { return int64(min(uint64(to-from), lookaheadMillis)) }

// nextWidth lets stretches grow only while most of what they read is compared. A step may leap over any number of samples.
func (a *lookahead) nextWidth() int64 {
	const growth = 8
	if a.read > 2*a.used {
		return a.width / growth
	}
	return (a.width + 1) * growth
}

// compareAhead is compare for a series whose last sample is at last.
func (db *DB) compareAhead(id ID, t, last int64, v value) (Outcome, error) {
	a := &db.writer.ahead
	if a.run == 0 || a.id != id || t <= a.after {
		*a = lookahead{id: id, after: t, through: t, run: 1}
		return db.compare(id, t, v)
	}
	step := lookaheadBetween(a.after, t)
	a.after, a.run = t, a.run+1
	if t > a.through {
		a.width = min(a.nextWidth(), step*min(a.run, lookaheadSteps))
		if err := db.readAhead(t, t+min(a.width, lookaheadBetween(t, last))); err != nil {
			return Unknown, err
		}
	}
	a.used++
	for len(a.runs) > 0 && a.runs[0].MaxT < t {
		a.runs = a.runs[1:]
	}
	var stored native.Run
	if len(a.runs) > 0 && a.runs[0].MinT <= t {
		stored = a.runs[0].Clip(t, t)
	}
	switch i, found := slices.BinarySearch(a.times, t); {
	case a.tooLarge:
		return db.compare(id, t, v)
	case !found && stored.Len() == 0:
		return Stored, nil
	case found && v.histogram == nil && math.Float64bits(a.values[i]) == math.Float64bits(v.float),
		stored.Len() > 0 && v.histogram != nil && db.writer.comparer.StartsWith(&stored, v.histogram):
		return Duplicate, nil
	}
	return Conflict, nil
}

func (db *DB) readAhead(from, through int64) (err error) {
	view, r, a := db.View(), &db.writer.reader, &db.writer.ahead
	defer view.Close()
	defer view.Catch(debug.SetPanicOnFault(true), &err)
	r.wantsRuns = true
	r.Reset(view, from, through)
	if err := r.Read(a.id); err != nil {
		return err
	}
	r.decodeFrom(0)
	a.times, a.values = append(a.times[:0], r.T...), append(a.values[:0], r.V...)
	a.through, a.runs, a.tooLarge = through, nil, false
	a.read, a.used = len(a.times), 0
	size := 0
	for _, run := range r.runs {
		a.read += run.Len()
		if size += len(run.Data); size > lookaheadBytes {
			a.runs, a.tooLarge = nil, true
			break
		}
		run.Data = slices.Clone(run.Data)
		a.runs = append(a.runs, run)
	}
	return nil
}

package chunk

import (
	"math"
	"slices"
)

// A watch has an Ends also find the last even part of each series, in times that reach beyond its windows.
type watch struct {
	watches  bool
	evenness Evenness // of the series that is being added to
	watched  []watched
}

type watched struct {
	last   Even // or the zero value
	state  evenState
	newest int64 // of all that has been added
}

// Watch comes after Reset. All samples in [mint, maxt] must then be added, and no table. A series whose pieces come out of order is skipped.
func (e *Ends) Watch(mint, maxt int64) {
	e.watches, e.watched = true, resize(e.watched, len(e.Skipped))
	e.evenness.Reset(mint, maxt)
	for i := range e.watched {
		e.watched[i] = watched{newest: math.MinInt64}
	}
}

// Watches reports whether Watch has been called. Samples must then come by AddChunk or AddSamples, or by Add after WatchPunctual.
func (e *Ends) Watches() bool { return e.watches }

// LastEven returns the even part with which a watched series ends, if it does.
func (e *Ends) LastEven(i int) (_ Even, ok bool) {
	return e.watched[i].last, e.watched[i].state == evenListed
}

// Retake ends any watch, and forgets what some skipped series have been given, so that they can be added afresh.
func (e *Ends) Retake(series []int32) {
	e.watches = false
	e.Resets = slices.DeleteFunc(e.Resets, func(r Reset) bool { return e.Skipped[r.Window/len(e.windows)] })
	for _, i := range series {
		e.Skipped[i] = false
		for step := range e.windows {
			e.Last.Rank[int(i)*len(e.windows)+step] = -1
		}
	}
}

// resume has e.evenness go on with a series, for a piece that has these times.
func (e *Ends) resume(i int, first, last int64) {
	w, n := &e.watched[i], &e.evenness
	if first <= w.newest {
		e.Skip(i)
	}
	w.newest = max(w.newest, last)
	n.open, n.state, n.Found = w.last, w.state, append(n.Found[:0], w.last)
}

func (e *Ends) suspend(i int) {
	e.watched[i].last, e.watched[i].state = e.evenness.open, e.evenness.state
}

// WatchPunctual takes in some samples of series i, which are at a fixed interval and in the watched times.
func (e *Ends) WatchPunctual(i int, first, last, interval int64) {
	// They mostly begin the series, or go on at the same pace.
	switch w := &e.watched[i]; {
	case w.newest == math.MinInt64 && first < last:
		w.last.First, w.last.Last, w.last.MinGap, w.last.MaxGap, w.state, w.newest = first, last, interval, interval, evenListed, last
	case w.state == evenListed && w.newest == w.last.Last && first-w.newest == interval && w.last.MinGap <= interval && interval <= w.last.MaxGap:
		w.last.Last, w.newest = last, last
	default:
		part := Even{first, last, interval, interval}
		if first == last {
			part.MinGap, part.MaxGap = math.MaxInt64, 0
		}
		e.resume(i, first, last)
		e.evenness.add(part)
		e.suspend(i)
	}
}

func (e *Ends) watchRun(i int, body []byte) {
	h, r := (*[headerSize]byte)(body), &e.run
	interval := int64(le.Uint32(h[atInterval:]))
	if le.Uint16(h[atHoles:]) == 0 && h[atFlags]&(someLate|allLate) == 0 && interval > 0 && r.maxT <= e.evenness.maxt {
		first := r.minT
		if first < e.evenness.mint {
			first += (e.evenness.mint - first + interval - 1) / interval * interval
		}
		e.WatchPunctual(i, first, r.maxT, interval)
		return
	}
	e.resume(i, r.minT, r.maxT)
	r.open(body)
	e.evenness.addRun(r)
	e.suspend(i)
}

func (e *Ends) watchSamples(i int, ts []int64, vs []float64) {
	if len(ts) > 0 {
		e.resume(i, ts[0], ts[len(ts)-1])
		e.evenness.AddSamples(ts, vs)
		e.suspend(i)
	}
}

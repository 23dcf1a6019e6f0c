package chunk

import "math"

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

// Watches reports whether Watch has been called. Samples must then come by AddChunk or AddSamples.
func (e *Ends) Watches() bool { return e.watches }

// LastEven returns the even part with which a watched series ends, if it does.
func (e *Ends) LastEven(i int) (_ Even, ok bool) {
	return e.watched[i].last, e.watched[i].state == evenListed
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

func (e *Ends) watchRun(i int, body []byte) {
	e.resume(i, e.run.minT, e.run.maxT)
	e.run.open(body)
	e.evenness.addRun(&e.run)
	e.suspend(i)
}

func (e *Ends) watchSamples(i int, ts []int64, vs []float64) {
	if len(ts) > 0 {
		e.resume(i, ts[0], ts[len(ts)-1])
		e.evenness.AddSamples(ts, vs)
		e.suspend(i)
	}
}

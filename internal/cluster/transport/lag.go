package transport

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A lag is an average over about lagMemory, since the calls of one moment fare alike however many they are.
	// No one call has more than lagWeight in it, or counts for more than mostLag.
	lagMemory = 500 * time.Millisecond
	lagWeight = 1.0 / 8
	mostLag   = 2 * time.Second
	// lagFading is the time in which it fades when the peer gets no calls.
	lagFading = 30 * time.Second
	// trialEvery spaces the trials of a peer.
	trialEvery = 200 * time.Millisecond
)

// A Lag is how much longer than its like a peer has lately taken for the same work. The zero value is none.
type Lag struct {
	average atomic.Int64
	shed    atomic.Uint64 // the bits of a float: see Shed
	noted   atomic.Int64  // when the last call that was noted began, in Unix nanoseconds

	mu      sync.Mutex
	triedAt time.Time
}

// Recent returns the lag.
func (l *Lag) Recent() time.Duration {
	average := time.Duration(l.average.Load())
	if average < time.Millisecond { // as most are, which is not worth a look at the clock
		return average
	}
	if idle := time.Since(time.Unix(0, l.noted.Load())).Abs(); idle > time.Second {
		return time.Duration(float64(average) * math.Exp(-idle.Seconds()/lagFading.Seconds()))
	}
	return average
}

// Shed returns the share of the peer's calls, from 0 to 1, that should go to others while it lags.
func (l *Lag) Shed() float64 { return math.Float64frombits(l.shed.Load()) }

// Note takes in a call that began at some time, and took so much too long. The share to shed moves by drift each second.
func (l *Lag) Note(began time.Time, excess time.Duration, drift float64) {
	// A slow call ends after quick ones that began later, and must count all the same.
	average := l.Recent()
	gap := time.Duration(began.UnixNano() - l.noted.Swap(began.UnixNano())).Abs()
	weight := min(max(gap, time.Millisecond).Seconds()/lagMemory.Seconds(), lagWeight)
	// Of two notes at once, one may be lost.
	l.average.Store(int64(average) + int64(weight*float64(min(max(excess, 0), mostLag)-average)))
	l.shed.Store(math.Float64bits(min(max(l.Shed()+drift*min(gap, trialEvery).Seconds(), 0), 1)))
}

// BeginTrial reports whether a peer that is passed over for its lag should get a call all the same, to see how it does now.
func (l *Lag) BeginTrial(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	due := now.Sub(l.triedAt) >= trialEvery
	if due {
		l.triedAt = now
	}
	return due
}

package transport

import (
	"math"
	"sync/atomic"
	"time"
)

// crowdingLasts is how long a peer's word on its machine is believed. Then it gets calls as any other does, and so gives a new one.
const crowdingLasts = 5 * time.Second

// A Crowding is a peer's word on how long its threads wait for a core, for each second that they run. The zero value is none.
type Crowding struct {
	bits atomic.Uint64 // of a float
	at   atomic.Int64  // Unix nanoseconds
}

// Set takes the word that came at some time.
func (c *Crowding) Set(crowding float64, at time.Time) {
	c.bits.Store(math.Float64bits(crowding))
	c.at.Store(at.UnixNano())
}

// At returns the word that holds at some time, or 0.
func (c *Crowding) At(now time.Time) float64 {
	if time.Duration(now.UnixNano()-c.at.Load()).Abs() > crowdingLasts {
		return 0
	}
	return math.Float64frombits(c.bits.Load())
}

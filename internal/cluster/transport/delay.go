package transport

import (
	"math"
	"sync"
	"time"
)

const (
	// A few peers that wake from a pause must not make the whole cluster look slow. So one ping has
	// little weight in the average, and a very slow one is clamped.
	delayWeight = 1.0 / 32
	delayCap    = 400 * time.Millisecond
	// delayMemory is the time in which the average fades when nobody pings.
	delayMemory = 3 * time.Second
)

// A delay is a moving average of the time that pings take.
type delay struct {
	mu      sync.Mutex
	average float64
	at      time.Time
}

func (d *delay) fade() {
	now := time.Now()
	d.average *= math.Exp(-float64(now.Sub(d.at)) / float64(delayMemory))
	d.at = now
}

func (d *delay) observe(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fade()
	d.average += delayWeight * (float64(min(took, delayCap)) - d.average)
}

// raise is for a delay that stands for the slowest ping, and not for the average.
func (d *delay) raise(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fade()
	d.average = max(d.average, float64(took))
}

func (d *delay) recent() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fade()
	return time.Duration(d.average)
}

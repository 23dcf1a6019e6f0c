package main

import (
	"math"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// A theft is measured over at least theftWindow. It shows only while the machine is busy, so it is forgotten slowly.
	theftWindow, theftHalfLife = 10 * time.Second, 10 * time.Minute
	// mostStolen keeps a run from taking much over twice its time.
	mostStolen = 0.6
)

// A theft is the share of a virtual machine's cores that its host has lately given to others.
type theft struct {
	share float64

	at      time.Time
	seconds float64 // stolen from each core, by then
}

// note takes the seconds that have been stolen from each core by some time.
func (t *theft) note(now time.Time, seconds float64) {
	passed := now.Sub(t.at)
	if passed < theftWindow {
		return
	}
	faded := t.share * math.Exp2(-passed.Seconds()/theftHalfLife.Seconds())
	*t = theft{min(max(faded, (seconds-t.seconds)/passed.Seconds()), mostStolen), now, seconds}
}

// left returns how many of some cores can be counted on. That is all of them where the kernel does not tell.
func (t *theft) left(cores int) int {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fs.Stat(); err == nil {
			t.note(time.Now(), stat.CPUTotal.Steal/float64(len(stat.CPU)))
		}
	}
	return cores - int(t.share*float64(cores))
}

package samples

import (
	"iter"
	"sync/atomic"
	"time"
)

const (
	// Paced work takes a quarter of one core, in turns that are short beside a request.
	workTurn, restTurn = 2 * time.Millisecond, 6 * time.Millisecond
	// Up to so many jobs share that quarter, so a store's shards do not add up when they flush at once. More jobs take more, or a large store would fall behind.
	mostSharing = 3
	// Cuts that come sooner after each other show a backlog, or a want of memory. Their work is not paced.
	calmHeadAge = 30 * time.Second
)

// A pacer spreads out a flush or a merge that nobody waits for, so that reads and writes keep their cores
// and the disk. The zero value, and nil, do not.
type pacer struct {
	on       atomic.Bool
	givesWay bool // it is also on while any of the process's writers waits for a flush
}

// stalledWriters counts those writers.
var stalledWriters atomic.Int32

func (p *pacer) isOn() bool {
	return p != nil && (p.on.Load() || p.givesWay && stalledWriters.Load() > 0)
}

// resting counts the paced jobs of the process that are between two turns.
var resting atomic.Int32

// begin returns what a job calls for each series. That rests now and then, for as long as the pacer is on.
func (p *pacer) begin() (step func()) {
	const betweenLooks = 16 // series, for each look at the clock
	count, began := 0, time.Now()
	return func() {
		if count++; count%betweenLooks == 0 && p.isOn() && time.Since(began) >= workTurn {
			jobs := time.Duration(min(resting.Add(1), mostSharing))
			time.Sleep(jobs*(workTurn+restTurn) - workTurn)
			resting.Add(-1)
			began = time.Now()
		}
	}
}

// over yields some series at the pacer's pace.
func (p *pacer) over(ids iter.Seq[ID]) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		step := p.begin()
		for id := range ids {
			step()
			if !yield(id) {
				return
			}
		}
	}
}

// Hurry ends the pacing of the flush of the latest Cut. Whoever is about to wait for that flush calls it.
func (db *DB) Hurry() { db.flushPacer.on.Store(false) }

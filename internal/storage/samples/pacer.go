package samples

import (
	"iter"
	"sync/atomic"
	"time"
)

const (
	// Paced work takes a quarter of one core, in turns that are short beside a request.
	workTurn, restTurn = 2 * time.Millisecond, 6 * time.Millisecond
	// Cuts that come sooner after each other show a backlog, or a want of memory. Their work is not paced.
	calmHeadAge = 30 * time.Second
)

// A pacer spreads out a flush or a merge that nobody waits for, so that reads and writes keep their cores
// and the disk. The zero value, and nil, do not.
type pacer struct{ on atomic.Bool }

// over yields some series, and rests now and then for as long as the pacer is on.
func (p *pacer) over(ids iter.Seq[ID]) iter.Seq[ID] {
	if p == nil {
		return ids
	}
	return func(yield func(ID) bool) {
		const betweenLooks = 16 // series, for each look at the clock
		count, began := 0, time.Now()
		for id := range ids {
			if count++; count%betweenLooks == 0 && p.on.Load() && time.Since(began) >= workTurn {
				time.Sleep(restTurn)
				began = time.Now()
			}
			if !yield(id) {
				return
			}
		}
	}
}

// Hurry ends the pacing of the flush of the latest Cut. Whoever is about to wait for that flush calls it.
func (db *DB) Hurry() { db.flushPacer.on.Store(false) }

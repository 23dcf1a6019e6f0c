package elections

import (
	"cmp"
	"slices"

	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// What each part of the elections takes in bytes, with its copy in a checkpoint.
const perSeries, perTarget, perScope, perTenure, perCrowd, perWait, perSender, perEnding = 384, 624, 42, 80, 192, 240, 64, 96

// needed returns the bytes that the elections cannot do without.
func (es *State) needed() int64 {
	bytes := perSeries*es.count + perTarget*len(es.targets)
	for _, sizes := range es.sizes {
		bytes += perScope * len(sizes)
	}
	return int64(bytes)
}

// bytes is needed, and what they have because there is memory to spare.
func (es *State) bytes() int64 {
	return es.needed() + int64(perTenure*es.shared+perCrowd*es.crowded+perWait*len(es.waits))
}

func (es *State) free() int64 { return max(es.room-es.needed(), 0) }

// spare returns how many things of that size the shard may have, that it could do without.
func (es *State) spare(size int64, most int) int { return int(min(es.free()/4/size, int64(most))) }

// fits reports whether there is room for another election. No job or metric may take all of it.
func (es *State) fits(h home) bool {
	free := es.free() / perSeries
	for scope, hash := range h.scopes() {
		own := int64(es.sizes[scope][hash])
		if own >= share(write.Scope(scope), own+free) {
			return false
		}
	}
	return free > 0
}

// Resize takes in the room of an entry, and reports whether a series that did not fit may now. That makes batches
// come again, so a little more room is ignored. Repeating it changes nothing.
//
// When half of the room is taken, idle series give up their elections, but for those that a late backlog would need.
// If that frees too little, the elections give up all that they can, once in a period. No series is refused before.
func (es *State) Resize(room int64) (gained bool) {
	if gained = room > es.room+es.free()/8; gained || room < es.room {
		es.room = room
	}
	if es.lean || es.bytes()+perSeries < es.room/2 {
		return gained
	}
	es.giveUp(func(e *election) bool { return !es.awaitsBacklog(e) })
	if es.bytes()+perSeries < es.room/8*3 {
		return gained
	}
	es.lean = true
	es.giveUp(func(*election) bool { return true })
	es.forget(func(written int64) bool { return written < es.idleBefore })
	for _, e := range es.all() {
		es.trim(e)
	}
	es.room = room
	return true
}

// giveUp removes some of the elections of idle series.
func (es *State) giveUp(which func(*election) bool) {
	for id, e := range es.all() {
		if e.written < es.idleBefore && e.ending == nil && which(e) {
			es.remove(id)
		}
	}
}

// awaitsBacklog reports whether a sender of a series' job has yet to reach the series' last sample.
func (es *State) awaitsBacklog(e *election) bool {
	tg := es.targets[cmp.Or(e.home.pool, e.home.target)]
	return tg != nil && slices.ContainsFunc(tg.members[:], func(m member) bool { return m.sender != 0 && m.heard < e.end() })
}

// share returns how much of the room that others leave a scope may have.
func share(scope write.Scope, room int64) int64 {
	if scope == write.JobMetricScope {
		return (room + 1) / 2
	}
	return (2*room + 2) / 3
}

// Memory returns the bytes that the elections take. No decision may read the second part, which depends
// on restarts and on entries that failed.
func (es *State) Memory() (decided, besides int64) {
	return es.bytes(), int64(perSender*len(es.comeback.senders) + perEnding*len(es.watched))
}

package shard

import (
	"cmp"
	"slices"

	"github.com/fanoutdb/fanout/internal/cluster/write"
)

// What each part of the elections takes in bytes, with its copy in a checkpoint.
const perSeries, perTarget, perScope, perTenure, perCrowd, perWait, perSender, perEnding = 384, 624, 42, 80, 192, 240, 64, 96

// A room is the memory that a replica has for its shard's elections. The leader's is in each entry, so that all decide alike.
//
// An election that a series needs comes before what only refines one, and an active series before an idle one.
// A series is refused only when neither is left to give up, and only if its job or its metric has more than its share.
type room struct {
	bytes   int64 // what they may take in all, beside the node's other shards
	cramped bool  // queries hold some of that for now
}

// needed returns the bytes that the elections cannot do without.
func (es *elections) needed() int64 {
	bytes := perSeries*es.count + perTarget*len(es.targets)
	for _, sizes := range es.sizes {
		bytes += perScope * len(sizes)
	}
	return int64(bytes)
}

// bytes is needed, and what they have because there is memory to spare.
func (es *elections) bytes() int64 {
	return es.needed() + int64(perTenure*es.shared+perCrowd*es.crowded+perWait*len(es.waits))
}

func (es *elections) free() int64 { return max(es.room-es.needed(), 0) }

// spare returns how many things of that size the shard may have, that it could do without.
func (es *elections) spare(size int64, most int) int { return int(min(es.free()/4/size, int64(most))) }

// fits reports whether there is room for another election. Jobs and metrics share it as they do --max-series; see limits.allow.
func (es *elections) fits(h home) bool {
	free := es.free() / perSeries
	for scope, hash := range h.scopes() {
		own := int64(es.sizes[scope][hash])
		if own >= (limits{Shard: own + free}).allow(write.Scope(scope), 0) {
			return false
		}
	}
	return free > 0
}

// resize takes in the room of an entry, and reports whether a series that did not fit may now. That makes batches
// come again, so a little more room is ignored. Repeating it changes nothing.
//
// When half of the room is taken, idle series give up their elections, but for those that a late backlog would need.
// If that frees too little, the elections give up all that they can, once in a period. No series is refused before.
func (es *elections) resize(room int64) (gained bool) {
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
func (es *elections) giveUp(which func(*election) bool) {
	for id, e := range es.all() {
		if e.written < es.idleBefore && e.ending == nil && which(e) {
			es.remove(id)
		}
	}
}

// awaitsBacklog reports whether a sender of a series' job has yet to reach the series' last sample.
func (es *elections) awaitsBacklog(e *election) bool {
	tg := es.targets[cmp.Or(e.home.pool, e.home.target)]
	return tg != nil && slices.ContainsFunc(tg.members[:], func(m member) bool { return m.sender != 0 && m.heard < e.end() })
}

// reserveElections accounts for the memory that elections take. While it cannot, the entries that this replica
// proposes start no more of them.
func (m *Machine) reserveElections() {
	es, share := &m.elections, m.config.Elections
	// No decision may read these two: they depend on restarts, and on entries that failed.
	besides := int64(perSender*len(es.comeback.senders) + perEnding*len(es.watched))
	more := es.bytes() + besides - m.reserved
	if more < 0 {
		share.Release(-more)
	}
	cramped := more > 0 && !share.Reserve(more)
	if !cramped {
		m.reserved += more
	}
	m.room.Store(&room{m.reserved + share.Left() - besides, cramped})
}

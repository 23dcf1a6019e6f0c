package scatter

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/fanoutdb/fanout/internal/cluster/transport"
)

// Machines differ in speed and in what else they run, so equal shares of the reads fill one while its replicas' are half idle.
// A store lags only once its machine is full (lag.go), but it knows much sooner that its threads wait for cores, and says
// so in each reply. A replica with less room than the mean of its shard's gives that much of its share to those with more.
//
// roomSlack keeps chance differences from moving reads away from the nearest replica, whose caches are warm.
const roomSlack = 1.15

// room is 1 for a store that never waits for a core, and falls towards 0 as its machine fills.
func (g *gather) room(store *transport.Peer) float64 {
	if store.Doubtful() {
		return 0
	}
	stretch := 1 + store.Crowding.At(g.started)
	return 1 / (stretch * stretch * stretch)
}

// firstChoice returns the place, among a shard's fit replicas, of the one to think of first.
func (g *gather) firstChoice(t *shardJob) int {
	if t.fit < 2 {
		return 0
	}
	if g.job.Cold {
		return cachingReplica(t)
	}
	usual, slot := 0, g.slot()
	if ticket := g.job.Ticket; g.job.Spread || ticket.Class >= Heavy {
		// A shard's replicas take these in turn, and those with one ticket meet, to share a pass.
		// Each triple begins its turns elsewhere, so that one job has the cores of all zones.
		slot = uint64(ticket.Admitted)
		usual = int((slot + uint64(draw(0, t.stores[0]))) % uint64(t.fit))
	}
	own := roomSlack * g.room(t.stores[usual])
	if own >= 1 {
		return usual
	}
	var buffer [mostHolders]float64
	rooms, sum, sound := buffer[:0], 0.0, 0.0
	for _, store := range t.stores[:t.fit] {
		room := g.room(store)
		if rooms = append(rooms, room); room > 0 {
			sum, sound = sum+room, sound+1
		}
	}
	if own*sound >= sum {
		return usual
	}
	mean := sum / sound
	drawn := float64(draw(^slot, t.stores[usual])) / (1 << 32) * mean
	if drawn < own {
		return usual
	}
	spare := 0.0
	for i, room := range rooms {
		rooms[i] = max(room-mean/roomSlack, 0)
		spare += rooms[i]
	}
	drawn = (drawn - own) / (mean - own) * spare
	for i, room := range rooms {
		if drawn -= room; drawn < 0 {
			return i
		}
	}
	return usual
}

// cachingReplica is the same on all query nodes, whichever they have nearest. The shards of a triple have one each.
func cachingReplica(t *shardJob) int {
	fit := t.stores[:t.fit]
	return slices.IndexFunc(fit, func(store *transport.Peer) bool {
		rank := 0
		for _, other := range fit {
			if other.Name() < store.Name() {
				rank++
			}
		}
		return rank == t.ID%len(fit)
	})
}

// slot is mostly equal for the jobs of a batch, so that they draw alike and still share messages.
func (g *gather) slot() uint64 { return uint64(g.started.UnixNano() / int64(8*time.Millisecond)) }

// draw returns a number that is spread evenly over slots and over stores.
func draw(slot uint64, store *transport.Peer) uint32 {
	const odd = 0x9e3779b97f4a7c15
	x := (slot<<32 | uint64(crc32.ChecksumIEEE([]byte(store.Name())))) * odd
	return uint32((x ^ x>>32) * odd >> 32)
}

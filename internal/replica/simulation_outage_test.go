package replica

import (
	"slices"
	"testing"
	"time"
)

// TestSimulation heals the network before it expects anything. Here a store stays away for good, and the others must get over each
// further fault without it. Faults come at the edges of the timeouts that its silence sets off.
func TestSimulationOfOutages(t *testing.T) {
	simulateSeeds(t, *seeds/3, func(t *testing.T, seed uint64) uint64 {
		w, _, _, _ := busyWorld(t, seed, "d", "e", "f")
		order := w.rand.Perm(3)
		away, survivors := w.stores[order[0]], []*store{w.stores[order[1]], w.stores[order[2]]}
		var ghost *store
		if w.chance(0.3) {
			ghost = survivors[0].replaceMachine(time.Hour)
			w.requireHealthy(20 * time.Second)
		}
		w.run(w.upTo(6 * time.Second))
		if w.chance(0.3) { // The shards are to move to stores that have yet to start.
			for _, s := range w.stores[3:] {
				s.kill()
			}
			(&chaos{world: w}).move(nil)
			w.run(longestFault)
		}
		[]func(*store){silences["killed"], silences["paused"], silences["cut off"], silences["deaf"]}[w.rand.IntN(4)](away)
		since := w.time
		w.say("%s is away for good", away.name)
		w.askFor(3 * time.Second)

		var faults []time.Duration
		for range 1 + w.rand.IntN(3) {
			edges := []time.Duration{0, silence, partingSilence, steadyFor, w.upTo(demoteAfter), demoteAfter, demoteAfter}
			faults = append(faults, edges[w.rand.IntN(len(edges))]+w.upTo(silence+2*tick)-silence)
		}
		slices.Sort(faults)
		for _, at := range faults {
			w.run(max(0, since+at-w.time))
			w.disturb(survivors[w.rand.IntN(2)], survivors, ghost)
			w.untilEachShardWrites(8 * time.Second)
		}

		w.run(max(2*time.Second, since+30*time.Second-w.time))
		s := survivors[w.rand.IntN(2)]
		w.say("%s loses its disk", s.name)
		s.rebootWith(emptyDisk())
		w.untilEachShardWrites(8 * time.Second)
		return w.trace.Sum64()
	})
}

// disturb deals one of the faults that two stores are to survive, while the third still has its vote.
func (w *world) disturb(s *store, survivors []*store, ghost *store) {
	switch kind := w.rand.IntN(6); {
	case kind == 0:
		w.say("cut between the two")
		w.cutBetween(survivors[0], survivors[1])
		w.askFor(3 * time.Second)
		w.run(w.upTo(2 * time.Second))
		a, b := survivors[0].name, survivors[1].name
		w.cut[[2]string{a, b}], w.cut[[2]string{b, a}] = false, false
	case kind == 1:
		w.say("pause %s", s.name)
		s.process.busyUntil = w.time + w.upTo(2*time.Second)
	case kind < 4 && ghost != nil:
		w.say("the replaced machine of %s runs", ghost.name)
		ghost.reaches[survivors[1].name] = true
		if ghost.kill(); w.chance(0.5) {
			ghost.marks = nil
		}
		ghost.start()
		w.run(w.upTo(2 * time.Second))
	default:
		if w.chance(0.3) {
			survivors[0].kill()
		}
		s.kill()
		w.run(w.upTo(2 * time.Second))
		s.start()
		survivors[0].start()
	}
}

// askFor is keepAsking for a time.
func (w *world) askFor(d time.Duration) {
	for at := time.Duration(0); at < d; at += 50 * time.Millisecond {
		w.after(at, w.askAll)
	}
}

func (w *world) untilEachShardWrites(limit time.Duration) {
	w.Helper()
	w.run(tick) // for the writes that were under way
	before := w.acked()
	w.until("each shard takes a write", limit, func() bool {
		now := w.acked()
		for shard := range now {
			if now[shard] == before[shard] {
				return false
			}
		}
		return true
	})
}

// replaceMachine freezes a store's machine for a time, out of everybody's reach, and starts the store on an empty one.
func (s *store) replaceMachine(frozenFor time.Duration) (ghost *store) {
	s.say("replace the machine of %s", s.name)
	ghost = new(*s)
	ghost.reaches, ghost.dialledBy = map[string]bool{}, map[string]bool{}
	ghost.process.store, ghost.process.busyUntil = ghost, s.time+frozenFor
	s.ghosts = append(s.ghosts, ghost)
	s.process, s.disk, s.marks = nil, emptyDisk(), nil
	s.start()
	return ghost
}

// meet links a ghost and a store both ways, in the place of its successor, or ends that.
func (ghost *store) meet(s *store, linked bool) {
	ghost.reaches[s.name], ghost.dialledBy[s.name] = linked, linked
}

// TestSimulationOfNamesakes has a replaced machine run beside its successor. Each peer reaches one of the two or neither, and may be
// a learner, restart or reboot. The books see to it that no write is lost, and that no strong read is stale.
func TestSimulationOfNamesakes(t *testing.T) { simulateSeeds(t, *seeds/2, simulateNamesakes) }

func simulateNamesakes(t *testing.T, seed uint64) uint64 {
	w, _, _, _ := busyWorld(t, seed)
	order := w.rand.Perm(3)
	s, peers := w.stores[order[0]], []*store{w.stores[order[1]], w.stores[order[2]]}
	link := func(a, b *store, works bool) {
		w.say("the link of %s and %s works: %t", a.name, b.name, works)
		w.cut[[2]string{a.name, b.name}], w.cut[[2]string{b.name, a.name}] = !works, !works
	}
	switch w.rand.IntN(4) {
	case 0, 1:
		w.isolate(peers[1].name, true, true)
		w.run(demoteAfter + time.Second)
	case 2: // It is frozen as it starts.
		link(s, peers[1], false)
		s.reboot()
		w.run(time.Second)
		link(s, peers[1], true)
	}
	ghost := s.replaceMachine(w.upTo(6 * time.Second))
	for range 3 + w.rand.IntN(6) {
		w.run([]time.Duration{w.upTo(10 * time.Millisecond), 2 * time.Second, 3 * time.Second}[w.rand.IntN(3)])
		peer := peers[min(1, w.rand.IntN(3))]
		switch kind := w.rand.IntN(8); {
		case kind < 3:
			link(peers[0], peers[1], w.isCut(peers[0].name, peers[1].name))
		case kind < 5:
			w.say("%s meets the old machine", peer.name)
			link(s, peer, false)
			ghost.meet(peer, true)
		case kind == 5:
			link(s, peer, w.chance(0.7))
			ghost.meet(peer, false)
		case kind == 6:
			w.say("%s reboots", peer.name)
			peer.reboot()
		default:
			again := []*store{peer, s, ghost}[w.rand.IntN(3)]
			again.restartWith(again.disk)
		}
	}
	w.run(5 * time.Second)
	ghost.kill()
	clear(ghost.dialledBy)
	clear(w.cut)
	w.requireHealthy(40 * time.Second)
	return w.trace.Sum64()
}

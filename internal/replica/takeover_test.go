package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// askWhoLeads does what CheckLeader does, on a store that runs.
func (s *store) askWhoLeads(shard int) {
	p := s.process
	if p == nil || p.paused() || p.group(shard) == nil {
		return
	}
	g := p.group(shard)
	name := g.Status().LeaderName
	if name == s.name {
		return
	}
	if name != "" {
		p.ping(name)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.after(loopPatience+tick, cancel)
	p.do(func() { g.checkLeader(&waiter{ctx: ctx, done: func(error) {}}) })
}

// keepAsking is a query node that asks all replicas who leads, whether or not it has cause, as when its own link to the leader is bad.
func (w *world) keepAsking() {
	w.askAll()
	w.after(20*time.Millisecond, w.keepAsking)
}

func (w *world) askAll() {
	for _, s := range w.stores {
		for shard := range w.shards {
			s.askWhoLeads(shard)
		}
	}
}

func (w *world) ledByOthersThan(old *store) bool {
	for shard := range w.shards {
		if !slices.ContainsFunc(w.stores, func(s *store) bool { return s != old && s.process != nil && s.status(shard).Leader }) {
			return false
		}
	}
	return true
}

// The leader may stop with an entry that only one follower has, and the followers may give up on it in the same instant.
func TestALeaderThatAnswersNoPingIsReplacedInOneTerm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		w := worldWithLongLogs(t, seed)
		a, b, c := w.stores[0], w.stores[1], w.stores[2]
		w.run(w.upTo(time.Second))
		if seed%4 > 1 {
			w.cut[[2]string{"a", w.stores[seed%4-1].name}] = true
			w.untilWritesSucceed()
		}
		w.run(10 * time.Millisecond)
		term := w.term()
		switch seed % 3 {
		case 0:
			a.kill()
		case 1:
			a.process.busyUntil = w.time + time.Minute
		case 2:
			w.isolate("a", true, true)
		}
		b.askWhoLeads(0)
		w.after(time.Duration(seed%5)*time.Millisecond, func() { c.askWhoLeads(0) })
		w.after(20*time.Millisecond, w.keepAsking) // An envelope that was on its way may have passed for an answer.
		w.until("others lead all three shards", 70*time.Millisecond, func() bool { return w.ledByOthersThan(a) })
		require.Equal(t, term+1, b.process.group(0).log.term)
		w.untilWritesSucceed()
	}
}

// The followers cannot reach each other at first, so both are asking for pre-votes when their link returns.
func TestFollowersElectALeaderWhateverTheirTopologiesWant(t *testing.T) {
	t.Parallel()
	for name, wants := range map[string]map[string]string{
		"neither of them": {"a": "def", "b": "def", "c": "def"},
		"each its own":    {"b": "dbf", "c": "dec"},
		"each the other":  {"b": "dec", "c": "dbf"},
	} {
		for _, cutFor := range []time.Duration{0, 200 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprint(name, ", ", cutFor), func(t *testing.T) {
				w := newWorld(t, 1, "d", "e", "f")
				w.requireHealthy(2 * time.Second)
				for _, s := range w.stores[3:] {
					s.kill()
				}
				for _, s := range w.stores[:3] {
					if to := strings.Split(wants[s.name], ""); len(to) > 0 {
						w.shards = [][]string{to, to, to}
						s.readTopology()
					}
				}
				w.run(20 * time.Second)
				leader, others := w.stores[0], w.stores[1:3]
				require.True(t, leader.status(0).Leader)
				leader.kill()
				w.cutBetween(others[0], others[1])
				w.keepAsking()
				w.run(cutFor)
				clear(w.cut)
				limit := 2 * tick
				if cutFor > silence {
					limit = 2 * silence
				}
				w.until("others lead all three shards", limit, func() bool { return w.ledByOthersThan(leader) })
			})
		}
	}
}

func TestAQueryNodesQuestionsAloneMoveNoLead(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(w *world, a, b *store){
		"all is well":                      func(*world, *store, *store) {},
		"one follower has lost its leader": func(w *world, a, b *store) { w.cutBetween(a, b) },
		"all disks are slow": func(w *world, _, _ *store) {
			for _, s := range w.stores {
				s.syncsIn(400 * time.Millisecond)
			}
		},
		"all have heavy entries, and the leader is late with its pings": func(w *world, a, _ *store) {
			for _, s := range w.stores {
				s.jobTime = 60 * time.Millisecond
			}
			w.run(time.Second)
			a.stutter(80 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				w := worldWithLongLogs(t, seed)
				term := w.term()
				trouble(w, w.stores[0], w.stores[1])
				w.keepAsking()
				w.run(4 * time.Second)
				require.Equal(t, term, w.term(), "seed %d", seed)
			}
		})
	}
}

// It may wake between the pre-votes and the votes, and win one follower back.
func TestALeaderThatWakesAmidItsReplacementStallsNoWrite(t *testing.T) {
	t.Parallel()
	for pause := leastPatience; pause < 4*leastPatience; pause += time.Millisecond {
		w := worldWithLongLogs(t, uint64(pause))
		for _, s := range w.stores {
			s.syncsIn(pause % 3 * 4 * time.Millisecond)
		}
		w.keepAsking()
		w.run(time.Second)
		w.store("a").process.busyUntil = w.time + pause
		w.run(pause)
		require.Less(t, w.untilWritesSucceed(), 2*tick, "after %s", pause)
		w.run(50 * time.Millisecond)
		require.Less(t, w.untilWritesSucceed(), 2*tick, "after %s", pause)
	}
}

func TestALeadersSlowDiskStallsNoWriteForLong(t *testing.T) {
	t.Parallel()
	for _, ms := range []time.Duration{150, 250, 400, 900, 3000, 60_000} {
		for seed := range uint64(3) {
			w := worldWithLongLogs(t, seed)
			w.keepAsking()
			w.store("a").syncsIn(ms * time.Millisecond)
			require.Less(t, w.longestStall(10*time.Second), 1500*time.Millisecond, "syncs of %d ms, seed %d", ms, seed)
		}
	}
}

func TestSimulationWithTakeOvers(t *testing.T) {
	for seed := range *seeds / 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, "d", "e", "f")
			w.keepAsking()
			w.simulate()
		})
	}
}

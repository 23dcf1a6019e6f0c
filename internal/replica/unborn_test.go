package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

type splitStep string

const opening, bearing, shedding splitStep = "open", "bear", "shed"

func (w *world) noteBearers(l *log) {
	for _, r := range l.configurations {
		if n := len(r.births); n > 0 && r.births[n-1].Index == r.index && r.index <= l.commit {
			w.bearers[r.births[n-1]] = r.holders
		}
	}
}

// auditLoss is called before any saved state takes the place of another, or none does. What goes must be on another disk.
func (m *simMachine) auditLoss(next simState) {
	s := m.process.store
	old := s.disk.machines[m.shard]
	if s.manyHistories || old.index == 0 {
		return
	}
	if next.index == 0 {
		s.check(slices.ContainsFunc(s.stores, func(other *store) bool { return other != s && other.disk.machines[m.shard].index > 0 }),
			"%s deletes the last copy of shard %d", s.name, m.shard)
	}
	for b, holders := range s.bearers {
		predates := func(state simState) bool { return 0 < state.index && state.index < b.Index }
		keeps := func(other *store) bool {
			return other.disk.machines[b.Child].index > 0 || other != s && slices.Contains(holders, other.name) && predates(other.disk.machines[b.parent])
		}
		if b.parent == m.shard && predates(old) && !predates(next) {
			s.check(slices.ContainsFunc(s.stores, keeps), "%s/%d deletes the last samples of shard %d", s.name, m.shard, b.Child)
		}
	}
}

// planSplitOfShard0 has shard 3 split off, and both halves go to some stores.
func (w *world) planSplitOfShard0(to ...string) {
	next, err := w.latest().SplitTo(4)
	require.NoError(w, err)
	require.Zero(w, next.Splits[0].Parent)
	w.books = append(w.books, &book{states: map[uint64]simState{}})
	w.shards, w.splits, w.midSplit = [][]string{to, w.shards[1], w.shards[2], to}, next.Splits, func(*store) {}
	for _, s := range w.stores {
		s.readTopology()
	}
	w.proposeSplits()
}

func TestAChildOutlastsAnyFailingStepOfItsSplit(t *testing.T) {
	eachParent := func(w *world, f func(*Group)) {
		w.eachReplica(0, func(p *process, g *Group) {
			if p.store.failsAt != "" {
				f(g)
			}
		})
	}
	meanwhile := map[string]func(*world){
		"nothing else": func(*world) {},
		"reads fail once": func(w *world) {
			eachParent(w, func(g *Group) { g.ReportCorrupt(errors.New("a read failed")) })
		},
		"restarts": func(w *world) {
			for _, s := range w.stores {
				s.powerCut()
				s.start()
			}
		},
	}
	for _, step := range []splitStep{opening, bearing, shedding} {
		for failing := 1; failing <= 3; failing++ {
			for _, to := range [][]string{{"a", "b", "c"}, {"d", "b", "c"}, {"d", "e", "f"}} {
				for name, fault := range meanwhile {
					t.Run(fmt.Sprint(step, " fails on ", failing, to, name), func(t *testing.T) {
						t.Parallel()
						w, _, _, _ := busyWorld(t, uint64(failing), "d", "e", "f")
						for _, s := range w.stores[:failing] {
							s.failsAt = step
						}
						w.planSplitOfShard0(to...)
						w.run(15 * time.Second)
						require.Len(t, w.bearers, 1)
						fault(w)
						w.run(15 * time.Second)
						for _, s := range w.stores {
							s.failsAt = ""
							s.start()
						}
						w.requireHealthy(40 * time.Second)
						for _, s := range w.stores {
							require.Empty(t, s.aside)
						}
					})
				}
			}
		}
	}
}

func TestNoRoomIsMadeAtTheCostOfAnUnbornChild(t *testing.T) {
	w, a, b, c := busyWorld(t, 1, "d", "e", "f")
	a.failsAt, b.failsAt, c.failsAt = bearing, bearing, bearing
	w.planSplitOfShard0("d", "b", "c")
	w.run(15 * time.Second)
	a.kill()
	c.kill()
	b.spoilt = true
	b.process.group(0).ReportCorrupt(errors.New("bad checksum"))
	w.run(3 * time.Second)
	require.Contains(t, b.process.group(0).whyNotServing(), "keeps its files until other stores show that they have shard 3")
	var refusal error
	b.process.do(func() { b.process.group(0).makeRoom(func(err error) { refusal = err }) })
	w.run(time.Second)
	require.ErrorIs(t, refusal, errChildNotShown)
}

func TestAShardLeavesFullStoresBeforeItSplits(t *testing.T) {
	for _, full := range []string{"a", "bc", "abc"} {
		t.Run(full, func(t *testing.T) {
			w, _, _, _ := busyWorld(t, 1, "d", "e", "f")
			for _, name := range full {
				s := w.store(string(name))
				s.nearlyFull, s.failsAt = true, bearing
			}
			w.planSplitOfShard0("d", "e", "f")
			w.requireHealthy(time.Minute)
		})
	}
}

// TestSimulationOfFailingSplits is TestSimulationOfSplits while a step of each split fails on most stores, for much of the time.
func TestSimulationOfFailingSplits(t *testing.T) {
	simulateSeeds(t, *seeds/3, func(t *testing.T, seed uint64) uint64 {
		w := newWorld(t, seed, "d", "e", "f")
		w.splitting = true
		for _, s := range w.stores {
			s.failsAt = []splitStep{"", bearing, bearing, bearing, shedding}[w.rand.IntN(5)]
			w.after(30*time.Second+w.upTo(30*time.Second), func() { s.failsAt = "" })
		}
		return w.simulate()
	})
}

// Only b has the child when it is to start on a and c.
func TestAStoreThatMissedASplitAndLeftTheParentIsNoLostDisk(t *testing.T) {
	for name, misses := range map[string]func(c *store, on bool){
		"its syncs fail":     func(c *store, on bool) { c.disk.log.FailSync = on },
		"it cannot bear":     func(c *store, on bool) { c.failsAt = map[bool]splitStep{true: opening}[on] },
		"it is out of reach": func(c *store, on bool) { c.isolate("c", on, on) },
	} {
		for _, story := range []string{"an old disk", "an empty disk", "an empty disk, and c reboots"} {
			t.Run(fmt.Sprint(name, ", ", story), func(t *testing.T) {
				t.Parallel()
				w, a, b, c := busyWorld(t, 1, "d", "e", "f")
				old := emptyDisk()
				if story == "an old disk" {
					old = a.disk.clone()
				}
				w.store("e").kill() // so that the child stays on c, where it is not wanted
				w.planSplitOfShard0("a", "b", "f")
				w.shards = [][]string{w.shards[0], w.shards[1], w.shards[2], {"a", "b", "e"}}
				for _, s := range w.stores {
					s.readTopology()
				}
				w.untilProposed(a, func(r configuration) bool { return len(r.births) > 0 })
				misses(c, true)
				w.until("the parent has left c", time.Minute, func() bool { return !b.process.group(0).log.configuration().needs("c") })
				require.True(t, b.process.group(3).log.configuration().votes("c"))
				a.kill()
				w.run(2 * time.Second)
				misses(c, false)
				w.until("c has given up the parent", time.Minute, func() bool { return c.process.group(0) == nil })
				if w.run(time.Second); story == "an empty disk, and c reboots" {
					c.reboot()
				}
				a.restartWith(old)
				serves := func(s *store) bool { return s.process.group(3) != nil && s.status(3).Serving }
				w.until("the child serves", 20*time.Second, func() bool { return serves(a) && serves(c) })
			})
		}
	}
}

func TestAShardSplitsBesideADeadRetiredStore(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"it is removed", "it restarts", "it was only cut off"} {
		t.Run(end, func(t *testing.T) {
			w, _, _, c := busyWorld(t, 1, "d")
			if end == "it was only cut off" {
				w.isolate("c", true, true)
			} else {
				c.kill()
			}
			w.planSplitOfShard0("a", "b", "d")
			w.run(time.Minute)
			require.Positive(t, w.newestConfiguration(3).index)
			require.Zero(t, w.confirmed(3), "c may still answer for the child's series")
			switch end {
			case "it is removed":
				w.listAllBut("c")
			case "it restarts":
				c.restartWith(c.disk)
			default:
				w.isolate("c", false, false)
			}
			w.until("the child's backfills resume", 20*time.Second, func() bool { return w.confirmed(3) > 0 })
		})
	}
}

// The child cannot begin while c fails to shed it. Meanwhile b loses its disk, and the parent leaves a and comes back from before the split.
func TestAStoreThatHasNeverHadAChildIsNoLostDiskOnceItsParentReturns(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts: ", restarts), func(t *testing.T) {
			t.Parallel()
			w := worldWithLongLogs(t, 1, "d")
			a, b, c := w.stores[0], w.stores[1], w.stores[2]
			a.failsAt, c.failsAt = bearing, shedding
			w.planSplitOfShard0("a", "b", "c")
			w.until("b has the child", 10*time.Second, func() bool { return b.disk.machines[3].index > 0 })
			moveParent := func(to ...string) {
				w.shards = slices.Concat([][]string{to}, w.shards[1:])
				for _, s := range w.stores {
					s.readTopology()
				}
			}
			b.restartWith(emptyDisk())
			w.run(5 * time.Second)
			moveParent("d", "b", "c")
			w.until("the parent has left a", time.Minute, func() bool { return a.process.group(0) == nil })
			moveParent("a", "b", "c")
			w.run(5 * time.Second)
			if restarts {
				a.restartWith(a.disk)
			}
			w.run(5 * time.Second)
			a.failsAt, c.failsAt = "", ""
			w.requireHealthy(time.Minute)
		})
	}
}

func TestAChildThatHasLostOnlyItsLogIsNotBornAgain(t *testing.T) {
	t.Parallel()
	w := worldWithLongLogs(t, 1, "d")
	a, b, c := w.stores[0], w.stores[1], w.stores[2]
	before := maps.Clone(c.disk.machines)
	w.planSplitOfShard0("a", "b", "c")
	w.requireHealthy(20 * time.Second)
	w.shards = append(w.shards[:3:3], []string{"d", "b", "c"})
	w.listAllBut()
	w.requireHealthy(20 * time.Second)
	c.saveAll()
	c.kill()
	w.store("d").kill()                   // so that the child waits
	for _, s := range []*store{a, b, c} { // so that c's parent comes to the split again
		s.disk.machines[0] = before[0]
	}
	c.disk.log = &waltest.Disk{}
	c.start()
	w.run(5 * time.Second)
	w.store("d").start()
	w.requireHealthy(time.Minute)
	require.Empty(t, c.aside)
}

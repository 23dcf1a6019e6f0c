package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In each story c comes to be alone with the old machine of a, while the successor takes writes with b. The books fail if both pairs do.
func TestAReplacedMachineFindsNoPeerThatHasNotMetItsSuccessor(t *testing.T) {
	stories := map[string]func(w *world, a, b, c *store) (ghost *store){
		"c had no vote": func(w *world, a, b, c *store) *store {
			w.isolate(c.name, true, true)
			w.run(demoteAfter + time.Second)
			ghost := a.replaceMachine(8 * time.Second)
			w.untilBack(5*time.Second, a, b)
			clear(w.cut)
			w.cutBetween(a, c)
			return ghost
		},
		"c reboots": func(w *world, a, _, c *store) *store {
			ghost := a.replaceMachine(0)
			w.requireHealthy(20 * time.Second)
			w.cutBetween(a, c)
			ghost.meet(c, true)
			c.reboot()
			return ghost
		},
		"c loses its disk": func(w *world, a, _, c *store) *store {
			ghost := a.replaceMachine(0)
			w.requireHealthy(20 * time.Second)
			w.cutBetween(a, c)
			ghost.meet(c, true)
			c.rebootWith(emptyDisk())
			return ghost
		},
		"b and c reboot, and compare logs before either has met a machine": func(w *world, a, b, c *store) *store {
			ghost := a.replaceMachine(0)
			w.requireHealthy(20 * time.Second)
			w.isolate(a.name, true, true)
			b.reboot()
			c.reboot()
			w.run(time.Second)
			clear(w.cut)
			w.cutBetween(a, c)
			w.cutBetween(b, c)
			return ghost
		},
		"it was frozen as it started": func(w *world, a, _, c *store) *store {
			w.cutBetween(a, c)
			a.reboot()
			w.run(time.Second)
			clear(w.cut)
			ghost := a.replaceMachine(0)
			w.requireHealthy(20 * time.Second)
			return ghost
		},
	}
	for name, story := range stories {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w, a, b, c := busyWorld(t, seed)
				if seed%2 == 1 { // the machine of a follower
					a, b = b, a
				}
				ghost := story(w, a, b, c)
				w.run(3 * time.Second)
				w.isolate(c.name, true, true)
				w.run(3 * time.Second)
				ghost.meet(c, true)
				w.run(10 * time.Second)
				for shard := range w.shards {
					require.False(t, c.status(shard).Leader || ghost.status(shard).Leader)
				}
				ghost.kill()
				ghost.meet(c, false)
				clear(w.cut)
				w.requireHealthy(30 * time.Second)
			})
		}
	}
}

// The old machine takes the name back through b. c gets its vote by a report from before it met the successor, which b has not told.
func TestALearnerThatHasMetBothMachinesElectsNeitherAlone(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{163, 183} {
		simulateNamesakes(t, seed)
	}
}

func TestAStoreSaysThatItsPeersKnowDifferentMachines(t *testing.T) {
	t.Parallel()
	w, a, _, c := busyWorld(t, 1)
	ghost := a.replaceMachine(0)
	w.requireHealthy(20 * time.Second)
	w.cutBetween(a, c)
	ghost.meet(c, true)
	c.reboot()
	w.run(2 * time.Second)
	require.Contains(t, c.status(0).Problem, "b knows another process under the name a")
}

// Nobody dials the old machine, and c has died too lately to have lost its vote.
func TestAReplacedMachineThatStartsStopsNothing(t *testing.T) {
	for _, story := range []string{"it wakes", "it restarts", "it reboots"} {
		for _, meanwhile := range []string{"nobody", "a", "b"} {
			t.Run(story+", and "+meanwhile+" restarts", func(t *testing.T) {
				t.Parallel()
				w, a, b, c := busyWorld(t, 1)
				ghost := a.replaceMachine(0)
				w.requireHealthy(20 * time.Second)
				c.kill()
				w.run(3 * time.Second)
				switch ghost.reaches["b"] = true; story {
				case "it restarts":
					ghost.restartWith(ghost.disk)
				case "it reboots":
					ghost.reboot()
				}
				if meanwhile != "nobody" {
					w.store(meanwhile).kill()
				}
				w.run(3 * time.Second)
				a.start()
				b.start()
				w.run(time.Second)
				w.untilBack(5*time.Second, a, b)
			})
		}
	}
}

func TestAFollowerRestartsJustBeforeADemotion(t *testing.T) {
	t.Parallel()
	for early := tick; early < 2*silence; early += 3 * tick {
		w, a, b, c := busyWorld(t, 1)
		c.kill()
		w.run(demoteAfter - early)
		b.kill()
		w.run(2 * silence)
		b.start()
		w.untilBack(5*time.Second, a, b)
	}
}

func TestAStoreThatHasMissedAConfigurationRejoinsBesideASilentOne(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1, "d")
	b.kill()
	w.listAllBut("d")
	w.run(time.Second)
	require.True(t, w.logOn(b.disk, 0).configuration().before(a.process.group(0).log.configuration()))
	c.kill()
	b.start()
	w.untilBack(5*time.Second, a, b)
}

func TestRestartsDoNotPutOffADemotion(t *testing.T) {
	for _, turns := range [][]string{{"a"}, {"a", "b"}, {"ab"}, {"b", "a", "ab"}} {
		t.Run(fmt.Sprint(turns), func(t *testing.T) {
			t.Parallel()
			w, a, b, c := busyWorld(t, 1)
			c.kill()
			deadline := w.time + 30*time.Second
			for _, names := range turns {
				w.run(18 * time.Second / time.Duration(len(turns)))
				for _, name := range names {
					w.store(string(name)).kill()
				}
				w.run(time.Second)
				a.start()
				b.start()
			}
			w.run(deadline - w.time)
			b.rebootWith(emptyDisk())
			w.untilBack(8*time.Second, a, b)
		})
	}
}

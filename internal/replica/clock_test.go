package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fanoutdb/fanout/internal/base/monotonic"
	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/base/wire"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

const year = 365 * 24 * time.Hour

// requireTrueTime holds every serving replica's clock to the true time, more closely than the audit does.
func (w *world) requireTrueTime() {
	w.Helper()
	for shard := range w.shards {
		w.eachReplica(shard, func(p *process, g *Group) {
			if off := g.Now() - epoch - (w.time + w.timeMoved).Milliseconds(); g.Status().Serving {
				w.check(off <= 5 && off >= -50, "the clock of %s/%d is off by %d ms", p.name, shard, off)
			}
		})
	}
}

func (w *world) skewAll(by time.Duration) {
	for _, s := range w.stores {
		s.skew = by
	}
}

func TestAWrongClockCostsNoWrites(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{5 * time.Minute, -5 * time.Minute, time.Hour} {
		for seed := range uint64(20) {
			w, a, _, c := busyWorld(t, seed)
			w.run(w.upTo(2 * time.Second))
			a.skew = skew
			for range 3 {
				require.Less(t, w.untilWritesSucceed(), time.Second)
			}
			c.kill() // the wrong clock is now half of the quorum
			w.run(2 * time.Second)
			w.untilWritesSucceed()
			w.requireTrueTime()
		}
	}
}

// Between jumps of any of the wall clocks, stores are paused, cut off and restarted, one or two at a time.
func TestNoJumpMovesTheShardsClock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w, _, _, _ := busyWorld(t, seed)
		for range 12 {
			jump := []time.Duration{time.Minute, 10 * time.Minute, year}[w.rand.IntN(3)] * time.Duration(1-2*w.rand.IntN(2))
			order := w.rand.Perm(3)
			w.skewAll(0)
			for _, i := range order[:1+w.rand.IntN(3)] {
				w.stores[i].skew = jump
			}
			switch s := w.stores[w.rand.IntN(3)]; w.rand.IntN(4) {
			case 0:
				s.process.busyUntil = w.time + 3*time.Second
			case 1:
				s.isolate(s.name, true, true)
			case 2:
				s.restartWith(s.disk)
			case 3:
				w.stores[order[2]].process.busyUntil = w.time + 3*time.Second // the only one that keeps running
				for _, i := range order[:2] {
					w.stores[i].restartWith(w.stores[i].disk)
				}
			}
			w.run(3 * time.Second)
			clear(w.cut)
			w.untilWritesSucceed()
			w.requireTrueTime()
			w.requireHealthy(40 * time.Second) // a leader that was cut off waits to lead again
			w.requireTrueTime()
		}
	}
}

func TestAfterARestartOfAllTheTimeComesFromTwoClocksThatAgree(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{time.Hour, 7 * 24 * time.Hour} {
		for _, wrong := range []time.Duration{year, -year} {
			t.Run(fmt.Sprint(downtime, wrong), func(t *testing.T) {
				w, a, b, _ := busyWorld(t, 1)
				for _, s := range w.stores {
					s.kill()
				}
				w.timeMoved = downtime
				w.skewAll(downtime)
				a.skew, b.skew = wrong, wrong/2
				for _, s := range w.stores {
					s.start()
				}
				w.requireNoWritesFor(3 * time.Second)
				require.Contains(t, a.status(0).Problem, "clocks")

				b.skew = downtime
				w.requireHealthy(3 * time.Second)
				w.requireTrueTime()
			})
		}
	}
}

func TestAQueryNodeBearsWitnessAgainstWrongClocks(t *testing.T) {
	t.Parallel()
	const ahead = 10 * time.Minute
	for name, c := range map[string]struct {
		wrongStores     int
		querySkew       time.Duration
		keptRunning     bool
		firstCallHeldUp time.Duration
	}{
		"it seconds the third store":           {wrongStores: 2},
		"its copy outlasts all wall clocks":    {wrongStores: 3, querySkew: ahead, keptRunning: true},
		"its wall clock alone decides nothing": {querySkew: -ahead},
		"nor does a call that was held up":     {keptRunning: true, firstCallHeldUp: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, _, _ := busyWorld(t, 1)
			for _, s := range w.stores {
				s.kill()
			}
			for i, s := range w.stores {
				if i < c.wrongStores {
					s.skew = ahead
				}
				s.start()
				listed := *s.process.topology
				listed.Nodes = append(slices.Clip(listed.Nodes), topology.Node{Name: "q", Role: topology.Query})
				s.process.topology = &listed
			}
			for delay := c.firstCallHeldUp; !w.stores[0].status(0).Serving; delay = 0 {
				w.run(400 * time.Millisecond)
				var running int64
				if c.keptRunning {
					running = epoch + (w.time - delay).Milliseconds()
				}
				for _, s := range w.stores {
					s.process.hearClocks("q", epoch+(w.time-delay+c.querySkew).Milliseconds(), running)
				}
			}
			w.untilWritesSucceed()
			w.requireTrueTime()
			for shard := range w.shards {
				require.True(t, w.stores[0].status(shard).Leader, "the wait does not upset the order of candidates")
			}
		})
	}
}

func TestALeapOfOneMonotonicClockMovesNoShardsClock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(9) {
		w, _, _, _ := busyWorld(t, seed)
		w.run(w.upTo(time.Second))
		w.stores[seed%3].process.started -= 12 * time.Hour
		w.run(3 * time.Second)
		w.untilWritesSucceed()
		w.requireHealthy(40 * time.Second)
		w.requireTrueTime()
	}
}

func TestTheShardsClockFollowsDrift(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{5 * time.Millisecond, -5 * time.Millisecond} {
		w := newWorld(t, 1)
		w.requireHealthy(time.Second)
		// Half of one percent, for long enough to be well past MaxDrift.
		for range 1500 {
			w.timeMoved += step
			w.skewAll(w.timeMoved)
			w.run(time.Second)
		}
		w.run(2 * time.Second)
		w.requireTrueTime()
	}
}

func TestALastingCorrectionMovesTheClockOnlyAtAnOperatorsWord(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	w.skewAll(time.Hour)
	w.run(time.Minute)
	w.requireTrueTime()
	require.InDelta(t, time.Hour, a.process.group(0).wallOffset(), float64(10*time.Millisecond))

	for _, s := range w.stores {
		for _, g := range s.process.held() {
			g.AdvanceClock(a.process.now())
			g.keepTime()
		}
	}
	w.timeMoved = time.Hour
	w.run(2 * time.Second)
	w.requireTrueTime()
}

func TestARecoveryBelievesNoSingleWallClock(t *testing.T) {
	t.Parallel()
	w, a, b, c := busyWorld(t, 1)
	w.run(10 * time.Second)
	a.restartWith(emptyDisk())
	b.restartWith(emptyDisk())
	c.skew = year
	c.restartWith(disk{&waltest.Disk{}, c.disk.machines, c.disk.archive}) // no log says how late it is
	w.run(time.Second)
	for shard, book := range w.books {
		book.forgetAfter(c.process.group(shard).applied)
		c.excuses = append(c.excuses, shard)
	}
	for _, s := range w.stores {
		clear(s.process.owes)
	}
	w.requireHealthy(15 * time.Second)
	w.requireTrueTime()
}

func TestImpossibleClocksAndClaimsAreRefused(t *testing.T) {
	_, err := decodeEnvelope((&envelope{reports: map[int]*report{0: {clock: -time.Second}}}).encode())
	require.ErrorIs(t, err, wire.ErrMalformed)

	claim := func(appliedByAll uint64) error {
		e := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(9)), Data: proposal{appliedByAll: appliedByAll}.encode()}
		return checkEntries(position{1, 8}, []*raftpb.Entry{e}, 1)
	}
	require.NoError(t, claim(8))
	require.Error(t, claim(9))
}

func TestAStoresUptimeRunsThroughASuspend(t *testing.T) {
	n := &Node{started: monotonic.Now()}
	monotonic.Follow(func(time.Time) time.Duration { return time.Hour })
	defer monotonic.Follow(func(time.Time) time.Duration { return 0 })
	require.GreaterOrEqual(t, n.uptime(), time.Hour)
}

func TestALeapJustAfterTheLookIsNotStamped(t *testing.T) {
	t.Parallel()
	_, a, _, _ := busyWorld(t, 1)
	g := a.process.group(0)
	before := g.Now()
	g.core.noticeLeap()
	a.process.started -= 12 * time.Hour
	require.Equal(t, before, g.stamp().stamp)
}

// The wall clocks have been set back for good. The seal goes by each entry's offset, so no entry may lack it.
func TestALeaderThatHearsNobodyStillKnowsThatTheWallClocksAreBehind(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(a, b, c *store){
		"the leader is cut off":    func(a, _, _ *store) { a.isolate(a.name, true, true) },
		"the leader is paused":     func(a, _, _ *store) { a.process.busyUntil = a.time + 3*time.Second },
		"both followers restart":   func(_, b, c *store) { b.reboot(); c.reboot() },
		"one dies, one restarts":   func(_, b, c *store) { b.kill(); c.restartWith(c.disk) },
		"all three stores restart": func(a, b, c *store) { a.reboot(); b.reboot(); c.reboot() },
	} {
		for seed := range uint64(5) {
			w, a, b, c := busyWorld(t, seed)
			w.skewAll(-time.Hour)
			w.run(3 * time.Second)
			fault(a, b, c)
			for range 6000 {
				w.run(time.Millisecond)
				w.eachReplica(0, func(p *process, g *Group) {
					if g.leads() && g.clock.set() {
						w.check(g.wallOffset() < -time.Hour+time.Minute, "%s: %s would stamp an offset of %s", name, p.name, g.wallOffset())
					}
				})
			}
		}
	}
}

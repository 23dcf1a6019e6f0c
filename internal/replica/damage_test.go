package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fanoutdb/fanout/internal/base/topology"
	"github.com/fanoutdb/fanout/internal/cluster/transport"
	"github.com/fanoutdb/fanout/internal/replica/transfer"
	"github.com/fanoutdb/fanout/internal/replica/wal"
	"github.com/fanoutdb/fanout/internal/replica/wal/waltest"
)

func (w *world) requireEveryLogKept() {
	w.Helper()
	for _, s := range w.stores {
		for _, g := range s.process.held() {
			w.check(g.log.exists() && !g.log.lost, "%s/%d has given up its log", s.name, g.shard)
		}
	}
}

func TestReadsThatFailEverywhereEraseNoLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w, _, _, _ := busyWorld(t, seed)
		for _, s := range w.stores {
			w.after(w.upTo(time.Second), func() { s.disk.log.FailRead = true })
		}
		w.run(time.Minute)
		w.requireEveryLogKept()
		for _, s := range w.stores {
			s.disk.log.FailRead = false
		}
		w.requireHealthy(15 * time.Second)
	}
}

func TestABriefFailureOfReadsErasesNoLog(t *testing.T) {
	t.Parallel()
	w, a, _, _ := busyWorld(t, 1)
	a.disk.log.FailRead = true
	w.run(time.Second)
	require.Contains(t, a.status(0).Problem, "cannot read the log")
	a.disk.log.FailRead = false
	w.requireHealthy(15 * time.Second)
	require.Zero(t, a.process.damages.Load())
}

// A read that fails may take seconds, and the loop that waits for it is the one that would find the log sound again.
func TestAnUnreadableLogIsNotReadOnAndOn(t *testing.T) {
	t.Parallel()
	w, a, _, c := busyWorld(t, 1)
	c.kill()
	w.run(time.Second)
	g := a.process.group(0)
	g.applied, a.disk.log.FailRead = g.log.base.index+1, true // as after a snapshot
	for range 10 {
		a.process.flush()
	}
	require.Error(t, g.log.damage.err)
	require.LessOrEqual(t, a.disk.log.Misreads, len(w.shards))
}

func TestAnUnreadableLogIsGivenUpOnlyWhenAllPeersHaveTheirs(t *testing.T) {
	t.Parallel()
	w, a, _, c := busyWorld(t, 1)
	c.kill()
	a.disk.log.FailRead = true
	w.run(2 * giveUpTicks * tick)
	require.True(t, a.process.group(0).log.exists())
	c.start()
	w.until("it gives up its log", 10*time.Second, func() bool { return a.process.damages.Load() > 0 })
	a.disk.log.FailRead = false
	w.requireHealthy(20 * time.Second)
}

func TestReplicasThatAreAllDamagedGoOnOnceTheirFilesAreSound(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			w, a, _, _ := busyWorld(t, 1)
			w.diskBytes = 0 // so that no archive has the entries
			w.run(time.Second)
			for _, s := range w.stores {
				s.spoilt = true
				s.process.group(0).ReportCorrupt(errors.New("bad checksum"))
			}
			w.run(20 * time.Second) // in which the other shards write many segments
			require.Contains(t, a.status(0).Problem, "put back a good copy")
			for _, s := range w.stores {
				if restart {
					s.restartWith(s.disk)
				}
			}
			a.spoilt = false
			w.requireHealthy(30 * time.Second)
		})
	}
}

func TestAMachineOfAnotherHistoryIsNotReloaded(t *testing.T) {
	t.Parallel()
	w, _, _, _ := busyWorld(t, 1)
	for _, s := range w.stores {
		g := s.process.group(0)
		g.log.machineCorrupt = true
		g.ReportCorrupt(errors.New("bad checksum"))
	}
	w.run(20 * time.Second)
	for _, s := range w.stores {
		require.False(t, s.process.group(0).sound())
	}
}

func TestALogThatCannotBeReadAtAStartIsGivenUpOnlyWhenAllPeersHaveTheirs(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		disk := &waltest.Disk{}
		require.NoError(t, found(disk, "a", c.topology.Shards, 0))
		start := func(disk wal.Disk) error { return c.startCoreOfA(disk, c.topology) }
		disk.FailRead = true
		require.ErrorIs(t, start(disk), ErrLogReplaceable)

		c.stop["c"]()
		err := start(disk)
		require.ErrorContains(t, err, "it is kept, since c")
		require.NotErrorIs(t, err, ErrLogReplaceable)

		require.NoError(t, start(mending{disk, time.Now().Add(20 * time.Second)}))
	})
}

func (c *cluster) startCoreOfA(disk wal.Disk, t *topology.Topology) error {
	cfg := c.nodes["a"].cfg
	cfg.Topology, cfg.Open = t, func(int) (Machine, error) { return &fileMachine{}, nil }
	n := &Node{cfg: cfg, pacer: transfer.NewPacer(cfg.Peers, 0)}
	n.core = &core{name: "a", host: n, logger: cfg.Logger, rand: rand.New(rand.NewPCG(1, 1))}
	n.core.archive.disk = &waltest.Disk{}
	return n.startCore(disk)
}

func TestAnUnreadableLogIsJudgedByTheCommittedHolders(t *testing.T) {
	for _, wanted := range [][]string{{"d", "e", "f"}, {"a", "b", "f"}, {"d", "b", "c"}} {
		for _, shards := range []int{1, 4} {
			t.Run(fmt.Sprint(wanted, shards), func(t *testing.T) {
				withCluster(t, func(t *testing.T, c *cluster) {
					disk := &waltest.Disk{}
					require.NoError(t, found(disk, "a", c.topology.Shards, 0))
					disk.FailRead = true
					moved := &topology.Topology{Version: 2, Nodes: c.topology.Nodes, Shards: [][]string{wanted}}
					moved.Record(c.topology)
					next, err := moved.SplitTo(shards)
					require.NoError(t, err)
					assert.ErrorIs(t, c.startCoreOfA(disk, next), ErrLogReplaceable)
					c.stop["c"]()
					require.ErrorContains(t, c.startCoreOfA(disk, next), "it is kept, since c")
					c.stop["b"]()
					require.ErrorContains(t, c.startCoreOfA(disk, next), "it is kept, since no other store shows a log of shard 0")
				})
			})
		}
	}
}

// A mending disk can be read again from some time on.
type mending struct {
	*waltest.Disk
	at time.Time
}

func (m mending) List() ([]string, error) {
	m.FailRead = time.Now().Before(m.at)
	return m.Disk.List()
}

func TestAStartFinishesTheWipeOfAShardThatHasMovedAway(t *testing.T) {
	withCluster(t, func(t *testing.T, c *cluster) {
		cfg := c.nodes["a"].cfg
		cfg.Dir, cfg.Topology = t.TempDir(), &topology.Topology{Shards: slices.Repeat([][]string{{"b", "c", "d"}}, 3)}
		cfg.Server = transport.NewServer(transport.Identity{Node: "a"})
		cfg.Open = func(int) (Machine, error) { return &fileMachine{}, nil }
		var deleted []int
		cfg.Delete = func(shard int) error { deleted = append(deleted, shard); return nil }

		file, _, err := openLogs(logIn(cfg.Dir), defaultLogBytes)
		require.NoError(t, err)
		var records [][]byte
		for shard, r := range []configuration{
			{index: 9, holders: []string{"b", "c", "d"}, voters: []string{"b", "c", "d"}},
			{index: 9, holders: []string{"a", "b", "c"}, voters: []string{"a", "b", "c"}}, // it is still counted on
			{}, // nothing is known of it
		} {
			erased := state{base: base{configuration: r}, lost: true}
			records = append(records, erased.record(shard))
		}
		_, err = file.Append(records)
		require.NoError(t, errors.Join(err, file.Close()))

		n, err := Start(cfg)
		require.NoError(t, err)
		require.NoError(t, n.Close())
		require.Equal(t, []int{0}, deleted)
	})
}

// Only a and b have the last writes, in their last batches.
func TestALastBatchThatAMarkCoversIsNotTakenForTorn(t *testing.T) {
	t.Parallel()
	w, a, b, _ := busyWorld(t, 1)
	w.isolate("c", true, true)
	w.run(3 * time.Second)
	for _, s := range []*store{a, b} {
		s.kill()
		names, _ := s.disk.log.List()
		last := s.disk.log.Bytes(slices.Max(names))
		last[len(last)-1] ^= 1
		s.start()
		require.True(t, slices.ContainsFunc(s.process.held(), func(g *Group) bool { return g.log.lost }), s.name)
	}
}

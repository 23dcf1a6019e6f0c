package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestSimulationOfSplits is TestSimulation while the three shards become up to nine. Some faults strike between two steps of a split.
func TestSimulationOfSplits(t *testing.T) {
	simulateSeeds(t, *seeds/3, func(t *testing.T, seed uint64) uint64 {
		w := newWorld(t, seed, "d", "e", "f")
		w.splitting = true
		return w.simulate()
	})
}

func (c *chaos) keepSplitting() {
	for range 2 {
		c.after(c.upTo(40*time.Second), c.planSplits)
	}
	faults := []func(*store){c.crash, c.crashAll, c.crashInSync, c.pause, c.isolate, c.fillDisk, c.failSyncs, c.oldDisk, c.wipeDisk}
	c.midSplit = func(s *store) {
		c.backups[s] = append(c.backups[s], s.disk.clone())
		if c.time < time.Minute && c.chance(0.15) {
			c.after(c.upTo(3*time.Millisecond), func() { faults[c.rand.IntN(len(faults))](s) })
		}
	}
	c.proposeSplits()
}

// planSplits edits the topology, which reaches each store in its own time.
func (c *chaos) planSplits() {
	next, err := c.latest().SplitTo(len(c.shards) + 1 + c.rand.IntN(3))
	require.NoError(c, err)
	c.say("split to %v", next.Splits)
	for range len(next.Shards) - len(c.shards) {
		c.books = append(c.books, &book{states: map[uint64]simState{}})
	}
	c.shards, c.splits = next.Shards, next.Splits
	if c.chance(0.5) {
		c.move(nil)
		return
	}
	for _, s := range c.stores {
		c.soon(s.readTopology)
	}
}

func (w *world) proposeSplits() {
	for shard := range w.shards {
		w.eachReplica(shard, func(_ *process, g *Group) { _ = g.proposeSplit() }) // or else the next time
	}
	w.after(w.upTo(time.Second), w.proposeSplits)
}

func (m *simMachine) Bear(s Split, child Machine) error {
	w, first := m.process.store, simState{s.Index, m.hash, m.stamp}
	if w.failsAt == bearing {
		return syscall.ENOSPC
	}
	if want, born := w.books[s.Child].states[s.Index]; born || len(w.books[s.Child].states) > 0 {
		w.check(first == want, "%s/%d is born otherwise than its peers", w.name, s.Child)
	}
	w.books[s.Child].states[s.Index] = first
	defer w.midSplit(w)
	return child.(*simMachine).save(first)
}

func (m *simMachine) Shed(s Split) error {
	w := m.process.store
	if w.failsAt == shedding || w.disk.log.Full && w.chance(0.1) {
		return syscall.ENOSPC
	}
	m.index = s.Index
	w.books[m.shard].states[s.Index] = m.simState // so that no replica may skip it
	defer w.midSplit(w)
	if w.chance(0.5) {
		_ = m.Checkpoint() // as the real machine does, in the background
	}
	return nil
}

package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// moveAll moves every shard to three stores.
func (w *world) moveAll(to ...string) {
	w.shards = [][]string{to, to, to}
	for _, s := range w.stores {
		s.readTopology()
	}
	w.requireHealthy(time.Minute)
}

// rollBackHolders is rollBack while all other stores run on.
func (w *world) rollBackHolders(restore func(name string) disk) {
	holders := w.shards[0]
	for _, name := range holders {
		w.store(name).kill()
	}
	w.run(2 * time.Second)
	for shard, book := range w.books {
		book.forgetAfter(restore(holders[0]).machines[shard].index)
	}
	for _, name := range holders {
		w.store(name).restartWith(restore(name))
		w.run(w.upTo(time.Second))
	}
	w.requireHealthy(10 * time.Second)
}

// The tombstones of a, b and c say that the shards have gone to d, e and f, and never hear that they went on.
func afterTwoMoves(t *testing.T, secondStores string) *world {
	w, _, _, _ := busyWorld(t, 1, "d", "e", "f", "g", "h", "i")
	w.moveAll("d", "e", "f")
	w.moveAll("g", "h", "i")
	for _, name := range []string{"d", "e", "f"} {
		w.store(name).rebootWith(emptyDisk())
	}
	if secondStores == "removed" {
		w.listAllBut("d", "e", "f")
	}
	w.run(time.Second)
	return w
}

func TestAShardThatHasMovedTwiceIsRestored(t *testing.T) {
	for _, secondStores := range []string{"removed", "emptied"} {
		t.Run(secondStores, func(t *testing.T) {
			t.Parallel()
			w := afterTwoMoves(t, secondStores)
			w.rollBackHolders(w.store("g").backUp())
		})
	}
}

func TestAShardThatHasMovedTwiceIsRecoveredFromItsSamples(t *testing.T) {
	t.Parallel()
	w := afterTwoMoves(t, "removed")
	w.manyHistories = true
	g := w.store("g")
	g.saveAll()
	saved := g.served(0)
	samples := emptyDisk()
	samples.machines = g.disk.clone().machines
	g.rebootWith(samples)
	w.store("h").rebootWith(emptyDisk())
	w.store("i").rebootWith(emptyDisk())
	w.run(2 * time.Second)
	g.recoverAll()
	w.run(5 * time.Second)
	require.Equal(t, make([]error, len(w.shards)), g.answers)
	w.untilWhole()
	w.requireServed(0, saved)
}

func TestABackupIsRestoredAgainAfterAMove(t *testing.T) {
	for _, to := range [][]string{{"d", "e", "f"}, {"a", "b", "f"}} {
		for seed := range uint64(3) {
			t.Run(to[0], func(t *testing.T) {
				t.Parallel()
				w, a, _, _ := busyWorld(t, seed, "d", "e", "f")
				restore := a.backUp()
				w.rollBackHolders(restore)
				w.moveAll(slices.Clone(to)...)
				w.rollBackHolders(restore)
			})
		}
	}
}

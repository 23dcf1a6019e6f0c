package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The shards have moved from a, b and c to g, h and i. All other stores still have the first topology.
func TestStoresThatAShardHasLeftBeginNoSecondHistory(t *testing.T) {
	for _, command := range []string{"init", "restore", "recover"} {
		for _, holders := range []string{"in reach", "cut off", "with the first topology"} {
			t.Run(fmt.Sprint(command, ", holders ", holders), func(t *testing.T) {
				t.Parallel()
				w, a, _, _ := busyWorld(t, 1, "d", "e", "f", "g", "h", "i")
				first, restore, old, history := w.latest(), a.backUp(), a.disk.clone(), a.status(0).History
				left, moved := w.stores[:3], w.stores[6:]
				disks := []disk{old, emptyDisk(), emptyDisk()}
				for i, s := range left {
					if write := map[string]func(string) disk{"init": w.foundedDisk, "restore": restore}[command]; write != nil {
						disks[i] = write(s.name)
					}
				}
				w.shards = slices.Repeat([][]string{{"g", "h", "i"}}, 3)
				for _, s := range slices.Concat(left, moved) {
					s.readTopology()
				}
				w.until("the shards have moved", time.Minute, func() bool {
					return !slices.ContainsFunc(left, func(s *store) bool { return len(s.process.held()) > 0 })
				})
				w.run(5 * time.Second)
				for _, s := range left {
					s.kill()
				}
				w.run(10 * time.Second)
				for _, s := range moved {
					for _, other := range w.stores[:6] {
						w.cut[[2]string{s.name, other.name}] = holders == "cut off"
					}
					if holders == "with the first topology" {
						s.layout = first
						s.restartWith(s.disk)
					}
				}
				for i, s := range left {
					s.layout = first
					s.restartWith(disks[i])
				}
				if w.run(3 * time.Second); command == "recover" {
					a.recoverAll()
				}
				w.run(10 * time.Second)
				for _, s := range left {
					require.Empty(t, s.aside)
					if s.status(0).Serving {
						require.Equal(t, history, s.status(0).History)
					}
				}
			})
		}
	}
}

package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var zones = [][]string{{"a", "d"}, {"b", "e"}, {"c", "f"}}

// Shard 0 moves in all three zones, and one zone dies just as some store has learned of the nth change of its configuration.
func TestAZoneMayDieAtAnyStepOfAMove(t *testing.T) {
	for _, zone := range zones {
		for changes := 1; changes <= 12; changes++ {
			t.Run(fmt.Sprint(zone, changes), func(t *testing.T) {
				t.Parallel()
				w, _, _, _ := busyWorld(t, 1, "d", "e", "f")
				w.moveShard0("d", "e", "f")
				for seen := map[uint64]bool{}; len(seen) <= changes; w.run(100 * time.Microsecond) {
					seen[w.newestConfiguration(0).index] = true
					w.check(w.time < time.Minute, "the move has fewer steps")
				}
				for _, name := range zone {
					w.store(name).kill()
				}
				w.run(100 * time.Millisecond) // for the answers that are on their way
				w.untilWritesSucceed()
				w.run(5 * time.Second)
				voters := w.newestConfiguration(0).voters
				for _, z := range zones {
					require.False(t, slices.Contains(voters, z[0]) && slices.Contains(voters, z[1]), "%v are left as the voters", voters)
				}
				for _, name := range zone {
					w.store(name).start()
				}
				w.requireHealthy(40 * time.Second)
			})
		}
	}
}

func (w *world) newestConfiguration(shard int) (newest configuration) {
	for _, s := range w.stores {
		if s.process == nil || s.process.group(shard) == nil {
			continue
		}
		if r := s.process.group(shard).log.configuration(); newest.before(r) {
			newest = r
		}
	}
	return newest
}
